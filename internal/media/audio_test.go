package media_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/proto/signalpb"

	"github.com/lanternwork/lantern/internal/media/red"
)

// conversation has a talker and a listener, whose links lose these shares each way.
func conversation(seed uint64, talkerLoss, listenerLoss float64) (c *call, talker, listener *peer) {
	c = newCall(seed)
	talker, listener = c.join(talkerLoss).publish(true, false), c.join(listenerLoss)
	c.run(3 * time.Second)
	return c, talker, listener
}

func (s sound) check(t *testing.T, least int) {
	t.Helper()
	if len(s.frames) < least || s.confused > 0 {
		t.Errorf("%d frames were heard, want %d; %d were not what their packets said", len(s.frames), least, s.confused)
	}
}

func TestAudioSurvivesTwoPercentLossOnBothLegs(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		c, _, listener := conversation(seed, 0.02, 0.02)
		c.run(60 * time.Second)
		t.Logf("%d of 3000 frames", len(listener.frames))
		listener.check(t, 2990)
	})
}

func TestATalkersPaddingDoesNotHinderRecovery(t *testing.T) {
	c, talker, listener := conversation(1, 0.05, 0)
	talker.pads, talker.up.Jitter = true, 0 // a packet that padding overtakes recovers nothing
	c.run(20 * time.Second)
	listener.check(t, 990)
}

func TestOnlyALossyListenerThatCanTakeRedundancyGetsIt(t *testing.T) {
	c, _, clean := conversation(1, 0.02, 0)
	lossy, unable := c.join(0.02), c.join(0.02)
	unable.logged.Credentials.Transport.RedPayloadType = 0
	clean.watch(0, c.peers[0], 2) // its packets overtake each other
	c.run(5 * time.Second)
	c.run(10 * time.Second)
	clean.check(t, 498)
	if clean.redundant > 0 || unable.redundant > 0 || lossy.redundant < 480 {
		t.Errorf("redundant packets: %d clean, %d unable, %d lossy", clean.redundant, unable.redundant, lossy.redundant)
	}
	lossy.down.Loss = 0
	c.run(21 * time.Second)
	c.run(time.Second)
	if lossy.redundant > 0 {
		t.Error("redundancy outlasts the loss")
	}
}

func TestALossyListenerWithoutRedundancyGetsEachFrameTwice(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		c, _, listener := conversation(seed, 0.02, 0.05)
		listener.logged.Credentials.Transport.RedPayloadType = 0
		c.run(10 * time.Second)
		listener.check(t, 494)
		c.handOff(seed%2 == 0)
		c.run(10 * time.Second)
		listener.check(t, 492)
		if listener.redundant > 0 {
			t.Errorf("%d redundant packets", listener.redundant)
		}
	})
}

func TestRedundancyDoesNotOverloadAThinLink(t *testing.T) {
	c, v := meeting(1, 0, false)
	v.down.Rate = 240_000 // three talkers take 182 kbit/s, and 284 with redundancy
	c.run(5 * time.Second)
	c.run(10 * time.Second)
	v.check(t, 1495)
	if v.down.Overflowed > 0 {
		t.Errorf("%d datagrams overflowed", v.down.Overflowed)
	}
}

func TestRedundancyNeverMixesTalkers(t *testing.T) {
	c := newCall(1)
	for range 5 {
		c.join(0.02).publish(false, false)
	}
	listener := c.join(0.02)
	c.run(3 * time.Second)
	heard := 0
	for turn := range 100 {
		// Three talk, so each newcomer takes over the slot of one who has stopped.
		for i, p := range c.peers[:5] {
			p.talks = (i+turn)%5 < 3
		}
		c.run(500 * ms)
		listener.check(t, 0)
		heard += len(listener.frames)
	}
	// A newcomer waits up to 100 ms, or five frames, for its slot.
	if heard < 100*(75-5)*99/100 {
		t.Errorf("%d frames were heard", heard)
	}
}

func TestRedundancyGoesOnAfterAHandoff(t *testing.T) {
	linktest.EachSeed(t, 4*seeds, func(t *testing.T, seed uint64) {
		c, _, listener := conversation(seed, 0.02, 0.02)
		c.handOff(seed%2 == 0)
		c.run(10 * time.Second)
		listener.check(t, 495)
	})
}

func TestADrainPassesOnThatALinkIsLossy(t *testing.T) {
	c, _, listener := conversation(1, 0, 0.1)
	listener.down.Loss = 0
	c.run(time.Second)
	c.handOff(true)
	c.run(time.Second)
	if listener.redundant < 48 {
		t.Errorf("%d redundant packets", listener.redundant)
	}
}

func TestAFrameLostInADrainIsRecoveredByTheSuccessor(t *testing.T) {
	c, talker, listener := conversation(1, 0, 0)
	talker.up.Loss = 1
	c.run(20 * ms)
	talker.up.Loss = 0
	c.run(30 * ms)
	c.handOff(true)
	c.run(time.Second)
	listener.check(t, 50)
}

func TestWhatWasSaidWhileMutedIsNotRecovered(t *testing.T) {
	c, talker, listener := conversation(1, 0, 0)
	talker.up.Jitter = 0
	c.room.Mute(talker.camera-1, true)
	c.run(time.Second)
	c.room.Mute(talker.camera-1, false)
	unmuted := c.now - talker.up.Delay
	c.run(time.Second)
	listener.check(t, 45)
	for frame := range listener.frames {
		if frame.captured < unmuted {
			t.Errorf("a frame from %v before the unmuting was heard", unmuted-frame.captured)
		}
	}
}

