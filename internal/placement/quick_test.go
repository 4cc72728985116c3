package placement

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// watchedFleet is a fleet whose workers watch each other, and answer the leader's probes.
type watchedFleet struct {
	*fleet
	observers map[uint64][]health.Target
	// stopped has the time at which each worker that is not running stopped.
	stopped map[*member]time.Time
	// noUDP is a worker whose UDP is blocked since blockedAt, and liar one that reports every other as silent.
	noUDP, liar *member
	// stuckLink is a worker that no ping reaches.
	stuckLink *member
	blockedAt time.Time
	jitterMs  uint32
	preloads  map[string]uint64
}

// newWatchedFleet puts perHost workers on each host, and 300 people on each worker.
func newWatchedFleet(t testing.TB, size, perHost int) *watchedFleet {
	f := &watchedFleet{fleet: newFleet(t, 0), stopped: map[*member]time.Time{}, preloads: map[string]uint64{}}
	for i := range size {
		m := f.add(func(h *clusterpb.Hello) { h.Host = fmt.Sprint("host-", i/perHost) })
		f.fleet.observers[0].Resolved(m.id(), netip.AddrPortFrom(netip.IPv6Loopback(), uint16(m.id())))
	}
	f.eachTick = f.watch
	f.run(time.Second)
	f.populate(30*size, 10)
	return f
}

func (f *watchedFleet) stop(members ...*member) {
	for _, m := range members {
		f.stopped[m] = f.time
		m.cutOff(true)
	}
}

func (f *watchedFleet) wake(m *member) {
	delete(f.stopped, m)
	m.cutOff(false)
}

func (f *watchedFleet) stall(m *member, d time.Duration) {
	f.stop(m)
	f.run(d)
	f.wake(m)
	f.run(time.Second)
}

// watch plays the UDP side of one tick.
func (f *watchedFleet) watch() {
	leader := f.fleet.observers[0]
	for _, standby := range f.lastPlan.Preloads {
		f.preloads[standby.Room] = standby.Worker.GetId()
	}
	if f.stalled[0] {
		return
	}
	f.observers = leader.Watches(f.time)
	for _, m := range f.members {
		m.observers = len(f.observers[m.id()])
		since, silent := f.stopped[m]
		if m == f.noUDP {
			since, silent = f.blockedAt, true
		}
		for _, o := range f.observers[m.id()] {
			observer := f.members[o.Worker-1]
			if observer == f.liar {
				leader.Reported(f.time, o.Worker, &clusterpb.Silence{Worker: m.id(), SilentMs: 60_000})
			} else if _, down := f.stopped[observer]; silent && !down && f.time.Sub(since) >= health.SuspectAfter && f.time.Sub(since) < 2*health.FailAfter {
				leader.Reported(f.time, o.Worker, &clusterpb.Silence{Worker: m.id(), SilentMs: uint32(f.time.Sub(since).Milliseconds()), JitterMs: f.jitterMs})
			}
		}
	}
	for _, now := range []time.Time{f.time.Add(-urgentProbeEvery), f.time} {
		probes := leader.Probe(now)
		for _, target := range probes.UDP {
			if m := f.members[target.Worker-1]; !m.unheard[0] && m != f.noUDP {
				leader.Answered(target.Worker, now)
			}
		}
		for _, id := range probes.Ping {
			if m := f.members[id-1]; m != f.stuckLink {
				m.lastBeat = time.Time{}
			}
		}
	}
}

func TestASilentWorkerThatOthersWatchFailsAt70ms(t *testing.T) {
	for _, c := range []struct{ size, perHost int }{{2, 1}, {2, 2}, {3, 1}, {12, 12}, {60, 3}} {
		f := newWatchedFleet(t, c.size, c.perHost)
		f.stop(f.members[0])
		f.expectWithin(f.emptied(f.members[0]), health.QuickAfter, health.QuickAfter+TickEvery)
		f.run(time.Second)
		f.expectFindings(health.Silent)
	}
}

func TestRoomsGoToTheWorkersThatWereAskedToLoadThem(t *testing.T) {
	f := newWatchedFleet(t, 6, 1)
	f.stop(f.members[0])
	f.run(health.SuspectAfter + 2*TickEvery)
	f.expectCalm()
	if len(f.preloads) != 30 {
		t.Fatalf("%d of 30 rooms have a standby", len(f.preloads))
	}
	f.create("meanwhile", 200, 0)
	f.emptied(f.members[0])
	for _, move := range f.moves {
		if move.To.GetId() != f.preloads[move.Room] {
			t.Errorf("%s went to %d, and %d had loaded it", move.Room, move.To.GetId(), f.preloads[move.Room])
		}
	}
	if people := f.people(); people[f.members[5]] != 360 {
		t.Errorf("a successor has %d people", people[f.members[5]])
	}
}

