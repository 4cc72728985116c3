package speaker

import (
	"slices"
	"testing"
	"time"
)

const (
	start = 1_800_000_000 * time.Second
	ms    = time.Millisecond
)

// voice gives a track's level at each time.
type voice func(time.Duration) uint8

func steady(level uint8) voice { return func(time.Duration) uint8 { return level } }

// between is silent outside [from, to).
func between(from, to time.Duration, level uint8) voice {
	return func(at time.Duration) uint8 {
		if at >= from && at < to {
			return level
		}
		return silence
	}
}

// words pauses for half a second after every 300 ms.
func words(level uint8) voice {
	return func(at time.Duration) uint8 { return between(0, 300*ms, level)(at % (800 * ms)) }
}

func TestWhoIsClipped(t *testing.T) {
	const forever = time.Hour
	loud, hum := steady(25), steady(70)
	for name, c := range map[string]struct {
		others  [TalkerSlots]voice
		subject voice
		clipped time.Duration // of the subject's sound
		first   bool          // the subject is selected before the others
	}{
		"a whisper in a silent room":          {[TalkerSlots]voice{steady(silence), steady(silence), steady(silence)}, between(time.Second, forever, 75), 0, false},
		"a soft voice among open microphones": {[TalkerSlots]voice{hum, hum, hum}, between(time.Second, forever, 58), 0, false},
		"after a talker has stopped":          {[TalkerSlots]voice{loud, loud, between(0, time.Second, 25)}, between(2200*ms, forever, 40), 0, false},
		"pauses between words":                {[TalkerSlots]voice{loud, loud, steady(28)}, words(30), 0, true},
		"a fourth, louder talker":             {[TalkerSlots]voice{loud, loud, steady(35)}, between(time.Second, forever, 27), contest, false},
		"a fourth, equal talker":              {[TalkerSlots]voice{loud, loud, loud}, between(time.Second, 2*time.Second, 22), time.Second, false},
		"a cough among three talkers":         {[TalkerSlots]voice{loud, loud, loud}, between(time.Second, 1160*ms, 5), 160 * ms, false},
	} {
		t.Run(name, func(t *testing.T) {
			var s Selector
			var clipped time.Duration
			if c.first {
				s.hear(9, c.subject(0), start)
			}
			for at := time.Duration(0); at < 10*time.Second; at += 20 * ms {
				for i, other := range c.others {
					s.hear(uint32(i+1), other(at), start+at)
				}
				if _, selected := s.hear(9, c.subject(at), start+at); !selected && c.subject(at) != silence {
					clipped += 20 * ms
				}
				s.Expire(start + at)
			}
			if clipped != c.clipped {
				t.Errorf("clipped for %v, want %v", clipped, c.clipped)
			}
		})
	}
}

// With discontinuous transmission, a microphone sends the first 200 ms of a pause, and then a packet every 400 ms.
func TestAPauseWithNoPacketsCostsNoPartOfTheNextWord(t *testing.T) {
	const word = 800 * ms
	for name, c := range map[string]struct {
		level, others uint8
		pause         time.Duration
	}{
		"a short one among murmurs":       {35, 48, 460 * ms},
		"a short one among softer voices": {20, 30, 460 * ms},
		"a loud talker's short one":       {20, 48, 460 * ms},
		"a long one among murmurs":        {20, 48, 3 * time.Second},
	} {
		var s Selector
		var clipped time.Duration
		for at := time.Duration(0); at < 20*time.Second; at += 20 * ms {
			if paused := at%(word+c.pause) - word; paused < 0 {
				if _, selected := s.hear(9, c.level, start+at); !selected {
					clipped += 20 * ms
				}
			} else if paused < 200*ms || paused%(400*ms) == 200*ms {
				s.hear(9, silence, start+at)
			}
			for other := range uint32(TalkerSlots) {
				s.hear(other+1, c.others, start+at)
			}
			s.Expire(start + at)
		}
		if clipped != 0 {
			t.Errorf("%s: her words were clipped for %v", name, clipped)
		}
	}
}

