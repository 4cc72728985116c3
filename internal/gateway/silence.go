package gateway

import (
	"cmp"
	"slices"
	"time"
)

// A keepalive on every link every 100 ms would make a gateway's packets follow the
// size of the fleet. So any message counts as one, and the gateway asks only the
// workers that have been quiet for longest, a fixed number at a time.
const (
	// A worker may be asked after minQuiet, and is after maxQuiet. The second
	// keeps a silent worker's word on the store from outliving the store's own.
	minQuiet = 100 * time.Millisecond
	maxQuiet = 500 * time.Millisecond
	// sampleSize is how many workers a gateway with a link to each would ask at each inspection. Up to 48 workers, that is all that may be.
	sampleSize = 12
	// maxSample is the most, besides the witnessed. With over 320 quiet links, the others wait longer than maxQuiet.
	maxSample = 16

	// answerWithin is how long an asked worker has before it counts as lost. It is asked
	// again after askAgain, as the second segment gets a lost first one resent at once.
	answerWithin = 200 * time.Millisecond
	askAgain     = 100 * time.Millisecond
	// askAtLeast keeps a busy link from being closed by its worker.
	askAtLeast = 3 * time.Second

	// When manyLate answers, or a smaller sample's, have taken lateAfter, a zone may be gone, and the store
	// waits for the gateways' word on each of its workers. Then all are asked.
	lateAfter = 50 * time.Millisecond
	manyLate  = 3
)

// silence is how long a worker has not been heard. It counts only the time for
// which the gateway was listening.
type silence struct {
	quiet time.Duration
	// unanswered is the part of quiet since the worker was asked, if waiting is set.
	waiting    bool
	unanswered time.Duration
	sinceAsked time.Duration
}

// pass takes the time since the last inspection, and reports whether the worker must be asked now.
func (s *silence) pass(listened time.Duration, heard bool) bool {
	s.sinceAsked += listened
	if heard {
		*s = silence{sinceAsked: s.sinceAsked}
	} else {
		s.quiet += listened
		if s.waiting {
			s.unanswered += listened
			return !s.lost() && s.sinceAsked >= askAgain
		}
	}
	return s.sinceAsked >= askAtLeast
}

// doubt is pass for a worker that has yet to answer a dial.
func (s *silence) doubt(listened time.Duration) {
	s.waiting = s.waiting || s.quiet >= minQuiet
	s.pass(listened, false)
}

func (s *silence) ask() { s.waiting, s.sinceAsked = true, 0 }

func (s *silence) lost() bool { return s.unanswered >= answerWithin }

// fresh reports whether the worker's word on the store is recent enough to be set against the store's own.
func (s *silence) fresh() bool { return s.quiet <= maxQuiet+answerWithin }

// length leaves out the quiet for which the worker may have been well.
func (s *silence) length() time.Duration { return min(s.quiet-s.unanswered, minQuiet) + s.unanswered }

// sampler chooses whom to ask beyond those who must be.
type sampler struct {
	candidates []candidate
	late       int
	askedAll   time.Time
}

type candidate struct {
	worker sweptLink
	quiet  time.Duration
}

func (s *sampler) consider(w sweptLink, of silence) {
	switch {
	case of.unanswered >= lateAfter:
		s.late++
	case !of.waiting:
		s.candidates = append(s.candidates, candidate{w, of.quiet})
	}
}

// askRate returns how many of a gateway's links into a fleet are asked in each watchEvery.
func askRate(links, fleet int) float64 {
	each := max(sampleSize/float64(max(fleet, links, 1)), float64(watchEvery)/float64(maxQuiet))
	return min(each*float64(links), maxSample)
}

// ask ends an inspection, and asks a sample of the workers. Answers are late too when
// the gateway itself is behind, so it asks everybody only once in a while.
func (s *sampler) ask(now time.Time, sample int) {
	all := s.late >= max(min(manyLate, manyLate*sample/sampleSize), 1) && now.Sub(s.askedAll) >= maxQuiet
	if all {
		s.askedAll = now
	}
	slices.SortFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(b.quiet, a.quiet) })
	for i, c := range s.candidates {
		if all || c.quiet >= minQuiet && i < sample || c.quiet >= maxQuiet && c.worker.witnessed {
			c.worker.ask()
		}
	}
	s.candidates, s.late = s.candidates[:0], 0
}
