package media_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestNoTilePlaysAFrameTwiceOnLossyLinks(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		c := newCall(seed)
		publisher, viewers := c.join(0.08).publish(false, true), []*peer{c.join(0.08), c.join(0.08), c.join(0.08)}
		viewers[0].down.Rate = mbit
		for range 40 {
			viewers[c.random.IntN(len(viewers))].watch(0, publisher, c.random.Uint32N(3))
			c.run(time.Duration(100+c.random.IntN(1500)) * ms)
		}
		for i, v := range viewers {
			if repeated := v.slots[index.FirstVideo].repeated; repeated > 0 {
				t.Errorf("viewer %d has played %d frames twice", i, repeated)
			}
		}
	})
}

func TestASlotStartsAtNoKeyframeThatItHasPassed(t *testing.T) {
	for name, c := range map[string]struct {
		// late is how many frames overtake the first packets of the keyframes, and passed how many follow those before the slot is to start.
		late, passed int
		// before and after are the viewer's acts, on either side of the keyframes.
		before, after func(*simulcaster, *guest)
	}{
		"she has asked for one, and it is repaired":            {late: 8, before: askForKeyframe},
		"before the next frame":                                {late: 1, before: askForKeyframe},
		"she waits for another layer, whose start is repaired": {late: 8, before: func(c *simulcaster, g *guest) { g.watch(0, c.layers[0]) }},
		"her tile stops for a moment": {passed: 8, after: func(c *simulcaster, g *guest) {
			g.watch(0, nil)
			g.watch(0, c.layers[1])
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			viewer, camera := s.join(0), s.simulcast(signalpb.Source_SOURCE_CAMERA, 2, 2)
			viewer.watch(0, camera.layers[1])
			camera.run(3 * time.Second)
			if c.before != nil {
				c.before(camera, viewer)
			}
			camera.asked = [3]bool{true, true}
			keys := camera.shoot()
			camera.send(keys[0][1], keys[1][1])
			if c.late > 0 {
				s.wait(frameInterval / 2)
				camera.asked = [3]bool{}
				camera.runUnasked(c.late - 1)
			}
			camera.send(keys[0][0], keys[1][0])
			s.wait(frameInterval / 2)
			camera.runUnasked(c.passed)
			if c.after != nil {
				c.after(camera, viewer)
			}
			camera.run(2 * time.Second)
			shots := camera.shots(viewer)
			for i := 1; i < len(shots); i++ {
				if shots[i].number <= shots[i-1].number {
					t.Fatalf("she had %+v after %+v", shots[i], shots[i-1])
				}
			}
			if want := (shot{int(viewer.logged.Subscriptions[0].Layer), int(camera.picture)}); shots[len(shots)-1] != want {
				t.Errorf("she ended on %+v, and not %+v", shots[len(shots)-1], want)
			}
		})
	}
}

func askForKeyframe(_ *simulcaster, viewer *guest) {
	viewer.sendRTCP(&rtcp.PictureLossIndication{MediaSSRC: index.InitialSSRC(index.FirstVideo)})
}

// runUnasked sends frames of which none is a keyframe, as a browser does just after one.
func (c *simulcaster) runUnasked(frames int) {
	for range frames {
		c.asked = [3]bool{}
		c.run(frameInterval)
	}
}

// A client drops sound that goes back only if its tag says that it is resumed. The log may have any talker for a slot.
func TestSoundThatGoesBackAtACrashIsMarkedAsResumed(t *testing.T) {
	linktest.EachSeed(t, 20, func(t *testing.T, seed uint64) {
		s, random := newStudio(t), rand.New(rand.NewPCG(seed, 0))
		listeners := []*guest{s.join(0, resumes), s.join(0, resumes, func(t *signalpb.Transport) { t.RedPayloadType = 0 })}
		var talkers []*presenter
		for range 5 {
			talkers = append(talkers, s.present(resumes))
		}
		talk := func(frames int, lost bool) {
			for range frames {
				for _, p := range talkers {
					p.pausing = p.pausing != (random.IntN(30) == 0)
					if !p.pausing {
						sound := p.voice.sound(p.ticks(48), loud)
						p.sounds[uint16(p.voice.index)], p.outbox = sound, append(p.outbox, sound)
					}
					out := p.outbox
					p.outbox = nil
					if !lost {
						p.send(out...)
					}
				}
				s.wait(20 * ms)
			}
		}
		for range 6 {
			talk(200+random.IntN(25), false)
			for _, g := range s.guests {
				g.logged.Progress.CrashedUs = s.now.Microseconds()
			}
			s.storeDown = true
			talk(1+random.IntN(5), true)
			s.storeDown = false
			for _, g := range listeners {
				g.logged.Progress.Slots[index.FirstVideo].Mapping = &logpb.Mapping{Track: 2, Lossy: true}
			}
			s.crash(0)
		}
		talk(50, false)
		for number, g := range listeners {
			for _, packets := range g.media() {
				newest := 0
				for i, p := range packets {
					last := packets[newest]
					if int32(p.Timestamp-last.Timestamp) > 0 {
						newest = i
					} else if p.CSRC[0] != last.CSRC[0] && tagOf(p)&media.Resumed == 0 {
						t.Fatalf("listener %d has %+v after %+v", number, p.Header, last.Header)
					}
				}
			}
		}
	})
}
