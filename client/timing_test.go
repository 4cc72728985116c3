package client

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

func TestTimeoutsAreThoseOfTheProtocol(t *testing.T) {
	protocol := string(must(os.ReadFile("../docs/protocol.md")))
	for name, value := range map[string]time.Duration{
		"Silence": silence, "Stall": stall, "Steady": steadyAfter, "Idle interval": idleInterval, "Beat": beatInterval, "Keep-alive": keepAlive, "Dial timeout": dialTimeout,
		"First back-off": firstBackoff, "Last back-off": lastBackoff, "Settled": settledAfter, "Lost": lostAfter, "Probe margin": probeMargin, "Longest gap": longestGap,
		"Leap": leapLasts, "Dark back-off": darkBackoff,
	} {
		if row := fmt.Sprintf("| %s | %d |", name, value.Milliseconds()); !strings.Contains(protocol, row) {
			t.Errorf("docs/protocol.md has no row %q", row)
		}
	}
}

func TestWaitsAreSpreadOverTheirRanges(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		wait        func() time.Duration
		least, most time.Duration
	}{
		"a first failure": {func() time.Duration { return Backoff(1, nil) }, 50 * ms, 100 * ms},
		"many failures":   {func() time.Duration { return Backoff(99, nil) }, 1000 * ms, 2000 * ms},
		"a hint":          {func() time.Duration { return Backoff(1, &Error{RetryAfter: 4 * time.Second}) }, 4000 * ms, 6000 * ms},
		"a third dial":    {func() time.Duration { return dialWaitLimit(3, 50*ms) }, 400 * ms, 500 * ms},
		"a fifth dial":    {func() time.Duration { return dialWaitLimit(5, 50*ms) }, 1600 * ms, 2000 * ms},
	} {
		least, most := c.most, c.least
		for range 1000 {
			wait := c.wait()
			least, most = min(least, wait), max(most, wait)
		}
		if least < c.least || most > c.most || most-least < (c.most-c.least)*9/10 {
			t.Errorf("after %s the waits are from %v to %v, want %v to %v", name, least, most, c.least, c.most)
		}
	}
}

// hearSomeSound gives the client a flow of media, which then stops.
func (r *rig) hearSomeSound() {
	for index := range uint64(30) {
		time.Sleep(20 * time.Millisecond)
		r.arrive(r.audio(1, index))
	}
}

// wakeAfter plays a worker that stands still, drops what has queued, and answers the next check.
// It returns the time until the one after that, whose answer brings the next report.
func (r *rig) wakeAfter(pause time.Duration) (next time.Duration) {
	untilCheck := func(now time.Duration) { next = r.transport.ice.checkAt - now }
	time.Sleep(pause)
	r.takeDatagrams(stun.IsMessage)
	r.step(untilCheck)
	time.Sleep(next)
	r.answerCheck(1)
	r.step(untilCheck)
	return next
}

// A drain's successor drops the first report after its stall, so the media waits for the second.
func TestAWorkerThatWakesSoonGetsASecondReport(t *testing.T) {
	for routine := 10 * time.Millisecond; routine < 2500*time.Millisecond; routine += 70 * time.Millisecond {
		inCall(t, func(r *rig) {
			r.step(func(now time.Duration) { r.alarm.set(&r.transport.ice.checkAt, now+routine) })
			r.hearSomeSound()
			if next := r.wakeAfter(1600 * time.Millisecond); next > silence {
				r.t.Errorf("with a routine check at %v, the second report follows after %v", routine, next)
			}
		})
	}
}
