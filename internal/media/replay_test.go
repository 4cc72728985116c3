package media_test

import (
	"testing"
	"time"
)

// talk has a publisher speak and film, over a link that delivers in bursts. It returns what was sent.
func talk(voice, camera *feed, length, burst time.Duration) (sent [][]byte) {
	arrived := 0
	for at := 20 * ms; at <= length; at += 20 * ms {
		sent = append(sent, voice.sound(voice.ticks(48), loud), camera.frame(camera.ticks(90), uint16(camera.index), at%(500*ms) == 20*ms))
		if at%burst == 0 {
			voice.send(sent[arrived:]...)
			arrived = len(sent)
		}
		voice.wait(20 * ms)
	}
	return sent
}

func TestNothingIsPlayedAgainAfterACrash(t *testing.T) {
	for name, c := range map[string]struct{ burst, pause, pace time.Duration }{
		"at once":                   {20 * ms, 0, 0},
		"at its own pace":           {20 * ms, 0, 10 * ms},
		"a while later":             {20 * ms, 3 * time.Second, 0},
		"what had come in bursts":   {100 * ms, 0, 0},
		"what had come much slower": {400 * ms, 0, 10 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			publisher, viewer := s.join(0), s.join(0)
			voice, camera := publisher.publish(microphone), publisher.publish(vp8Camera)
			viewer.watch(0, camera)
			recorded := talk(voice, camera, 4*time.Second, c.burst)
			played := func() int { return len(viewer.from(voice)) + len(viewer.from(camera)) }
			before := played()

			s.crash(0)
			s.wait(c.pause)
			for _, datagram := range recorded {
				publisher.send(datagram)
				s.wait(c.pace)
			}
			if again := played() - before; again > 0 {
				t.Fatalf("%d of %d packets were played again", again, len(recorded))
			}
			s.wait(20 * ms)
			if live := talk(voice, camera, time.Second, 20*ms); played()-before != len(live) {
				t.Errorf("%d of %d live packets were played", played()-before, len(live))
			}
		})
	}
}

// Its timestamps went back just as its owner died, so the log knows nothing of that.
func TestALiveStreamThatLooksLikeAReplayAsksForNewKeys(t *testing.T) {
	s := newStudio(t)
	publisher := s.join(0)
	voice, camera := publisher.publish(microphone), publisher.publish(vp8Camera)
	talk(voice, camera, 2*time.Second, 20*ms)
	s.crash(50 * ms)
	for at := time.Duration(0); at < time.Second; at += 20 * ms {
		publisher.send(voice.sound(s.ticks(48)-48*60_000, loud))
		if got := publisher.member.NeedsKeys(s.now); got != (at >= 500*ms) {
			t.Fatalf("after %v it needs keys: %v", at, got)
		}
		s.wait(20 * ms)
	}
	s.wait(time.Second)
	if publisher.member.NeedsKeys(s.now) {
		t.Error("it still needs keys, though nothing is refused any more")
	}
}

func TestASlowStreamThatLooksLikeAReplayAsksForNewKeys(t *testing.T) {
	for _, spacing := range []time.Duration{time.Second, 20 * time.Second} {
		s := newStudio(t)
		publisher := s.join(0)
		voice, camera := publisher.publish(microphone), publisher.publish(vp8Camera)
		talk(voice, camera, 2*time.Second, 20*ms)
		s.crash(50 * ms)
		// The first may only have been on its way to the old owner.
		for frame := range uint16(3) {
			publisher.send(camera.frame(s.ticks(90)-90*60_000, frame, false))
			s.wait(600 * ms)
			if publisher.member.NeedsKeys(s.now) != (frame == 2) {
				t.Errorf("frames %v apart: whether it needs keys is wrong after frame %d", spacing, frame)
			}
			s.wait(spacing - 600*ms)
		}
	}
}
