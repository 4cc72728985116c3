package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/load"
)

// progressLines is about how many a long run prints.
const progressLines = 60

func (cfg Config) tell(format string, args ...any) {
	_, _ = fmt.Fprintf(cfg.Progress, format+"\n", args...)
}

func (c *coordinator) note(at time.Duration, format string, args ...any) {
	c.tell("%7.2fs  %s", at.Seconds(), fmt.Sprintf(format, args...))
}

func (c *coordinator) showProgress(ctx context.Context) {
	step := max(c.Scenario.Duration/progressLines, time.Second).Round(time.Second)
	var before load.Census
	var then time.Duration
	for moment := time.Duration(0); c.sleepUntil(ctx, moment); moment += step {
		census, err := c.census(false)
		if err != nil || ctx.Err() != nil {
			return
		}
		now := c.now()
		if seconds := (now - then).Seconds(); moment > 0 {
			c.note(now, "%6d people %5d waiting %8.0f packets/s %6.0f changes/s%s",
				census.Participants, census.Unsettled, float64(census.Packets-before.Packets)/seconds,
				float64(census.Changes-before.Changes)/seconds, tally(census.Violations))
		}
		before, then = census, now
	}
}

func tally(violations map[check.Kind]int) (text string) {
	for _, kind := range check.Kinds {
		if n := violations[kind]; n > 0 {
			text += fmt.Sprintf(", %d %s", n, kind)
		}
	}
	return text
}
