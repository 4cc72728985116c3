package check_test

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func about(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want*0.005 {
		t.Errorf("%s = %v, want %v", what, got, want)
	}
}

const period = 1000.0 / 30

func TestPerfectStream(t *testing.T) {
	s := newStage(t)
	s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
	s.play(20 * time.Second)
	r := s.report()
	about(t, "gap", r.Gap.Max, period)
	about(t, "bystander gap", r.Faults[0].BystanderGap.Max, period)
	about(t, "forward", r.Forward.P99, 2)
	about(t, "packets a second", r.PacketsPerS, 60)
	if !r.OK || r.DeliveryRatio != 1 || r.UsableRatio != 1 || r.Participants != 2 || r.Rooms != 1 || r.LogsAudited != 1 || r.Faults[0].Affected != 0 {
		t.Errorf("report = %+v", r)
	}
}

func TestCrashFigures(t *testing.T) {
	s := newStage(t)
	s.play(3 * ms) // Just past a frame.
	s.crash("w2", 280*ms)
	s.play(19 * time.Second)
	r := s.report()
	f := r.Faults[0]
	about(t, "gap", f.Gap.Max, 9*period)
	about(t, "frozen", f.Frozen.Max, 9*period-1)
	about(t, "frozen in all", r.FrozenS*1000, 9*period) // Only Bob watches.
	about(t, "claim", f.Phases.Claim.Max, 280)
	about(t, "notice", f.Phases.Notice.Max, 285)
	about(t, "answer", f.Phases.Answer.Max, 290)
	about(t, "first frame", f.Phases.Frame.Max, 9*period-1)
	about(t, "the successor's first frame", f.Successors["w2"].Frame.Max, 9*period-1)
	about(t, "delivery", r.DeliveryRatio, 1-8.0/600)
	if f.Affected != 2 || f.LostPackets != 16 || f.VideoGap.Count != 1 || f.AudioGap.Count != 0 || f.BystanderGap.Count != 0 {
		t.Errorf("fault = %+v", f)
	}
}

func TestCalmAcksLeaveOutFaults(t *testing.T) {
	s := newStage(t)
	change := func(takes time.Duration, meanwhile func()) {
		e := &signalpb.Event{}
		request := s.request(bob, e)
		meanwhile()
		s.play(takes)
		s.tell(s.commit(e))
		request.Decided(e.GetCounter(), nil, s.now)
	}
	s.play(time.Second)
	change(100*ms, func() {})
	change(time.Second, func() {
		s.play(100 * ms)
		s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
	})
	change(500*ms, func() {})
	s.play(5 * time.Second)
	change(200*ms, func() {})
	s.play(20 * time.Second)
	r := s.report()
	if r.CalmAck.Count != r.ChangeAck.Count-2 {
		t.Errorf("outside the fault: %+v, of %+v", r.CalmAck, r.ChangeAck)
	}
	about(t, "the longest outside the fault", r.CalmAck.Max, 200)
}

func TestFaultsOfAKindArePooled(t *testing.T) {
	s := newStage(t)
	for i, after := range []time.Duration{100 * ms, 900 * ms, 200 * ms} {
		s.crash(fmt.Sprint("w", i+2), after)
		s.play(6 * time.Second)
	}
	drain(s, 0)
	r := s.report()
	if len(r.Pooled) != 1 {
		t.Fatalf("pooled = %+v", r.Pooled)
	}
	p := r.Pooled[0]
	if p.Faults != 3 || p.Affected != 6 || p.Gap.Count != 3 || p.Gap.Max != r.Faults[1].Gap.Max || p.Worst.AtMs != r.Faults[1].AtMs {
		t.Errorf("pooled = %+v", p)
	}
	about(t, "the median gap", p.Gap.P50, r.Faults[2].Gap.Max)
}

