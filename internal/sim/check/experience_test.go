package check_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/logpb"
)

// firstPicture has Bob empty his tile, ask for the camera again and wait.
func firstPicture(s *stage, delay, wait time.Duration) {
	s.scenario.Groups[0].Network.Delay = delay
	s.change(bob, subscription(0, 0))
	s.now = cadence.At(cadence.Next(s.now+time.Second)) + latency - wait
	s.change(bob, subscription(camera, 0))
	freeze(s, wait-ms)
}

// cameraComesOn has Bob wait for a camera that starts while he is subscribed to it.
func cameraComesOn(s *stage, delay, wait time.Duration) {
	s.scenario.Groups[0].Network.Delay = delay
	s.source.Capture(false, s.now)
	s.now = cadence.At(cadence.Next(s.now+time.Second)) + latency - wait
	s.source.Capture(true, s.now)
	freeze(s, wait-ms)
}

var firstPicturePlots = []plot{
	{"a first picture takes 199 ms", nil, func(s *stage) { firstPicture(s, 0, 199*ms) }},
	{"a first picture takes 200 ms", kinds(check.SlowFirstPicture), func(s *stage) { firstPicture(s, 0, 200*ms) }},
	{"a first picture takes 200 ms beside a fault", kinds(check.SlowFirstPicture), func(s *stage) {
		s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
		firstPicture(s, 0, 200*ms)
	}},
	{"a first picture from far away takes 359 ms beside a fault", nil, func(s *stage) {
		s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
		firstPicture(s, 40*ms, 359*ms)
	}},
	{"a first picture from far away takes 360 ms", kinds(check.SlowFirstPicture), func(s *stage) { firstPicture(s, 40*ms, 360*ms) }},
	{"a camera far away comes on, and is seen after 359 ms", nil, func(s *stage) { cameraComesOn(s, 40*ms, 359*ms) }},
	{"a camera far away comes on, and is seen after 360 ms", kinds(check.SlowFirstPicture), func(s *stage) { cameraComesOn(s, 40*ms, 360*ms) }},
	{"a first picture that is in time excuses no later gap", kinds(check.BystanderHit), func(s *stage) {
		firstPicture(s, 40*ms, 300*ms)
		stall(s, scenario.Worker, "w9")
	}},
	{"a swap from far away is a gap and no first picture", kinds(check.BystanderHit), func(s *stage) {
		s.scenario.Groups[0].Network.Delay = 40 * ms
		s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
		s.people[ann].Captures(7, true, cadence).Capture(true, s.now)
		s.change(bob, subscription(7, 0))
		s.now += 250 * ms
	}},
}

func TestAFirstPictureIsReportedApartFromTheBystandersGaps(t *testing.T) {
	s := newStage(t)
	s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
	firstPicture(s, 0, 150*ms)
	r := s.report()
	about(t, "first picture", r.FirstPicture.Max, 150)
	about(t, "gap", r.Gap.Max, 150)
	about(t, "bystanders' gap", r.Faults[0].BystanderGap.Max, period)
}

// holdUp delivers the frames of some time all together, at its end.
func holdUp(s *stage, lasts time.Duration) {
	first := cadence.Next(s.now - latency)
	s.now = cadence.At(first-1) + latency + lasts
	for n := first; cadence.At(n)+latency <= s.now; n++ {
		s.forward(s.frame(n, false))
	}
	s.play(time.Second)
}

func TestFreezes(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*stage)
		want float64
	}{
		"five frames never come":           {func(s *stage) { freeze(s, 5*cadence.Period) }, 6 * period},
		"four frames never come":           {func(s *stage) { freeze(s, 4*cadence.Period) }, 0},
		"the buffer hides part of a delay": {func(s *stage) { holdUp(s, 205*ms) }, 0},
		"frames come too late":             {func(s *stage) { holdUp(s, 280*ms) }, 250},
		"the picture never comes back":     {func(s *stage) { s.now += time.Second }, 1000 - 30 + 1000.0/30 - 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.fault(scenario.Stutter, scenario.Worker, s.worker, time.Second)
			c.play(s)
			r := s.report()
			about(t, "freeze", r.Freeze.Max, c.want)
			if want := uint64(min(c.want, 1)); r.Freezes != want || r.FrozenPeople != want || r.Faults[0].Freezes != want {
				t.Errorf("%d freezes of %d people, %d in the fault; want %d", r.Freezes, r.FrozenPeople, r.Faults[0].Freezes, want)
			}
		})
	}
}

func TestSpeechIsLostWhenItIsMissingOrLate(t *testing.T) {
	const track = 7
	s := newStage(t)
	speech := check.Cadence{Phase: ms, Period: 20 * ms}
	s.people[ann].Captures(track, false, speech).Capture(true, s.now)
	s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
	first := speech.Next(s.now)
	for i := range uint32(200) {
		frame := check.Frame{Room: s.room.Tag, Track: track, Number: first + i, Size: 80}
		s.now = speech.At(frame.Number) + latency
		switch {
		case i >= 50 && i < 53:
			continue
		case i == 100:
			s.now += 20 * ms // As from the next packet's redundancy, which is in time.
		case i == 150:
			s.now += 100 * ms
		}
		s.people[bob].Receives(check.Packet{Epoch: s.epoch, Track: track, Payload: frame.Append(nil)}, s.now)
	}
	r := s.report()
	about(t, "speech lost", r.SpeechLost.Max, 4*20)
	about(t, "speech that bystanders lost", r.Faults[0].Bystanders.SpeechLost.Max, 4*20)
}

