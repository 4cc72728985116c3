package sim

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// Stage is how long one part of a run took on host 0.
type Stage struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// stopwatch times the stages of a run.
type stopwatch struct {
	stages []Stage
	since  time.Time
}

// enter ends the present stage, if there is one, and begins another.
func (s *stopwatch) enter(name string) {
	s.stages, s.since = append(s.read(), Stage{Name: name}), time.Now()
}

// read returns the stages so far.
func (s *stopwatch) read() []Stage {
	if n := len(s.stages); n > 0 {
		s.stages[n-1].Seconds = float64(time.Since(s.since).Milliseconds()) / 1000
	}
	return s.stages
}

func (r *Report) writeStages(w io.Writer) {
	var parts []string
	for _, stage := range r.Stages {
		parts = append(parts, fmt.Sprintf("%s %.1f s", stage.Name, stage.Seconds))
	}
	if len(parts) > 0 {
		say(w, "\nStages: %s", strings.Join(parts, ", "))
	}
}
