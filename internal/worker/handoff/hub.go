// Package handoff carries a room from one worker to another. It has the links between workers, the two
// ends of a drain's transfer, and the notices that stop an owner which has been replaced without knowing it.
//
// It knows nothing of a room's rules, people or phases. Package owner decides when each step may be taken.
package handoff

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Conn is the sending side of a link, or of one room's stream on it.
type Conn interface {
	Send(m proto.Message)
	Close()
}

// Party is a room's owner, as one end of a stream.
type Party interface {
	// Post has a task run in the owner's next turn, and does not block. The other methods are called only from such tasks.
	Post(task func())
	Receive(stream Conn, m *clusterpb.Handoff)
	// Gone reports that the stream has ended.
	Gone(stream Conn)
}

// OldOwner is the party that a later owner's request is for.
type OldOwner interface {
	Party
	Asked(stream Conn, request *clusterpb.HandoffRequest)
}

// Network is all that a Hub knows of its worker and of the world.
type Network struct {
	// Now is the worker's monotonic clock.
	Now func() time.Duration
	// Dial connects a link to its peer, in the background.
	Dial func(*Link)
	// ViaGateway asks the gateways to pass evictions on.
	ViaGateway func(*clusterpb.Evictions)
	// Find returns the owner on this worker that a claim has replaced, or nil.
	Find func(room string, claim *logpb.Claim) OldOwner
}

// Hub is what the handoffs of one worker share. Any goroutine may use it.
type Hub struct {
	Network
	// SmallPrecopy is the size in bytes up to which a pre-copy is followed by the cut at once.
	SmallPrecopy int

	precopies precopyQueue
	evictions evictions

	mu sync.Mutex
	// links are those that this worker has dialled, to workers whose rooms are drained to it.
	links []*Link
}

// NewHub returns a hub that has no links yet.
func NewHub(network Network) *Hub {
	h := &Hub{Network: network, SmallPrecopy: smallPrecopy}
	h.evictions = evictions{hub: h, inbox: actor.NewMailbox[func()]()}
	return h
}

// Tick closes idle links and repeats evictions. One goroutine calls it, at every heartbeat.
func (h *Hub) Tick() {
	h.closeIdle()
	h.evictions.tick()
}

// Usage returns how many links the hub has dialled, and how many bytes of pre-copies are on their way.
func (h *Hub) Usage() (links, precopyBytes int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.precopies.mu.Lock()
	defer h.precopies.mu.Unlock()
	return len(h.links), h.precopies.inFlight
}

// Open dials a worker, unless there is a link to it that can take a stream.
func (h *Hub) Open(peer *logpb.Worker) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.to(peer)
}

func (h *Hub) to(peer *logpb.Worker) *Link {
	for _, l := range h.links {
		if l.Peer.GetId() == peer.GetId() && l.takesStream() {
			return l
		}
	}
	l := h.dial(peer)
	h.links = append(h.links, l)
	return l
}

func (h *Hub) dial(peer *logpb.Worker) *Link {
	l := &Link{hub: h, Peer: peer, streams: map[uint32]*stream{}, used: h.Now()}
	h.Dial(l)
	return l
}

// Ask requests a room's handoff state from the owner that a claim replaced.
func (h *Hub) Ask(asker Party, room string, claim *logpb.Claim) Conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := &stream{post: asker.Post, handle: asker.Receive, gone: asker.Gone}
	h.to(claim.Previous).ask(s, &clusterpb.HandoffRequest{Room: room, Claim: claim})
	return s
}

func (h *Hub) closeIdle() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links = slices.DeleteFunc(h.links, func(l *Link) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(l.streams) == 0 && h.Now()-l.used > LinkIdle+time.Second {
			l.close()
		}
		return l.closed
	})
}
