package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const testCapacity = 3000

// These tests hold package health to its figures.
const (
	urgentProbeEvery    = 5 * time.Millisecond
	rescueTimeout       = 150 * time.Millisecond
	reachReportLifetime = 400 * time.Millisecond
	dialGrace           = 700 * time.Millisecond
	partitionAfter      = 3 * time.Second
	probeGrace          = 3500 * time.Millisecond

	observersEach, witnessesEach, fewestWitnessed = 3, 5, 12
)

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// fleet plays workers, three observers and two gateways against a placer, in virtual time.
type fleet struct {
	testing.TB
	*Placer
	time time.Time
	// observers[0] leads.
	observers [3]*health.Observer
	stalled   [3]bool
	members   []*member
	owners    map[string]*member
	// standbys is what the placer has announced, in standbyChanges changes.
	standbys       map[string]standby
	standbyChanges int
	// seconds has the second standbys, and stored all as a leader would have committed it.
	seconds     map[string]standby
	stored      map[string]roomlog.Standbys
	sizes       map[string]int
	firstOwners map[string]*logpb.Worker
	// shards lists every shard's fleet, this one included. They have the same members, in the same order.
	shards []*fleet

	// gateways is how many reach the leader.
	gateways int

	// costs has the load of each person, for the rooms in which that is not their worker's cost.
	costs map[string]float32
	// bytesEach is what each person is sent in a second.
	bytesEach uint64
	// absent is how many people of each room have vanished, and are still in its roster.
	absent uint32
	// past has the rooms' sizes at the last three reports, newest first.
	past [3]map[string]int

	// eachTick runs before the placer's step.
	eachTick func()

	lastPlan Plan
	verdicts []health.Verdict
	moves    []timedMove
	alerts   []string
	holds    []Hold
}

type timedMove struct {
	Move
	at time.Time
	// standby is the one that the room had.
	standby standby
}

type standby struct {
	*member
	since time.Time
}

type member struct {
	// killedAt is the deadline of one that is stopping, if it has any.
	killedAt time.Time
	hello    *clusterpb.Hello
	// unheard says which observers get no heartbeats.
	unheard                  [3]bool
	dead, stopping, unlinked bool
	unreached, impaired      bool
	stutters, neverLinked    bool
	shortOfMemory, suffering bool
	choked                   bool
	drainedIn                []uint32
	stolen                   float32
	timeoutMs, stallMs       uint32
	heavyCapacity, rooms     uint32
	// lost is how many people of each room cannot reach the worker.
	lost func(room string) int
	// A worker that has observers sends a heartbeat only now and then.
	observers int
	lastBeat  time.Time
	// cost is the load of each participant, and idleLoad that of nobody.
	cost, idleLoad float32
	// countsReceivers has people weigh half a second after they join, and reports say how many do.
	countsReceivers bool
	// On a worker that lags, people weigh a second after they join. One of the last release sends no reports.
	lags, lastRelease bool
	load              float32
}

func (m *member) id() uint64 { return m.hello.GetWorker().GetId() }

func (m *member) cutOff(cut bool) { m.unheard = [3]bool{cut, cut, cut} }

func newFleet(t testing.TB, size int) *fleet {
	f := &fleet{TB: t, time: time.Unix(1e9, 0), owners: map[string]*member{}, standbys: map[string]standby{}, sizes: map[string]int{}, costs: map[string]float32{}, firstOwners: map[string]*logpb.Worker{}}
	f.seconds, f.stored = map[string]standby{}, map[string]roomlog.Standbys{}
	f.shards, f.gateways, f.eachTick = []*fleet{f}, 2, func() {}
	f.Placer = New(f.time, roomlog.NewTable(), 0)
	for i := range f.observers {
		f.observers[i] = health.NewObserver(f.time)
	}
	for range size {
		f.add(func(h *clusterpb.Hello) { h.UptimeMs = 3_600_000 })
	}
	f.run(time.Second)
	return f
}

func (f *fleet) add(edits ...func(*clusterpb.Hello)) *member {
	id := uint64(len(f.members) + 1)
	m := &member{hello: &clusterpb.Hello{Worker: &logpb.Worker{Id: id, Address: fmt.Sprint("worker:", id)}, Version: 1}}
	for _, edit := range edits {
		edit(m.hello)
	}
	for _, w := range f.observers {
		w.Opened(f.time, m.hello)
	}
	f.members = append(f.members, m)
	return m
}

// restart kills a worker, and starts another under its name.
func (f *fleet) restart(m *member, downtime time.Duration) *member {
	f.kill(m)
	f.run(downtime)
	return f.add(named(m.hello.GetWorker().GetName()))
}

func named(name string) func(*clusterpb.Hello) {
	return func(h *clusterpb.Hello) { h.Worker.Name = name }
}

func (f *fleet) kill(m *member) {
	if !m.dead {
		m.dead, m.unlinked = true, true
		for _, w := range f.observers {
			w.Closed(f.time, m.id())
		}
	}
}

