// Package worker is the role that owns rooms and forwards their media.
//
// Each room has an owner, on its own goroutine, which runs the room's log and sessions.
// Its media is forwarded by package plane, which is told only of what has committed.
package worker

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// attachPatience is how long an Attach waits for the Assign that it outran.
	attachPatience = time.Second
	epochMemory    = time.Hour
	// ownerPatience is long, since a stuck owner stops one room's changes, and an exit costs every room a handoff.
	ownerPatience = 20 * time.Second
)

// store is the worker's side of shards.Set.
type store interface {
	Count() int
	For(room string) int
	Send(shard int, m *clusterpb.ToStore)
	Available(shard int) bool
	Time(shard int) time.Duration
	History(shard int) uint64
	Version(shard int) uint32
	Upgraded(shard int) bool
}

// conn is the sending side of a link.
type conn interface {
	Send(m proto.Message)
	Close()
}

// worker routes what the store and the gateways say to the rooms' owners.
type worker struct {
	id             uint64
	name           string
	store          store
	keys           room.Sealer
	fingerprint    []byte
	plane          *plane.Plane
	admissionQueue *admissionQueue
	webhooks       *webhook.Sender
	// takeovers has a value if a room has come from another worker since it was last received from.
	takeovers    chan struct{}
	smallPrecopy int
	census       census
	reopening    reopening
	// stopping is set once the worker has been told to stop.
	stopping atomic.Bool

	// now is monotonic. It and the next five are all that an owner knows of the
	// world, so that tests can run owners in virtual time.
	now func() time.Duration
	// wall is the clock that tokens are dated by.
	wall func() time.Time
	// launch starts calling the owner's step.
	launch func(*owner)
	// background runs a task that loads a room, when it is its turn.
	background func(task func())
	// dialWorker connects a link to another worker, in the background.
	dialWorker func(l *handoffLink)
	// viaGateway asks some gateway, not always the same, to pass evictions on.
	viaGateway func(*clusterpb.Evictions)

	handoffLinks handoffLinks
	precopies    precopyQueue
	evictions    evictions
	keepalives   keepalives
	// resends has a queue for each shard.
	resends [shardlist.MaxShards]resendQueue

	mu     sync.Mutex
	owners map[string][]*owner // An older epoch may linger, to relay.
	// started has the newest epoch that was run here. Running one twice
	// would use its index blocks twice.
	started map[string]uint64
	// ended lists the owners that have stopped, oldest first. The store has
	// revoked each and will not assign it again, so started need not keep it for ever.
	ended        []endedEpoch
	early        map[string][]earlySessions
	preparations map[string]*preparation
	// turnsDue is when oldestTurn is next brought up to date.
	turnsDue   time.Duration
	oldestTurn atomic.Int64
}

type endedEpoch struct {
	room  string
	epoch uint64
	at    time.Duration
}

// earlySessions came together, and wait for their epoch.
type earlySessions struct {
	sessions []*session
	since    time.Duration
}

// sync tells a shard's new leader what runs here.
func (w *worker) sync(shard int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	sync := &clusterpb.Sync{}
	var held []*owner
	for _, name := range slices.Sorted(maps.Keys(w.owners)) {
		owners := w.owners[name]
		if o := owners[len(owners)-1]; w.store.For(name) == shard && !o.revoked.Load() {
			sync.Holdings = append(sync.Holdings, &clusterpb.Holding{Room: o.name, Epoch: o.epoch, Position: o.acked.Load()})
			held = append(held, o)
		}
	}
	w.store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: sync}})
	for _, o := range held {
		o.post(o.resend)
		o.post(o.vouch)
	}
}

// relist takes a newer list of shards. A room that still runs here from before it is revoked by the shard that now has its name.
func (w *worker) relist(replaced []int) {
	w.census.standings.forget(replaced)
	w.mu.Lock()
	count := w.store.Count()
	w.mu.Unlock()
	for shard := range count {
		w.sync(shard)
	}
}

func (w *worker) fromStore(shard int, m *clusterpb.FromStore) {
	switch kind := m.Kind.(type) {
	case *clusterpb.FromStore_Assign:
		if !w.assign(kind.Assign) {
			reload := &clusterpb.Reload{Room: kind.Assign.Log.Room, Epoch: kind.Assign.Log.Claim.Epoch}
			w.store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Reload{Reload: reload}})
		}
	case *clusterpb.FromStore_Standing:
		// The shard may have forgotten rooms whose owners are gone too, and then nobody knows their names.
		if w.census.standings.note(shard, kind.Standing) && w.webhooks != nil {
			w.webhooks.AnnounceLoss()
		}
	case *clusterpb.FromStore_Failed:
		w.predecessorFailed(kind.Failed)
	case *clusterpb.FromStore_History:
		if o := w.owner(kind.History.Room, kind.History.Epoch); o != nil {
			o.post(func() { o.takeHistory(kind.History) })
		}
	case *clusterpb.FromStore_Prepare:
		w.prepare(shard, kind.Prepare)
	case *clusterpb.FromStore_Revoke:
		if o := w.owner(kind.Revoke.Room, kind.Revoke.Epoch); o != nil {
			o.revoked.Store(true)
			o.post(func() { o.revoke(kind.Revoke) })
		}
	case *clusterpb.FromStore_Acks:
		w.resends[shard].advance(true, w.now())
		for _, ack := range kind.Acks.Acks {
			if o := w.owner(ack.Room, ack.Epoch); o != nil {
				o.acked.Store(max(o.acked.Load(), ack.Position))
				o.postBrief(func() { o.committed(ack.Position) })
			}
		}
	}
}

