package client

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestTimeoutsAreThoseOfTheProtocol(t *testing.T) {
	protocol := string(must(os.ReadFile("../docs/protocol.md")))
	for name, value := range map[string]time.Duration{
		"Silence": silence, "Stall": stall, "Steady": steadyAfter, "Idle interval": idleInterval, "Beat": beatInterval, "Keep-alive": keepAlive, "Dial timeout": dialTimeout,
		"First back-off": firstBackoff, "Last back-off": lastBackoff, "Settled": settledAfter, "Lost": lostAfter, "Probe margin": probeMargin, "Longest gap": longestGap,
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
		"a third dial":    {func() time.Duration { return dialPatience(3, 50*ms) }, 400 * ms, 500 * ms},
		"a fifth dial":    {func() time.Duration { return dialPatience(5, 50*ms) }, 1600 * ms, 2000 * ms},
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
