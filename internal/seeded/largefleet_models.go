package seeded

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// modelWorker says to the store what a worker does, at the same intervals.
type modelWorker struct {
	modelLink
	rooms     map[string]*clusterpb.Holding
	copies    map[string]*clusterpb.Prepared
	people    uint32
	observers []health.Target
}

func (f *LargeFleet) addModelWorker(number int) {
	hello := &clusterpb.Hello{
		Worker: &logpb.Worker{Id: f.random.Uint64() | 1, Name: fmt.Sprintf("w%04d", number), Address: addressOf(number).String()},
		Host:   fmt.Sprint("host-", number/6, "-", number%3), Zone: fmt.Sprint("zone-", number%3), Version: room.Version, UptimeMs: 3_600_000,
	}
	w := &modelWorker{rooms: map[string]*clusterpb.Holding{}, copies: map[string]*clusterpb.Prepared{}}
	w.modelLink = modelLink{f: f, hello: hello, receive: w.hear, encoded: "acks"}
	f.workers, f.byID[w.id()] = append(f.workers, w), w
	f.observer.Opened(f.clock(), hello)
	f.observer.Resolved(w.id(), addressOf(number))
	w.beat()
	f.every(health.WatchedHeartbeatEvery, &w.process, w.beat)
	f.every(placement.ReportEvery, &w.process, w.reportLoad)
}

func (w *modelWorker) id() uint64 { return w.hello.Worker.Id }

func (w *modelWorker) beat() {
	beat := &clusterpb.Heartbeat{Capacity: 5000, HeavyCapacity: 5000, Observers: 3, Participants: w.people, Load: loadEach * float32(w.people)}
	w.f.count(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: beat}}, "")
	w.f.observer.Heard(w.f.clock(), w.id(), beat)
}

func (w *modelWorker) reportLoad() {
	report := &clusterpb.LoadReport{Load: loadEach * float32(w.people), Traffic: loadEach * float32(w.people)}
	for name := range w.rooms {
		people := float32(w.f.sizes[name])
		report.Rooms = append(report.Rooms, &clusterpb.RoomLoad{Room: name, Load: loadEach * people, Traffic: loadEach * people, Receivers: people})
	}
	w.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_LoadReport{LoadReport: report}})
}

func (w *modelWorker) sync() {
	w.greet(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{Holdings: sortedValues(w.rooms), Prepared: sortedValues(w.copies)}}})
}

func (w *modelWorker) hear(m *clusterpb.FromStore) {
	end := func(log *logpb.Log) uint64 { return log.First + uint64(len(log.Records)) - 1 }
	switch kind := decoded(m).Kind.(type) {
	case *clusterpb.FromStore_Assign: // Each owner writes one entry.
		log := kind.Assign.Log
		held := &clusterpb.Holding{Room: log.Room, Epoch: log.Claim.Epoch, Position: end(log) + 1}
		if w.rooms[log.Room] == nil {
			w.people += w.f.sizes[log.Room]
		}
		w.rooms[log.Room] = held
		delete(w.copies, log.Room)
		w.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: &clusterpb.Append{
			Room: log.Room, Epoch: held.Epoch, Position: held.Position, Entries: [][]byte{make([]byte, 200)}, Participants: w.f.sizes[log.Room], Version: room.Version,
		}}})
	case *clusterpb.FromStore_Revoke:
		if name := kind.Revoke.Room; w.rooms[name].GetEpoch() == kind.Revoke.Epoch {
			delete(w.rooms, name)
			w.people -= w.f.sizes[name]
		}
	case *clusterpb.FromStore_Prepare:
		log := kind.Prepare.Log
		w.copies[log.Room] = (&clusterpb.Prepared{Room: log.Room, Epoch: log.Claim.Epoch, Position: end(log)})
		if !kind.Prepare.Routine && !kind.Prepare.Standby {
			w.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Prepared{Prepared: w.copies[log.Room]}})
		}
	}
}

// fallSilent has the worker's observers report it for as long as a liveness.Agent does.
func (w *modelWorker) fallSilent() {
	f := w.f
	w.dead = true
	for _, observer := range w.observers {
		for silent := health.SuspectAfter + f.upTo(10*ms); silent < 2*health.FailAfter; silent += health.SilenceEvery {
			f.after(silent, &f.byID[observer.Worker].process, func() {
				report := &clusterpb.Silence{Worker: w.id(), SilentMs: uint32(silent.Milliseconds())}
				f.count(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Silence{Silence: report}}, "")
				f.observer.Reported(f.clock(), observer.Worker, report)
			})
		}
	}
}

// modelGateway has people on every worker, and so could report on them all. It reports as package gateway does.
type modelGateway struct {
	modelLink
	duty health.Duty
}

func (f *LargeFleet) addModelGateway(number int) {
	g := new(modelGateway)
	g.modelLink = modelLink{f: f, hello: &clusterpb.Hello{Gateway: fmt.Sprintf("g%03d/%x", number, f.random.Uint32())}, encoded: "directory"}
	g.receive = func(m *clusterpb.FromStore) {
		if m.GetStanding() != nil {
			g.duty = health.DutyOf(m.GetStanding().Duty)
		} else if number == 1 && m.GetReply() == nil {
			f.follow(m)
		}
	}
	f.gateways = append(f.gateways, g)
	f.every(500*ms, &g.process, func() { g.tell(&clusterpb.ToStore{}) })
}

// decoded returns a message as it arrives, with the parts that the leader encodes by hand.
func decoded(sent *clusterpb.FromStore) *clusterpb.FromStore {
	m := new(clusterpb.FromStore)
	mustUnmarshal(mustMarshal(sent), m)
	return m
}

func (f *LargeFleet) follow(sent *clusterpb.FromStore) {
	m := decoded(sent)
	if m.GetDirectory() == nil {
		return
	}
	update := f.directory.Apply(m.GetDirectory())
	f.Require(!update.Gap, "P6", "the directory misses the changes before revision %d", m.GetDirectory().After)
	for _, id := range update.Unlisted {
		delete(f.listed, id)
	}
	for _, w := range update.Listed {
		f.listed[w.Id] = true
	}
}

// lose reports some workers until they are no longer listed: those of its duty, and a few others.
func (g *modelGateway) lose(workers []*modelWorker) {
	const every, unasked = 100 * time.Millisecond, 4
	workers = slices.DeleteFunc(slices.Clone(workers), func(w *modelWorker) bool { return !g.f.listed[w.id()] })
	for _, w := range workers {
		if g.duty.Covers(w.id()) || g.f.chance(unasked/float64(len(workers))) {
			g.tell(&clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{Worker: w.id(), LinkLost: true}}})
		}
	}
	if len(workers) > 0 {
		g.f.after(every, &g.process, func() { g.lose(workers) })
	}
}
