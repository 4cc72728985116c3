package seeded

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// modelWorker says to the store what a worker does, at the same intervals.
type modelWorker struct {
	process
	f         *LargeFleet
	identity  *logpb.Worker
	cell      shardlist.Cell
	links     []*workerLink
	people    uint32
	observers []health.Target
}

// workerLink has a worker's rooms in one shard.
type workerLink struct {
	modelLink
	worker *modelWorker
	cell   shardlist.Cell
	rooms  map[string]*clusterpb.Holding
	copies map[string]*clusterpb.Prepared
}

func (f *LargeFleet) addModelWorker(cell shardlist.Cell) {
	number := len(f.workers)
	w := &modelWorker{f: f, cell: cell, identity: &logpb.Worker{Id: f.random.Uint64() | 1, Name: fmt.Sprintf("w%04d", number), Address: addressOf(number).String()}}
	hello := &clusterpb.Hello{
		Worker: w.identity, Cell: uint32(cell), Version: room.Version, UptimeMs: 3_600_000,
		Host: fmt.Sprint("host-", number/6, "-", number%3), Zone: fmt.Sprint("zone-", number%3),
	}
	f.workers, f.byID[w.id()] = append(f.workers, w), w
	for position := range cell.Served(len(f.Shards)).All() {
		s, l := f.Shards[position], &workerLink{worker: w, cell: cell, rooms: map[string]*clusterpb.Holding{}, copies: map[string]*clusterpb.Prepared{}}
		l.modelLink = s.link(&w.process, hello, "acks", l.hear)
		s.workers, w.links = append(s.workers, l), append(w.links, l)
		s.observer.Opened(f.clock(), l.hello)
		s.observer.Resolved(w.id(), addressOf(number))
	}
	w.beat()
	f.every(health.WatchedHeartbeatEvery, &w.process, w.beat)
	f.every(placement.ReportEvery, &w.process, w.reportLoad)
}

func (w *modelWorker) id() uint64 { return w.identity.Id }
func (l *workerLink) id() uint64  { return l.worker.id() }

func (w *modelWorker) beat() {
	beat := &clusterpb.Heartbeat{Capacity: 5000, HeavyCapacity: 5000, Observers: 3, Participants: w.people, Load: loadEach * float32(w.people)}
	for _, l := range w.links {
		l.s.count(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: beat}}, "")
		l.s.observer.Heard(w.f.clock(), w.id(), beat)
	}
}

func (w *modelWorker) reportLoad() {
	for _, l := range w.links {
		report := &clusterpb.LoadReport{Load: loadEach * float32(w.people), Traffic: loadEach * float32(w.people)}
		for name := range l.rooms {
			people := float32(w.f.sizes[name])
			report.Rooms = append(report.Rooms, &clusterpb.RoomLoad{Room: name, Load: loadEach * people, Traffic: loadEach * people, Receivers: people})
		}
		if len(report.Rooms) > 0 {
			l.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_LoadReport{LoadReport: report}})
		}
	}
}

func (l *workerLink) sync() {
	l.greet(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{Holdings: sortedValues(l.rooms), Prepared: sortedValues(l.copies)}}})
}

func (l *workerLink) hear(m *clusterpb.FromStore) {
	w, sizes := l.worker, l.worker.f.sizes
	end := func(log *logpb.Log) uint64 { return log.First + uint64(len(log.Records)) - 1 }
	switch kind := decoded(m).Kind.(type) {
	case *clusterpb.FromStore_Assign: // Each owner writes one entry.
		log := kind.Assign.Log
		held := &clusterpb.Holding{Room: log.Room, Epoch: log.Claim.Epoch, Position: end(log) + 1}
		if l.rooms[log.Room] == nil {
			w.people += sizes[log.Room]
		}
		l.rooms[log.Room] = held
		delete(l.copies, log.Room)
		l.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: &clusterpb.Append{
			Room: log.Room, Epoch: held.Epoch, Position: held.Position, Entries: [][]byte{make([]byte, 200)}, Participants: sizes[log.Room], Version: room.Version,
		}}})
	case *clusterpb.FromStore_Revoke:
		if name := kind.Revoke.Room; l.rooms[name].GetEpoch() == kind.Revoke.Epoch {
			delete(l.rooms, name)
			w.people -= sizes[name]
		}
	case *clusterpb.FromStore_Prepare:
		log := kind.Prepare.Log
		l.copies[log.Room] = (&clusterpb.Prepared{Room: log.Room, Epoch: log.Claim.Epoch, Position: end(log)})
		if !kind.Prepare.Routine && !kind.Prepare.Standby {
			l.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Prepared{Prepared: l.copies[log.Room]}})
		}
	}
}

