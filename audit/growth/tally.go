//go:build linux

package growth

import (
	"fmt"
	"io"
	"log"
	"maps"
	"slices"
	"sync"
)

// tally counts the checks of each promise, and keeps those that failed.
type tally struct {
	transcript *log.Logger

	mu      sync.Mutex
	checked map[string]int
	broken  map[string][]string
}

func newTally(transcript *log.Logger) *tally {
	return &tally{transcript: transcript, checked: map[string]int{}, broken: map[string][]string{}}
}

// check returns held.
func (t *tally) check(held bool, promise, format string, args ...any) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.checked[promise]++
	if !held {
		finding := fmt.Sprintf(format, args...)
		t.transcript.Printf("BROKEN %s: %s", promise, finding)
		t.broken[promise] = append(t.broken[promise], finding)
	}
	return held
}

// print reports whether every check held.
func (t *tally) print(w io.Writer) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, promise := range slices.Sorted(maps.Keys(t.checked)) {
		broken := t.broken[promise]
		fmt.Fprintf(w, "%6d checked %4d broken  %s\n", t.checked[promise], len(broken), promise)
		for _, finding := range broken[:min(len(broken), 3)] {
			fmt.Fprintf(w, "\t%.400s\n", finding)
		}
	}
	return len(t.broken) == 0
}
