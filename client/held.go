package client

import (
	"slices"
	"time"
)

// longestHold is how old a sample may be when the handshake that it waits for ends.
const longestHold = time.Second

// heldSample was written after its track was acknowledged, and before the media connection was first up.
type heldSample struct {
	Sample
	written time.Duration
}

func (t *Track) hold(s Sample, now time.Duration) {
	t.dropStale(now)
	s.Data = slices.Clone(s.Data)
	t.held = append(t.held, heldSample{s, now})
}

func (t *Track) dropStale(now time.Duration) {
	for len(t.held) > 0 && now-t.held[0].written > longestHold {
		t.held = t.held[1:]
	}
}

func (t *Track) sendHeld(now time.Duration) {
	t.dropStale(now)
	if !t.silent() {
		for _, s := range t.held {
			t.encodings[s.Layer].send(s.Sample, s.written, now)
		}
	}
	t.held = nil
}
