package check_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/logpb"
)

// ahead is a span that begins some time from now.
func (s *stage) ahead(from, lasts time.Duration) []check.Span {
	return []check.Span{{From: s.now - start + from, To: s.now - start + from + lasts}}
}

func (s *stage) queue(from, lasts, delay time.Duration) check.Delays {
	during := s.ahead(from, lasts)[0]
	return check.Delays{{At: during.From, By: delay}, {At: during.To}}
}

func (s *stage) firstWorkerLate(late check.WorkerLateness) {
	s.timeline.Late.Workers = map[string]check.WorkerLateness{"w1": late}
}

// failedAfterStop has w1's core stand still for a time, and its room come back after a gap.
func failedAfterStop(s *stage, stop, gap time.Duration) {
	s.firstWorkerLate(check.WorkerLateness{Cores: check.Cores{s.ahead(0, stop)}})
	s.now += 100 * ms
	s.move("w2", logpb.Claim_CAUSE_FAILED)
	freeze(s, gap)
}

// noise has the generator's core stand still for 2 s, and is followed by a calm.
func noise(s *stage, calm time.Duration) {
	s.timeline.Late.Clients = check.Cores{s.ahead(0, 2*time.Second)}
	s.now, s.key = s.now+2*time.Second, true
	s.play(calm)
}

