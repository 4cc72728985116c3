package bwe

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/linktest"
)

func median[T int | time.Duration](values []T) T {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func TestACallKeepsItsShareBesideDownloads(t *testing.T) {
	t.Parallel()
	const seconds = 40
	for _, link := range []struct {
		rate      int
		queue     time.Duration
		downloads int
	}{{5 * mbit, 500 * ms, 1}, {5 * mbit, 100 * ms, 1}, {2 * mbit, 300 * ms, 1}, {10 * mbit, 200 * ms, 1}, {8 * mbit, 300 * ms, 3}} {
		var video, download []int
		var paused []time.Duration
		for seed := range uint64(seeds) {
			c := newCall(seed)
			c.Rate, c.Queue, c.InOrder = link.rate, link.queue, true
			c.run(5*time.Second + time.Duration(seed)*7*ms)
			c.downloads = make([]linktest.Download, link.downloads)
			got, bytes := c.run(seconds*time.Second), 0
			for _, d := range c.downloads {
				bytes += d.Bytes / link.downloads
			}
			video, download, paused = append(video, got.videoBytes*8/seconds), append(download, bytes*8/seconds), append(paused, got.paused)
		}
		share, wanted := link.rate/(1+link.downloads), layers[2]+2*layers[1]
		if median(video) < min(share-audioRate, wanted)*2/3 || median(download) < share*2/3 || median(paused) > 2*time.Second {
			t.Fail()
		}
		t.Logf("%+v: video %s, each download %s, paused %s", link, spread(video), spread(download), spread(paused))
	}
}

// Each of them has learnt to ignore the queue, and together they want more than there is.
func TestViewersWhoShareALinkLeaveNoQueueOnceADownloadHasEnded(t *testing.T) {
	t.Parallel()
	for _, viewers := range []int{1, 3} {
		var queues []time.Duration
		for seed := range uint64(seeds) {
			var calls []*call
			for i := range viewers {
				c := newCall(10*seed + uint64(i))
				c.Rate, c.Queue = viewers*2*mbit, 500*ms
				calls = append(calls, c)
			}
			var drained time.Duration
			meanQueue := func(length time.Duration) (sum time.Duration) {
				for range length / ms {
					for _, c := range calls {
						c.Drained = drained
						c.run(ms)
						drained = c.Drained
					}
					sum += max(0, drained-calls[0].now)
				}
				return sum / (length / ms)
			}
			meanQueue(5 * time.Second)
			calls[0].downloads = make([]linktest.Download, 1)
			meanQueue(20 * time.Second)
			calls[0].downloads = nil
			meanQueue(40 * time.Second)
			queues = append(queues, meanQueue(10*time.Second).Round(ms))
		}
		if slices.Max(queues) > 100*ms {
			t.Fail()
		}
		t.Logf("%d viewers leave a queue of %s", viewers, spread(queues))
	}
}

// Like a shared link, it is overloaded again and again while it delivers nearly all of its load.
func TestASlowlyFadingLinkIsNotTakenForShared(t *testing.T) {
	t.Parallel()
	var queues []time.Duration
	for seed := range uint64(seeds) {
		c := newCall(seed)
		c.Queue = 2 * time.Second
		var longest time.Duration
		for ; c.Rate > 400_000; c.Rate -= c.Rate / (30 + 10*int(seed)) {
			longest = max(longest, c.run(100*ms).audioQueue)
		}
		queues = append(queues, max(longest, c.run(5*time.Second).audioQueue).Round(ms))
	}
	if slices.Max(queues) > 400*ms {
		t.Fail()
	}
	t.Logf("audio waited for %s", spread(queues))
}
