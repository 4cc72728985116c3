package media_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/red"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAHandoffStateHoldsOnlyWhatNoPrecopyHad(t *testing.T) {
	c, v := meeting(1, 0, false)
	c.run(3 * time.Second)
	old := c.room
	precopy := proto.CloneOf(old.Precopy(c.now))
	c.run(10 * ms)
	v.down.Loss = 1 // The successor must repair this from what the pre-copy brought.
	c.run(10 * ms)
	second := proto.CloneOf(old.Precopy(c.now))
	c.run(40 * ms)
	third := proto.CloneOf(old.Precopy(c.now))
	v.down.Loss = 0
	handoffState := old.Export(c.now)
	if size := proto.Size(handoffState); size > proto.Size(precopy)/20 {
		t.Errorf("a handoff state of %d bytes after a pre-copy of %d", size, proto.Size(precopy))
	}
	c.succeed(true)
	c.room.TakePrecopy(precopy, c.now)
	c.room.TakePrecopy(second, c.now)
	c.room.TakePrecopy(third, c.now)
	c.room.Import(handoffState, c.now)
	c.run(2 * time.Second)
	if _, usable, _ := v.summary(); usable < 3*60 || c.keyframesSent() > 0 {
		t.Errorf("%d usable frames of 180, and %d keyframes", usable, c.keyframesSent())
	}
}

func TestALayerSwitchInABacklogSkipsNoFrame(t *testing.T) {
	c, v := meeting(1, 0, false)
	c.run(3 * time.Second)
	c.run(3 * time.Second)
	_, want, _ := v.summary()
	v.down.Jitter = 0 // Or the keyframe overtakes them.
	sub := v.logged.Subscriptions[0]
	sub.Layer = 0
	v.member.Subscribe(sub)
	// The request for a keyframe goes out, and the answer comes with three older frames.
	c.stall = [2]time.Duration{c.now + 15*ms, c.now + 145*ms}
	c.run(3 * time.Second)
	if layers, usable, _ := v.summary(); layers[0] != 0 || usable < want {
		t.Errorf("layers %v and %d usable frames, want layer 0 first and %d", layers, usable, want)
	}
}

// The successor's first checkpoint is due at once, before it has sent anything to tell it the slot's lead.
func TestADrainAfterAnOutageKeepsASlotsLead(t *testing.T) {
	c := newCall(1)
	v := c.join(0)
	c.join(0).publish(true, false)
	c.run(2 * time.Second)
	v.logged.Progress.Slots[index.FirstAudio].Lead = 250 * 48
	c.handOff(false)
	c.run(2 * time.Second)
	c.storeDown = true
	c.run(25 * time.Second)
	c.storeDown = false
	c.handOff(true)
	c.checkpoint()
	c.run(time.Second)
	if v.audioGap > 60*ms {
		t.Errorf("audio stopped for %v", v.audioGap)
	}
}

func TestATileThatAwaitsItsKeyframeOnAThinLinkStartsAfterADrain(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(1_000_000)
	camera := publisher.publish(vp8Camera)
	viewer.watch(0, camera)
	s.wait(100 * ms)
	s.drain()
	publisher.send(camera.frame(s.ticks(90), 0, true))
	s.wait(10 * ms)
	if len(viewer.from(camera)) != 1 {
		t.Errorf("the keyframe was not sent, and tracks %v are paused", viewer.member.Paused())
	}
}

// Its place in the listener's stream is below indexes of the old epoch, and audio has no RTX.
func TestAudioThatIsHeldUpAcrossADrainIsStillHeard(t *testing.T) { holdAudioUpAcrossADrain(t, 12) }

// Firefox takes no redundant audio.
func TestAudioThatIsHeldUpAcrossADrainIsHeardWithoutRedundancy(t *testing.T) {
	knownbug.Expect(t, "10 frames of 12 are heard")
	holdAudioUpAcrossADrain(t, 12, func(t *signalpb.Transport) { t.RedPayloadType = 0 })
}

// RFC 2198 reaches back 341 ms.
func TestAudioThatIsHeldUpFor400msAcrossADrainIsStillHeard(t *testing.T) {
	knownbug.Expect(t, "27 frames of 29 are heard")
	holdAudioUpAcrossADrain(t, 29)
}

