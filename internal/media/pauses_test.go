package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// unloggedSpan is what a crash of 100 ms costs a paused stream: that time, the 500 ms since the last checkpoint, and a wait for a keyframe.
const unloggedSpan = 700 * ms

// tape is a feed whose RTP clock stands still while it sends nothing.
type tape struct {
	*feed
	viewer   *guest
	position time.Duration
	recorded [][]byte
	// lossy has its packets recorded and lost.
	lossy bool
}

func newTape(t *testing.T, codec signalpb.Codec) *tape {
	s := newStudio(t)
	p := &tape{feed: s.join(0, encoder).publish(codec), viewer: s.join(0)}
	if codec != microphone {
		p.viewer.watch(0, p.feed)
	}
	p.play(3 * time.Second)
	return p
}

// play returns how much did not reach the viewer.
func (p *tape) play(length time.Duration) (lost time.Duration) {
	before := len(p.viewer.from(p.feed))
	for end := p.position + length; p.position < end; p.position += 20 * ms {
		var datagram []byte
		if at := uint32(p.position / ms); p.payloadType == opus {
			datagram = p.speech(48 * at)
		} else {
			datagram = p.frame(90*at, uint16(p.index), p.index%5 == 0)
		}
		p.recorded = append(p.recorded, datagram)
		if !p.lossy {
			p.send(datagram)
		}
		p.wait(20 * ms)
	}
	return length - time.Duration(len(p.viewer.from(p.feed))-before)*20*ms
}

// replay fails the test if anything that was sent so far is forwarded again.
func (p *tape) replay() {
	p.Helper()
	before := len(p.viewer.from(p.feed))
	for _, datagram := range p.recorded {
		p.send(datagram)
		p.wait(ms)
	}
	if again := len(p.viewer.from(p.feed)) - before; again > 0 {
		p.Errorf("%d packets were played again", again)
	}
}

func TestAStreamThatPausedBeforeACrashIsPlayedAsSoonAsItResumes(t *testing.T) {
	crash := func(s *studio) { s.crash(100 * ms) }
	for name, moves := range map[string][]func(*studio){
		"a crash": {crash}, "two": {crash, crash}, "and a drain": {crash, (*studio).drain}, "after a drain": {(*studio).drain, crash},
	} {
		for _, codec := range []signalpb.Codec{microphone, vp8Camera} {
			t.Run(name+"/"+codec.String(), func(t *testing.T) {
				p := newTape(t, codec)
				for _, move := range moves {
					p.wait(20 * time.Second)
					move(p.studio)
				}
				p.wait(time.Second)
				p.replay()
				limit := unloggedSpan
				if name == "two" {
					limit *= 2
				}
				if lost := p.play(2 * time.Second); lost > limit {
					t.Errorf("%v were lost", lost)
				}
				crash(p.studio)
				p.wait(time.Second)
				p.replay()
			})
		}
	}
}

func TestAPauseThatBeganJustBeforeADrainOutlastsACrash(t *testing.T) {
	p := newTape(t, microphone)
	p.drain()
	p.wait(20 * time.Second)
	p.crash(100 * ms)
	p.wait(time.Second)
	if lost := p.play(2 * time.Second); lost > unloggedSpan {
		t.Errorf("%v were lost", lost)
	}
}

func TestAStreamThatResumedJustBeforeACrashIsNotPlayedAgain(t *testing.T) {
	p := newTape(t, microphone)
	p.wait(20 * time.Second)
	p.uncommitted = true
	p.play(200 * ms)
	p.crash(0)
	p.replay()
	if lost := p.play(2 * time.Second); lost > unloggedSpan-100*ms {
		t.Errorf("%v were lost", lost)
	}
}

func TestAStreamWhoseClockRanThroughAPauseIsNotPlayedAgain(t *testing.T) {
	p := newTape(t, microphone)
	p.wait(2 * time.Second)
	p.position, p.uncommitted = p.position+2*time.Second, true
	p.play(time.Second)
	p.crash(100 * ms)
	p.wait(time.Second)
	p.replay()
}