// assign reports false if the Assign continues a preparation that the worker does not have.
func (w *worker) assign(assign *clusterpb.Assign) bool {
	name, claim := assign.Log.GetRoom(), assign.Log.GetClaim()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ownerLocked(name, claim.GetEpoch()) != nil {
		return true
	}
	if claim.GetEpoch() <= w.started[name] { //mutant:epoch-once
		slog.Warn("refusing to run an epoch again", "room", name, "epoch", claim.GetEpoch())
		w.store.Send(w.store.For(name), release(name, claim.GetEpoch(), clusterpb.Release_REASON_RECLAIM))
		return true
	}
	prepared := w.takePreparation(assign)
	if assign.Prepared != 0 && prepared == nil {
		return false
	}
	for _, older := range w.owners[name] {
		older.post(func() { older.revoke(&clusterpb.Revoke{Claim: claim}) })
	}
	if claim.GetPrevious() != nil {
		actor.Signal(w.takeovers)
	}
	o := newOwner(w, assign, prepared)
	w.started[name] = o.epoch
	w.owners[name] = append(w.owners[name], o)
	w.dropEarly(name, func(early earlySessions) bool {
		theirs := early.sessions[0].epoch == o.epoch
		if theirs {
			o.take(early.sessions)
		}
		return theirs
	})
	w.launch(o)
	return true
}

func release(room string, epoch uint64, reason clusterpb.Release_Reason) *clusterpb.ToStore {
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{Room: room, Epoch: epoch, Reason: reason}}}
}

func (w *worker) owner(room string, epoch uint64) *owner {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ownerLocked(room, epoch)
}

func (w *worker) ownerLocked(room string, epoch uint64) *owner {
	for _, o := range w.owners[room] {
		if o.epoch == epoch {
			return o
		}
	}
	return nil
}

func (w *worker) forget(o *owner) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ended = append(w.ended, endedEpoch{o.name, o.epoch, w.now()})
	if w.owners[o.name] = slice.Without(w.owners[o.name], o); len(w.owners[o.name]) == 0 {
		delete(w.owners, o.name)
	}
}

func (w *worker) rooms() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.owners)
}

// route hands new sessions of one room and epoch to its owner, now or when it starts.
func (w *worker) route(sessions []*session) {
	room, epoch := sessions[0].room, sessions[0].epoch
	w.mu.Lock()
	defer w.mu.Unlock()
	switch o := w.ownerLocked(room, epoch); {
	case o != nil:
		o.take(sessions)
	case epoch <= w.started[room]:
		detach(sessions, nil)
	default:
		w.early[room] = append(w.early[room], earlySessions{sessions, w.now()})
	}
}

// take gives an owner new sessions. The caller holds the worker's lock, so the owner
// has not been forgotten, and will look at its mailbox once more.
func (o *owner) take(sessions []*session) {
	for _, s := range sessions {
		s.owner.Store(o)
	}
	o.post(func() { o.reception.accept(sessions) })
}

// predecessorFailed keeps the rooms that are being drained from a failed worker from waiting for it.
func (w *worker) predecessorFailed(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, owners := range w.owners {
		for _, o := range owners {
			if o.claim.Cause == logpb.Claim_CAUSE_DRAINED && o.claim.Previous.GetId() == id {
				o.post(o.predecessor.gone)
			}
		}
	}
}

// checkTurns shows the watchdog when the oldest of the owners' turns began.
func (w *worker) checkTurns() {
	var oldest int64
	for _, owners := range w.owners {
		for _, o := range owners {
			if began := o.turnBegan.Load(); began != 0 && (oldest == 0 || began < oldest) {
				oldest = began
			}
		}
	}
	w.oldestTurn.Store(oldest)
}

// expire turns away the sessions whose epoch did not come, and forgets what else has waited too long.
func (w *worker) expire() {
	w.handoffLinks.closeIdle()
	w.evictions.tick()
	for shard := range w.store.Count() {
		w.resends[shard].advance(false, w.now())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	if now >= w.turnsDue {
		w.turnsDue = now + tickInterval
		w.checkTurns()
	}
	maps.DeleteFunc(w.preparations, func(_ string, p *preparation) bool { return now-p.at > preparationLife })
	for ; len(w.ended) > 0 && now-w.ended[0].at > epochMemory; w.ended = w.ended[1:] {
		if old := w.ended[0]; w.started[old.room] == old.epoch {
			delete(w.started, old.room)
		}
	}
	for _, room := range slices.Sorted(maps.Keys(w.early)) {
		w.dropEarly(room, func(early earlySessions) bool {
			late := now-early.since > attachPatience
			if late {
				detachWith(early.sessions, &clusterpb.Detach{Unassigned: true})
			}
			return late
		})
	}
}

func (w *worker) dropEarly(room string, drop func(earlySessions) bool) {
	if w.early[room] = slices.DeleteFunc(w.early[room], drop); len(w.early[room]) == 0 {
		delete(w.early, room)
	}
}
