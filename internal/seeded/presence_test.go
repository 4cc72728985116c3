//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const away = 120 * second

// flows requires that nobody's media pauses for some time, whatever excuses the room has.
func (r *Room) flows(length time.Duration) {
	for end := r.w.Now + length; r.w.Now < end && r.w.broken == ""; {
		r.w.Run(100 * ms)
		for _, c := range r.Clients {
			r.w.Require(r.w.Now-min(c.played[0], c.played[1]) < longestGap, "P6", "the media of %s has stopped", c.name)
		}
	}
}

// alone plays a long script on a call that has no bystander. The world requires
// that nobody is removed, and that every feed is whole in the end.
func alone(t *testing.T, script func(*World, *Room)) {
	t.Helper()
	t.Parallel()
	w := New(1, index.DefaultSettings())
	w.Run(4500 * ms)
	script(w, w.Rooms[0])
	w.Finish()
	w.Verdict(t, "checks of P6")
}

func TestMediaIsPresence(t *testing.T) {
	alone(t, func(_ *World, r *Room) {
		r.Visit().w.Run(second) // A listener sends only RTCP.
		r.Clients[0].Disconnect(away)
		r.Clients[3].Disconnect(away)
		r.flows(away + second)
	})
}

func TestDrainsWaitForSomebodyWithoutSignalling(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		r.Clients[0].Disconnect(away)
		r.flows(away - 50*second)
		first := r.Owner()
		first.Drain()
		r.flows(20 * second)
		r.Owner().Drain()
		r.flows(33 * second)
		w.Require(first.dead && r.previous().dead, "P6", "the drains go on after everybody has moved")
	})
}

func TestACallOutlastsItsSignallingAndADrain(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		for _, c := range r.Clients {
			c.Disconnect(34 * second)
		}
		first := r.Owner()
		first.Drain()
		r.flows(40 * second)
		w.Require(first.dead, "P6", "the drain goes on after everybody has moved")
	})
}

func TestADrainsRelayOutlastsAStall(t *testing.T) {
	for name, stalled := range map[string]func(*Room) *Worker{"old owner": (*Room).previous, "successor": (*Room).Owner} {
		t.Run(name, func(t *testing.T) {
			alone(t, func(w *World, r *Room) {
				leave(20*second, r.Clients...)
				r.Owner().Drain()
				r.flows(2 * second)
				w.Store.Depose(10 * second) // So that no worker is failed, as when the whole machine stands still.
				for range 2 {
					stalled(r).Pause(plane.StallTimeout + 50*ms)
					w.Run(2 * second)
					r.flows(second)
				}
				w.Run(14 * second)
			})
		})
	}
}

func TestSomebodyWithoutSignallingKeepsTheirPlacePastADrainsDeadline(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		r.Clients[0].Disconnect(away)
		r.flows(5 * second)
		first := r.Owner()
		first.Drain()
		r.flows(58 * second)
		r.trouble(w.Now + away - 63*second)
		w.Run(5 * second)
		w.Require(first.dead, "P6", "the drain outlasts its deadline")
		w.Run(away - 67*second)
		r.flows(second)
	})
}

// The old worker must stop at some time, so she learns the new route through it.
func TestSomebodyWithoutSignallingKeepsTheirMediaPastADrainsDeadline(t *testing.T) {
	alone(t, func(_ *World, r *Room) {
		r.Clients[0].Disconnect(away)
		r.flows(5 * second)
		r.Owner().Drain()
		r.flows(70 * second)
	})
}

// A new SSRC must be known to the log or to her before it is used.
func TestSomebodyWithoutSignallingKeepsTheirMediaThroughALongOutage(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		r.Clients[0].Disconnect(2 * away)
		w.Store.Depose(2 * away)
		r.flows(2 * away)
	})
}

func TestADrainsDeadlinePausesWithoutAQuorum(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		r.Clients[0].Disconnect(80 * second)
		r.Owner().Drain()
		r.flows(20 * second)
		w.Store.Depose(30 * second)
		r.flows(62 * second)
	})
}

func TestSomebodyWithoutSignallingKeepsTheirPlaceThroughACrash(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		r.Clients[0].Disconnect(away)
		r.flows(10 * second)
		r.Owner().Kill()
		w.Run(away - 9*second)
		r.flows(second)
	})
}

