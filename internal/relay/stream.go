package relay

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// maxPacket is the largest that fits the tunnel.
	maxPacket = udp.MaxDatagram - tunnel.HeaderSize
	// maxBacklog bounds the bytes that wait for a slow connection. It holds a large keyframe.
	maxBacklog = 512 << 10
	checkRetry = 10 * time.Millisecond
)

// stream is a client's connection, by ICE-TCP or TURN. One goroutine calls receive, and another next.
type stream struct {
	loop *loop
	from tunnel.Client
	ctx  context.Context
	end  context.CancelFunc

	// timeout is how long a check waits for its flow to be announced.
	timeout  time.Duration
	admitted bool

	mu sync.Mutex
	// backlog has the packets for the client, each behind its length (RFC 4571).
	backlog []byte
	filled  chan struct{}
}

// openStream returns a stream that lasts until it is closed, or ctx ends.
func (r *relay) openStream(ctx context.Context, from netip.AddrPort) *stream {
	s := &stream{loop: r.loops[rand.N(len(r.loops))], filled: make(chan struct{}, 1)}
	s.from = tunnel.Client{Address: netip.AddrPortFrom(from.Addr().Unmap().WithZone(""), from.Port()), Stream: true}
	s.ctx, s.end = context.WithCancel(ctx)
	return s
}

// receive takes a packet of the client's. Until a check has passed, all else is dropped: Chromium sends media first when it dials again.
func (s *stream) receive(packet []byte) {
	switch {
	case len(packet) == 0:
		dropsRefused.Inc()
	case s.admitted:
		s.loop.sendUp(s.from, packet)
	default:
		s.admitted = s.admit(bytes.Clone(packet))
	}
}

func (s *stream) admit(packet []byte) bool {
	r := s.loop.relay
	for until := r.now() + s.timeout; stun.IsMessage(packet) && s.ctx.Err() == nil; time.Sleep(checkRetry) {
		r.mu.RLock()
		check, authentic := r.table.Verify(packet, new(ice.Message))
		r.mu.RUnlock()
		if authentic && r.keeper.admit(s.from, s, check) {
			context.AfterFunc(s.ctx, func() { r.keeper.dismiss(s.from, s) })
			s.loop.sendUp(s.from, packet)
			return true
		}
		if r.now() >= until {
			break
		}
	}
	dropsNoFlow.Inc()
	return false
}

// Send implements flows.Stream.
func (s *stream) Send(packet []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.backlog)+len(packet) > maxBacklog {
		dropsSlowStream.Inc()
		return
	}
	s.backlog = append(binary.BigEndian.AppendUint16(s.backlog, uint16(len(packet))), packet...)
	actor.Signal(s.filled)
}

// Close implements flows.Stream.
func (s *stream) Close() { s.end() }

// next waits for packets for the client, and trades them for a buffer that is done with. It returns nil at the end.
func (s *stream) next(spent []byte) []byte {
	for spent = spent[:0]; len(spent) == 0; {
		select {
		case <-s.filled:
		case <-s.ctx.Done():
			return nil
		}
		s.mu.Lock()
		spent, s.backlog = s.backlog, spent
		s.mu.Unlock()
	}
	return spent
}
