package replication

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// Path is where a Node must be served, to POST.
const Path = "/lantern/raft"

const (
	protocol   = "lantern-raft"
	linkFormat = "cluster=%x&from=%x&to=%x&entries=%t"

	keepaliveEvery = 100 * time.Millisecond
	// quietLimit ends a connection, or an attempt at one. After a partition TCP's own back-off would take far longer.
	quietLimit  = time.Second
	redialAfter = 100 * time.Millisecond

	bufferSize = 256 << 10
)

// route names a link. Each peer has two, so that no vote, heartbeat or acknowledgement waits behind entries.
type route struct {
	peer    uint64
	entries bool
}

// link has up to two connections, since both ends dial. Each sends on the one that it accepted, which
// the other end watches and replaces. If it has none it uses its own, so one end that can dial is enough.
type link struct {
	route
	queue             chan *raftpb.Message
	accepted, dialled atomic.Pointer[connection]
	ctx               context.Context
	end               context.CancelFunc
	// member means that the peer is a known one, and is being dialled. A node that lags may not know its leader.
	member bool
}

type connection struct {
	io.Writer
	close context.CancelFunc
}

// transport carries Raft's messages, and drops those that it cannot: Raft sends them again.
type transport struct {
	cfg     Config
	deliver func(*raftpb.Message)
	hungUp  func(peer uint64)
	ctx     context.Context
	close   context.CancelFunc
	// began is what keepalives count their time from.
	began      time.Time
	roundTrips roundTrips

	mu    sync.Mutex
	links map[route]*link
}

func newTransport(cfg Config, deliver func(*raftpb.Message), hungUp func(uint64)) *transport {
	t := &transport{cfg: cfg, deliver: deliver, hungUp: hungUp, links: map[route]*link{}, began: time.Now()}
	t.roundTrips.byPeer = map[uint64]samples{}
	t.ctx, t.close = context.WithCancel(context.Background())
	return t
}

// link needs the lock.
func (t *transport) link(r route) *link {
	l := t.links[r]
	if l == nil {
		l = &link{route: r, queue: make(chan *raftpb.Message, 2*maxInFlight)}
		l.ctx, l.end = context.WithCancel(t.ctx)
		t.links[r] = l
		go t.write(l)
	}
	return l
}

func (t *transport) setMembers(members Members) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for r, l := range t.links {
		if !members.Has(r.peer) && (l.member || l.accepted.Load() == nil) {
			l.end()
			delete(t.links, r)
		}
	}
	for _, m := range members {
		if m.ID == t.cfg.ID {
			continue
		}
		for _, entries := range []bool{false, true} {
			if l := t.link(route{m.ID, entries}); !l.member {
				l.member = true
				go t.keepDialling(l, m.Address)
			}
		}
	}
}

// send never blocks.
func (t *transport) send(m *raftpb.Message) {
	t.mu.Lock()
	l := t.links[route{m.GetTo(), m.GetType() == raftpb.MsgApp}]
	t.mu.Unlock()
	if l == nil || l.best() == nil {
		dropped.WithLabelValues("no_link").Inc()
	} else if !offer(l.queue, m) {
		dropped.WithLabelValues("queue_full").Inc()
	}
}

func (l *link) best() *connection {
	if c := l.accepted.Load(); c != nil {
		return c
	}
	return l.dialled.Load()
}

// write sends all that waits in one call. A message to nobody is a keepalive.
// The peer echoes its Index, if it has one, as the Commit of another.
func (t *transport) write(l *link) {
	var buffer bytes.Buffer
	keepalive := time.NewTicker(keepaliveEvery)
	defer keepalive.Stop()
	for {
		m := &raftpb.Message{}
		select {
		case m = <-l.queue:
		case <-keepalive.C:
			if !l.entries {
				m.Index = new(uint64(time.Since(t.began)))
			}
		case <-l.ctx.Done():
			return
		}
		buffer.Reset()
		for ; ; m = <-l.queue {
			_, _ = protodelim.MarshalTo(&buffer, m) // Neither can fail.
			if len(l.queue) == 0 || buffer.Len() >= bufferSize {
				break
			}
		}
		if c := l.best(); c != nil {
			if _, err := c.Write(buffer.Bytes()); err != nil {
				c.close()
			}
		}
	}
}

func (t *transport) keepDialling(l *link, address string) {
	for {
		t.dial(l, address)
		select {
		case <-time.After(redialAfter):
		case <-l.ctx.Done():
			return
		}
	}
}

// dial makes one connection, and reads it until it ends. The owner of the Node reports on peers that are out of reach.
func (t *transport) dial(l *link, address string) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	quiet := time.AfterFunc(quietLimit, cancel)
	defer quiet.Stop()
	url := "https://" + address + Path + "?" + fmt.Sprintf(linkFormat, t.cfg.Cluster, t.cfg.ID, l.peer, l.entries)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	response, err := t.cfg.Client.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	conn, upgraded := response.Body.(io.ReadWriteCloser)
	if !upgraded {
		return
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	l.dialled.Store(&connection{conn, cancel})
	t.read(l, watched{conn, quiet})
	l.dialled.Store(nil)
	if ctx.Err() == nil {
		t.hungUp(l.peer)
	}
}

// watched puts off a timer at each read.
type watched struct {
	io.Reader
	quiet *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.quiet.Reset(quietLimit)
	return w.Reader.Read(p)
}

func (t *transport) accept(w http.ResponseWriter, request *http.Request) {
	var r route
	var cluster, to uint64
	if _, err := fmt.Sscanf(request.URL.RawQuery, linkFormat, &cluster, &r.peer, &to, &r.entries); err != nil || cluster != t.cfg.Cluster || to != t.cfg.ID {
		w.WriteHeader(http.StatusConflict) // Most likely it is dialling this node's predecessor.
		return
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	t.mu.Lock()
	l := t.link(r)
	t.mu.Unlock()
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n"); err != nil {
		return
	}
	c := &connection{conn, cancel}
	if old := l.accepted.Swap(c); old != nil {
		old.close()
	}
	t.read(l, conn)
	l.accepted.CompareAndSwap(c, nil)
}

// read returns when the connection has ended.
func (t *transport) read(l *link, conn io.Reader) {
	buffered := bufio.NewReaderSize(conn, bufferSize)
	for {
		m := &raftpb.Message{}
		if (protodelim.UnmarshalOptions{MaxSize: logfile.MaxEntrySize}).UnmarshalFrom(buffered, m) != nil {
			return
		}
		switch {
		case m.GetTo() == t.cfg.ID:
			t.deliver(m)
		case m.GetTo() != 0:
		case m.GetIndex() != 0:
			offer(l.queue, &raftpb.Message{Commit: m.Index})
		case m.GetCommit() != 0:
			t.roundTrips.add(l.peer, time.Since(t.began)-time.Duration(m.GetCommit()))
		}
	}
}
