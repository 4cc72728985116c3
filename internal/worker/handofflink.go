package worker

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A successor closes a link that has had no room for linkIdle. The other end waits for longer.
const linkIdle = 10 * time.Second

// handoffLinks holds the links that a worker has dialled, to workers whose rooms are drained to it.
type handoffLinks struct {
	worker *worker
	mu     sync.Mutex
	links  []*handoffLink
}

// handoffLink carries the drains from one worker to another, with a stream for each
// room. So a room pays for no TLS handshake, and relays share their packets.
type handoffLink struct {
	worker *worker
	// peer is nil at the old owner's end.
	peer *logpb.Worker

	mu sync.Mutex
	// conn is nil until the dial is done, and pending holds the messages that wait for that.
	conn    conn
	pending []proto.Message
	streams map[uint32]*handoffStream
	opened  uint32
	// stuck means that the link has left a request unanswered, so the next room gets another.
	stuck, closed bool
	used          time.Duration
}

// handoffStream is one room's part of a link.
type handoffStream struct {
	link *handoffLink
	id   uint32
	// post has handle and gone called, in order. It does not block.
	post   func(func())
	handle func(conn, *clusterpb.Handoff)
	gone   func(conn)
	// heard is guarded by the link's lock, until the stream has ended.
	heard bool
}

// open dials a worker, unless there is a link to it that can take a stream.
func (h *handoffLinks) open(peer *logpb.Worker) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.to(peer)
}

func (h *handoffLinks) to(peer *logpb.Worker) *handoffLink {
	for _, l := range h.links {
		if l.peer.GetId() == peer.GetId() && l.takesStream() {
			return l
		}
	}
	l := h.worker.dialHandoffLink(peer)
	h.links = append(h.links, l)
	return l
}

func (w *worker) dialHandoffLink(peer *logpb.Worker) *handoffLink {
	l := &handoffLink{worker: w, peer: peer, streams: map[uint32]*handoffStream{}, used: w.now()}
	w.dialWorker(l)
	return l
}

// ask requests a room's handoff state from the owner that a claim replaced.
func (h *handoffLinks) ask(o *owner, claim *logpb.Claim) conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := &handoffStream{post: o.post, handle: o.predecessor.receive, gone: func(conn) { o.predecessor.gone() }}
	h.to(claim.Previous).ask(s, &clusterpb.HandoffRequest{Room: o.name, Claim: claim, Shared: true})
	return s
}

// ask opens a stream with a request.
func (l *handoffLink) ask(s *handoffStream, request *clusterpb.HandoffRequest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.link, s.id, l.streams[l.opened] = l, l.opened, s
	l.opened++
	switch {
	case l.closed:
		s.end()
	case s.id == 0:
		l.send(request)
	default:
		l.send(&clusterpb.Handoff{Stream: s.id, Kind: &clusterpb.Handoff_Request{Request: request}})
	}
}

func (h *handoffLinks) closeIdle() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links = slices.DeleteFunc(h.links, func(l *handoffLink) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(l.streams) == 0 && l.worker.now()-l.used > linkIdle+time.Second {
			l.close()
		}
		return l.closed
	})
}

func (l *handoffLink) isClosed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closed
}

func (l *handoffLink) takesStream() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.closed && !l.stuck && l.worker.now()-l.used < linkIdle
}

// dial runs the successor's end.
func (l *handoffLink) dial(ctx context.Context, config *tls.Config) {
	defer l.lost()
	c, err := link.Dial(ctx, l.peer.GetAddress(), config)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, c.Close)()
	l.connected(c)
	l.read(c)
}

// serveSuccessor runs the old owner's end.
func (w *worker) serveSuccessor(c *link.Conn) {
	l := w.acceptHandoffLink(c)
	defer l.lost()
	request := &clusterpb.HandoffRequest{}
	if c.SetReadDeadline(time.Now().Add(2 * linkIdle)); c.Receive(request) == nil {
		l.serve(0, request)
		l.read(c)
	}
}

func (l *handoffLink) read(c *link.Conn) {
	for {
		m := &clusterpb.Handoff{}
		if c.SetReadDeadline(time.Now().Add(2*linkIdle + relaySilence)); c.Receive(m) != nil {
			return
		}
		l.receive(m)
	}
}

func (l *handoffLink) connected(c conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn = c; l.closed {
		c.Close()
	}
	for _, m := range l.pending {
		c.Send(m)
	}
	l.pending = nil
}

func (l *handoffLink) send(m proto.Message) {
	if l.conn == nil {
		l.pending = append(l.pending, m)
	} else {
		l.conn.Send(m)
	}
}

func (w *worker) acceptHandoffLink(c conn) *handoffLink {
	return &handoffLink{worker: w, conn: c, streams: map[uint32]*handoffStream{}}
}

// serve gives a stream to the room's owner. The request itself is proof that the
// claim has committed, and it often comes before the store's Revoke.
func (l *handoffLink) serve(id uint32, request *clusterpb.HandoffRequest) {
	o := l.worker.owner(request.Room, uint64(room.Before(claimIn(request))))
	s := &handoffStream{link: l, id: id, heard: true}
	l.mu.Lock()
	defer l.mu.Unlock()
	if o == nil {
		l.release(s)
		return
	}
	l.streams[id], s.post, s.handle, s.gone = s, o.post, o.successor.receive, o.successor.gone
	o.post(func() { o.successor.asked(s, request) })
}

func claimIn(request *clusterpb.HandoffRequest) *logpb.Claim {
	return cmp.Or(request.Claim, request.Notice)
}

func (l *handoffLink) receive(m *clusterpb.Handoff) {
	if request := m.GetRequest(); request != nil {
		l.serve(m.Stream, request)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch s := l.streams[m.Stream]; {
	case s == nil:
	case m.GetClose():
		s.heard = true
		s.end()
	default:
		s.heard, l.used = true, l.worker.now()
		s.post(func() { s.handle(s, m) })
	}
}

// lost takes the end of the connection.
func (l *handoffLink) lost() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.close()
}

func (l *handoffLink) close() {
	if l.closed = true; l.conn != nil {
		l.conn.Close()
	}
	for _, id := range slices.Sorted(maps.Keys(l.streams)) {
		l.streams[id].end()
	}
}

// release tells the other end that a stream is over.
func (l *handoffLink) release(s *handoffStream) {
	if l.stuck = l.stuck || !s.heard; l.stuck && len(l.streams) == 0 {
		l.close()
	} else {
		l.send(&clusterpb.Handoff{Stream: s.id, Kind: &clusterpb.Handoff_Close{Close: true}})
	}
}

// end forgets the stream, and tells its owner. The link is locked.
func (s *handoffStream) end() {
	delete(s.link.streams, s.id)
	s.link.used = s.link.worker.now()
	s.post(func() { s.gone(s) })
}

// Send takes only Handoff messages, and is for once the other end has spoken.
func (s *handoffStream) Send(m proto.Message) {
	m.(*clusterpb.Handoff).Stream = s.id
	s.link.conn.Send(m)
}

func (s *handoffStream) Close() {
	l := s.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.streams[s.id] == s {
		s.end()
		l.release(s)
	}
}
