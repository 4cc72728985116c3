package worker

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/liveness"
	"github.com/lanternwork/lantern/internal/memory"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// HeartbeatInterval is how often a worker makes a heartbeat, and calls Expire, ReadMeters and AdmitJoins.
	HeartbeatInterval = health.HeartbeatEvery
	// calmInterval takes its place in a worker that others watch, that has under fewPeople and no media, and that nothing has stirred for calmAfter.
	calmInterval, calmAfter, fewPeople = health.WatchedHeartbeatEvery / 2, 2 * time.Second, 20
	// A stopping worker waits this long with no rooms, for any that the store
	// gave it before it heard.
	stopLinger = 200 * time.Millisecond
	// It waits only this long for the logs of ended meetings to be moved, and to be replaced as a standby, since no call depends on that.
	endedLinger = 2 * time.Second
	// Nor does any depend on rooms that nobody has used for this long, and there may
	// be no store or worker left to move them. They are claimed later, as after a crash.
	unusedLinger = 10 * time.Second
)

// heart sends a worker's heartbeats, and decides when it is ready and when it has drained.
type heart struct {
	worker                  *Worker
	capacity, heavyCapacity uint32
	agent                   *liveness.Agent
	load                    loadMeter
	// pinged has a value if the store wants a heartbeat at once, and stirred if a room, a join or a new leader has come.
	pinged, stirred chan struct{}
	// These are when the worker last had any, or was not stopping.
	hadCalls, hadMeetings, hadRooms time.Duration
	// killedAt is 0 unless the worker is stopping, and has a deadline.
	killedAt atomic.Int64
	progress ops.Progress
}

// run beats until the worker has drained.
func (h *heart) run(stores *shards.Set) {
	w := h.worker
	var sent *clusterpb.Heartbeat
	var due, stirred time.Duration
	every, memoryLimit := HeartbeatInterval, float64(memory.Limit())
	for timer := time.NewTimer(every); ; timer.Reset(actor.UntilNext(every)) {
		var stirs <-chan struct{}
		if every == calmInterval {
			stirs = h.stirred
		}
		select {
		case <-timer.C:
		case <-stirs:
			stirred, every = w.Now(), HeartbeatInterval
			continue
		case <-h.pinged:
			due, every = 0, HeartbeatInterval
		}
		beat, drained := w.NextHeartbeat()
		if drained {
			return
		}
		h.measure(beat)
		w.Memory.Note(float64(memory.Live()) / memoryLimit)
		w.Expire()
		streaming := w.ReadMeters()
		observeLoad(beat)
		if w.Plane.Progressing() {
			h.progress.Mark()
			if w.Now() >= due || urgent(sent, beat) {
				sent, due = beat, w.Now()+actor.UntilNext(health.WatchedHeartbeatEvery)-HeartbeatInterval/2
				stores.Broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: beat}})
			}
		}
		for range every / HeartbeatInterval {
			w.AdmitJoins(beat.Load)
		}
		h.load.report(w)
		select {
		case <-h.stirred:
			stirred = w.Now()
		default:
		}
		every = HeartbeatInterval
		if w.Now()-stirred > calmAfter && !streaming && h.calm(beat) {
			every, h.hadRooms = calmInterval, w.Now()+calmInterval // The store hears of a stop only then.
		}
	}
}

func (h *heart) calm(beat *clusterpb.Heartbeat) bool {
	return beat.Observers > 0 && !beat.Stopping && !beat.NeverLinked && beat.Participants < fewPeople && h.worker.JoinsWaiting() == 0
}

// measure adds what comes from the machine and the network.
func (h *heart) measure(beat *clusterpb.Heartbeat) {
	load, steadiness := h.worker.Plane.Load(), h.agent.Steadiness()
	beat.Participants, beat.Load = uint32(load.People), h.load.read(time.Now(), load)
	beat.TimeoutMs, beat.Stutters, beat.Stolen = uint32(steadiness.Timeout.Milliseconds()), steadiness.Stutters, steadiness.Stolen
	beat.StallMs, beat.Observers = uint32(steadiness.Longest.Milliseconds()), uint32(len(h.agent.Observers()))
	beat.NeverLinked, beat.DrainedIn = !h.worker.keepalives.linked.Load(), h.worker.Shards.DrainedIn()
	beat.Shards, beat.ShortOfMemory = uint32(h.worker.Store.Count()), h.worker.Memory.Short()
	beat.NoticeOverdue = h.worker.Webhooks != nil && h.worker.Webhooks.NoticeOverdue()
}

