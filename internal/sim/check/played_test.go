package check_test

import (
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
)

const microphone = 7

var playedPlots = []plot{
	{"pictures go on across a crash with no keyframe", nil, func(s *stage) {
		s.hand(camera, 100, 0, true)
		s.crash("w2", 80*ms)
		s.hand(camera, 101, 0, false)
		s.play(time.Second)
	}},
	{"a picture is decoded from another layer's", kinds(check.WrongMedia), func(s *stage) {
		s.hand(camera, 100, 0, true)
		s.hand(camera, 101, 1, false)
	}},
	{"a picture is decoded without the one before", kinds(check.WrongMedia), func(s *stage) {
		s.hand(camera, 100, 0, true)
		s.hand(camera, 102, 0, false)
	}},
	{"a keyframe is played again after a crash", kinds(check.WrongMedia), func(s *stage) {
		s.hand(camera, 100, 0, true)
		s.crash("w2", 80*ms)
		s.hand(camera, 100, 0, true)
		s.play(time.Second)
	}},
	{"sound is played twice", kinds(check.WrongMedia), func(s *stage) {
		s.speakBriefly()
		for _, number := range []uint32{100, 101, 100} {
			s.hand(microphone, number, 0, false)
		}
	}},
	{"sound is overtaken", nil, func(s *stage) {
		s.speakBriefly()
		s.hand(microphone, 101, 0, false)
		s.hand(microphone, 100, 0, false)
	}},
	{"sound goes back in time at a crash", kinds(check.WrongMedia), func(s *stage) {
		s.speakBriefly()
		s.hand(microphone, 101, 0, false)
		s.crash("w2", 80*ms)
		s.hand(microphone, 100, 0, false)
		s.play(time.Second)
	}},
}

func (s *stage) speakBriefly() {
	source := s.people[ann].Captures(microphone, false, cadence)
	source.Capture(true, s.now)
	source.Capture(false, s.now)
}

// hand gives Bob's decoder a frame.
func (s *stage) hand(track, number uint32, layer int, key bool) {
	f := check.Frame{Room: s.room.Tag, Track: track, Number: number, Layer: layer, Size: check.MinFrame, Video: track == camera, Key: key}
	s.people[bob].Plays(check.Packet{Epoch: s.epoch, Track: track, Video: f.Video, Payload: f.Append(nil)}, s.now)
}
