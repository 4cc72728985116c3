package worker

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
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
	of      *logpb.Worker
	notices []*evictionNotice
	// link is its own, so that no drain waits for a dial that may hang.
	link             *handoffLink
	due, wait, until time.Duration
}

type evictionNotice struct {
	request *clusterpb.HandoffRequest
	// asked says that it has an open stream.
	asked bool
}

// add takes a claim of this worker's. Any goroutine may call it.
func (all *evictions) add(room string, claim *logpb.Claim) {
	// A worker that shares no links refuses by closing them, which cannot be told from a fault.
	if claim.GetCause() != logpb.Claim_CAUSE_FAILED || !claim.GetPrevious().GetSharesLinks() {
		return
	}
	now := all.worker.now()
	all.inbox.Post(func() {
		i := slices.IndexFunc(all.pending, func(e *eviction) bool { return e.of.Id == claim.Previous.Id })
		if i < 0 {
			i, all.pending = len(all.pending), append(all.pending, &eviction{of: claim.Previous})
		}
		e := all.pending[i]
		e.due, e.wait, e.until = now+firstEvictionWait, firstEvictionWait, now+evictionLife
		e.notices = append(e.notices, &evictionNotice{request: &clusterpb.HandoffRequest{Room: room, Claim: claim, Shared: true}})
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
			e.due, e.wait = now+e.wait, min(2*e.wait, maxEvictionWait)
			all.tell(e)
		}
		return over
	})
}

func (all *evictions) tell(e *eviction) {
	if e.link == nil || e.link.isClosed() {
		e.link = all.worker.dialHandoffLink(e.of)
	}
	for _, n := range e.notices {
		if n.asked {
			continue
		}
		n.asked = true
		s := &handoffStream{post: all.inbox.Post, handle: declineHandoff}
		s.gone = func(conn) {
			if n.asked = false; s.heard {
				e.notices = slices.DeleteFunc(e.notices, func(other *evictionNotice) bool { return other == n })
			}
		}
		e.link.ask(s, n.request)
	}
}

// declineHandoff follows an older build, which takes any request for a drain's, until it has stopped the room.
func declineHandoff(stream conn, m *clusterpb.Handoff) {
	if m.GetPrecopy() != nil {
		stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Ready{Ready: true}})
	} else {
		stream.Close()
	}
}
