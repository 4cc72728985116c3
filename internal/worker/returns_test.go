//go:build !race

package worker

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// dismissed returns a visitor that the world no longer expects to have a call.
func (r *simRoom) dismissed() *simClient {
	c := r.visit()
	r.w.run(second)
	r.clients, r.w.clients, r.mayLeave = slice.Without(r.clients, c), slice.Without(r.w.clients, c), c.id
	return c
}

func TestALeaveCommitsAndItsOwnerDies(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		c := r.dismissed()
		c.submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}})
		// Another entry may share the leave's commit, and come after it.
		w.until(func() bool {
			return slices.ContainsFunc(r.events, func(e *signalpb.Event) bool { return e.GetLeft().GetParticipant() == c.id })
		})
		r.owner().kill()
		w.run(2 * second)
		w.require(c.left, "P2", "%s never hears that it has left", c.name)
		c.absence = time.Hour
	})
}

func TestAnAbsentParticipantIsKeptForTheWholeWindow(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		c := r.dismissed()
		w.run(r.running().due - r.running().clock() + tickInterval/2)
		c.vanish()
		w.run(tickInterval/2 - 50*ms)
		r.owner().pause(100 * ms) // Real ticks come late too.
		w.run(resumeWindow - tickInterval/2)
		w.require(r.running().state.Member(c.id) != nil, "P1", "%s is removed early", c.name)
		w.run(2*tickInterval + second)
		w.require(r.running().state.Member(c.id) == nil, "P1", "%s is never removed", c.name)
	})
}

func TestTheTransportSequenceOutrunsTheLogInAnOutage(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		const outage = 150 * second
		epoch := uint32(r.claim.Epoch)
		w.store.depose(outage)
		w.run(outage - second)
		r.clients[0].disconnect(500 * ms) // So no gateway knows this one's sequence either.
		r.crash()
		for _, c := range r.clients {
			sent := c.transport.sequences
			step := int16(sent[epoch+1][0] - sent[epoch][1])
			w.require(sent[epoch][1] > 2*index.TransportStep && step > 0, "P5", "the sequence went from %v to %v", sent[epoch], sent[epoch+1])
		}
	})
}

func TestAnIdleSlotsPictureIDStandsStillThroughCrashes(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		c := r.clients[0]
		logged := func() *logpb.Slot { return r.running().state.Member(c.id).Progress.Slots[index.FirstVideo] }
		w.chatty = false
		w.run(second)
		c.submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{}}})
		c.trouble(10 * second)
		w.run(2 * second)
		before := logged().Picture
		r.crash()
		r.crash()
		w.require(logged().Idle && logged().Picture == before, "P5", "the picture id went from %d to %v", before, logged())
		c.watching = 0 // It subscribes again.
		w.run(second)
		w.require(!logged().Idle, "P5", "a slot that plays is logged as idle")
	})
}

func TestAnOutageBeginsBeforeADrainsSuccessorHearsOfIt(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		r.at(claimCommitted, func() { r.owner().isolate(second) })
		r.at(ownerReplaced, func() { w.after(5*ms, nil, func() { w.store.depose(60 * second) }) })
		r.owner().drain()
		w.until(func() bool { return w.store.term == nil })
		w.run(20 * second)
		r.clients[0].disconnect(0)
		for range 350 {
			w.run(100 * ms)
			for _, c := range r.clients {
				w.require(w.now-min(c.played[0], c.played[1]) < longestGap, "P7", "the media of %s has stopped", c.name)
			}
		}
		w.run(5 * second)
	}, "rolls", "CAUSE_DRAINED")
}

func TestWorkersThatLoseOnlyTheStoreRefuseNothing(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		epoch := r.claim.Epoch
		for _, sw := range w.workers[:3] {
			sw.isolate(8 * second)
		}
		w.run(2 * second)
		w.require(r.claim.Epoch == epoch, "P6", "a mass silence moved a room within 2 s")
		visitor := r.visit()
		for _, c := range r.clients[:3] {
			c.submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{Slot: 1}}})
		}
		w.run(3 * second)
		w.require(visitor.id != 0, "P7", "%s is not in yet", visitor.name)
		refused := w.seen["changes refused"] + w.seen["joins refused"]
		w.require(refused == 0, "P7", "%d requests were refused with a quorum", refused)
	}, "CAUSE_FAILED")
}

func TestAWorkerThatStaysCutOffRefusesInTheEnd(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, _ *simRoom) {
		for _, sw := range w.workers {
			sw.isolate(cutOffPatience + 3*second)
		}
		w.run(cutOffPatience + 3*second)
	}, "changes refused")
}
