package check

import (
	"slices"
	"time"
)

// Experience is what people saw and heard from behind a jitter buffer, over some time.
type Experience struct {
	// Freezes counts those of all tiles, and Freeze has the length of each.
	Freezes uint64       `json:"freezes"`
	Freeze  Distribution `json:"freeze_ms"`
	// FrozenPeople had at least one.
	FrozenPeople uint64 `json:"people_with_freezes"`
	// SpeechLost has the sum for each participant to whom any speech was due.
	SpeechLost Distribution `json:"speech_lost_ms"`
}

// ExperienceSummary is the part of a Summary that gives an Experience.
type ExperienceSummary struct {
	Freeze, SpeechLost Histogram
	FrozenPeople       uint64
}

// add counts what a participant saw and heard in a window. A freeze that touches it counts in full.
func (s *ExperienceSummary) add(p *Participant, window Span) {
	if touches(window, p.freezes) {
		s.FrozenPeople++
	}
	for _, freeze := range p.freezes {
		if freeze.touches(window) {
			s.Freeze.Add(freeze.length())
		}
	}
	if slices.ContainsFunc(p.gaps.all, func(g gap) bool { return g.audio() && g.touches(window) }) {
		s.SpeechLost.Add(window.overlap(p.speechLost...))
	}
}

func (s *ExperienceSummary) merge(other ExperienceSummary) {
	s.Freeze.Merge(other.Freeze)
	s.SpeechLost.Merge(other.SpeechLost)
	s.FrozenPeople += other.FrozenPeople
}

func (s *ExperienceSummary) report() Experience {
	return Experience{s.Freeze.count(), s.Freeze.Distribution(), s.FrozenPeople, s.SpeechLost.Distribution()}
}

// loseSpeech records an audio frame that was not there when it was to be played.
func (v *viewer) loseSpeech(captured, lasts time.Duration) {
	if last := len(v.speechLost) - 1; last >= 0 && v.speechLost[last].To == captured {
		v.speechLost[last].To += lasts
		return
	}
	v.speechLost = append(v.speechLost, Span{captured, captured + lasts})
}