// urgent reports whether a heartbeat must go now. While other workers watch this one, most can be skipped.
func urgent(last, beat *clusterpb.Heartbeat) bool {
	return beat.Observers == 0 || beat.Observers != last.GetObservers() ||
		beat.Stopping != last.GetStopping() || beat.Impaired != last.GetImpaired() || beat.Suffering != last.GetSuffering() ||
		beat.Stutters != last.GetStutters() || beat.NeverLinked != last.GetNeverLinked() || beat.TimeoutMs > last.GetTimeoutMs()
}

// fromStore takes the store's messages about liveness, and passes the others on.
func (h *heart) fromStore(shard int, m *clusterpb.FromStore) {
	switch {
	case m.GetPing() != nil:
		actor.Signal(h.pinged)
	case m.GetWatch() == nil && m.GetFull() == nil:
		h.worker.FromStore(shard, m)
	// One opinion is steadier than several.
	case m.GetWatch() != nil && shard == h.worker.Store.Home():
		h.agent.Watch(m.GetWatch())
	case m.GetFull() != nil && h.firstAvailable(shard):
		h.worker.LimitJoins(m.GetFull())
	}
}

// LimitJoins takes the store's word that the fleet is full, or that joins must come slowly until it knows.
func (w *Worker) LimitJoins(full *clusterpb.Full) {
	valid := time.Duration(full.GetValidMs()) * time.Millisecond
	if full.GetWait() {
		w.joins.throttle(float64(full.GetJoinsPerSecond()), valid)
		return
	}
	w.fullUntil.Store(int64(w.Now() + valid))
	w.joins.throttle(0, 0) // Those who wait are due their refusal.
}

// firstAvailable reports that no shard is available from the worker's home up to this one.
func (h *heart) firstAvailable(shard int) bool {
	store := h.worker.Store
	for step := range store.Count() {
		earlier := (store.Home() + step) % store.Count()
		if earlier == shard {
			break
		}
		if store.Available(earlier) {
			return false
		}
	}
	return true
}

// NextHeartbeat returns a heartbeat without the machine's measurements, and whether a stopping worker may now exit.
func (w *Worker) NextHeartbeat() (beat *clusterpb.Heartbeat, drained bool) {
	h, now := &w.heart, w.Now()
	beat = &clusterpb.Heartbeat{Stopping: w.Stopping.Load(), Rooms: uint32(w.Rooms()), Capacity: h.capacity, HeavyCapacity: h.heavyCapacity}
	beat.Impaired, beat.Suffering, beat.Choked = w.Plane.Impaired(), w.Plane.Suffering(), w.Plane.Choked()
	if at := time.Duration(h.killedAt.Load()); at != 0 {
		beat.StopWithinMs = uint32(max((at - now).Milliseconds(), 1))
	}
	// People on a detour leave it once another first standby has been named.
	busy := !beat.Stopping || beat.Rooms > 0 || w.Plane.CarriesDetours()
	if busy || w.standsByForAny() {
		h.hadRooms = now
	}
	w.Census.Report(beat)
	if busy {
		h.hadMeetings = now
	}
	h.hadCalls = max(h.hadCalls, w.Census.LastInUse())
	if !beat.Stopping {
		h.hadCalls = now
	}
	if beat.Stopping && w.guardsLastCopies() { //mutant:guard-last-copies
		h.hadCalls, h.hadMeetings = now, now
	}
	return beat, now-h.hadRooms > stopLinger || now-h.hadMeetings > endedLinger || now-h.hadCalls > unusedLinger
}

// ready says why the worker should not be counted on, or returns nil.
func (h *heart) ready(stores *shards.Set) error {
	if h.worker.Stopping.Load() {
		return errors.New("the worker is stopping")
	}
	if err := stores.Refusal(); err != nil {
		return err
	}
	for shard := range stores.Own().All() {
		if !stores.Available(shard) {
			return fmt.Errorf("store shard %d is unavailable: %v", shard, stores.Health(shard))
		}
		if !h.worker.Shards.Heard(shard) {
			return fmt.Errorf("store shard %d has yet to say whether this worker may have rooms", shard)
		}
	}
	return cmp.Or(h.progress.Check("a forwarding loop"), h.worker.Census.Reachable(), h.worker.Shards.Check(stores.Home()))
}
