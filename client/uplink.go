package client

import (
	"cmp"
	"time"
)

const (
	// lossMemory is how long a distant client's cameras have parity after the worker has reported a loss.
	lossMemory = 20 * time.Second
	// standingQueue is how far the round trip must stay above its quickest to show that a link is full. A worker asks the same of a viewer's.
	standingQueue = 45 * time.Millisecond
	// crampedFor is how long parity then stays off. It may itself have filled the link, and it takes two checks to see that again.
	crampedFor = time.Minute
)

// uplink is what the client knows of the way to the worker. It has no estimate of its rate, and the program chooses the bitrate.
type uplink struct {
	// quickest is the least round trip since a time.
	quickest, since          time.Duration
	lossyUntil, crampedUntil time.Duration
}

// report takes a worker's report on a stream, with the round trip of that time, which is 0 until there have been two.
func (u *uplink) report(lost bool, roundTrip, now time.Duration) {
	if roundTrip > 0 && now >= u.since {
		u.quickest = min(cmp.Or(u.quickest, roundTrip), roundTrip)
	}
	if !lost {
		return
	}
	u.lossyUntil = now + lossMemory
	if u.quickest > 0 && roundTrip-u.quickest > standingQueue {
		u.crampedUntil = now + crampedFor
	}
}

// changeNetwork forgets the old one's queue. Its round trips linger for two more checks.
func (u *uplink) changeNetwork(now time.Duration) {
	*u = uplink{lossyUntil: u.lossyUntil, since: now + 2*beatInterval}
}

// wantsParity reports a link that loses packets and has room for more. Parity would only add to the losses of one that overflows.
func (u *uplink) wantsParity(now time.Duration) bool {
	return now < u.lossyUntil && now >= u.crampedUntil
}