func TestThreeWhoHaveFallenSilentShutNobodyOut(t *testing.T) {
	for _, level := range []uint8{25, 43} {
		var s Selector
		for at := time.Duration(0); at < 700*ms; at += 20 * ms {
			for track := range uint32(TalkerSlots) {
				s.hear(track+1, between(0, 500*ms, 20)(at), start+at)
			}
		}
		if _, selected := s.hear(9, level, start+900*ms); !selected {
			t.Errorf("a lone voice at -%d dBov is not heard", level)
		}
	}
}

func TestSeatsAreKeptFreedAndRestored(t *testing.T) {
	var s Selector
	check := func(want [TalkerSlots]uint32) {
		t.Helper()
		if got := s.Selected(); got != want {
			t.Fatalf("selected %v, want %v", got, want)
		}
	}
	s.Restore([TalkerSlots]uint32{7, 0, 9}, start)
	if talkerSlot, selected := s.hear(9, 30, start+time.Second); talkerSlot != 2 || !selected {
		t.Fatalf("a restored track got slot %d, %v", talkerSlot, selected)
	}
	s.hear(8, 30, start+time.Second)
	check([TalkerSlots]uint32{7, 8, 9})
	s.Expire(start + vacateAfter)
	check([TalkerSlots]uint32{0, 8, 9})
	s.Remove(9)
	check([TalkerSlots]uint32{0, 8, 0})
}

// After a crash, people reach the new owner in the order of their distance from it.
func TestAReservedSlotIsKeptOnlyFromAMurmurAmongOthers(t *testing.T) {
	for name, c := range map[string]struct {
		// holder is the level of the first of the logged talkers to come back.
		holder, level uint8
		at            time.Duration
		taken         bool
	}{
		"a murmur beside another": {44, 44, 20 * ms, false},
		"a murmur much later":     {44, 44, time.Second, true},
		"a voice":                 {44, 30, 20 * ms, true},
		"a lone soft voice":       {silence, 44, 20 * ms, true},
	} {
		var s Selector
		for place := range TalkerSlots {
			s.Reserve(place, uint32(place+1), start)
		}
		s.hear(2, c.holder, start+c.at)
		if _, taken := s.hear(9, c.level, start+c.at); taken != c.taken {
			t.Errorf("%s takes a slot: %v", name, taken)
		}
	}
	var s Selector
	for place := range TalkerSlots {
		s.Reserve(place, uint32(place+1), start)
	}
	steady := s
	for place := range TalkerSlots {
		steady.Expect(place)
	}
	if _, taken := steady.hear(9, 44, start+20*ms); taken {
		t.Error("a murmur that comes first takes the slot of a steady talker")
	}
	s.Expect(0)
	if place, taken := s.hear(9, 44, start+20*ms); !taken || place == 0 {
		t.Errorf("a soft voice that comes before anybody else gets slot %d: %v", place, taken)
	}
}

func TestTheSameThreeOfFiveTalkersAreHeardInWhateverOrderTheyComeBack(t *testing.T) {
	for _, order := range [][]uint32{{4, 5, 1, 2, 3}, {5, 3, 4, 2, 1}, {1, 4, 2, 5, 3}} {
		var s Selector
		for place := range TalkerSlots {
			s.Reserve(place, uint32(place+1), start)
		}
		for round := range 3 {
			for _, track := range order {
				s.hear(track, uint8(20+2*track), start+600*ms+time.Duration(round)*20*ms)
			}
		}
		if got := s.Selected(); got != [TalkerSlots]uint32{1, 2, 3} {
			t.Errorf("after the order %v, the slots hold %v", order, got)
		}
	}
}

