// Package speaker picks the talkers that a room hears, from the audio levels in their packets
// (RFC 6464).
//
// It decides on each packet and not on a timer, so a first syllable is forwarded. Anything audible
// gets a free slot, and a slot is only ever taken from the quietest holder, so nobody is clipped
// until more people talk than there are slots.
package speaker

import (
	"slices"
	"time"
)

// TalkerSlots is how many talkers are heard at once.
const TalkerSlots = 3

// Loudness here is decibels above silence, which is -127 dBov.
const (
	silence = 127
	audible = silence - 90 // the last bit of 16-bit audio
	speech  = silence - 50 // below this, a holder is an open microphone
	murmur  = silence - 40 // below this, a holder may be only voices in the background

	// A newcomer takes a slot at once if it is clearMargin louder than an open microphone, or wideMargin louder than a murmur.
	clearMargin, wideMargin = 10, 20
	// Any other must be louder by margin for contest, with no lapse, so a cough or a click
	// replaces nobody. Both measure the sound, and not its arrival.
	margin  = 6
	contest = 200 * time.Millisecond
	lapse   = 80 * time.Millisecond

	// A holder is as loud as its loudest packet of this window and the last, which carries it
	// over the pauses between words.
	window = 600 * time.Millisecond
	// One that has sent nothing at all for this long has stopped, or pauses under discontinuous transmission.
	stopped = 100 * time.Millisecond
	// A track that comes in bursts is waited for longer, if they are at most this far apart.
	longestWait = time.Second
	// A reserved slot is closed to murmurs for reserveSpan, since its talker may be further away than they are.
	// She can take it back from a voice for reclaimSpan.
	reserveSpan, reclaimSpan = 500 * time.Millisecond, 3 * time.Second
	// vacateAfter is how long an inaudible holder is still forwarded.
	vacateAfter = 2 * time.Second
)

// Selector assigns slots to tracks, whose ids are never 0. The zero value has every slot free.
type Selector struct {
	talkerSlots [TalkerSlots]talkerSlot
	contenders  [16]contender
	// reserved has the tracks that are yet to come back to their slots, which were reserved at reservedAt.
	reserved   [TalkerSlots]uint32
	reservedAt time.Duration
	// imminent says that a slot's reserved track was sending without a pause, and so is at most a round trip away.
	imminent [TalkerSlots]bool
}

type talkerSlot struct {
	track    uint32
	sender   uint32        // 0 until its next packet, if another Selector chose it
	peak     int           // in the window that holds heard
	lastPeak int           // in the window before it
	heard    time.Duration // its last audible packet
	pausing  bool          // its last packet was well below its peaks
	disputed bool          // the last call of Follow lacked it
	activity activity
	cadence
}

type contender struct {
	track  uint32
	spoken time.Duration // its unbroken sound before the newest packet
	cadence
}

// Sound is what one packet holds.
type Sound struct {
	// Sender is the participant whose track it is on.
	Sender uint32
	// Level is in -dBov, where 127 is silence.
	Level uint8
	// Captured is when it begins, on the same scale as its arrival.
	Captured, Duration time.Duration
}

// cadence is how a track's packets arrive. A link may deliver them in bursts,
// and the wait for the next burst says nothing about the talker.
type cadence struct {
	arrived time.Duration // its last packet
	ends    time.Duration // the end of its newest sound
	wait    time.Duration // the longest recent wait within an unbroken sound
}

// observe takes a packet, and reports whether its sound follows the last with no lapse.
func (c *cadence) observe(sound Sound, now time.Duration) (unbroken bool) {
	unbroken = sound.Captured-c.ends <= lapse
	if unbroken {
		c.wait = min(max(c.wait-c.wait/256, now-c.arrived), longestWait)
	}
	c.arrived, c.ends = now, max(c.ends, sound.Captured+sound.Duration)
	return unbroken
}

// overdue reports that the track has stopped sending.
func (c *cadence) overdue(now time.Duration) bool { return now-c.arrived > max(stopped, c.wait*3/2) }

// peaks returns the slot's peaks in now's window and the one before.
func (s *talkerSlot) peaks(now time.Duration) (int, int) {
	return aged(s.peak, s.lastPeak, now/window-s.heard/window)
}

// aged returns the peaks of a window and of the one before, as they stand some windows later.
func aged(peak, lastPeak int, windows time.Duration) (int, int) {
	switch windows {
	case 0:
		return peak, lastPeak
	case 1:
		return 0, peak
	}
	return 0, 0
}

