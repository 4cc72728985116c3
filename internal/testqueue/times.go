package main

import (
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// recordedTimes orders the queue, and names the quick tests, which may share cores.
//
//go:embed times.txt
var recordedTimes string

// times has how long each job and each test took.
type times map[string]time.Duration

func parseTimes(text string) times {
	took := times{}
	for line := range strings.Lines(text) {
		duration, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		took[name], _ = time.ParseDuration(duration)
	}
	return took
}

func (t times) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&text, "%.0fs %s\n", max(t[name].Seconds(), 1), name)
	}
	return text.String()
}
