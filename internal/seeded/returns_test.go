//go:build !race

package seeded

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// dismissed returns a visitor that the world no longer expects to have a call.
func (r *Room) dismissed() *Client {
	c := r.Visit()
	r.w.Run(second)
	r.Clients, r.w.clients, r.mayLeave = slice.Without(r.Clients, c), slice.Without(r.w.clients, c), c.id
	return c
}

func TestALeaveCommitsAndItsOwnerDies(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		c := r.dismissed()
		c.submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}})
		// Another entry may share the leave's commit, and come after it.
		w.Until(func() bool {
			return slices.ContainsFunc(r.events, func(e *signalpb.Event) bool { return e.GetLeft().GetParticipant() == c.id })
		})
		r.Owner().Kill()
		w.Run(2 * second)
		w.Require(c.left, "P2", "%s never hears that it has left", c.name)
		c.absence = time.Hour
	})
}

func TestAnAbsentParticipantIsKeptForTheWholeWindow(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		c := r.dismissed()
		w.Run(r.running().UntilDue() + owner.TickInterval/2)
		c.vanish()
		w.Run(owner.TickInterval/2 - 50*ms)
		r.Owner().Pause(100 * ms) // Real ticks come late too.
		w.Run(owner.ResumeWindow - owner.TickInterval/2)
		w.Require(r.running().State().Member(c.id) != nil, "P1", "%s is removed early", c.name)
		w.Run(2*owner.TickInterval + second)
		w.Require(r.running().State().Member(c.id) == nil, "P1", "%s is never removed", c.name)
	})
}

func TestTheTransportSequenceOutrunsTheLogInAnOutage(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		const outage = 150 * second
		epoch := uint32(r.Claim.Epoch)
		w.Store.Depose(outage)
		w.Run(outage - second)
		r.Clients[0].Disconnect(500 * ms) // So no gateway knows this one's sequence either.
		r.crash()
		for _, c := range r.Clients {
			sent := c.transport.sequences
			step := int16(sent[epoch+1][0] - sent[epoch][1])
			w.Require(sent[epoch][1] > 2*index.TransportStep && step > 0, "P5", "the sequence went from %v to %v", sent[epoch], sent[epoch+1])
		}
	})
}

func TestAnIdleSlotsPictureIDStandsStillThroughCrashes(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		c := r.Clients[0]
		logged := func() *logpb.Slot { return r.running().State().Member(c.id).Progress.Slots[index.FirstVideo] }
		w.chatty = false
		w.Run(second)
		c.submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{}}})
		c.trouble(10 * second)
		w.Run(2 * second)
		before := logged().Picture
		r.crash()
		r.crash()
		w.Require(logged().Idle && logged().Picture == before, "P5", "the picture id went from %d to %v", before, logged())
		c.watching = 0 // It subscribes again.
		w.Run(second)
		w.Require(!logged().Idle, "P5", "a slot that plays is logged as idle")
	})
}

func TestAnOutageBeginsBeforeADrainsSuccessorHearsOfIt(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		r.at(claimCommitted, func() { r.Owner().Isolate(second) })
		r.at(ownerReplaced, func() { w.after(5*ms, nil, func() { w.Store.Depose(60 * second) }) })
		r.Owner().Drain()
		w.Until(func() bool { return w.Store.term == nil })
		w.Run(20 * second)
		r.Clients[0].Disconnect(0)
		for range 350 {
			w.Run(100 * ms)
			for _, c := range r.Clients {
				w.Require(w.Now-min(c.played[0], c.played[1]) < longestGap, "P7", "the media of %s has stopped", c.name)
			}
		}
		w.Run(5 * second)
	}, "rolls", "CAUSE_DRAINED")
}

func TestWorkersThatLoseOnlyTheStoreRefuseNothing(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		epoch := r.Claim.Epoch
		for _, sw := range w.Workers[:3] {
			sw.Isolate(8 * second)
		}
		w.Run(2 * second)
		w.Require(r.Claim.Epoch == epoch, "P6", "a mass silence moved a room within 2 s")
		visitor := r.Visit()
		for _, c := range r.Clients[:3] {
			c.submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{Slot: 1}}})
		}
		w.Run(3 * second)
		w.Require(visitor.id != 0, "P7", "%s is not in yet", visitor.name)
		refused := w.Seen["changes refused"] + w.Seen["joins refused"]
		w.Require(refused == 0, "P7", "%d requests were refused with a quorum", refused)
	}, "CAUSE_FAILED")
}

// When a zone's partition heals, its gateways may find the store a moment before its workers do.
func TestAWorkerThatIsTheLastToFindTheStoreRefusesNothing(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		const cut = owner.CutOffTimeout + 3*second
		for _, g := range w.Gateways {
			g.Isolate(cut)
		}
		for _, sw := range w.Workers {
			sw.Isolate(cut + second)
		}
		w.Run(cut + 400*ms)
		refused := w.Seen["joins refused"]
		visitor := r.Visit()
		w.Run(2 * second)
		w.Require(visitor.id != 0 && w.Seen["joins refused"] == refused, "P7", "%s was refused with a quorum", visitor.name)
	})
}

func TestAWorkerThatStaysCutOffRefusesInTheEnd(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, _ *Room) {
		for _, sw := range w.Workers {
			sw.Isolate(owner.CutOffTimeout + 3*second)
		}
		w.Run(owner.CutOffTimeout + 3*second)
	}, "changes refused")
}