func (s *talkerSlot) loudness(now time.Duration) int {
	if s.track == 0 {
		return -1
	}
	if s.overdue(now) {
		return 0
	}
	peak, lastPeak := s.peaks(now)
	return max(peak, lastPeak)
}

// Observe takes one packet, and returns the track's slot if it has one now. A track keeps the
// same slot for as long as it is selected.
func (s *Selector) Observe(track uint32, sound Sound, now time.Duration) (int, bool) {
	loudness := silence - int(sound.Level&0x7f)
	s.reclaim(track, loudness, now)
	for i := range s.talkerSlots {
		if own := &s.talkerSlots[i]; own.track == track {
			if loudness >= audible {
				own.peak, own.lastPeak = own.peaks(now)
				own.peak, own.heard = max(own.peak, loudness), now
			}
			own.sender, own.pausing = sound.Sender, loudness+clearMargin <= max(own.peak, own.lastPeak)
			own.activity.hear(loudness, sound.Duration, now)
			own.observe(sound, now)
			return i, true
		}
	}
	if loudness < audible {
		return 0, false
	}
	i, held := s.quietest(loudness, now)
	// Levels are the sender's word, so nobody's tracks keep every slot from somebody who speaks.
	switch holder := s.talkerSlots[i].sender; {
	case holder == sound.Sender:
	case s.holdsTheRest(holder, i) && loudness >= speech:
		held = 0
	case s.holdsTheRest(sound.Sender, i) && held >= speech:
		return 0, false
	}
	if loudness < held+margin {
		return 0, false
	}
	c := s.contend(track, sound, now)
	if !drownsOut(loudness, held) && c.spoken < contest {
		return 0, false
	}
	s.talkerSlots[i] = talkerSlot{track: track, sender: sound.Sender, peak: loudness, heard: now, cadence: c.cadence}
	return i, true
}

// drownsOut reports whether a newcomer needs no contest to replace a holder.
func drownsOut(loudness, held int) bool {
	if held < speech {
		return loudness >= held+clearMargin
	}
	return held < murmur && loudness >= held+wideMargin
}

// holdsTheRest reports whether sender has every slot but the one at place.
func (s *Selector) holdsTheRest(sender uint32, place int) bool {
	for i := range s.talkerSlots {
		if i != place && s.talkerSlots[i].sender != sender {
			return false
		}
	}
	return sender != 0
}

// quietest returns the slot that a newcomer of some loudness may contend for. If there is none, its loudness is above any.
func (s *Selector) quietest(newcomer int, now time.Duration) (place, loudness int) {
	// A murmur that is not alone is most likely no speech, so it must leave the slots of those who are about to go on.
	inCompany := newcomer < murmur && s.holdsSound(now)
	loudness = silence + 1
	for i := range s.talkerSlots {
		background := inCompany || newcomer < murmur && s.imminent[i] && s.reserved[i] != 0
		closed := background && s.awaits(i, newcomer, now) || s.leadsFour(i, newcomer, now)
		if l := s.talkerSlots[i].loudness(now); l < loudness && !closed {
			place, loudness = i, l
		}
	}
	return place, loudness
}

// holdsSound reports whether any holder is sending more than an open microphone does.
func (s *Selector) holdsSound(now time.Duration) bool {
	for i := range s.talkerSlots {
		if slot := &s.talkerSlots[i]; slot.loudness(now) >= speech && !slot.pausing {
			return true
		}
	}
	return false
}

// leadsFour reports that a slot's holder is between words, that both others speak, and that a newcomer would be a fourth and clearly softer voice.
func (s *Selector) leadsFour(place, newcomer int, now time.Duration) bool {
	for i := range s.talkerSlots {
		if other := &s.talkerSlots[i]; i != place && (other.pausing || other.loudness(now) < murmur) {
			return false
		}
	}
	peak, lastPeak := s.talkerSlots[place].peaks(now)
	return s.talkerSlots[place].pausing && newcomer+clearMargin <= max(peak, lastPeak)
}

// awaits reports whether a slot's holder is on her way back after a crash, or is louder than a newcomer and only between words.
func (s *Selector) awaits(place, newcomer int, now time.Duration) bool {
	slot := &s.talkerSlots[place]
	reserved := slot.track != 0 && slot.track == s.reserved[place] && now-s.reservedAt < reserveSpan
	peak, lastPeak := slot.peaks(now)
	return reserved || slot.pausing && newcomer < max(peak, lastPeak)+margin
}