func TestALostHostIsQuickAndTwoAreNot(t *testing.T) {
	f := newWatchedFleet(t, 30, 3)
	f.stop(f.members[:3]...)
	f.expectWithin(f.emptied(f.members[:3]...), health.QuickAfter, health.QuickAfter+TickEvery)

	f = newWatchedFleet(t, 30, 1)
	f.stop(f.members[0], f.members[10])
	f.run(health.FailAfter - TickEvery)
	f.expectCalm()
	f.emptied(f.members[0], f.members[10])
}

func TestAWorkerThatFailsWithItsObserversFailsByTheSlowRules(t *testing.T) {
	f := newWatchedFleet(t, 30, 1)
	f.stop(f.members[:4]...)
	f.expectWithin(f.emptied(f.members[:4]...), health.FailAfter-health.HeartbeatEvery, health.FailAfter+health.WatchedHeartbeatEvery)
}

func TestQuickVerdictsDoNotCascade(t *testing.T) {
	f := newWatchedFleet(t, 6, 6)
	f.stop(f.members[0])
	f.emptied(f.members[0])
	f.run(150 * time.Millisecond)
	f.stall(f.members[1], 250*time.Millisecond)
	f.expectFindings(health.Silent)
}

func TestNoQuickVerdictOverloadsTheRest(t *testing.T) {
	f := newWatchedFleet(t, 2, 1)
	f.members[0].cost, f.members[1].cost = 0.002, 0.002
	f.run(5 * time.Second)
	f.stall(f.members[0], 250*time.Millisecond)
	f.expectCalm()
}

func TestAFaultyObserverFailsNobody(t *testing.T) {
	for _, size := range []int{2, 5} {
		f := newWatchedFleet(t, size, 1)
		f.liar = f.members[0]
		f.run(10 * time.Second)
		f.expectCalm()
		if len(f.preloads) > 0 {
			t.Errorf("%d rooms were loaded for nothing", len(f.preloads))
		}
	}
}

func TestAWorkerWhoseUDPIsBlockedGoesBackToTheSlowRules(t *testing.T) {
	f := newWatchedFleet(t, 5, 1)
	f.noUDP, f.blockedAt = f.members[0], f.time
	f.run(10 * time.Second)
	f.expectCalm()
	if f.members[0].observers > 0 {
		t.Fatalf("it still has %d observers", f.members[0].observers)
	}
	f.stop(f.members[0])
	f.expectWithin(f.emptied(f.members[0]), health.FailAfter, health.FailAfter+TickEvery)
}

func TestAWorkerThatAnswersProbesOutlastsAStallOfItsLinks(t *testing.T) {
	f := newWatchedFleet(t, 5, 1)
	stalled := f.members[0]
	stalled.lastBeat, f.stuckLink = f.time.Add(time.Hour), stalled
	f.expectWithin(f.emptied(stalled), probeGrace-health.WatchedHeartbeatEvery, probeGrace+health.WatchedHeartbeatEvery)
}

func TestALeaderThatStalledGivesNoQuickVerdictAtOnce(t *testing.T) {
	f := newWatchedFleet(t, 5, 1)
	f.stop(f.members[0])
	f.run(50 * time.Millisecond)
	f.stalled[0] = true
	f.run(50 * time.Millisecond)
	f.stalled[0] = false
	f.run(2 * TickEvery)
	f.expectCalm()
}

func TestTheWaitFollowsWhatAWorkerHasLatelyShown(t *testing.T) {
	f := newWatchedFleet(t, 5, 1)
	jittery := f.members[0]
	for _, ms := range []uint32{100, 200, 450} {
		jittery.timeoutMs = ms
		f.run(health.WatchedHeartbeatEvery)
		f.stall(jittery, milliseconds(ms)-2*TickEvery)
	}
	f.expectCalm()
	jittery.timeoutMs = 60_000
	f.until(func() bool { return jittery.lastBeat.Equal(f.time) }) // One that stops just before a heartbeat is due has been silent for longer.
	f.stop(jittery)
	f.expectWithin(f.emptied(jittery), health.MaxTimeout, health.MaxTimeout+TickEvery)
	if f.verdicts[0].Slow == "" {
		t.Error("the verdict does not say why it was slow")
	}
}

func TestHeartbeatsThatHaveBeenUnevenLengthenTheWait(t *testing.T) {
	f := newWatchedFleet(t, 5, 1)
	f.jitterMs = 50
	f.stop(f.members[0])
	f.expectWithin(f.emptied(f.members[0]), 150*time.Millisecond, 150*time.Millisecond+TickEvery)
}