func TestARecoveredFrameIsUsableOnlyInTimeAndIsNoTraffic(t *testing.T) {
	for late, usable := range map[uint32]float64{1: 1, 13: 1 - 1.0/600} { // in frames
		s := newStage(t)
		n := cadence.Next(s.now - latency)
		lost := s.frame(n, false)
		s.now, s.key = cadence.At(n)+latency, true
		s.play(time.Duration(late) * cadence.Period)
		for _, payload := range packets(lost) {
			s.people[bob].Receives(check.Packet{Epoch: s.epoch, Track: camera, Video: true, Payload: payload, Recovered: true}, s.now)
		}
		s.play(20 * time.Second)
		if r := s.report(); math.Abs(r.UsableRatio-usable) > 1e-4 || math.Abs(r.PacketsPerS-59.9) > 0.01 {
			t.Errorf("%d frames late: %v usable, %v packets a second", late, r.UsableRatio, r.PacketsPerS)
		}
	}
}

func TestWhatIsUsable(t *testing.T) {
	// Each case starts just after frame n has come, and takes it from there to the frame that it returns.
	at := func(s *stage, n uint32) { s.now = cadence.At(n) + latency }
	send := func(s *stage, from, to uint32, key bool) {
		for n := from; n <= to; n++ {
			s.forward(s.frame(n, key && n == from))
		}
	}
	for name, c := range map[string]struct {
		frames float64 // The gap.
		play   func(s *stage, n uint32)
	}{
		"frames behind a hole wait for its repair": {5, func(s *stage, n uint32) {
			halves := packets(s.frame(n+1, false))
			s.deliver(s.epoch, halves[1])
			s.deliver(s.epoch, halves[1])
			for next := n + 2; next <= n+5; next++ {
				at(s, next)
				send(s, next, next, false)
			}
			s.deliver(s.epoch, halves[0])
		}},
		"a keyframe too old to show supports the frames since": {15, func(s *stage, n uint32) {
			at(s, n+14)
			send(s, n+1, n+1, true)
			at(s, n+15)
			send(s, n+2, n+15, false)
		}},
		"a publisher that catches up repairs a frame far behind its newest": {100, func(s *stage, n uint32) {
			at(s, n+99)
			send(s, n+2, n+99, false)
			send(s, n+1, n+1, false)
			at(s, n+100)
			send(s, n+100, n+100, false)
		}},
		"frames that come again are no progress": {6, func(s *stage, n uint32) {
			at(s, n+3)
			send(s, n-2, n, false)
			other := s.frame(n, true)
			other.Layer = 1
			s.forward(other)
			at(s, n+6)
			send(s, n+1, n+6, false)
		}},
		"a layer cannot start without a keyframe": {4, func(s *stage, n uint32) {
			at(s, n+1)
			other := s.frame(n+1, false)
			other.Layer = 1
			s.forward(other)
			at(s, n+4)
			send(s, n+4, n+4, true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			c.play(s, cadence.Next(s.now-latency)-1)
			s.play(time.Second)
			r := s.report()
			about(t, "gap", r.Gap.Max, c.frames*period)
			if long := c.frames*period >= 300; r.OK == long || len(r.Examples) != r.Violations[check.UnexplainedGap] {
				t.Error(r.Examples)
			}
		})
	}
}

func TestSwapDoesNotSplitAGap(t *testing.T) {
	s := newStage(t)
	s.play(3 * ms)
	other := s.people[ann].Captures(7, true, cadence)
	other.Capture(true, s.now)
	s.now += 150 * ms
	s.change(bob, subscription(7, 0))
	s.now += 150 * ms
	about(t, "gap", s.report().Gap.Max, 301)
}

func TestTalkerIsDueOnceSelected(t *testing.T) {
	for talkers, want := range map[int]float64{2: 120, 3: 70} {
		s := newStage(t, func(g *scenario.Group) { g.Talkers = talkers })
		microphone := s.people[ann].Captures(7, false, check.Cadence{Period: 20 * ms})
		microphone.Capture(true, s.now)
		s.play(50 * ms)
		s.people[bob].Admitted(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Talkers{Talkers: &signalpb.Talkers{Tracks: []uint32{7}}}}, s.now)
		s.play(70 * ms)
		microphone.Capture(false, s.now)
		s.play(time.Second)
		about(t, "gap", s.report().Gap.Max, want)
	}
}

