//go:build !race

package worker

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
)

const away = 120 * second

// flows requires that nobody's media pauses for some time, whatever excuses the room has.
func (r *simRoom) flows(length time.Duration) {
	for end := r.w.now + length; r.w.now < end && r.w.broken == ""; {
		r.w.run(100 * ms)
		for _, c := range r.clients {
			r.w.require(r.w.now-min(c.played[0], c.played[1]) < longestGap, "P6", "the media of %s has stopped", c.name)
		}
	}
}

// alone plays a long script on a call that has no bystander. The world requires
// that nobody is removed, and that every feed is whole in the end.
func alone(t *testing.T, script func(*world, *simRoom)) {
	t.Helper()
	t.Parallel()
	w := newWorld(1, index.DefaultSettings())
	w.run(4500 * ms)
	script(w, w.rooms[0])
	w.finish()
	w.verdict(t, "checks of P6")
}

func TestMediaIsPresence(t *testing.T) {
	alone(t, func(_ *world, r *simRoom) {
		r.visit().w.run(second) // A listener sends only RTCP.
		r.clients[0].disconnect(away)
		r.clients[3].disconnect(away)
		r.flows(away + second)
	})
}

func TestDrainsWaitForSomebodyWithoutSignalling(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		r.clients[0].disconnect(away)
		r.flows(away - 50*second)
		first := r.owner()
		first.drain()
		r.flows(20 * second)
		r.owner().drain()
		r.flows(33 * second)
		w.require(first.dead && r.previous().dead, "P6", "the drains go on after everybody has moved")
	})
}

func TestSomebodyWithoutSignallingKeepsTheirPlacePastADrainsDeadline(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		r.clients[0].disconnect(away)
		r.flows(5 * second)
		first := r.owner()
		first.drain()
		r.flows(58 * second)
		r.trouble(w.now + away - 63*second)
		w.run(5 * second)
		w.require(first.dead, "P6", "the drain outlasts its deadline")
		w.run(away - 67*second)
		r.flows(second)
	})
}

// She cannot learn the new route, and the old worker must stop at some time.
func TestSomebodyWithoutSignallingKeepsTheirMediaPastADrainsDeadline(t *testing.T) {
	knownbug.Expect(t, "P6 broken")
	alone(t, func(_ *world, r *simRoom) {
		r.clients[0].disconnect(away)
		r.flows(5 * second)
		r.owner().drain()
		r.flows(70 * second)
	})
}

// A new SSRC must be known to the log or to her before it is used.
func TestSomebodyWithoutSignallingKeepsTheirMediaThroughALongOutage(t *testing.T) {
	knownbug.Expect(t, "P7 broken")
	alone(t, func(w *world, r *simRoom) {
		r.clients[0].disconnect(2 * away)
		w.store.depose(2 * away)
		r.flows(2 * away)
	})
}

func TestADrainsDeadlinePausesWithoutAQuorum(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		r.clients[0].disconnect(80 * second)
		r.owner().drain()
		r.flows(20 * second)
		w.store.depose(30 * second)
		r.flows(62 * second)
	})
}

func TestSomebodyWithoutSignallingKeepsTheirPlaceThroughACrash(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		r.clients[0].disconnect(away)
		r.flows(10 * second)
		r.owner().kill()
		w.run(away - 9*second)
		r.flows(second)
	})
}

// Her keys first tell the log that she may have media. Once it has her as silent, only another entry can tell it again.
func TestSomebodyWhoWasSilentAndCameBackKeepsTheirPlaceThroughACrash(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		c := r.clients[0]
		route := c.transport.route
		c.transport.route = nil
		c.disconnect(15 * second)
		r.trouble(w.now + 15*second)
		w.run(14 * second)
		expect(t, "the log has her as silent", !r.running().state.Member(c.id).MediaOnly, true)
		c.transport.route = route
		w.run(5 * second)

		c.disconnect(away)
		r.flows(10 * second)
		r.owner().kill()
		w.run(away - 9*second)
		r.flows(second)
	})
}

func TestSomebodyWhoseMediaStopsTooIsRemovedAndHoldsNoDrain(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		c := r.dismissed()
		c.absence = time.Hour
		c.conn.Close()
		w.run(10 * second)
		first := r.owner()
		first.drain()
		w.run(10 * second)
		c.vanish()
		w.run(13 * second)
		w.require(first.dead, "P6", "the drain waits for %s, who has gone", c.name)
		w.run(20 * second)
		w.require(r.running().state.Member(c.id) == nil, "P1", "%s is never removed", c.name)
	})
}

func TestTimeoutsStopInAnOutage(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		c := r.dismissed()
		w.store.depose(70 * second)
		c.vanish()
		w.run(90 * second)
		w.require(r.running().state.Member(c.id) != nil, "P1", "%s is removed for the time of an outage", c.name)
	})
}

func TestSomebodyWhoLosesSignallingJustBeforeACrashKeepsTheirPlace(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		r.clients[0].disconnect(away)
		w.run(200 * ms)
		r.owner().kill()
		w.run(away + second)
		r.flows(second)
	})
}

func TestAClientThatDiesBeforeACrashKeepsNoPlace(t *testing.T) {
	alone(t, func(w *world, r *simRoom) {
		c := r.dismissed()
		c.watches = r.clients[0]
		w.run(3 * second)
		c.vanish()
		w.run(4 * second)
		r.owner().kill()
		w.run(resumeWindow + 5*second)
		w.require(r.running().state.Member(c.id) == nil, "P1", "%s is still in the room", c.name)
	})
}