// create adds a room, and reports whether it was admitted.
func (f *fleet) create(name string, size int, expected uint32) bool {
	owner := f.Create(name, expected)
	if owner != nil {
		f.owners[name], f.firstOwners[name] = f.members[owner.GetId()-1], owner
		f.resize(name, size)
		f.noteStandbys()
	}
	return owner != nil
}

func (f *fleet) resize(name string, size int) {
	traits := f.rooms[name].Traits
	traits.Participants, f.sizes[name] = uint32(size), size
	f.Update(name, traits)
}

// populate adds rooms, and lets them settle.
func (f *fleet) populate(rooms, size int) {
	f.Helper()
	for range rooms {
		if !f.create(fmt.Sprint("room-", len(f.owners)), size, 0) {
			f.Fatal("the fleet is full")
		}
	}
	f.run(restTime)
}

// setCost gives everybody the same load.
func (f *fleet) setCost(cost float32) {
	for _, m := range f.members {
		m.cost = cost
	}
}

// settleAt sets that cost, and waits until the smoothed loads show it.
func (f *fleet) settleAt(cost float32) {
	f.setCost(cost)
	f.run(5 * time.Second)
}

func (f *fleet) people() map[*member]int {
	people := map[*member]int{}
	for name, owner := range f.owners {
		people[owner] += f.sizes[name]
	}
	return people
}

func (f *fleet) roomsOn(m *member) (count int) {
	for _, owner := range f.owners {
		if owner == m {
			count++
		}
	}
	return count
}

func (f *fleet) run(d time.Duration) {
	for range d / TickEvery {
		f.tick()
	}
}

// until returns how long it took for done to hold.
func (f *fleet) until(done func() bool) time.Duration {
	f.Helper()
	began := f.time
	for f.tick(); !done(); f.tick() {
		if f.time.Sub(began) > 3*time.Minute {
			f.Fatal("it never happened")
		}
	}
	return f.time.Sub(began)
}

func (f *fleet) emptied(members ...*member) time.Duration {
	f.Helper()
	return f.until(func() bool { return !slices.ContainsFunc(members, func(m *member) bool { return f.roomsOn(m) > 0 }) })
}

func (f *fleet) tick() {
	f.time = f.time.Add(TickEvery)
	f.report()
	f.eachTick()
	for i := 1; i < len(f.observers); i++ {
		if !f.stalled[i] {
			f.Health.Testify(f.time, fmt.Sprint(i), health.Lost(f.observers[i].Tick(f.time)))
		}
	}
	if f.stalled[0] {
		return
	}
	f.Health.SetGateways([]string{"a", "b"}[:f.gateways])
	plan := f.Step(f.time, f.observers[0].Tick(f.time), 2)
	f.verdicts, f.alerts = append(f.verdicts, plan.Verdicts...), append(f.alerts, plan.Quarantined...)
	f.lastPlan, f.holds = plan, append(f.holds, plan.Held...)
	for _, move := range plan.Moves {
		f.owners[move.Room], f.moves = f.members[move.To.GetId()-1], append(f.moves, timedMove{move, f.time, f.standbys[move.Room]})
	}
	f.noteStandbys()
}

func (f *fleet) noteStandbys() {
	for _, s := range f.NewStandbys(func(string) bool { return false }) {
		before := []standby{f.standbys[s.Room], f.seconds[s.Room]}
		note := func(place map[string]standby, w *logpb.Worker) {
			delete(place, s.Room)
			if w == nil {
				return
			}
			named := standby{f.members[w.GetId()-1], f.time}
			// Clients keep their pairs with one that only changes places.
			if i := slices.IndexFunc(before, func(s standby) bool { return s.member == named.member }); i >= 0 {
				named = before[i]
			}
			place[s.Room] = named
		}
		note(f.standbys, s.First)
		note(f.seconds, s.Second)
		delete(f.stored, s.Room)
		if s.First != nil {
			details := &logpb.StandbyDetails{Second: s.Second, ChangedUs: f.time.UnixMicro(), FirstIsNew: s.FirstIsNew}
			f.stored[s.Room] = roomlog.Standbys{Standby: s.First, StandbyDetails: details}
		}
		if slices.ContainsFunc([]standby{f.standbys[s.Room], f.seconds[s.Room]}, func(s standby) bool { return s.member != nil && !slices.Contains(before, s) }) {
			f.standbyChanges++
		}
	}
}

// whole returns each member's people and large rooms, over all shards.
func (f *fleet) whole() (people, large []int) {
	people, large = make([]int, len(f.members)), make([]int, len(f.members))
	for _, shard := range f.shards {
		for name, owner := range shard.owners {
			people[owner.id()-1] += shard.sizes[name]
			if shard.sizes[name] >= LargeRoom {
				large[owner.id()-1]++
			}
		}
	}
	return people, large
}

