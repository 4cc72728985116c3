package plane

import (
	"log/slog"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/roomclock"
	"github.com/lanternwork/lantern/internal/udp"
)

const ms = time.Millisecond

func orPanic[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// bareOwner has a store with a quorum, and keeps its room's events.
type bareOwner struct{ events *actor.Mailbox[Event] }

func (o bareOwner) Notify(e Event) { o.events.Post(e) }
func (bareOwner) InTouch() bool    { return true }
func (bareOwner) StoreUp() bool    { return true }

// bareRoom returns a room whose owner never runs, and its first partition.
func bareRoom(p *Plane) (*Room, *partition) {
	r := p.NewRoom(RoomConfig{Clock: new(roomclock.Clock), Owner: bareOwner{actor.NewMailbox[Event]()}, Epoch: 1, Settings: index.DefaultSettings, Log: slog.Default()})
	return r, r.spread().partition
}

// inTurn is a command that lets a test into a partition.
type inTurn func(*partition)

func (f inTurn) apply(part *partition) { f(part) }

// peerOf returns the partition's end of a transport, once that has been opened.
func peerOf(h *Peer) *peer { return h.at.partition.peer(h.transport()) }

// addLoop adds a loop, and the socket that it sends on.
func addLoop(p *Plane, s interface {
	Sender
	Receiver
}) *Loop {
	p.Serve(nil, s)
	return p.AddLoop(s)
}

// stubSocket delivers its input, and drops what is sent.
type stubSocket struct {
	input  []udp.Datagram
	buffer [udp.MaxDatagram]byte
}

func (s *stubSocket) Receive() []udp.Datagram {
	batch := s.input[:min(len(s.input), udp.Batch)]
	s.input = s.input[len(batch):]
	return batch
}

func (s *stubSocket) Queue(udp.Path, []byte) {}
func (s *stubSocket) Buffer() []byte         { return s.buffer[:0] }
func (s *stubSocket) DiscardInput()          { s.input = nil }
func (s *stubSocket) DiscardOutput()         {}
func (s *stubSocket) Flush()                 {}
func (s *stubSocket) TakeOverflows() uint32  { return 0 }
func (s *stubSocket) TakeDropped() uint64    { return 0 }