func TestOnlyHerOwnPathAndCoresAreDiscounted(t *testing.T) {
	const gap, needless = check.UnexplainedGap, check.NeedlessMove
	for name, c := range map[string]struct {
		kind              check.Kind
		judged, raw, exit int
		play              func(*stage)
	}{
		"her generator's core stands still": {gap, 0, 1, 0, func(s *stage) {
			s.timeline.Late.Clients = check.Cores{nil, s.ahead(0, 300*ms)}
			freeze(s, 500*ms)
		}},
		"for too little of the gap": {gap, 1, 1, 1, func(s *stage) {
			s.timeline.Late.Clients = check.Cores{s.ahead(0, 150*ms)}
			freeze(s, 500*ms)
		}},
		"just before the gap": {gap, 1, 1, 1, func(s *stage) {
			s.timeline.Late.Clients = check.Cores{s.ahead(-time.Second, 900*ms)}
			freeze(s, 500*ms)
		}},
		"three cores stand still in turn": {gap, 1, 1, 1, func(s *stage) {
			s.timeline.Late.Clients = check.Cores{s.ahead(0, 150*ms), s.ahead(150*ms, 150*ms), s.ahead(300*ms, 150*ms)}
			freeze(s, 500*ms)
		}},
		"her path and then her worker's core": {gap, 0, 1, 0, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Path: s.ahead(0, 150*ms), Cores: check.Cores{s.ahead(150*ms, 150*ms)}})
			freeze(s, 500*ms)
		}},
		"the same, as it was sent for another worker of that host": {gap, 0, 1, 0, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{SameAs: "w7"})
			s.timeline.Late.Workers["w7"] = check.WorkerLateness{Path: s.ahead(0, 150*ms), Cores: check.Cores{s.ahead(150*ms, 150*ms)}}
			freeze(s, 500*ms)
		}},
		"both at once": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Path: s.ahead(0, 150*ms), Cores: check.Cores{s.ahead(0, 150*ms)}})
			freeze(s, 500*ms)
		}},
		"the path to her last worker": {gap, 1, 1, 1, func(s *stage) {
			s.move("w2", logpb.Claim_CAUSE_DRAINED)
			s.play(time.Second)
			s.firstWorkerLate(check.WorkerLateness{Path: s.ahead(0, time.Second)})
			freeze(s, 500*ms)
		}},
		"a queue on her path grows": {gap, 0, 1, 0, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(100*ms, time.Second, 79*ms)})
			freeze(s, 280*ms)
		}},
		"it grows by too little": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(100*ms, time.Second, 79*ms)})
			freeze(s, 400*ms)
		}},
		"it has stood since before the gap": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(-time.Second, 3*time.Second, 79*ms)})
			freeze(s, 280*ms)
		}},
		"it is what a silence has left": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Path: s.ahead(0, 160*ms), Delays: s.queue(160*ms, time.Second, 79*ms)})
			freeze(s, 440*ms)
		}},
		"a queue has just been long enough to hold video back": {gap, 0, 1, 0, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(-time.Second, 500*ms, 80*ms)})
			freeze(s, 400*ms)
		}},
		"the gap outlasts that queue by over a second": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(-time.Second, 300*ms, 80*ms)})
			freeze(s, 650*ms)
		}},
		"the queue comes only as the gap ends": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(450*ms, 20*ms, 80*ms)})
			freeze(s, 500*ms)
		}},
		"that was over a second ago": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(-2*time.Second, 500*ms, 80*ms)})
			freeze(s, 400*ms)
		}},
		"a talker is not heard behind that queue": {gap, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(-time.Second, 3*time.Second, 80*ms)})
			talker := s.people[ann].Captures(microphone, false, cadence)
			talker.Capture(true, s.now)
			s.play(500 * ms)
			talker.Capture(false, s.now)
		}},
		"a last frame waits in a queue": {check.LateMedia, 0, 1, 0, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(0, 10*time.Second, 300*ms)})
			lastFrameComes(s, 0, 1200*ms)
		}},
		"and for over a second more": {check.LateMedia, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(0, 10*time.Second, 300*ms)})
			lastFrameComes(s, 0, 1400*ms)
		}},
		"a replay waits in a queue": {check.WrongMedia, 1, 1, 1, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(0, 10*time.Second, 300*ms)})
			lastFrameComes(s, 0, 100*ms, 1100*ms)
		}},
		"a crash waits for her path": {check.SlowRecovery, 0, 1, 0, func(s *stage) {
			s.firstWorkerLate(check.WorkerLateness{Path: s.ahead(0, 400*ms)})
			s.crash("w2", 2100*ms)
		}},
		"a worker is failed as its core stands still": {needless, 1, 1, 3, func(s *stage) { failedAfterStop(s, 80*ms, time.Second) }},
		"and its people wait for a second":            {gap, 1, 1, 3, func(s *stage) { failedAfterStop(s, 80*ms, time.Second) }},
		"and one of them has a shorter gap later": {gap, 1, 1, 1, func(s *stage) {
			failedAfterStop(s, 80*ms, time.Second)
			s.play(time.Second)
			freeze(s, 400*ms)
		}},
		"and its people wait for over 2 s":   {gap, 1, 1, 1, func(s *stage) { failedAfterStop(s, 80*ms, 2100*ms) }},
		"its core loses too little for that": {needless, 1, 1, 1, func(s *stage) { failedAfterStop(s, 40*ms, 0) }},
		"every other core stands still too": {needless, 1, 1, 1, func(s *stage) {
			s.timeline.Late.Everywhere = s.ahead(0, 80*ms)
			failedAfterStop(s, 80*ms, 0)
		}},
		"the machine takes over 2% of the time": {gap, 0, 1, 3, func(s *stage) {
			s.timeline.Late.Clients = check.Cores{s.ahead(0, 2*time.Second)}
			freeze(s, 2*time.Second)
		}},
		"and a gap comes long after that": {gap, 1, 1, 1, func(s *stage) {
			noise(s, 2*time.Second)
			freeze(s, 400*ms)
		}},
		"or just after it": {gap, 1, 1, 3, func(s *stage) {
			noise(s, 500*ms)
			freeze(s, 400*ms)
		}},
		"or outlasts a short stop": {gap, 1, 1, 1, func(s *stage) {
			noise(s, 2*time.Second)
			s.timeline.Late.Clients = append(s.timeline.Late.Clients, s.ahead(0, 100*ms))
			freeze(s, 400*ms)
		}},
		"or the stops of three cores in turn": {gap, 1, 1, 3, func(s *stage) {
			noise(s, 2*time.Second)
			s.timeline.Late.Clients = append(s.timeline.Late.Clients, s.ahead(0, 100*ms), s.ahead(100*ms, 100*ms), s.ahead(200*ms, 100*ms))
			freeze(s, 400*ms)
		}},
		"or a short stop and a queue that grows": {gap, 1, 1, 3, func(s *stage) {
			noise(s, 2*time.Second)
			s.timeline.Late.Clients = append(s.timeline.Late.Clients, s.ahead(0, 100*ms))
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(100*ms, time.Second, 79*ms)})
			freeze(s, 370*ms)
		}},
		"or lies behind a standing queue": {gap, 1, 1, 1, func(s *stage) {
			noise(s, 2*time.Second)
			s.firstWorkerLate(check.WorkerLateness{Delays: s.queue(-time.Second, 3*time.Second, 79*ms)})
			freeze(s, 280*ms)
		}},
		"or a slow recovery does": {check.SlowRecovery, 1, 1, 1, func(s *stage) {
			noise(s, 2*time.Second)
			s.crash("w2", 2100*ms)
		}},
		"or a needless move": {needless, 1, 1, 1, func(s *stage) {
			noise(s, 6*time.Second)
			s.move("w2", logpb.Claim_CAUSE_FAILED)
		}},
		"and an index is used again": {check.IndexReused, 1, 1, 1, func(s *stage) {
			s.timeline.Late.Clients = check.Cores{s.ahead(0, 4*time.Second)}
			freeze(s, 2*time.Second)
			s.wire(s.epoch, videoSSRC, s.index-5, []byte("again"))
		}},
		"it holds up half of those who are drained": {check.SlowDrain, 0, 1, 3, func(s *stage) {
			s.timeline.Late.Clients = check.Cores{s.ahead(0, 200*ms)}
			drain(s, 200*ms)
		}},
	} {
		s := newStage(t)
		c.play(s)
		s.play(15 * time.Second)
		if r := s.report(); r.Violations[c.kind] != c.judged || r.RawViolations[c.kind] != c.raw || r.ExitCode() != c.exit {
			t.Errorf("%s: %s is judged %d and raw %d, and the exit code is %d: %v", name, c.kind, r.Violations[c.kind], r.RawViolations[c.kind], r.ExitCode(), r.Examples)
		}
	}
}

func TestSomebodyWithoutMediaCanBeABystander(t *testing.T) {
	for unheard, want := range map[time.Duration]int{150 * ms: 0, 250 * ms: 2} {
		s := newStage(t, func(g *scenario.Group) { g.Media.Kind = scenario.None })
		s.fault(scenario.Kill, scenario.Worker, "w9", time.Second)
		s.firstReportAfter = unheard
		s.move("w2", logpb.Claim_CAUSE_DRAINED)
		s.now += time.Second
		if hit := s.report().Violations[check.BystanderHit]; hit != want {
			t.Errorf("a move for balance that took %v hit %d", unheard, hit)
		}
	}
}