// reportLoads sends each worker's LoadReport. Those of other shards count only toward its load.
func (f *fleet) reportLoads() {
	f.past = [3]map[string]int{maps.Clone(f.sizes), f.past[0], f.past[1]}
	reports := make([]clusterpb.LoadReport, len(f.members))
	for _, shard := range f.shards {
		for _, name := range slices.Sorted(maps.Keys(shard.owners)) {
			owner, people := shard.owners[name], shard.sizes[name]
			if owner.lags {
				people = min(people, shard.past[2][name])
			}
			receivers := 0
			if owner.countsReceivers {
				people = min(people, shard.past[1][name])
				receivers = people
			}
			report, load := &reports[owner.id()-1], float32(people)*cmp.Or(shard.costs[name], owner.cost)
			report.Load += load
			if shard == f {
				report.Rooms = append(report.Rooms, &clusterpb.RoomLoad{Room: name, Load: load, Traffic: load, Receivers: float32(receivers), BytesPerSecond: uint64(people) * f.bytesEach, Absent: f.absent})
			}
		}
	}
	for i, m := range f.members {
		reports[i].Traffic = reports[i].Load
		reports[i].Load += m.idleLoad
		m.load = reports[i].Load
		if !m.dead && !m.unheard[0] && !m.lastRelease {
			f.Measure(f.time, m.id(), &reports[i])
		}
	}
}

func (f *fleet) report() {
	if f.time.UnixNano()%int64(ReportEvery) == 0 {
		f.reportLoads()
	}
	people, large := f.whole()
	for i, m := range f.members {
		heartbeat := &clusterpb.Heartbeat{
			Stopping: m.stopping, Unreached: m.unreached, Impaired: m.impaired, Stutters: m.stutters, Stolen: m.stolen, TimeoutMs: m.timeoutMs, StallMs: m.stallMs, Capacity: testCapacity,
			ShortOfMemory: m.shortOfMemory, Suffering: m.suffering, Choked: m.choked, Rooms: m.rooms,
			NeverLinked: m.neverLinked, DrainedIn: m.drainedIn, HeavyCapacity: m.heavyCapacity,
			Observers: uint32(m.observers), Participants: uint32(people[i]), LargeRooms: uint32(large[i]), Load: m.load,
		}
		if !m.killedAt.IsZero() {
			heartbeat.StopWithinMs = uint32(max(m.killedAt.Sub(f.time).Milliseconds(), 1))
		}
		due := m.observers == 0 || f.time.Sub(m.lastBeat) >= health.WatchedHeartbeatEvery
		if due && !m.unheard[0] {
			m.lastBeat = f.time
		}
		for node, w := range f.observers {
			if due && !m.dead && !m.unheard[node] && !f.stalled[node] {
				w.Heard(f.time, m.id(), heartbeat)
			}
		}
		if f.gateways > 0 && (m.unlinked || m.lost != nil) {
			// Everybody complains through both gateways.
			report := &clusterpb.ReachReport{Worker: m.id(), LinkLost: m.unlinked, Rooms: f.lostOn(m)}
			f.Health.Sight(f.time, "a", report)
			f.Health.Sight(f.time, "b", report)
		}
	}
}

func (f *fleet) lostOn(m *member) (rooms []*clusterpb.RoomReach) {
	if m.lost == nil {
		return nil
	}
	for name, owner := range f.owners {
		if owner == m && m.lost(name) > 0 {
			room := &clusterpb.RoomReach{Room: name}
			for person := range m.lost(name) {
				room.Lost = append(room.Lost, uint32(person))
			}
			rooms = append(rooms, room)
		}
	}
	return rooms
}

func inEveryRoom(people int) func(string) int { return func(string) int { return people } }

func (f *fleet) expectFindings(want ...health.Finding) {
	f.Helper()
	var got []health.Finding
	for _, v := range f.verdicts {
		got = append(got, v.Finding)
	}
	if !slices.Equal(got, want) {
		f.Fatalf("the findings were %v, want %v", got, want)
	}
}

func (f *fleet) expectCalm() {
	f.Helper()
	f.expectFindings()
	if len(f.moves) > 0 {
		f.Fatalf("%d rooms moved, the first %+v", len(f.moves), f.moves[0])
	}
}

func (f *fleet) expectWithin(took, least, most time.Duration) {
	f.Helper()
	f.Log("it took", took)
	if took < least || took > most {
		f.Fatalf("want %v to %v", least, most)
	}
}

// expectEven fails unless count workers have people, the busiest at most ratio times the idlest's.
func (f *fleet) expectEven(count int, ratio float64) {
	f.Helper()
	people := slices.Sorted(maps.Values(f.people()))
	f.Log("people on each worker:", people[0], "to", people[len(people)-1])
	if len(people) != count || float64(people[count-1]) > ratio*float64(people[0]) {
		f.Fatalf("people on each worker: %v", people)
	}
}
