package media_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// onLiveKit has no talker slots, and subscribes to each microphone.
func onLiveKit(t *signalpb.Transport) {
	t.GatewayDtls, t.TalkerSlots, t.AudioSlots = true, new(uint32(0)), 1
}

// quietRoom has one microphone, and a listener of each kind.
type quietRoom struct {
	*studio
	microphone               *feed
	plain, liveKit, recorder *guest
}

func newQuietRoom(t *testing.T) quietRoom {
	s := newStudio(t)
	a := quietRoom{s, s.join(0).publish(signalpb.Codec_CODEC_OPUS), s.join(0), s.join(0, onLiveKit), s.join(0, audioSlots(1))}
	a.liveKit.watch(videoSlots, a.microphone)
	a.recorder.watch(videoSlots, a.microphone)
	return a
}

// got returns how many packets each listener has been sent while play ran.
func (a quietRoom) got(play func()) string {
	count := func(g *guest) int { return len(g.from(a.microphone)) }
	plain, liveKit, recorder := count(a.plain), count(a.liveKit), count(a.recorder)
	play()
	return fmt.Sprint(count(a.plain)-plain, count(a.liveKit)-liveKit, count(a.recorder)-recorder)
}

func (a quietRoom) send(packets int, gap time.Duration, level func() uint8) {
	for range packets {
		a.wait(gap)
		a.microphone.send(a.microphone.sound(a.ticks(48), level()))
	}
}

func TestAMicrophoneThatHoldsOnlyNoiseIsNotForwardedAndLosesNoSyllable(t *testing.T) {
	a, random := newQuietRoom(t), rand.New(rand.NewPCG(1, 2))
	noise := func() uint8 { return 66 + uint8(random.IntN(7)) }
	for _, handOff := range []func(){func() {}, a.drain, func() { a.crash(100 * ms) }} {
		handOff()
		a.send(200, 20*ms, noise)
		if got := a.got(func() { a.send(500, 20*ms, noise) }); got != "0 0 500" {
			t.Errorf("of 500 packets of noise, the listeners got %s", got)
		}
		whisper := func() {
			a.send(10, 20*ms, func() uint8 { return 60 })
			a.send(40, 20*ms, noise)
		}
		if got := a.got(whisper); got != "50 50 50" {
			t.Errorf("of a whispered word and the pause after it, which have 50 packets, the listeners got %s", got)
		}
	}
	a.plain.checkOrder()
	a.liveKit.checkOrder()
}

// A successor has never heard her microphone's noise.
func TestAWhisperThatACrashInterruptsGoesOn(t *testing.T) {
	a, whisper := newQuietRoom(t), func() uint8 { return 60 }
	a.send(200, 20*ms, func() uint8 { return 70 })
	a.send(10, 20*ms, whisper)
	a.crash(100 * ms)
	if got := a.got(func() { a.send(20, 20*ms, whisper) }); got != "20 20 20" {
		t.Errorf("of its last 20 packets, the listeners got %s", got)
	}
}

func TestAShortSilenceLeavesNoHoleThatLooksLikeALoss(t *testing.T) {
	a := newQuietRoom(t)
	for silent := 95; silent < 115; silent++ {
		a.send(5, 20*ms, func() uint8 { return 30 })
		a.send(silent, 20*ms, func() uint8 { return 127 })
	}
	a.checkNoHoles(t)
}

// With DTX a silent sender's clock runs on, and it sends a packet every 400 ms.
func TestASilentSenderHoldsThroughACrashAndItsPacketsCannotBeReplayed(t *testing.T) {
	speech, rest := func() uint8 { return 30 }, func() uint8 { return 70 }
	for phase := 0 * ms; phase < 300*ms; phase += 60 * ms {
		for _, restsAfter := range []int{0, 30} {
			a := newQuietRoom(t)
			a.send(100, 20*ms, speech)
			a.send(30, 400*ms, rest)
			a.wait(400 * ms)
			recorded := a.microphone.sound(a.ticks(48), speech())
			a.microphone.send(recorded)
			a.wait(phase)
			a.crash(100 * ms)
			if got := a.got(func() { a.microphone.send(recorded) }); got != "0 0 0" {
				t.Errorf("%v after a packet, its replay was sent to %s", phase, got)
			}
			a.send(restsAfter, 400*ms, rest)
			if got := a.got(func() { a.send(50, 20*ms, speech) }); got != "50 50 50" || a.microphone.member.NeedsKeys(a.now) {
				t.Errorf("with a crash %v after a packet, and %d more at rest, the listeners got %s of her next 50", phase, restsAfter, got)
			}
		}
	}
}

func TestADrainInASilenceLeavesNoHoleThatLooksLikeALoss(t *testing.T) {
	speech, rest := func() uint8 { return 30 }, func() uint8 { return 127 }
	for rests := range 12 {
		a := newQuietRoom(t)
		a.send(20, 20*ms, speech)
		a.send(rests, 400*ms, rest)
		a.drain()
		a.send(20, 20*ms, speech)
		a.checkNoHoles(t)
	}
}

func (a quietRoom) checkNoHoles(t *testing.T) {
	t.Helper()
	for name, g := range map[string]*guest{"talker slots": a.plain, "LiveKit": a.liveKit} {
		for _, packets := range g.media() {
			if span := packets[len(packets)-1].SequenceNumber - packets[0].SequenceNumber; int(span) != len(packets)-1 {
				t.Errorf("a listener with %s got %d packets, whose numbers span %d", name, len(packets), span)
			}
		}
	}
}
