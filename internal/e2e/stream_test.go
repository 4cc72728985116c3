package e2e

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// flood advances a camera's sequence numbers with tiny frames, at a pace that the worker's socket can take.
func (s *source) flood(packets int) {
	for sent := 0; sent < packets; time.Sleep(2 * time.Millisecond) {
		s.mu.Lock()
		for range 100 {
			sent++
			_ = s.Write(client.Sample{Data: []byte{0x11}, Time: s.captured})
		}
		s.mu.Unlock()
	}
}

func TestAPausedSubscriptionDoesNotInheritTheInputsGap(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair()
	for _, takeover := range []bool{false, true} {
		for _, packets := range []int{40_000, 70_000} {
			p.bob.must(p.bob.Subscribe(0, 0, 0))
			p.camera.flood(packets / 2)
			if takeover {
				c.revive(p.bob.handOff(kill))
			}
			p.camera.flood(packets / 2)

			p.camera.awaitKeyframe(c) // the worker may still hold the flood's frames, which no viewer could check
			before := p.bob.Stats()
			p.bob.watch(0, p.camera, 0)
			if after := p.bob.Stats(); after.Rejected != before.Rejected || after.Nacked != before.Nacked {
				t.Errorf("after %d packets bob went from %+v to %+v", packets, before, after)
			}
		}
	}
}

func (s *source) awaitKeyframe(c *call) {
	c.t.Helper()
	s.mu.Lock()
	s.wanted = true
	s.mu.Unlock()
	from := s.frames()
	c.await(func() error {
		if s.frames() < from+3 {
			return fmt.Errorf("track %d is not capturing", s.ID())
		}
		return nil
	})
}

func TestAStreamWhoseFirstRolloverIsLost(t *testing.T) {
	c := startCall(t, 2)
	ada, bob := c.join("ada"), c.join("bob")
	var seen atomic.Int32
	ada.wire.filter(nil, dropping(func(d datagram) bool { return d.isVP8() && seen.Add(1) <= 10 }))
	camera := ada.camera(client.Layer{Start: &client.Start{Sequence: 65_530}})
	bob.watch(0, camera, 0)
	bob.handOff(kill)
	bob.plays(camera, 0)
}

func TestAHundredResubscriptionsWithDelayedPackets(t *testing.T) {
	c := startCall(t, 2)
	camera, bob := c.join("ada").camera(), c.join("bob")
	bob.wire.filter(func(d datagram, pass func()) {
		if d.isVP8() && d.sequence()%5 == 0 {
			time.AfterFunc(50*time.Millisecond, pass)
		} else {
			pass()
		}
	}, nil)
	for i := range 100 {
		bob.must(bob.Subscribe(0, 0, 0))
		if i == 50 {
			bob.handOff(kill)
		}
		bob.must(bob.Subscribe(0, camera.ID(), 0))
		bob.playsFrames(camera, 0, 2)
	}
}

func TestForgedAndReplayedPacketsAreNotForwarded(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair()
	// They come from ada's own socket, so only SRTP can tell them from hers.
	meddle := func(recorded []datagram) {
		socket := p.ada.wire.current()
		for _, d := range recorded {
			for _, ahead := range []uint16{0, 30_000, 60_000} {
				if d.isRTP() {
					forged := slices.Clone(d)
					binary.BigEndian.PutUint16(forged[2:], d.sequence()+ahead)
					socket.Socket.Send([][]byte{forged}, socket.worker)
				}
			}
		}
	}
	sent := p.ada.wire.current().sent
	recorded := sent[max(0, len(sent)-60):]
	past := map[uint32]uint32{p.camera.ID(): p.camera.frames(), p.microphone.ID(): p.microphone.frames()}
	p.flows()
	machine := standstill.Watch(t)
	skips, _ := p.bob.tally()
	meddle(recorded) // playback fails on a frame that repeats or is corrupt

	// Until a live packet comes, a successor has only timestamps to go by, and they
	// cannot tell a replay of the last 600 ms from a packet that was delayed.
	p.bob.playsFrames(p.camera, 0, 25)
	if now, _ := p.bob.tally(); now-skips > framesExcused(machine, frameInterval)+framesExcused(machine, audioInterval) {
		t.Fatalf("bob lost %d frames", now-skips)
	}
	p.bob.mu.Lock()
	p.bob.past = past
	p.bob.mu.Unlock()

	// The replays reach the successor before any fresh packet does, and again after.
	p.ada.wire.filter(nil, dropping(datagram.isRTP))
	p.ada.handOff(kill)
	time.Sleep(100 * time.Millisecond)
	meddle(recorded)
	p.ada.wire.filter(nil, nil)
	p.flows()
	meddle(recorded)
	p.flows()
}

func TestJunkAtTheMediaPortGetsNoAnswer(t *testing.T) {
	c := startCall(t, 1)
	p := c.pair()
	ada := p.ada.wire.current()
	var answers atomic.Int32
	stranger, err := client.ListenUDP(func([]byte, netip.AddrPort) { answers.Add(1) })
	c.check(err)
	defer func() { _ = stranger.Close() }()

	random := rand.New(rand.NewPCG(1, 2))
	for i := range 3000 {
		// Real datagrams of every kind, damaged, cut short or made too long.
		junk := slices.Clone(ada.sent[i%len(ada.sent)])
		junk[random.IntN(len(junk))] ^= 1 << random.IntN(8)
		switch i % 3 {
		case 1:
			junk = junk[:random.IntN(len(junk))]
		case 2:
			junk = append(junk, make([]byte, random.IntN(2000))...)
		}
		if original := ada.sent[i%len(ada.sent)]; original[0] < 4 && len(junk) > 30 {
			junk[10] ^= 0xff // the damage may have been outside what STUN signs
		}
		stranger.Send([][]byte{junk}, ada.worker)
		ada.Socket.Send([][]byte{junk}, ada.worker)
		if i%50 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	p.flows()
	if n := answers.Load(); n > 0 {
		t.Errorf("a stranger got %d datagrams", n)
	}
	keptTheirKeys(t, p.ada, p.bob)
}