// fallSilent has the worker's observers report it for as long as a liveness.Agent does.
func (w *modelWorker) fallSilent() {
	f := w.f
	w.dead = true
	for _, target := range w.observers {
		observer := f.byID[target.Worker]
		for silent := health.SuspectAfter + f.upTo(10*ms); silent < 2*health.FailAfter; silent += health.SilenceEvery {
			f.after(silent, &observer.process, func() {
				report := &clusterpb.Silence{Worker: w.id(), SilentMs: uint32(silent.Milliseconds())}
				for _, l := range observer.links {
					l.s.count(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Silence{Silence: report}}, "")
					l.s.observer.Reported(f.clock(), observer.id(), report)
				}
			})
		}
	}
}

// modelGateway has people on every worker of the shards that it follows, and so could report on them all. It reports as package gateway does.
type modelGateway struct {
	process
	f     *LargeFleet
	hello *clusterpb.Hello
	links []*gatewayLink
}

type gatewayLink struct {
	modelLink
	duty health.Duty
}

func (f *LargeFleet) addModelGateway(cell shardlist.Cell) {
	g := &modelGateway{f: f, hello: &clusterpb.Hello{Gateway: fmt.Sprintf("g%03d/%x", len(f.gateways), f.random.Uint32()), Cell: uint32(cell)}}
	f.gateways = append(f.gateways, g)
	g.link(f.Shards[cell.Home(len(f.Shards))])
}

func (g *modelGateway) link(s *LargeShard) *gatewayLink {
	l, keepsCopy := new(gatewayLink), len(s.gateways) == 1
	l.modelLink = s.link(&g.process, g.hello, "directory", func(m *clusterpb.FromStore) {
		if m.GetStanding() != nil {
			l.duty = health.DutyOf(m.GetStanding().Duty)
		}
	})
	if keepsCopy { // The copy is kept even if this gateway dies, since it stands for the others' too.
		l.tap = s.follow
	}
	s.gateways, g.links = append(s.gateways, l), append(g.links, l)
	g.f.every(500*ms, &g.process, func() { l.tell(&clusterpb.ToStore{}) })
	return l
}

// visit has the gateway follow another cell's directory.
func (g *modelGateway) visit(s *LargeShard) {
	g.link(s).greet(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{Directory: &clusterpb.DirectoryCursor{}}}})
}

// decoded returns a message as it arrives, with the parts that the leader encodes by hand.
func decoded(sent *clusterpb.FromStore) *clusterpb.FromStore {
	m := new(clusterpb.FromStore)
	mustUnmarshal(mustMarshal(sent), m)
	return m
}

// lose reports some workers for a time, or until they are no longer listed: those of its duty, and a few others.
func (g *modelGateway) lose(workers []*modelWorker, lasts time.Duration) {
	const every, unasked = 100 * time.Millisecond, 4
	anyListed := false
	for _, l := range g.links {
		listed := slices.DeleteFunc(slices.Clone(workers), func(w *modelWorker) bool { return !l.s.listed[w.id()] })
		for _, w := range listed {
			anyListed = true
			if l.duty.Covers(w.id()) || g.f.chance(unasked/float64(len(listed))) {
				l.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{Worker: w.id(), LinkLost: true}}})
			}
		}
	}
	if anyListed && lasts > every {
		g.f.after(every, &g.process, func() { g.lose(workers, lasts-every) })
	}
}
