package owner

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestLossIsAShareOfRecentPacketsAndAFewAreNone(t *testing.T) {
	var c connection
	var totals forward.Quality
	now := time.Hour
	for i, step := range []struct {
		packets, missed int
		least, most     float32
	}{{10, 3, 0, 0}, {1000, 200, 0.19, 0.21}, {1000, 0, 0.06, 0.07}, {1000, 0, 0.02, 0.03}} {
		totals.Reported, totals.Missed, totals.SentBytes = totals.Reported+step.packets, totals.Missed+step.missed, totals.SentBytes+250_000
		now += plane.StatsInterval
		c.measure(totals, now)
		if c.down.loss() < step.least || c.down.loss() > step.most || c.down.bitrate != 1e6 {
			t.Errorf("step %d: %v lost at %d bits a second", i, c.down.loss(), c.down.bitrate)
		}
	}
}

func TestALevelFallsAtOnceAndRisesSlowlyButAReturnShowsAtOnce(t *testing.T) {
	const good, poor, away = signalpb.Quality_LEVEL_UNSPECIFIED, signalpb.Quality_LEVEL_POOR, signalpb.Quality_LEVEL_AWAY
	var c connection
	for second, step := range [][2]signalpb.Quality_Level{
		{poor, poor}, {good, poor}, {poor, poor}, {good, poor}, {good, poor}, {good, poor}, {good, poor}, {good, good}, {away, away}, {good, good},
	} {
		c.settle(step[0], time.Duration(second)*time.Second)
		if c.level != step[1] {
			t.Errorf("second %d shows %v, want %v", second, c.level, step[1])
		}
	}
}
