//go:build faults

package livekit

import (
	"strings"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// record is all that has happened to one client, such as "picture ada" for each frame of hers.
type record struct {
	mu    sync.Mutex
	lines []line
}

type line struct {
	at   time.Time
	text string
}

func (r *record) note(at time.Time, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines = append(r.lines, line{at, text})
}

// since returns the lines that begin with some words, less those. Clients' clocks have whole milliseconds.
func (r *record) since(from time.Time, words string) (found []line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	from = from.Truncate(time.Millisecond)
	for _, l := range r.lines {
		if rest, begins := strings.CutPrefix(l.text, words); begins && (rest == "" || rest[0] == ' ') && !l.at.Before(from) {
			found = append(found, line{l.at, strings.TrimSpace(rest)})
		}
	}
	return found
}

func (r *record) all(words string) []line { return r.since(time.Time{}, words) }

// longestGap is over the gaps between such lines that end after some time, each less what one core lost of it.
func (r *record) longestGap(from time.Time, words string, stalls standstill.Spans) (longest time.Duration) {
	lines := r.all(words)
	for i := len(lines) - 1; i > 0 && lines[i].at.After(from); i-- {
		last, next := lines[i-1].at, lines[i].at
		longest = max(longest, next.Sub(last)-standstill.Total(stalls.Within(last, next)))
	}
	return longest
}