func TestPathDelayIsNoGap(t *testing.T) {
	s := newStage(t, func(g *scenario.Group) { g.Network.Delay = 100 * ms })
	s.people[ann].Captures(7, false, cadence).Capture(true, s.now)
	s.play(270 * ms)
	about(t, "gap", s.report().Gap.Max, 70)
}

func TestJoinLeavesOutTheWaitForASender(t *testing.T) {
	const track, newcomer = 7, 8
	s := newStage(t)
	s.source.Capture(false, s.now)
	s.join(newcomer)
	s.now += 3 * time.Second
	s.people[ann].Captures(track, false, cadence).Capture(true, s.now)
	frame := check.Frame{Room: s.room.Tag, Track: track, Number: cadence.Next(s.now), Size: 80}
	s.now += 90 * ms
	s.people[newcomer].Receives(check.Packet{Epoch: s.epoch, Track: track, Payload: frame.Append(nil)}, s.now)
	about(t, "join", s.report().Join.Max, 90)
}

func TestGapWithoutMedia(t *testing.T) {
	s := newStage(t, func(g *scenario.Group) { g.Media.Kind = scenario.None })
	s.crash("w2", 300*ms)
	s.now += 10 * time.Second
	s.fault(scenario.Upgrade, scenario.Worker, "w2", 10*time.Second)
	s.now += 8 * time.Second
	s.move("w3", logpb.Claim_CAUSE_DRAINED)
	r := s.report()
	about(t, "the crash's gap", r.Faults[0].Gap.P50, 310)
	about(t, "the upgrade's gap", r.Faults[1].Gap.Max, 10)
	if !r.OK || r.Faults[0].Gap.Count != 2 {
		t.Errorf("report = %+v", r)
	}
}

func TestAGapWithoutMediaLastsUntilTheNewOwnerSendsUnderTheKeys(t *testing.T) {
	s := newStage(t, func(g *scenario.Group) { g.Media.Kind = scenario.None })
	s.firstReportAfter = 250 * ms
	s.crash("w2", 300*ms)
	s.now += time.Second
	about(t, "the gap", s.report().Faults[0].Gap.P50, 560)
}

func TestOneLossyViewersGapIsReportedButNotJudged(t *testing.T) {
	s := newStage(t, func(g *scenario.Group) { g.Network.Loss = 0.01 })
	drain(s, 500*ms)
	if r := s.report(); !r.OK || r.Faults[0].Gap.Max < 500 {
		t.Errorf("report = %+v", r)
	}
}

func TestTheWarmUpWantsEachStreamOnceAndNotAllAtOnce(t *testing.T) {
	s := newStage(t, func(g *scenario.Group) { g.Network.Loss = 0.05 })
	s.run.Begin(s.now + time.Minute)
	s.now += time.Second
	if status := s.room.Status(s.now); status.Unsettled != 0 {
		t.Errorf("a stream that has flowed holds the warm-up up: %s", status.Example)
	}
	s.people[ann].Captures(7, false, cadence).Capture(true, s.now)
	if status := s.room.Status(s.now); status.Unsettled != 1 {
		t.Errorf("%d wait for a talker who was never heard", status.Unsettled)
	}
}

func TestThoseTurnedAwayDoNotHoldTheWarmUpUp(t *testing.T) {
	s := newStage(t)
	p := s.room.Arrive("late", s.now)
	p.Dials(s.now)
	before := s.room.Status(s.now).Unsettled
	p.Admitted(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_FULL}}}, s.now)
	p.Dials(s.now)
	if after := s.room.Status(s.now).Unsettled; before != 1 || after != 0 || !p.TurnedAway() {
		t.Errorf("%d waited before the refusal, and %d after", before, after)
	}
}

