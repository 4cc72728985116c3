package bwe

import "time"

// openingBytes fill a link of 4 Mbit/s for 130 ms.
const openingBytes = 64_000

// opening holds back the rest of a subscriber's first large burst, until feedback has shown how her link took the start of it.
type opening struct {
	piled, left int
	// began is when the limit did, or 0 before that. Video waits no longer than until.
	began, until time.Duration
}

// Open comes before a new subscriber is sent some bytes of video that have piled up, as in a cache.
func (e *Estimator) Open(bytes int, patience, now time.Duration) {
	o := &e.opening
	if o.began == 0 && o.piled+bytes > openingBytes {
		o.left, o.began, o.until = openingBytes-o.piled, now, now+patience
	}
	o.piled += bytes
}

func (o *opening) ready(now time.Duration) bool { return o.left > 0 || now >= o.until }
