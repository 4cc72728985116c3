package standstill

import (
	"fmt"
	"time"
)

// Test is the part of testing.TB that a Watcher needs.
type Test interface {
	Helper()
	Errorf(format string, args ...any)
	Logf(format string, args ...any)
}

// Watcher measures the cores of a test, from the moment that it was made. A thread is on one core at
// a time, and the stops of all cores together could cover any gap, so only the core that lost most counts.
type Watcher struct {
	t     Test
	began time.Time
	// stolen is the kernel's count for each core at that moment.
	stolen map[int]time.Duration
}

// Watch starts to measure.
func Watch(t Test) *Watcher {
	t.Helper()
	w := &Watcher{t: t}
	w.cores()
	w.began, w.stolen = time.Now(), stolenSoFar()
	return w
}

func (w *Watcher) cores() Spans {
	cores, err := Cores()
	if err != nil {
		w.t.Errorf("asking the controls: %v", err)
	}
	return cores
}

// Within returns the standstills of the core that lost most between two moments, cut to those.
func (s Spans) Within(from, to time.Time) (worst []Span) {
	for _, spans := range s {
		var cut []Span
		for _, span := range spans {
			if span.From.Before(from) {
				span.From = from
			}
			if span.To.After(to) {
				span.To = to
			}
			if span.To.After(span.From) {
				cut = append(cut, span)
			}
		}
		if Total(cut) > Total(worst) {
			worst = cut
		}
	}
	return worst
}

// Total is how long some spans last together.
func Total(spans []Span) (total time.Duration) {
	for _, s := range spans {
		total += s.To.Sub(s.From)
	}
	return total
}

// Cores returns all that has been measured so far, for a test that knows when each of its gaps was.
func (w *Watcher) Cores() Spans { return w.cores() }

// Spans returns the standstills so far, in order.
func (w *Watcher) Spans() []Span { return w.cores().Within(w.began, time.Now()) }

// Total returns how long they lasted together.
func (w *Watcher) Total() time.Duration { return Total(w.Spans()) }

// Elapsed returns the time so far in which the machine ran.
func (w *Watcher) Elapsed() time.Duration { return time.Since(w.began) - w.Total() }

// NotJudged begins what a test prints of a limit that the machine kept it from judging. The queue of tests lists those lines.
const NotJudged = "NOT JUDGED: "

// Excuse says how much a core lost of some time, or is empty if that was too little to keep a limit from being judged.
func Excuse(lost, of time.Duration) string {
	const mostLost = 0.02
	if lost.Seconds() <= mostLost*of.Seconds() {
		return ""
	}
	return fmt.Sprintf(", but a core stood still for %v of %v", lost.Round(time.Millisecond), of.Round(time.Millisecond))
}

// Missed fails the test for something that needs a machine which keeps time, unless the controls show that this one did not.
// Either way the test goes on. It is never for a promise of safety.
func (w *Watcher) Missed(format string, args ...any) {
	w.t.Helper()
	what := fmt.Sprintf(format, args...)
	if excuse := Excuse(w.Total(), time.Since(w.began)); excuse != "" {
		w.t.Logf("%s", NotJudged+what+excuse)
	} else {
		w.t.Errorf("%s", what)
	}
}

// Longest returns the longest single standstill of any core so far.
func (w *Watcher) Longest() (longest time.Duration) {
	for _, spans := range w.cores() {
		for _, s := range spans {
			longest = max(longest, min(s.To.Sub(s.From), s.To.Sub(w.began)))
		}
	}
	return longest
}
