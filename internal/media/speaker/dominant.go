package speaker

import (
	"math"
	"time"
)

const (
	// activityMemory is the time constant over which a talker's speech is averaged.
	activityMemory = 500 * time.Millisecond
	// leastShare of that time must be speech. A cough of 200 ms stays below it, and a word of 300 ms does not.
	leastShare = 0.4
	// leastLead is by how many decibels a talker's average must beat that of the dominant one.
	leastLead = 3
	// leastTurn is the shortest time for which a talker stays dominant, so that a speaker view does not flicker.
	leastTurn = time.Second
)

// activity is a moving average of a talker's sound, in which anything below speech counts as nothing.
type activity struct {
	// share is how much of the time she has spoken, and level by how many decibels she has passed the threshold of speech.
	share, level float64
	at           time.Duration
}

func (a activity) asOf(now time.Duration) activity {
	left := math.Exp(-float64(max(now-a.at, 0)) / float64(activityMemory))
	return activity{a.share * left, a.level * left, now}
}

// hear weighs a packet by its length, so neither the size of packets nor their arrival in bursts matters.
func (a *activity) hear(loudness int, length, now time.Duration) {
	if loudness >= speech {
		weight := float64(length) / float64(activityMemory)
		*a = a.asOf(now)
		a.share, a.level = a.share+weight, a.level+weight*float64(loudness-speech)
	}
}

// Dominant follows the loudest of a Selector's talkers, for a speaker view.
type Dominant struct {
	// Track is 0 until somebody has talked. It stays as it is through a silence.
	Track uint32
	// due is when the next review can change anything.
	due time.Duration
}

// Review reports whether another talker has become the dominant one.
func (d *Dominant) Review(s *Selector, now time.Duration) bool {
	if now < d.due {
		return false
	}
	d.due = now + activityMemory/10
	var held, best activity
	var rival uint32
	for i := range s.talkerSlots {
		slot := &s.talkerSlots[i]
		if a := slot.activity.asOf(now); slot.track == d.Track {
			held = a
		} else if a.share >= leastShare && a.level >= best.level {
			best, rival = a, slot.track
		}
	}
	if rival == 0 || held.share >= leastShare/2 && best.level < held.level+leastLead {
		return false
	}
	d.Track, d.due = rival, now+leastTurn
	return true
}