func TestALateFrameThatLiveKitHasEncryptedIsNotWrapped(t *testing.T) {
	s := newStudio(t)
	voice, listener := s.join(0, encryptsWithLiveKit).publish(microphone), s.join(0, encryptsWithLiveKit)
	var held []byte
	for frame := range 10 {
		datagram := voice.sound(s.ticks(48), loud)
		if frame == 6 {
			held = datagram
		} else {
			voice.send(datagram)
		}
		s.wait(20 * ms)
	}
	s.drain()
	voice.send(held)
	packets := listener.from(voice)
	if len(packets) < 9 || slices.ContainsFunc(packets, func(p *rtp.Packet) bool { return p.PayloadType != opus }) {
		t.Errorf("she got %v", packets)
	}
}

// holdAudioUpAcrossADrain holds two frames up until just before the last two.
func holdAudioUpAcrossADrain(t *testing.T, frames int, listeners ...func(*signalpb.Transport)) {
	s := newStudio(t)
	voice, listener := s.join(0).publish(microphone), s.join(0, listeners...)
	var held [][]byte
	for frame := range frames {
		if frame == frames-2 {
			s.drain()
			voice.send(held...)
		}
		if datagram := voice.sound(s.ticks(48), loud); frame == 6 || frame == 7 {
			held = append(held, datagram)
		} else {
			voice.send(datagram)
		}
		s.wait(20 * ms)
	}
	packets := listener.from(voice)
	heard := map[uint16]red.Frame{}
	for i, p := range packets {
		frame, back := red.Frame{Timestamp: p.Timestamp, Data: p.Payload}, 0
		if p.PayloadType == redundant {
			frame, back = red.ParseLate(p.Payload, opus, p.Timestamp)
		}
		heard[p.SequenceNumber-uint16(back)] = frame
		if i > 0 && p.CSRC[0] < packets[i-1].CSRC[0] {
			t.Errorf("packet %d of the new epoch is below one of the old", packets[i-1].SequenceNumber)
		}
	}
	if len(heard) != frames {
		t.Fatalf("%d frames of %d are heard", len(heard), frames)
	}
	for i, sequence := range slices.Sorted(maps.Keys(heard)) {
		frame := heard[sequence]
		if number := int(frame.Data[len(frame.Data)-1]) - 1; number != i || frame.Timestamp-packets[0].Timestamp != uint32(960*i) {
			t.Errorf("place %d has frame %d, %d ticks after the first", i, number, frame.Timestamp-packets[0].Timestamp)
		}
	}
	listener.checkOrder()
}

// The pacer may hold a viewer's video for longer than anybody could ask for it again.
func TestADrainSkipsNothingThatAThinLinkStillAwaits(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(400_000)
	viewer.watch(0, camera)
	const frames = 60
	for frame := range frames {
		size, packets := 100, 1
		if frame == 0 {
			size, packets = 1000, 24
		}
		for i := range packets {
			camera.send(camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: i == packets-1}, vp8Packet(i == 0, frame == 0, uint16(frame), 0, size)))
		}
		s.wait(30 * ms)
		if frame == 13 {
			if sent := len(viewer.from(camera)); sent == 0 || sent >= 24 {
				t.Fatalf("%d packets have passed the pacer", sent)
			}
			s.drain()
		}
	}
	if got := len(viewer.from(camera)); got != int(camera.index) {
		t.Errorf("%d packets of %d came", got, camera.index)
	}
}

// A layer hands the time of its own stream over with its packets, but not that of its RTX.
func TestANewStreamOfRepairsKeepsItsTimeThroughADrain(t *testing.T) {
	s := newStudio(t)
	publisher := s.join(0)
	repairs := publisher.publish(vp8Camera)
	repairs.ssrc++
	publisher.send(repairs.next(rtp.Header{}, nil))
	began := s.now
	s.drain()
	s.wait(time.Second)
	if logged := publisher.logged.Progress.Inbound; len(logged) != 1 || logged[0].TimeUs != began.Microseconds() {
		t.Errorf("a stream that began at %d µs is logged as %v", began.Microseconds(), logged)
	}
}