func TestAStreamThatBeganInALongOutageIsFoundAtOnceAfterACrash(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	s.storeDown = true
	s.wait(2 * time.Minute)
	camera.index = 6 << 16
	s.crash(100 * ms)
	s.storeDown = false
	camera.film(200)
	if len(viewer.from(camera)) < 100 {
		t.Errorf("%d frames came in 2 s", len(viewer.from(camera)))
	}
}

func TestWhatWasSaidBetweenTwoPausesInAnOutageIsNotPlayedAgain(t *testing.T) {
	for _, nextMove := range []func(*studio){func(*studio) {}, func(s *studio) { s.crash(0) }, (*studio).drain} {
		p := newTape(t, microphone)
		p.wait(time.Minute)
		p.storeDown = true
		p.play(time.Second)
		p.wait(time.Second)
		p.crash(0)
		p.storeDown = false
		p.wait(time.Second)
		nextMove(p.studio)
		p.wait(time.Second)
		p.replay()
		if lost := p.play(5 * time.Second); lost > 2*time.Second {
			t.Errorf("%v were lost after an outage of 2 s", lost)
		}
	}
}

// The packets that were lost go on from the logged timestamp, as those after a pause would.
func TestAStreamThatReturnedFromALongLossIsNotPlayedAgain(t *testing.T) {
	for _, codec := range []signalpb.Codec{microphone, vp8Camera} {
		p := newTape(t, codec)
		p.lossy = true
		p.play(2 * time.Second)
		p.lossy = false
		p.play(3 * time.Second)
		p.crash(100 * ms)
		p.wait(time.Second)
		p.replay()
	}
}

func TestAPauseWhoseEndWasNeverLoggedLetsNoReplayIn(t *testing.T) {
	for _, codec := range []signalpb.Codec{microphone, vp8Camera} {
		for _, said := range []time.Duration{20 * ms, 400 * ms, 5 * time.Second} {
			p := newTape(t, codec)
			p.wait(20 * time.Second)
			p.uncommitted = true
			p.play(said)
			p.crash(100 * ms)
			p.uncommitted = false
			p.wait(time.Second)
			p.replay()
			if lost := p.play(2 * time.Second); lost > unloggedSpan {
				t.Errorf("%v were lost", lost)
			}
		}
	}
}

// The successor asks our own clients for what follows the logged packet, and that goes on from its timestamp.
func TestOldSoundThatASuccessorHasRetransmittedIsNotTakenForTheEndOfAPause(t *testing.T) {
	for name, heldUp := range map[string]bool{"lost before a pause": false, "held up, and forwarded unlogged": true} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			talker := s.join(0, resumes, func(t *signalpb.Transport) { t.AudioLevelExtension = 0 })
			p := &tape{feed: talker.publish(microphone), viewer: s.join(0, resumes)}
			if lost := p.play(3 * time.Second); lost > 0 {
				t.Fatalf("%v were lost with no fault", lost)
			}
			p.recorded, p.lossy = nil, true
			p.play(2 * time.Second)
			p.wait(time.Second)
			if heldUp {
				p.send(p.recorded...)
			}
			p.crash(100 * ms)
			p.replay()
		})
	}
}

// To the worker, the packets that were lost are the same as those of a stream that resumes.
func TestWhatFollowedALongLossUnloggedIsNotPlayedAgain(t *testing.T) {
	knownbug.Expect(t, "packets were played again")
	p := newTape(t, microphone)
	p.recorded, p.lossy = nil, true
	p.play(3 * time.Second)
	lost := p.recorded
	p.recorded, p.lossy, p.uncommitted = nil, false, true
	p.play(400 * ms)
	p.crash(100 * ms)
	for _, datagram := range lost {
		p.send(datagram)
		p.wait(20 * ms)
	}
	p.replay()
}

// The successor cannot tell a dead owner from one that was cut off, and forwarded all that time.
func TestAPausedStreamWithNoReportsLosesLittleThoughItsRoomWaitedForAWorker(t *testing.T) {
	knownbug.Expect(t, "were lost after the wait")
	p := newTape(t, microphone)
	p.wait(5 * time.Second)
	p.crash(12 * time.Second)
	if lost := p.play(5 * time.Second); lost > unloggedSpan {
		t.Errorf("%v were lost after the wait", lost)
	}
}
