package member

import (
	"testing"
	"testing/synctest"
	"time"
)

// bottleneck is a link with a queue of any length.
type bottleneck struct {
	rate    float64
	free    time.Time
	longest time.Duration
}

func (b *bottleneck) queue() time.Duration { return max(time.Until(b.free), 0) }

func (b *bottleneck) Write(p []byte) (int, error) {
	b.longest = max(b.longest, b.queue())
	b.free = time.Now().Add(b.queue() + time.Duration(float64(len(p))/b.rate*float64(time.Second)))
	return len(p), nil
}

func TestCopyTakesWhatALinkHasToSpare(t *testing.T) {
	for name, c := range map[string]struct{ link, growth, least float64 }{
		"slow link": {link: 25e6, growth: 5e6, least: 19e6},
		"fast link": {link: 1e9, growth: 22e6, least: 170e6},
	} {
		synctest.Test(t, func(t *testing.T) {
			link, began, sent := &bottleneck{rate: c.link}, time.Now(), 0
			w := newThrottle(link, link.queue, func() int64 { return int64(c.growth * time.Since(began).Seconds()) })
			for piece := make([]byte, 200<<10); time.Since(began) < 5*time.Second; sent += len(piece) {
				_, err := w.Write(piece)
				must(t, err)
			}
			if rate := float64(sent) / 5; rate < c.least || rate > maxRate || link.longest > 15*time.Millisecond {
				t.Errorf("%s: %.0f MB/s, and a queue of %v", name, rate/1e6, link.longest)
			}
		})
	}
}