// Such loss is taken for overload, so the link has an estimate.
func TestHeavyLossStillGetsRedundancy(t *testing.T) {
	c, _, listener := conversation(1, 0, 0.15)
	c.run(10 * time.Second)
	c.run(20 * time.Second)
	listener.check(t, 960)
}

// Each packet repeats the frame before it, so a late one may be a copy of what was recovered.
func TestRedundantAudioThatIsOvertakenIsAllHeardOnce(t *testing.T) {
	const frames = 1000
	s := newStudio(t)
	voice, listener := s.join(0).publish(microphone), s.join(0)
	voice.payloadType = redundant
	random, arriving := rand.New(rand.NewPCG(1, 2)), map[int][][]byte{}
	var previous red.Frame
	for i := range frames + 25 {
		if at := i; i < frames {
			if i > 0 && random.IntN(10) < 3 {
				at += 1 + random.IntN(21)
			}
			frame := red.Frame{Timestamp: s.ticks(48), Data: []byte{0xf8, byte(i >> 8), byte(i)}}
			if i == 0 {
				previous = red.Frame{Timestamp: frame.Timestamp - 960}
			}
			header := rtp.Header{Timestamp: frame.Timestamp}
			_ = header.SetExtension(levelID, []byte{loud})
			arriving[at], previous = append(arriving[at], voice.next(header, red.Append(nil, opus, previous, frame))), frame
		}
		voice.send(arriving[i]...)
		s.wait(20 * ms)
	}
	heard := map[string]bool{}
	for _, p := range listener.from(voice) {
		heard[string(p.Payload)] = true
	}
	if packets := len(listener.from(voice)); len(heard) != frames || packets != frames {
		t.Errorf("%d frames of %d are heard, in %d packets", len(heard), frames, packets)
	}
	listener.checkOrder()
}

// The Go client sends what it has held for its handshake at once.
func TestAFirstBurstThatAReportDatesIsAllHeard(t *testing.T) {
	const held, frames = 40, 100
	s := newStudio(t)
	publisher, listener := s.join(0, func(t *signalpb.Transport) { t.MidExtension = 9 }), s.join(0)
	voice := publisher.publish(microphone)
	voice.ssrc += 1000 // Only its packets name it.
	s.wait(time.Second)
	publisher.send(must(publisher.seal.EncryptRTCP(nil, feedback.AppendSenderReport(nil, voice.ssrc, feedback.NTP(s.now), 960*held, 0, 0), nil)))
	for i := range frames {
		header := rtp.Header{Timestamp: uint32(960 * i)}
		_ = header.SetExtension(levelID, []byte{loud})
		_ = header.SetExtension(9, []byte(s.tracks[0].Mid))
		voice.send(voice.next(header, []byte{0xf8, byte(i)}))
		if i >= held {
			s.wait(20 * ms)
		}
	}
	if heard := len(listener.from(voice)); heard != frames {
		t.Errorf("%d frames of %d are heard", heard, frames)
	}
	listener.checkOrder()
}

// MediaMTX passes on every packet that it gets.
func TestALossyStandardPlayerGetsNoFrameTwice(t *testing.T) {
	c, _, listener := conversation(1, 0, 0.05)
	transport := listener.logged.Credentials.Transport
	transport.RedPayloadType, transport.Unsignalled = 0, true
	before := listener.member.Quality().Sent
	c.run(10 * time.Second)
	if sent := listener.member.Quality().Sent - before; sent < 490 || sent > 501 {
		t.Errorf("%d packets were sent for 500 frames", sent)
	}
}

func encryptsWithLiveKit(t *signalpb.Transport) {
	t.Encryption, t.GatewayDtls = signalpb.Encryption_ENCRYPTION_LIVEKIT, true
}

// Chromium hands a packet's whole payload to LiveKit's decryptor, which knows nothing of redundancy.
func TestWhatLiveKitHasEncryptedIsRepeatedAsItWasSent(t *testing.T) {
	c := newCall(1)
	talker, listener := c.join(0), c.join(0.05)
	encryptsWithLiveKit(listener.logged.Credentials.Transport)
	talker.publish(true, false)
	for _, track := range c.tracks {
		track.Encryption = signalpb.Encryption_ENCRYPTION_LIVEKIT
	}
	c.run(3 * time.Second)
	c.run(10 * time.Second)
	listener.check(t, 494)
	if listener.redundant > 0 {
		t.Errorf("%d payloads were wrapped", listener.redundant)
	}
}

// Chromium probes its uplink with padding on a microphone's stream, and that may be the first to come after an unmute.
func TestSoundThatFollowsPaddingIsHeard(t *testing.T) {
	const frames = 20
	for _, timestamp := range []uint32{0, 1 << 30, 2 << 30, 3 << 30} {
		s := newStudio(t)
		voice, listener := s.join(0).publish(microphone), s.join(0, func(t *signalpb.Transport) { t.AudioSlots = 1 })
		listener.watch(videoSlots, voice)
		voice.send(voice.next(rtp.Header{Timestamp: timestamp}, nil))
		for range frames {
			s.wait(20 * ms)
			timestamp += 960
			voice.send(voice.sound(timestamp, loud))
		}
		if heard := len(listener.from(voice)); heard != frames {
			t.Errorf("up to timestamp %d, %d frames of %d are heard", timestamp, heard, frames)
		}
	}
}
