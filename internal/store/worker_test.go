package store

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// fakeWorker keeps a worker's side of the store's protocol, with no media.
type fakeWorker struct {
	id               uint64
	kill             context.CancelFunc
	silent, stopping atomic.Bool

	mu    sync.Mutex
	store *shards.Set
	rooms map[string]*fakeRoom
	list  []*fakeRoom
	// acked outlives the rooms.
	acked map[string]uint64
	// waits holds the time from each change to its acknowledgement, and assigned the time of the last Assign.
	waits    []time.Duration
	assigned time.Time
	// recalled names the rooms that a roll call has asked for. It hands none back.
	recalled []string
}

type fakeRoom struct {
	name  string
	claim *logpb.Claim
	acked uint64
	// pending holds when each entry after acked was due.
	pending []time.Time
	// covered is the position of the last snapshot.
	covered uint64
}

func (s *shard) startWorker(name string) *fakeWorker {
	ctx, kill := context.WithCancel(s.Context())
	w := &fakeWorker{id: rand.Uint64(), kill: kill, rooms: map[string]*fakeRoom{}, acked: map[string]uint64{}}
	cfg := s.config(credentials.Worker, &clusterpb.Hello{Worker: &logpb.Worker{Id: w.id, Name: name}, Version: room.Version})
	cfg.OnLeader = w.sync
	cfg.OnMessage = func(shard int, m *clusterpb.FromStore) {
		if claim := m.GetAssign().GetLog().GetClaim(); claim != nil {
			s.stalls.noteClaim(claim, time.Now())
		}
		w.receive(shard, m)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.store = shards.Dial(ctx, cfg)
	go s.keepBeating(ctx, w, s.observers)
	return w
}

func (s *shard) keepBeating(ctx context.Context, w *fakeWorker, observers uint32) {
	every := health.HeartbeatEvery
	if observers > 0 {
		every = health.WatchedHeartbeatEvery
	}
	for ticks, last := time.Tick(every), time.Now(); ctx.Err() == nil; <-ticks {
		heartbeat := &clusterpb.Heartbeat{Capacity: 5000, Stopping: w.stopping.Load(), Observers: observers}
		now, punctual := time.Now(), s.punctual.Load()
		if !punctual { // Only a worker that others watch may announce a late heartbeat.
			heartbeat.Observers, heartbeat.NextMs, heartbeat.TimeoutMs = 1, math.MaxUint32, math.MaxUint32
		}
		if !w.silent.Load() {
			w.store.Broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: heartbeat}})
		}
		// The link's own goroutine may add to the delay.
		if punctual && time.Since(last)-every > health.FailAfter/2 {
			s.stalls.noteLate(w.id, last, time.Now())
		}
		last = now
	}
}

func (w *fakeWorker) sync(int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	holdings := &clusterpb.Sync{}
	for _, r := range w.list {
		holdings.Holdings = append(holdings.Holdings, &clusterpb.Holding{Room: r.name, Epoch: r.claim.GetEpoch(), Position: r.acked})
	}
	w.store.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: holdings}})
	for _, r := range w.list {
		if len(r.pending) > 0 {
			w.send(r, 0)
		}
	}
}

func (w *fakeWorker) receive(_ int, m *clusterpb.FromStore) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if log := m.GetAssign().GetLog(); log != nil && log.GetClaim().GetEpoch() > w.rooms[log.GetRoom()].epoch() {
		r := &fakeRoom{name: log.GetRoom(), claim: log.GetClaim(), acked: log.GetFirst() + uint64(len(log.GetRecords())) - 1}
		w.drop(r.name)
		w.rooms[r.name], w.list, w.assigned = r, append(w.list, r), now
	}
	if recall := m.GetRecall(); recall != nil {
		w.recalled = append(w.recalled, recall.GetRoom())
	}
	if revoke := m.GetRevoke(); revoke != nil && revoke.GetEpoch() == w.rooms[revoke.GetRoom()].epoch() {
		w.drop(revoke.GetRoom())
	}
	for _, ack := range m.GetAcks().GetAcks() {
		for r := w.rooms[ack.GetRoom()]; r.epoch() == ack.GetEpoch() && r.acked < ack.GetPosition(); {
			w.waits = append(w.waits, now.Sub(r.pending[0]))
			r.acked, r.pending = r.acked+1, r.pending[1:]
			w.acked[r.name] = r.acked
		}
	}
}

func (r *fakeRoom) epoch() uint64 {
	if r == nil {
		return 0
	}
	return r.claim.GetEpoch()
}

func (w *fakeWorker) drop(name string) {
	if old := w.rooms[name]; old != nil {
		delete(w.rooms, name)
		w.list = slices.DeleteFunc(w.list, func(r *fakeRoom) bool { return r == old })
	}
}

// change appends one entry, due at a time, to a random room.
func (w *fakeWorker) change(due time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.list) > 0 && !w.silent.Load() {
		r := w.list[rand.N(len(w.list))]
		r.pending = append(r.pending, due)
		w.send(r, len(r.pending)-1)
	}
}

// send sends a room's pending entries, less the first skip.
func (w *fakeWorker) send(r *fakeRoom, skip int) {
	m := &clusterpb.Append{Room: r.name, Epoch: r.epoch(), Position: r.acked + 1 + uint64(skip), Participants: 15}
	for i := range r.pending[skip:] {
		m.Entries = append(m.Entries, entryAt(r.name, m.GetPosition()+uint64(i)))
	}
	w.store.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: m}})
}

// snapshot covers the turn'th room, and keeps the history since its previous snapshot.
func (w *fakeWorker) snapshot(turn int, state []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.list) > 0 && !w.silent.Load() {
		r := w.list[turn%len(w.list)]
		m := &clusterpb.Snapshot{Room: r.name, Epoch: r.epoch(), Position: r.acked, State: state, KeepFrom: r.covered + 1}
		r.covered = r.acked
		w.store.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: m}})
	}
}

func (w *fakeWorker) acknowledged() map[string]uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.acked)
}

// takeWaits returns the acknowledgement times since it was last called.
func takeWaits(workers ...*fakeWorker) (waits []time.Duration) {
	for _, w := range workers {
		w.mu.Lock()
		taken := w.waits
		w.waits = nil
		w.mu.Unlock()
		waits = append(waits, taken...)
	}
	return waits
}

func sumRooms(workers []*fakeWorker, of func(*fakeRoom) int) (sum int) {
	for _, w := range workers {
		w.mu.Lock()
		for _, r := range w.list {
			sum += of(r)
		}
		w.mu.Unlock()
	}
	return sum
}

func held(workers ...*fakeWorker) int { return sumRooms(workers, func(*fakeRoom) int { return 1 }) }

func byRooms(a, b *fakeWorker) int { return held(a) - held(b) }

func pending(workers ...*fakeWorker) int {
	return sumRooms(workers, func(r *fakeRoom) int { return len(r.pending) })
}

// keepChanging makes each worker change a room every 2 ms, until the returned function is called.
func keepChanging(ctx context.Context, workers ...*fakeWorker) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var changing sync.WaitGroup
	changing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			for _, w := range workers {
				w.change(time.Now())
			}
		}
	})
	return func() {
		cancel()
		changing.Wait()
	}
}
