package handoff

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A failed worker is told of its loss once the clients have had time to move, since it may
	// be serving them meanwhile.
	firstEvictionWait = 500 * time.Millisecond
	// MaxEvictionWait limits the wait, which doubles with each dial.
	MaxEvictionWait = 4 * time.Second
	// evictionTimeout is twice the time for which a room keeps the place of a client that has not moved.
	evictionTimeout = 10 * time.Minute
)

// evictions tells failed workers which of their rooms have come here. One that has lost only the store
// would go on forwarding among those who have not moved, whoever has been removed or muted since.
type evictions struct {
	hub *Hub
	// inbox has tasks for the goroutine that calls tick, which owns the rest.
	inbox   *actor.Mailbox[func()]
	pending []*eviction
}

// eviction is what one failed worker has yet to answer.
type eviction struct {
	of *logpb.Worker
	// notices is a map since tick shares a goroutine with the heartbeats, and there may be thousands.
	notices map[roomEpoch]*evictionNotice
	// link is its own, so that no drain waits for a dial that may hang.
	link *Link
	// Nothing is sent before grace, however many rooms come meanwhile.
	grace, due, wait, until time.Duration
}

// roomEpoch is one epoch of one room.
type roomEpoch struct {
	room  string
	epoch uint64
}

func (t roomEpoch) compare(other roomEpoch) int {
	return cmp.Or(cmp.Compare(t.epoch, other.epoch), cmp.Compare(t.room, other.room))
}

type evictionNotice struct {
	request *clusterpb.HandoffRequest
	// asked says that it has an open stream, and tried that it has ever had one.
	asked, tried bool
}

// Evict tells a failed owner of the claim that replaced it, until it answers.
// The request replaces any earlier one to the same owner, unless that one stops it.
func (h *Hub) Evict(request *clusterpb.HandoffRequest) {
	all := &h.evictions
	now, claim := all.hub.Now(), ClaimIn(request)
	all.inbox.Post(func() {
		i := slices.IndexFunc(all.pending, func(e *eviction) bool { return e.of.Id == claim.Previous.Id })
		if i < 0 {
			i, all.pending = len(all.pending), append(all.pending, &eviction{of: claim.Previous, notices: map[roomEpoch]*evictionNotice{}, grace: now + firstEvictionWait})
		}
		e := all.pending[i]
		e.due, e.wait, e.until = max(now, e.grace), firstEvictionWait, now+evictionTimeout
		key := roomEpoch{request.Room, claim.PreviousEpoch}
		if earlier := e.notices[key]; earlier == nil || earlier.request.Notice != nil || request.Notice == nil {
			e.notices[key] = &evictionNotice{request: request}
		}
	})
}

func (all *evictions) tick() {
	for _, task := range all.inbox.Take() {
		task()
	}
	now := all.hub.Now()
	all.pending = slices.DeleteFunc(all.pending, func(e *eviction) bool {
		over := len(e.notices) == 0 || now > e.until
		switch {
		case over && e.link != nil:
			e.link.Lost()
		case !over && now >= e.due:
			e.grace, e.due, e.wait = now+firstEvictionWait/2, now+e.wait, min(2*e.wait, MaxEvictionWait)
			all.tell(e)
		}
		return over
	})
}

func (all *evictions) tell(e *eviction) {
	if e.link == nil || e.link.isClosed() {
		e.link = all.hub.dial(e.of)
	}
	overdue := &clusterpb.Evictions{Of: e.of}
	for _, key := range slices.SortedFunc(maps.Keys(e.notices), roomEpoch.compare) {
		n := e.notices[key]
		if n.tried && n.request.Notice == nil {
			overdue.Requests = append(overdue.Requests, n.request)
		}
		if n.asked {
			continue
		}
		n.asked, n.tried = true, true
		s := &stream{post: all.inbox.Post, handle: func(stream Conn, _ *clusterpb.Handoff) { stream.Close() }}
		s.gone = func(Conn) {
			// A notice that stops nothing is repeated, for gateways that find a way here later.
			n.asked = false
			if s.heard && n.request.Notice == nil {
				delete(e.notices, key)
			}
		}
		e.link.ask(s, n.request)
	}
	if len(overdue.Requests) > 0 {
		all.hub.ViaGateway(overdue)
	}
}
