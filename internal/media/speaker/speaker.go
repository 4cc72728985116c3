// Package speaker picks the talkers that a room hears, from the audio levels in their packets
// (RFC 6464).
//
// It decides on each packet and not on a timer, so a first syllable is forwarded. Anything audible
// gets a free seat, and a seat is only ever taken from the quietest holder, so nobody is clipped
// until more people talk than there are seats.
package speaker

import "time"

// TalkerSlots is how many talkers are heard at once.
const TalkerSlots = 3

// Loudness here is decibels above silence, which is -127 dBov.
const (
	silence = 127
	audible = silence - 90 // the last bit of 16-bit audio
	speech  = silence - 50 // below this, a holder is a murmur or an open microphone

	// A newcomer this much louder than a holder that is not speaking takes the seat at once.
	clearMargin = 10
	// Any other must be louder by margin for contest, with no lapse, so a cough or a click
	// unseats nobody.
	margin  = 6
	contest = 200 * time.Millisecond
	lapse   = 100 * time.Millisecond

	// A holder is as loud as its loudest packet of this window and the last, which carries it
	// over the pauses between words.
	window = 600 * time.Millisecond
	// One that has sent nothing at all for this long has stopped: discontinuous transmission
	// begins only after a longer silence than any between words.
	stopped = 100 * time.Millisecond
	// vacateAfter is how long an inaudible holder is still forwarded.
	vacateAfter = 2 * time.Second
)

// Selector assigns seats to tracks, whose ids are never 0. The zero value has every seat free.
type Selector struct {
	talkerSlots [TalkerSlots]talkerSlot
	contenders  [4]contender
}

type talkerSlot struct {
	track    uint32
	peak     int           // in the window that holds heard
	lastPeak int           // in the window before it
	heard    time.Duration // its last audible packet
	sent     time.Duration // its last packet
}

type contender struct {
	track       uint32
	since, last time.Duration
}

// peaks returns the seat's peaks in now's window and the one before.
func (s *talkerSlot) peaks(now time.Duration) (int, int) {
	switch now/window - s.heard/window {
	case 0:
		return s.peak, s.lastPeak
	case 1:
		return 0, s.peak
	}
	return 0, 0
}

func (s *talkerSlot) loudness(now time.Duration) int {
	if s.track == 0 {
		return -1
	}
	if now-s.sent > stopped {
		return 0
	}
	peak, lastPeak := s.peaks(now)
	return max(peak, lastPeak)
}

// Observe takes one packet's level in -dBov, where 127 is silence, and returns the track's seat if
// it has one now. A track keeps the same seat for as long as it is seated.
func (s *Selector) Observe(track uint32, level uint8, now time.Duration) (int, bool) {
	loudness := silence - int(level&0x7f)
	for i := range s.talkerSlots {
		if own := &s.talkerSlots[i]; own.track == track {
			if loudness >= audible {
				peak, lastPeak := own.peaks(now)
				*own = talkerSlot{track, max(peak, loudness), lastPeak, now, now}
			}
			own.sent = now
			return i, true
		}
	}
	if loudness < audible {
		return 0, false
	}
	i, held := s.quietest(now)
	if held < speech && loudness >= held+clearMargin || loudness >= held+margin && s.contend(track, now) {
		s.talkerSlots[i] = talkerSlot{track: track, peak: loudness, heard: now, sent: now}
		return i, true
	}
	return 0, false
}

func (s *Selector) quietest(now time.Duration) (place, loudness int) {
	loudness = silence + 1
	for i := range s.talkerSlots {
		if l := s.talkerSlots[i].loudness(now); l < loudness {
			place, loudness = i, l
		}
	}
	return place, loudness
}

// contend notes that track is louder than a holder, and reports whether it has been for long enough.
func (s *Selector) contend(track uint32, now time.Duration) bool {
	var vacant *contender
	for i := range s.contenders {
		switch c := &s.contenders[i]; {
		case c.track == 0 || now-c.last > lapse:
			vacant = c
		case c.track == track:
			c.last = now
			return now-c.since >= contest
		}
	}
	if vacant != nil {
		*vacant = contender{track, now, now}
	}
	return false
}

// Remove frees the seat of a track that was muted or has ended.
func (s *Selector) Remove(track uint32) {
	for i := range s.talkerSlots {
		if s.talkerSlots[i].track == track {
			s.talkerSlots[i] = talkerSlot{}
		}
	}
}

// Expire frees the seats that have been inaudible for two seconds.
func (s *Selector) Expire(now time.Duration) {
	for i := range s.talkerSlots {
		if now-s.talkerSlots[i].heard >= vacateAfter {
			s.talkerSlots[i] = talkerSlot{}
		}
	}
}

// Selected returns each seat's track, or 0 for a free one.
func (s *Selector) Selected() (tracks [TalkerSlots]uint32) {
	for i := range s.talkerSlots {
		tracks[i] = s.talkerSlots[i].track
	}
	return tracks
}

// Speaking is Selected without the holders who are only an open microphone. In a small room
// everybody has a seat, so the seats alone would not show who talks.
func (s *Selector) Speaking(now time.Duration) (tracks [TalkerSlots]uint32) {
	for i := range s.talkerSlots {
		if peak, lastPeak := s.talkerSlots[i].peaks(now); max(peak, lastPeak) >= speech {
			tracks[i] = s.talkerSlots[i].track
		}
	}
	return tracks
}

// Restore seats the tracks that a predecessor had seated, as if each had just spoken.
func (s *Selector) Restore(tracks [TalkerSlots]uint32, now time.Duration) {
	*s = Selector{}
	for i, track := range tracks {
		s.talkerSlots[i] = talkerSlot{track: track, peak: speech, heard: now, sent: now}
	}
}