func TestAHolderThatStopsSendingYieldsItsSeat(t *testing.T) {
	var s Selector
	for track := range uint32(TalkerSlots) {
		s.hear(track+1, 20, start)
	}
	for at := 20 * ms; at <= stopped+20*ms; at += 20 * ms {
		s.hear(1, 20, start+at)
		s.hear(2, silence, start+at) // between words
		if _, selected := s.hear(9, 23, start+at); selected != (at > stopped) {
			t.Fatalf("selected is %v after %v", selected, at)
		}
	}
	if got := s.Selected(); got != [TalkerSlots]uint32{1, 2, 9} {
		t.Errorf("the slots hold %v", got)
	}
}

func TestAnOpenMicrophoneIsSeatedButNotSpeaking(t *testing.T) {
	var s Selector
	s.hear(1, 30, start)
	s.hear(2, 70, start)
	if selected, speaking := s.Selected(), s.Speaking(start+500*ms); selected != [TalkerSlots]uint32{1, 2} || speaking != [TalkerSlots]uint32{1} {
		t.Errorf("selected %v, speaking %v", selected, speaking)
	}
	if speaking := s.Speaking(start + 2*window); speaking != [TalkerSlots]uint32{} {
		t.Errorf("after a silence, speaking %v", speaking)
	}
}

// hear takes a packet of 20 ms that had no delay.
func (s *Selector) hear(track uint32, level uint8, now time.Duration) (int, bool) {
	return s.Observe(track, Sound{Level: level, Captured: now, Duration: 20 * ms}, now)
}

func TestOneParticipantsMicrophonesLeaveASlotToAnybodyWhoSpeaks(t *testing.T) {
	const hog, other = 1, 2
	for name, c := range map[string]struct {
		level            uint8
		otherGot, hogGot int
	}{
		"a talker":           {30, 500, 2 * 500},
		"an open microphone": {70, 0, 3 * 500},
	} {
		t.Run(name, func(t *testing.T) {
			var s Selector
			got := map[uint32]int{}
			send := func(sender, track uint32, level uint8, at time.Duration) {
				if _, selected := s.Observe(track, Sound{Sender: sender, Level: level, Captured: at, Duration: 20 * ms}, at); selected {
					got[sender]++
				}
			}
			for n := -50; n < 500; n++ {
				at := start + time.Duration(n)*20*ms
				if n == 0 {
					clear(got)
				}
				if n >= 0 {
					send(other, 9, c.level, at)
				}
				for track := range uint32(TalkerSlots) {
					send(hog, track+1, 0, at)
				}
			}
			if got[other] != c.otherGot || got[hog] != c.hogGot {
				t.Errorf("%d of the other's packets and %d of hers were heard, want %d and %d", got[other], got[hog], c.otherGot, c.hogGot)
			}
		})
	}
}

func TestWhoIsDominant(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		voices []voice
		want   []uint32
	}{
		"nobody but open microphones": {[]voice{steady(70), steady(60)}, nil},
		"the louder of two":           {[]voice{steady(35), steady(25)}, []uint32{2}},
		"turns, and then silence":     {[]voice{between(0, 2*second, 25), between(2*second, 4*second, 42)}, []uint32{1, 2}},
		"a louder interruption":       {[]voice{steady(35), between(2*second, 4*second, 20)}, []uint32{1, 2, 1}},
		"an equal who joins in":       {[]voice{steady(30), between(2*second, 9*second, 29)}, []uint32{1}},
		"a cough in a pause":          {[]voice{between(0, 2*second, 35), between(3*second, 3200*ms, 5)}, []uint32{1}},
		"slow words":                  {[]voice{steady(70), words(30)}, []uint32{2}},
	} {
		var s Selector
		var d Dominant
		var got []uint32
		for at := time.Duration(0); at < 8*second; at += 20 * ms {
			for i, v := range c.voices {
				s.Observe(uint32(i+1), Sound{Sender: uint32(i + 1), Level: v(at), Captured: start + at, Duration: 20 * ms}, start+at)
			}
			s.Expire(start + at)
			if d.Review(&s, start+at) {
				got = append(got, d.Track)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the dominant tracks were %v, want %v", name, got, c.want)
		}
	}
}
