package handoff

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// LinkIdle is how long a successor keeps a link that carries no room. The other end waits for longer.
const LinkIdle = 10 * time.Second

// Link carries the drains from one worker to another, with a stream for each
// room. So a room pays for no TLS handshake, and relays share their packets.
type Link struct {
	hub *Hub
	// Peer is nil at the old owner's end.
	Peer *logpb.Worker

	mu sync.Mutex
	// conn is nil until the dial is done, and pending holds the messages that wait for that.
	conn    Conn
	pending []proto.Message
	streams map[uint32]*stream
	opened  uint32
	// stuck means that the link has left a request unanswered, so the next room gets another.
	stuck, closed bool
	used          time.Duration
	// roundTrip is what the handshake showed.
	roundTrip atomic.Int64
}

// stream is one room's part of a link.
type stream struct {
	link *Link
	id   uint32
	// post has handle and gone called, in order. It does not block.
	post   func(func())
	handle func(Conn, *clusterpb.Handoff)
	gone   func(Conn)
	// heard is guarded by the link's lock, until the stream has ended.
	heard bool
}

// ask opens a stream with a request.
func (l *Link) ask(s *stream, request *clusterpb.HandoffRequest) {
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

func (l *Link) isClosed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closed
}

func (l *Link) takesStream() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.closed && !l.stuck && l.hub.Now()-l.used < LinkIdle
}

// Dial runs the successor's end.
func (l *Link) Dial(ctx context.Context, config *tls.Config) {
	defer l.Lost()
	c, err := link.Dial(ctx, l.Peer.GetAddress(), config)
	if err != nil {
		return
	}
	l.roundTrip.Store(int64(c.RoundTrip))
	defer context.AfterFunc(ctx, c.Close)()
	l.Connected(c)
	l.read(c)
}

// Serve runs the old owner's end.
func (h *Hub) Serve(c *link.Conn) {
	l := h.Accept(c)
	l.roundTrip.Store(int64(c.RoundTrip))
	defer l.Lost()
	request := &clusterpb.HandoffRequest{}
	c.SetReadDeadline(time.Now().Add(2 * LinkIdle))
	if c.Receive(request) == nil {
		l.Serve(0, request)
		l.read(c)
	}
}

func (l *Link) read(c *link.Conn) {
	for {
		m := &clusterpb.Handoff{}
		c.SetReadDeadline(time.Now().Add(2*LinkIdle + RelaySilence))
		if c.Receive(m) != nil {
			return
		}
		l.Receive(m)
	}
}

// Connected takes the connection once the dial is done.
func (l *Link) Connected(c Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn = c
	if l.closed {
		c.Close()
	}
	for _, m := range l.pending {
		c.Send(m)
	}
	l.pending = nil
}

func (l *Link) send(m proto.Message) {
	if l.conn == nil {
		l.pending = append(l.pending, m)
	} else {
		l.conn.Send(m)
	}
}

// Accept returns the old owner's end of a link that another worker has dialled.
func (h *Hub) Accept(c Conn) *Link {
	return &Link{hub: h, conn: c, streams: map[uint32]*stream{}}
}

// Serve gives a stream to the room's owner. The request itself is proof that the
// claim has committed, and it often comes before the store's Revoke.
func (l *Link) Serve(id uint32, request *clusterpb.HandoffRequest) {
	o := l.hub.Find(request.Room, ClaimIn(request))
	s := &stream{link: l, id: id, heard: true}
	l.mu.Lock()
	defer l.mu.Unlock()
	if o == nil {
		l.release(s)
		return
	}
	l.streams[id], s.post, s.handle, s.gone = s, o.Post, o.Receive, o.Gone
	o.Post(func() { o.Asked(s, request) })
}

// ClaimIn returns the claim that has replaced the owner whom a request is for.
func ClaimIn(request *clusterpb.HandoffRequest) *logpb.Claim {
	return cmp.Or(request.Claim, request.Notice)
}

// Receive hands a message to its stream.
func (l *Link) Receive(m *clusterpb.Handoff) {
	if request := m.GetRequest(); request != nil {
		l.Serve(m.Stream, request)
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
		s.heard, l.used = true, l.hub.Now()
		s.post(func() { s.handle(s, m) })
	}
}

// Lost takes the end of the connection.
func (l *Link) Lost() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.close()
}

func (l *Link) close() {
	l.closed = true
	if l.conn != nil {
		l.conn.Close()
	}
	for _, id := range slices.Sorted(maps.Keys(l.streams)) {
		l.streams[id].end()
	}
}

// release tells the other end that a stream is over.
func (l *Link) release(s *stream) {
	l.stuck = l.stuck || !s.heard
	if l.stuck && len(l.streams) == 0 {
		l.close()
	} else {
		l.send(&clusterpb.Handoff{Stream: s.id, Kind: &clusterpb.Handoff_Close{Close: true}})
	}
}

// end forgets the stream, and tells its owner. The link is locked.
func (s *stream) end() {
	delete(s.link.streams, s.id)
	s.link.used = s.link.hub.Now()
	s.post(func() { s.gone(s) })
}

// Timeout returns how long the old owner may be silent on a stream that Ask has opened.
func Timeout(asked Conn) time.Duration { return StateTimeout + coldTrips*roundTripOf(asked) }

func roundTripOf(c Conn) time.Duration {
	return min(time.Duration(c.(*stream).link.roundTrip.Load()), maxRoundTrip)
}

// Send takes only Handoff messages, and is for once the other end has spoken.
func (s *stream) Send(m proto.Message) {
	m.(*clusterpb.Handoff).Stream = s.id
	s.link.conn.Send(m)
}

func (s *stream) Close() {
	l := s.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.streams[s.id] == s {
		s.end()
		l.release(s)
	}
}
