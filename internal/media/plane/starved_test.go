package plane

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/udp"
)

// A starved process runs for runSlice at a time, and then stands still for stopSlice.
const runSlice, stopSlice = 10 * ms, 40 * ms

// starvedLoop is a slowLoop that gets a fifth of its core. Clients go on sending while it stands still.
type starvedLoop struct {
	*slowLoop
	resumed time.Duration
	// audio counts the packets of it that were sent, and latest is the greatest age at which any media was.
	audio  int
	latest time.Duration
}

func starve(s *slowLoop) *starvedLoop {
	starved := &starvedLoop{slowLoop: s, resumed: s.now}
	s.loop.socket, s.plane.inlets[0].socket = starved, starved
	return starved
}

func (s *starvedLoop) standStillIfDue() {
	if s.now-s.resumed >= runSlice {
		s.now += stopSlice
		s.resumed = s.now
		s.act()
	}
}

func (s *starvedLoop) Receive() []udp.Datagram {
	defer s.standStillIfDue()
	return s.slowLoop.Receive()
}

func (s *starvedLoop) Queue(to udp.Path, datagram []byte) {
	s.slowLoop.Queue(to, datagram)
	if datagram[1] == 0x80|opusType {
		age := int32(uint32(s.now.Milliseconds()*48) - binary.BigEndian.Uint32(datagram[4:]))
		s.audio, s.latest = s.audio+1, max(s.latest, time.Duration(age/48)*ms)
	}
	s.standStillIfDue()
}

// The audio alone takes nearly all that the loop is left with.
func TestAStarvedLoopKeepsMostOfItsAudioAndSendsNoneLate(t *testing.T) {
	t.Parallel()
	const rooms, viewers, length = 20, 7, 3 * time.Second
	s := newSlowLoop()
	s.buffers = 16
	s.open(rooms, viewers, 4, true)
	s.run(2 * time.Second)
	starved := starve(s)
	s.run(length)
	share := float64(starved.audio) / float64(rooms*viewers*length/frameTime)
	t.Logf("%.0f%% of the audio was sent, at most %v late", 100*share, starved.latest)
	if share < 0.6 || starved.latest > staleInput+2*stopSlice {
		t.Error("too little was sent, or too late")
	}
}

func TestALoopIsStuckOnlyForTheTimeInWhichTheProcessRan(t *testing.T) {
	for _, c := range []struct{ betweenLooks, stuckAt time.Duration }{{10 * ms, stuckAfter}, {100 * ms, 800 * ms}} {
		s := newSlowLoop()
		s.open(1, 1, 1, true)
		s.run(time.Second)
		s.loop.advance()
		began := s.now
		for s.plane.Progressing() {
			s.now += c.betweenLooks
		}
		if stood := s.now - began; stood != c.stuckAt {
			t.Errorf("with looks %v apart, the loop was stuck after %v, want %v", c.betweenLooks, stood, c.stuckAt)
		}
	}
}
