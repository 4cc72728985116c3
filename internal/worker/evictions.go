package worker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A failed worker is told of its loss once the clients have had time to move, since it may
	// be serving them meanwhile. The wait then doubles with each dial, up to maxEvictionWait.
	firstEvictionWait, maxEvictionWait = 500 * time.Millisecond, 4 * time.Second
	// evictionLife outlasts the place of a client that has stayed behind.
	evictionLife = 2 * cutOffWindow
)

// evictions tells failed workers which of their rooms have come here. One that has lost only the store
// would go on forwarding among those who have not moved, whoever has been removed or muted since.
type evictions struct {
	worker *worker
	// inbox has tasks for the goroutine that calls tick, which owns the rest.
	inbox   *actor.Mailbox[func()]
	pending []*eviction
}

// eviction is what one failed worker has yet to answer.
type eviction struct {
	of *logpb.Worker
	// notices is a map since tick shares a goroutine with the heartbeats, and there may be thousands.
	notices map[tenure]*evictionNotice
	// link is its own, so that no drain waits for a dial that may hang.
	link *handoffLink
	// Nothing is sent before grace, however many rooms come meanwhile.
	grace, due, wait, until time.Duration
}

// tenure is one epoch of one room.
type tenure struct {
	room  string
	epoch uint64
}

func (t tenure) compare(other tenure) int {
	return cmp.Or(cmp.Compare(t.epoch, other.epoch), cmp.Compare(t.room, other.room))
}

type evictionNotice struct {
	request *clusterpb.HandoffRequest
	// asked says that it has an open stream, and tried that it has ever had one.
	asked, tried bool
}

// startServing stops the room's failed owners, once a gateway has reached this one or the meeting has ended.
// Until then nobody can be removed or muted, and those owners may be all that their clients have.
func (o *ownership) startServing() {
	if !o.serving {
		o.serving = true
		o.tellFailedOwners()
	}
}

func (o *ownership) tellFailedOwners() {
	for _, p := range o.state.FailedOwners() {
		if p.Worker.Id == o.claim.Owner.GetId() {
			continue
		}
		claim := &logpb.Claim{Epoch: o.epoch, Cause: logpb.Claim_CAUSE_FAILED, Owner: o.claim.Owner, TimeUs: o.claim.TimeUs, Previous: p.Worker, PreviousEpoch: p.Epoch}
		request := &clusterpb.HandoffRequest{Room: o.name, Notice: claim, Shared: true}
		if o.serving || p.Overruled {
			request.Claim, request.Notice = claim, nil
		}
		o.worker.evictions.add(request)
	}
}

// add replaces any earlier notice to the same owner, unless that one stops it. Any goroutine may call it.
func (all *evictions) add(request *clusterpb.HandoffRequest) {
	now, claim := all.worker.now(), claimIn(request)
	all.inbox.Post(func() {
		i := slices.IndexFunc(all.pending, func(e *eviction) bool { return e.of.Id == claim.Previous.Id })
		if i < 0 {
			i, all.pending = len(all.pending), append(all.pending, &eviction{of: claim.Previous, notices: map[tenure]*evictionNotice{}, grace: now + firstEvictionWait})
		}
		e := all.pending[i]
		e.due, e.wait, e.until = max(now, e.grace), firstEvictionWait, now+evictionLife
		key := tenure{request.Room, claim.PreviousEpoch}
		if earlier := e.notices[key]; earlier == nil || earlier.request.Notice != nil || request.Notice == nil {
			e.notices[key] = &evictionNotice{request: request}
		}
	})
}

func (all *evictions) tick() {
	for _, task := range all.inbox.Take() {
		task()
	}
	now := all.worker.now()
	all.pending = slices.DeleteFunc(all.pending, func(e *eviction) bool {
		over := len(e.notices) == 0 || now > e.until
		switch {
		case over && e.link != nil:
			e.link.lost()
		case !over && now >= e.due:
			e.grace, e.due, e.wait = now+firstEvictionWait/2, now+e.wait, min(2*e.wait, maxEvictionWait)
			all.tell(e)
		}
		return over
	})
}

func (all *evictions) tell(e *eviction) {
	if e.link == nil || e.link.isClosed() {
		e.link = all.worker.dialHandoffLink(e.of)
	}
	overdue := &clusterpb.Evictions{Of: e.of}
	for _, key := range slices.SortedFunc(maps.Keys(e.notices), tenure.compare) {
		n := e.notices[key]
		if n.tried && n.request.Notice == nil {
			overdue.Requests = append(overdue.Requests, n.request)
		}
		if n.asked {
			continue
		}
		n.asked, n.tried = true, true
		s := &handoffStream{post: all.inbox.Post, handle: func(stream conn, _ *clusterpb.Handoff) { stream.Close() }}
		s.gone = func(conn) {
			// A notice that stops nothing is repeated, for gateways that find a way here later.
			if n.asked = false; s.heard && n.request.Notice == nil {
				delete(e.notices, key)
			}
		}
		e.link.ask(s, n.request)
	}
	if len(overdue.Requests) > 0 {
		all.worker.viaGateway(overdue)
	}
}

// takeEvictions takes those that a gateway has passed on.
func (w *worker) takeEvictions(m *clusterpb.Evictions) {
	for _, request := range m.Requests {
		if o := w.owner(request.Room, uint64(room.Before(request.Claim))); o != nil {
			o.post(func() { o.superseded(request.Claim, true) })
		}
	}
}