func TestBitrateBack(t *testing.T) {
	show := func(s *stage, layer int, lasts time.Duration) {
		s.layer, s.key = layer, true
		s.play(lasts)
	}
	for name, c := range map[string]struct {
		play func(*stage)
		want time.Duration
	}{
		"on the first frame": {func(s *stage) { show(s, 2, 6*time.Second) }, 0},
		"after a small layer": {func(s *stage) {
			show(s, 0, time.Second)
			show(s, 2, 5*time.Second)
		}, time.Second},
		"after a later fall": {func(s *stage) {
			show(s, 2, time.Second)
			show(s, 1, time.Second)
			show(s, 2, 4*time.Second)
		}, 2 * time.Second},
		"the viewer asks for less": {func(s *stage) {
			show(s, 2, time.Second)
			s.change(bob, subscription(camera, 0))
			show(s, 0, 5*time.Second)
		}, 0},
		"the lower layer comes ahead of its acknowledgement": {func(s *stage) {
			show(s, 2, 3*time.Second)
			lower := subscription(camera, 0)
			request := s.request(bob, lower)
			show(s, 0, 100*ms)
			s.tell(s.commit(lower))
			request.Decided(lower.Counter, nil, s.now)
			s.play(3 * time.Second)
		}, 0},
		"never": {func(s *stage) { show(s, 1, 6*time.Second) }, 5*time.Second - 12*ms},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.change(bob, subscription(camera, 2))
			show(s, 2, time.Second)
			s.crash("w2", 290*ms)
			c.play(s)
			about(t, "bitrate back", s.report().Faults[0].BitrateBack.Max, 302+float64(c.want.Milliseconds()))
		})
	}
}

// A crowd is rooms that are alike, but for how long each one's picture stops with no fault and at the fault.
type crowd struct {
	network      scenario.Network
	rooms, hit   int
	calm, atMove time.Duration
	paused       bool // The worker declares the tile paused at the fault.
	bystanders   bool
}

func (c crowd) report(t *testing.T) *check.Report {
	var all check.Summary
	var s *stage
	for room := range c.rooms {
		s = newStage(t, func(g *scenario.Group) { g.Network = c.network })
		freeze(s, c.calm)
		s.play(start + 6*time.Second - s.now)
		if c.bystanders {
			s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
		} else {
			s.fault(scenario.Drain, scenario.Worker, s.worker, time.Second)
			s.move("w2", logpb.Claim_CAUSE_DRAINED)
		}
		s.play(200 * ms)
		if room < c.hit && c.paused {
			pauseFor(s, c.atMove)
		} else if room < c.hit {
			freeze(s, c.atMove)
		}
		s.play(5 * time.Second)
		all.Merge(s.summary())
	}
	return all.Report(s.scenario, s.timeline)
}

func TestGapsOnAPoorPathAreComparedWithThoseWithNoFault(t *testing.T) {
	lossy, narrow := scenario.Network{Loss: 0.01}, scenario.Network{Downlink: scenario.Link{Rate: 10_000_000}}
	for _, c := range []struct {
		crowd
		want int
	}{
		{crowd{network: narrow, rooms: 4, hit: 4, calm: 60 * ms, atMove: 630 * ms}, 4},
		{crowd{network: lossy, rooms: 4, hit: 3, calm: 60 * ms, atMove: 630 * ms}, 3},
		{crowd{network: lossy, rooms: 4, hit: 4, calm: 60 * ms, atMove: 630 * ms, bystanders: true}, 4},
		{crowd{network: narrow, rooms: 4, hit: 4, atMove: 3 * time.Second, paused: true}, 4},
		// The path does as much by itself, the fault adds little, or one or two links had a bad moment.
		{crowd{network: lossy, rooms: 4, hit: 4, calm: 500 * ms, atMove: 630 * ms}, 0},
		{crowd{network: narrow, rooms: 4, hit: 4, calm: 60 * ms, atMove: 200 * ms}, 0},
		{crowd{network: lossy, rooms: 4, hit: 2, atMove: 630 * ms}, 0},
	} {
		t.Run(fmt.Sprintf("%+v", c.crowd), func(t *testing.T) {
			r, kind := c.report(t), check.SlowDrain
			if c.bystanders {
				kind = check.BystanderHit
			}
			if r.Violations[kind] != c.want || r.OK != (c.want == 0) {
				t.Errorf("want %d %s; found %v", c.want, kind, r.Examples)
			}
		})
	}
}

func TestAScreenIsOnlyWaitedForOnceItsFrameHasLeft(t *testing.T) {
	const track, sending = 7, 900 * ms
	for late, want := range map[time.Duration]int{150 * ms: 0, 350 * ms: 1} {
		s := newStage(t)
		pages := check.Cadence{Period: time.Second}
		s.change(bob, subscription(0, 0))
		screen := s.people[ann].Shares(track, pages)
		screen.Capture(true, s.now)
		s.change(bob, subscription(track, 0))
		for first, i := pages.Next(s.now), uint32(0); i < 4; i++ {
			frame := check.Frame{Room: s.room.Tag, Track: track, Number: first + i, Size: 600, Video: true, Key: i == 0}
			s.now = pages.At(frame.Number) + sending
			screen.Left(frame.Number, s.now)
			if i == 3 {
				s.now += late
			}
			s.people[bob].Receives(check.Packet{Epoch: s.epoch, Track: track, Video: true, Payload: frame.Append(nil)}, s.now)
		}
		s.now += 500 * ms
		if r := s.report(); r.Violations[check.UnexplainedGap] != want || r.OK != (want == 0) || r.Freezes != 0 {
			t.Errorf("a frame that is %v late gave %d freezes and %v", late, r.Freezes, r.Examples)
		}
	}
}
