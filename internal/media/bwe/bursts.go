package bwe

import "time"

const (
	// A burst is what is sent within burstSpan. That is just under a forwarder's tick, so one that is cut short goes on at the next.
	burstSpan = 8 * time.Millisecond
	// minBurst is the least limit, in bytes. It allows over 3 Mbit/s.
	minBurst = 3600
	// Each lost end of a burst counts once toward clippedAlarm, and each other loss otherLossWeight times against.
	clippedAlarm, otherLossWeight = 12, 2
	// A limit that has held video back for longestHold is too low for the subscriber's tiles, and rises.
	longestHold = 250 * time.Millisecond
	// A limit doubles after burstLimitLifetime, and is dropped beyond maxBurst.
	burstLimitLifetime = 30 * time.Second
	maxBurst           = 64_000
)

// bursts notices a link that drops the ends of frames although it has no queue and capacity to spare, as a
// policer with a small bucket does. It then limits how much video is sent at once. See journal/bugs/633-shared-and-policed-links.md.
type bursts struct {
	limit int64 // in bytes, or 0
	// These are when the limit was set, and when a burst last stayed under it.
	limited, spare time.Duration
	// began and size are of the newest burst.
	began time.Duration
	size  int64

	evidence int
	clipped  time.Duration // about when the last clipped burst was sent
	// passed is the least that got through of the clipped bursts behind the evidence.
	passed int64
}

func (b *bursts) sent(size int, now time.Duration) {
	if now-b.began >= burstSpan {
		if b.size < b.limit {
			b.spare = now
		} else if now-b.spare > longestHold {
			b.limit, b.spare = b.limit*3/2, now
		}
		b.began, b.size = now, 0
	}
	b.size += int64(size)
}

func (b *bursts) ready(now time.Duration) bool {
	return b.limit == 0 || b.size < b.limit || now-b.began >= burstSpan
}

// lost takes each run of lost packets. If it was the end of what was sent at once, passed is the size of the rest, and otherwise 0.
func (b *bursts) lost(passed int64, sent, now time.Duration) {
	if sent-b.clipped < 2*burstSpan { // The bucket had yet to fill again.
		return
	}
	if passed < minBurst/2 {
		b.evidence = max(0, b.evidence-otherLossWeight)
		return
	}
	b.clipped = sent
	b.evidence++
	if b.evidence == 1 || passed < b.passed {
		b.passed = passed
	}
	if b.evidence == clippedAlarm {
		b.limit, b.limited, b.spare, b.evidence = max(b.passed*3/4, minBurst), now, now, 0
	}
}

func (b *bursts) relax(now time.Duration) {
	if b.limit > 0 && now-b.limited > burstLimitLifetime {
		b.limit, b.limited = 2*b.limit, now
		if b.limit > maxBurst {
			b.limit = 0
		}
	}
}