// Her keys first tell the log that she may have media. Once it has her as silent, only another entry can tell it again.
func TestSomebodyWhoWasSilentAndCameBackKeepsTheirPlaceThroughACrash(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		c := r.Clients[0]
		route := c.transport.route
		c.transport.route = nil
		c.Disconnect(15 * second)
		r.trouble(w.Now + 15*second)
		w.Run(14 * second)
		expect(t, "the log has her as silent", !r.running().State().Member(c.id).MediaOnly, true)
		c.transport.route = route
		w.Run(5 * second)

		c.Disconnect(away)
		r.flows(10 * second)
		r.Owner().Kill()
		w.Run(away - 9*second)
		r.flows(second)
	})
}

func TestSomebodyWhoseMediaStopsTooIsRemovedAndHoldsNoDrain(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		c := r.dismissed()
		c.absence = time.Hour
		c.conn.Close()
		w.Run(10 * second)
		first := r.Owner()
		first.Drain()
		w.Run(10 * second)
		c.vanish()
		w.Run(13 * second)
		w.Require(first.dead, "P6", "the drain waits for %s, who has gone", c.name)
		w.Run(20 * second)
		w.Require(r.running().State().Member(c.id) == nil, "P1", "%s is never removed", c.name)
	})
}

func TestTimeoutsStopInAnOutage(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		c := r.dismissed()
		w.Store.Depose(70 * second)
		c.vanish()
		w.Run(90 * second)
		w.Require(r.running().State().Member(c.id) != nil, "P1", "%s is removed for the time of an outage", c.name)
	})
}

func TestSomebodyWhoLosesSignallingJustBeforeACrashKeepsTheirPlace(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		r.Clients[0].Disconnect(away)
		w.Run(200 * ms)
		r.Owner().Kill()
		w.Run(away + second)
		r.flows(second)
	})
}

func TestAClientThatDiesBeforeACrashKeepsNoPlace(t *testing.T) {
	alone(t, func(w *World, r *Room) {
		c := r.dismissed()
		c.watches = r.Clients[0]
		w.Run(3 * second)
		c.vanish()
		w.Run(4 * second)
		r.Owner().Kill()
		w.Run(owner.ResumeWindow + 5*second)
		w.Require(r.running().State().Member(c.id) == nil, "P1", "%s is still in the room", c.name)
	})
}

func TestAnAbsenceIsCountedAcrossOwnersUntilItEnds(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob := d.join(d.admission("ada")), d.join(d.admission("bob"))
		ada.hangUp()
		bob.hangUp()
		d.w.Run(17 * second)
		d.move((*Worker).Kill)
		bob = bob.resume()
		d.w.Run(7 * second)
		bob.hangUp()
		d.move((*Worker).Drain)
		expect(t, "Ada is listed before her time is up", d.state().Identified("ada") != nil, true)
		d.w.Run(20 * second)
		expect(t, "Ada is listed after 44 s", d.state().Identified("ada") != nil, false)
		expect(t, "Bob, who was back in between, is listed", d.state().Identified("bob") != nil, true)
	})
}

func TestAnAbsenceThatEndedInAnOutageDoesNotCount(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		ada.hangUp()
		d.w.Run(27 * second)
		crashing, claim := d.owner(), d.claim()
		d.w.Store.Depose(10 * second)
		d.w.Run(second)
		back := &clusterpb.Attach{Room: d.room, Epoch: claim.Epoch, Secret: ada.secret, Participant: ada.attached.GetParticipant(), Position: ada.position}
		resumed := d.send(claim, &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: back}})
		d.w.Run(7 * second)
		expect(t, "Ada is back", resumed.attached != nil, true)
		crashing.Kill()
		d.w.Run(22 * second)
		expect(t, "Ada is listed", d.state().Identified("ada") != nil, true)
	})
}

// The next owner cannot tell her from somebody who waits for a gateway to name her new route.
func TestSomebodyWhoHasClosedHerPageAtACrashIsRemovedInTime(t *testing.T) {
	knownbug.Expect(t, "she is still listed")
	w := New(1, index.DefaultSettings())
	w.Run(4500 * ms)
	r := w.Rooms[0]
	c := r.Clients[0]
	c.Disconnect(away)
	c.transport.route = nil
	r.trouble(w.Now + away)
	r.Owner().Kill()
	w.Run(2 * owner.ResumeWindow)
	w.Verdict(t)
	if !t.Failed() && r.running().State().Member(c.id) != nil {
		t.Error("she is still listed")
	}
}