func TestAPausedTileIsUnusable(t *testing.T) {
	s := newStage(t)
	s.scenario.Groups[0].Network.Downlink.Rate = 300_000
	s.pause(camera)
	s.now, s.key = s.now+5*time.Second, true
	s.pause()
	s.play(15 * time.Second)
	r := s.report()
	about(t, "the first tile's usable share", r.FirstTileUsableRatio, 0.75)
	about(t, "the paused time", r.PausedTileS, 5)
	about(t, "the audio's", r.AudioUsableRatio, 1)
}

func TestGoodputAndSettling(t *testing.T) {
	s := newStage(t)
	changes := func(lasts, every, takes time.Duration) {
		for end := s.now + lasts; s.now < end; s.play(every - takes) {
			e := metadata("x")
			request := s.request(ann, e)
			s.play(takes)
			s.tell(s.commit(e))
			request.Decided(e.GetCounter(), nil, s.now)
		}
	}
	changes(4*time.Second, 100*ms, 10*ms)
	s.fault(scenario.Throttle, scenario.Gateway, "g1", 4*time.Second)
	changes(5*time.Second, 200*ms, 150*ms)
	s.people[bob].Detached(s.now)
	changes(500*ms, 100*ms, 10*ms)
	s.people[bob].Uses("g2", s.now)
	changes(10*time.Second, 100*ms, 10*ms)
	f := s.report().Faults[0]
	about(t, "goodput", *f.Goodput, 0.5)
	about(t, "settling", *f.SettleMs, 1500)
}

func TestVoid(t *testing.T) {
	for name, c := range map[string]struct {
		exit int
		play func(s *stage)
	}{
		"a late generator": {3, func(s *stage) { s.run.Lagged(s.now-80*ms, s.now) }},
		"a late generator and a safety violation": {1, func(s *stage) {
			s.run.Lagged(s.now-80*ms, s.now)
			s.deliver(s.epoch, []byte("junk"))
		}},
		"a gap that the generator's stall explains": {3, func(s *stage) { stallGenerator(s, 0) }},
		"a gap apart from the generator's stall":    {1, func(s *stage) { stallGenerator(s, time.Second) }},
	} {
		s := newStage(t)
		c.play(s)
		if r := s.report(); r.ExitCode() != c.exit || r.OK {
			t.Errorf("%s: exit code %d, want %d", name, r.ExitCode(), c.exit)
		}
	}
}

func stallGenerator(s *stage, earlier time.Duration) {
	for range 1000 {
		s.run.Lagged(s.now, s.now)
	}
	s.run.Lagged(s.now-earlier, s.now-earlier+200*ms)
	stall(s, scenario.Worker, "w9")
}

func TestSummariesMerge(t *testing.T) {
	var total check.Summary
	var s *stage
	for _, after := range []time.Duration{200 * ms, 3 * time.Second} {
		s = newStage(t)
		s.crash("w2", after)
		s.play(time.Second)
		var wire bytes.Buffer
		var summary check.Summary
		s.must(gob.NewEncoder(&wire).Encode(s.summary()))
		s.must(gob.NewDecoder(&wire).Decode(&summary))
		total.Merge(&summary)
	}
	r := total.Report(s.scenario, s.timeline)
	if f := r.Groups["g"].Faults[0]; r.Participants != 4 || f.Gap.Count != 2 || f.Gap.P50 > 300 || f.Gap.P99 < 3000 || r.Violations[check.SlowRecovery] != 1 {
		t.Errorf("report = %+v", r)
	}
}

func TestHistogram(t *testing.T) {
	var h check.Histogram
	for i := range 10_000 {
		h.Add(time.Duration(i+1) * ms)
	}
	d := h.Distribution()
	if d.Count != 10_000 || d.Max != 10_000 || d.P50 < 5000 || d.P90 < 9000 || d.P99 < 9900 || d.P999 < 9990 {
		t.Errorf("distribution = %+v", d)
	}
	about(t, "p50", d.P50, 5000)
	about(t, "p90", d.P90, 9000)
	about(t, "p99", d.P99, 9900)
}