func TestAWorkerThatHasShownNothingYetGetsTheWholeWait(t *testing.T) {
	f := newWatchedFleet(t, 5, 1)
	fresh := f.add()
	f.fleet.observers[0].Resolved(fresh.id(), netip.AddrPortFrom(netip.IPv6Loopback(), 99))
	f.run(time.Second)
	f.stall(fresh, 250*time.Millisecond)
	f.expectCalm()
}

func TestANodeThatIsSentFewHeartbeatsVotesSoonAfterAnotherDoubts(t *testing.T) {
	start, beat := time.Unix(1e9, 0), &clusterpb.Heartbeat{Observers: 3, NextMs: 1000}
	w := health.NewObserver(start)
	w.Heard(start, 1, beat)
	w.Heard(start, 2, beat)
	for elapsed := time.Duration(0); elapsed < 900*time.Millisecond; elapsed += TickEvery {
		now := start.Add(elapsed)
		if elapsed >= 300*time.Millisecond {
			w.Doubt(now, 1)
			w.Doubt(now, 2)
		}
		if slices.Contains(w.Probe(now).Ping, 2) {
			w.Heard(now, 2, beat)
		}
		var want []uint64
		if elapsed >= 450*time.Millisecond {
			want = []uint64{1}
		}
		if lost := health.Lost(w.Tick(now)); !slices.Equal(lost, want) {
			t.Fatalf("after %v it has lost %v", elapsed, lost)
		}
	}
}

func TestStallsOnSeveralHostsLengthenEverybodysWait(t *testing.T) {
	f := newWatchedFleet(t, 10, 1)
	f.members[0].timeoutMs, f.members[1].timeoutMs = 200, 120
	f.run(health.WatchedHeartbeatEvery)
	f.stop(f.members[2])
	f.expectWithin(f.emptied(f.members[2]), 120*time.Millisecond, 120*time.Millisecond+TickEvery)
}

func TestObserversAreInOtherZonesOrOnOtherHosts(t *testing.T) {
	f := newWatchedFleet(t, 24, 4)
	for _, zones := range []int{1, 3} {
		for i, m := range f.members {
			m.hello.Zone = fmt.Sprint(i / 4 % zones)
		}
		f.tick()
		for _, m := range f.members {
			near := func(o health.Target) bool {
				other := f.members[o.Worker-1].hello
				return other.Host == m.hello.Host || zones > 1 && other.Zone == m.hello.Zone
			}
			if observers := f.observers[m.id()]; len(observers) != observersEach || slices.ContainsFunc(observers, near) {
				t.Errorf("in %d zones, worker %d has the observers %v", zones, m.id(), observers)
			}
		}
	}
}

func TestWorkersThatGoSilentWithMostOfTheirObserversCountAgainstAQuickVerdict(t *testing.T) {
	for first := range 5 {
		f := newWatchedFleet(t, 5, 1)
		f.stop(f.members[first], f.members[(first+1)%5], f.members[(first+3)%5])
		f.run(1500 * time.Millisecond)
		f.expectCalm()
	}
}

func TestAWorkerIsNotFailedForItsFirstShortStall(t *testing.T) {
	knownbug.Expect(t, "the findings were [silent")
	f := newWatchedFleet(t, 5, 1)
	f.stall(f.members[0], 150*time.Millisecond)
	f.expectCalm()
}

// Those that took their observers along are missed only when their next heartbeat is due.
func TestTheGuardCountsWorkersWhoseHeartbeatHadJustCome(t *testing.T) {
	for first := range 5 {
		for age := time.Duration(0); age < health.WatchedHeartbeatEvery; age += TickEvery {
			f := newWatchedFleet(t, 5, 1)
			victims := []*member{f.members[first], f.members[(first+1)%5], f.members[(first+3)%5]}
			f.run(age)
			victims[0].lastBeat = time.Time{}
			f.tick()
			f.stop(victims...)
			f.run(1500 * time.Millisecond)
			f.expectCalm()
		}
	}
}

// Bug 4629. A machine's own stolen time warns of its stalls, so that of others counts for less than a stall that they have seen.
func TestStolenTimeOnOtherHostsCountsForHalf(t *testing.T) {
	for stallMs, wait := range map[uint32]time.Duration{0: 120 * time.Millisecond, 80: 160 * time.Millisecond, 200: 240 * time.Millisecond} {
		f := newWatchedFleet(t, 6, 1)
		for _, m := range f.members[:2] {
			m.timeoutMs, m.stolen, m.stallMs = 240, 0.05, stallMs
		}
		f.run(time.Second)
		f.stop(f.members[5])
		f.expectWithin(f.emptied(f.members[5]), wait, wait+TickEvery)
	}
}