// contend notes that track is louder than a holder. If too many are, it is not remembered.
func (s *Selector) contend(track uint32, sound Sound, now time.Duration) contender {
	var stalest *contender
	for i := range s.contenders {
		switch c := &s.contenders[i]; {
		case c.track == track:
			// A first burst's packets all seem to have been captured as it arrived.
			c.spoken += sound.Duration + max(sound.Captured-c.ends, 0)
			if !c.observe(sound, now) {
				c.spoken = 0
			}
			return *c
		case c.overdue(now) && (stalest == nil || c.arrived < stalest.arrived):
			stalest = c
		}
	}
	c := contender{track, 0, cadence{arrived: now, ends: sound.Captured + sound.Duration}}
	if stalest != nil {
		*stalest = c
	}
	return c
}

// Remove frees the slot of a track that was muted or has ended.
func (s *Selector) Remove(track uint32) {
	for i := range s.talkerSlots {
		if s.talkerSlots[i].track == track {
			s.talkerSlots[i] = talkerSlot{}
		}
	}
}

// Expire frees the slots that have been inaudible for two seconds.
func (s *Selector) Expire(now time.Duration) {
	for i := range s.talkerSlots {
		if now-s.talkerSlots[i].heard >= vacateAfter {
			s.talkerSlots[i] = talkerSlot{}
		}
	}
}

// Selected returns each slot's track, or 0 for a free one.
func (s *Selector) Selected() (tracks [TalkerSlots]uint32) {
	for i := range s.talkerSlots {
		tracks[i] = s.talkerSlots[i].track
	}
	return tracks
}

// Speaking is Selected without the holders who are only an open microphone. In a small room
// everybody has a slot, so the slots alone would not show who talks.
func (s *Selector) Speaking(now time.Duration) (tracks [TalkerSlots]uint32) {
	for i := range s.talkerSlots {
		if peak, lastPeak := s.talkerSlots[i].peaks(now); max(peak, lastPeak) >= speech {
			tracks[i] = s.talkerSlots[i].track
		}
	}
	return tracks
}

// Restore selects the tracks that a predecessor had selected, as if each had just spoken.
func (s *Selector) Restore(tracks [TalkerSlots]uint32, now time.Duration) {
	*s = Selector{}
	for i, track := range tracks {
		s.talkerSlots[i] = justSpoken(track, speech, now)
	}
}

// Reserve keeps a free slot for a track that had it under a crashed owner, and has none. A voice may use it meanwhile.
func (s *Selector) Reserve(place int, track uint32, now time.Duration) {
	if selected := s.Selected(); selected[place] == 0 && !slices.Contains(selected[:], track) {
		s.talkerSlots[place] = talkerSlot{track: track, heard: now}
		s.reserved[place], s.reservedAt = track, now
	}
}

// Expect says that the track for which a slot is reserved was sending without a pause. Not even a lone murmur may then use that.
func (s *Selector) Expect(place int) { s.imminent[place] = true }

// reclaim ends a track's reservation at its first packet. If it is speaking, it gets its slot back from anybody who could not have replaced it.
func (s *Selector) reclaim(track uint32, loudness int, now time.Duration) {
	place := slices.Index(s.reserved[:], track)
	if place < 0 {
		return
	}
	s.reserved[place] = 0
	slot := &s.talkerSlots[place]
	entitled := loudness >= speech && slot.loudness(now) < loudness+margin && now-s.reservedAt < reclaimSpan
	if selected := s.Selected(); entitled && !slices.Contains(selected[:], track) {
		*slot = talkerSlot{track: track, heard: now}
	}
}

// Follow takes the choice of another Selector, which sees the same packets in another order. A holder
// that two of those in a row lack gives way. One alone may have been made before the holder began to talk.
func (s *Selector) Follow(tracks [TalkerSlots]uint32, now time.Duration) {
	for i := range s.talkerSlots {
		own, selected := &s.talkerSlots[i], s.Selected()
		missing := slices.IndexFunc(tracks[:], func(track uint32) bool { return track != 0 && !slices.Contains(selected[:], track) })
		if disputed := missing >= 0 && !slices.Contains(tracks[:], own.track); disputed && own.disputed {
			*own = justSpoken(tracks[missing], max(own.loudness(now), speech), now)
		} else {
			own.disputed = disputed
		}
	}
}

func justSpoken(track uint32, loudness int, now time.Duration) talkerSlot {
	return talkerSlot{track: track, peak: loudness, heard: now, cadence: cadence{arrived: now, ends: now}}
}
