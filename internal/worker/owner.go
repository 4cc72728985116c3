package worker

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	tickInterval = time.Second
	// Ticks fall on multiples of tickGrid, so that many rooms share one wake-up.
	tickGrid = tickInterval / 8
	// busyTickInterval serves an owner that is busy.
	busyTickInterval = 50 * time.Millisecond
	// settleTime is how long a handoff keeps it so.
	settleTime = 5 * time.Second
)

// phase is where an owner is in its life. It only moves forward.
type phase int

const (
	// starting: loading the log, or waiting for a handoff state. Sessions wait.
	starting phase = iota
	running
	// replaced: a drain has claimed the room. Media flows until the handoff state is asked for.
	replaced
	// relaying: the handoff state is given, and only datagrams pass through.
	relaying
	// releasing: the room has stopped, and the store has yet to confirm that.
	releasing
	stopped
)

// owner runs one room under one epoch. Only name, epoch, shard, revoked, ended,
// clock, post and postBrief may be used from other goroutines.
type owner struct {
	worker  *worker
	name    string
	epoch   uint64
	shard   int
	revoked atomic.Bool
	// ended says that the log has no meeting in progress.
	ended atomic.Bool
	// offset takes the worker's clock to the room's.
	offset time.Duration
	inbox  *actor.Mailbox[func()]
	// turn is held by whichever goroutine is acting as the owner.
	turn sync.Mutex
	log  *slog.Logger

	phase    phase
	since    time.Duration // When the phase began.
	due      time.Duration
	ticked   time.Duration
	released clusterpb.Release_Reason
	// awake is how long the owner has run with a store quorum, and occupied what
	// that was when the room last had anybody in it.
	awake, occupied time.Duration
	// storeSeen is the last tick with a store quorum.
	storeSeen time.Duration

	// state runs ahead, through every entry proposed. people follows the commits.
	state   *room.State
	journal *journal
	history history
	// resending is set while the uncommitted entries wait for their turn to be sent again.
	resending bool
	budget    budget
	people    map[uint32]*person
	counted   headcount
	// wanted is when somebody first asked for the name of a meeting that has ended, or 0.
	wanted time.Duration

	sessions map[*session]bool
	held     []heldSession
	audience audience
	catchUp  catchUp
	// talkers is nil until this owner has listened for long enough to know them.
	talkers *signalpb.Talkers

	media    *plane.Room
	demands  map[uint32]*demand
	handoff  handoff
	webhooks webhooks

	// fleetVersion is the version to open the room with, if it is new.
	fleetVersion uint32
}

// newOwner takes a nil preparation unless the Assign continues one.
func newOwner(w *worker, assign *clusterpb.Assign, prepared *preparation) *owner {
	name, epoch := assign.Log.Room, assign.Log.Claim.Epoch
	// The Assign may have waited out a stall. A clock that late would take timestamps back.
	now := max(time.Duration(assign.TimeUs)*time.Microsecond, w.store.Time(w.store.For(name)))
	o := &owner{
		worker: w, name: name, epoch: epoch, shard: w.store.For(name), fleetVersion: assign.Version,
		offset: now - w.now(),
		inbox:  actor.NewMailbox[func()](), log: slog.With("room", name, "epoch", epoch),
		people: map[uint32]*person{}, sessions: map[*session]bool{}, demands: map[uint32]*demand{},
	}
	o.media = w.plane.NewRoom(plane.RoomConfig{
		Owner: o, Epoch: epoch, Offset: o.offset, Log: o.log, Settings: func() *logpb.Settings { return o.state.Settings() },
	})
	o.since, o.ticked, o.storeSeen = o.clock(), o.clock(), o.clock()
	o.post(func() {
		if err := o.load(assign.Log, prepared); errors.Is(err, room.ErrEpochUsed) {
			o.release(clusterpb.Release_REASON_RECLAIM)
		} else if err != nil {
			o.fail(err)
		}
	})
	return o
}

// clock is the room's time. It comes from the store, so owners agree on it.
func (o *owner) clock() time.Duration { return o.worker.now() + o.offset }

func (o *owner) post(task func()) { o.inbox.Post(task) }

func (o *owner) storeUp() bool { return o.worker.store.Available(o.shard) }

func (o *owner) forwarding() bool { return o.phase == running || o.phase == replaced }

func (o *owner) enter(p phase) {
	o.phase, o.since = p, o.clock()
	o.due = min(o.due, o.since+busyTickInterval)
}

func (o *owner) fail(err error) {
	o.log.Error("room failed", "error", err)
	roomFailures.Inc()
	o.release(clusterpb.Release_REASON_PANICKED)
}

func (o *owner) tick() {
	now := o.clock()
	if o.storeUp() {
		// A long step is a stall, in which nobody could have come back.
		o.awake += min(now-o.ticked, 2*tickInterval)
		o.storeSeen = now
	}
	o.ticked, o.due = now, now+tickInterval-o.worker.now()%tickGrid
	for i := range o.catchUp {
		o.advance(&o.catchUp[i])
	}
	if o.busy(now) {
		o.due = now + busyTickInterval
	}
	o.tickHandoff(now)
	switch o.phase {
	case running:
		if o.storeUp() {
			o.checkPresence(now)
			o.noteWebhooks()
			o.endIfEmpty()
			o.retire()
		}
		o.settleTalkers(now)
		o.lowerDemands(now)
	case releasing:
		o.due = now + tickInterval/4
		o.resend()
	default:
	}
	o.count(now)
}

// busy reports that the owner needs frequent ticks: for a handoff, a sweep, or the next meeting's sake.
func (o *owner) busy(now time.Duration) bool {
	handingOff := o.phase != running || o.handoff.previous != nil
	return o.phase == starting || handingOff && now-o.since < settleTime || o.catchUp.busy() || o.wanted != 0
}

// resend repeats what a new leader may not have heard.
func (o *owner) resend() {
	switch o.phase {
	case running:
		o.journal.Rewind()
		o.awaitResend()
	case releasing:
		o.worker.store.Send(o.shard, release(o.name, o.epoch, o.released))
	default:
	}
}

// revokeInEra is revoke for news from the store, which may have begun a new era since this epoch.
func (o *owner) revokeInEra(claim *logpb.Claim, era uint32) {
	// If the store kept the log, the successor logs the end.
	newEra := max(era, room.Epoch(claim.GetEpoch()).Era()) > room.Epoch(o.epoch).Era()
	if newEra && (claim == nil || claim.Cause == logpb.Claim_CAUSE_CREATED) && o.phase < relaying {
		o.webhooks.announceReset()
	}
	o.revoke(claim)
}

// revoke takes the news that the room has a newer claim, or none.
func (o *owner) revoke(claim *logpb.Claim) {
	drained := claim.GetCause() == logpb.Claim_CAUSE_DRAINED && room.Before(claim) == room.Epoch(o.epoch)
	switch {
	case o.phase == relaying || o.phase == stopped || drained && o.phase == replaced:
	case drained && o.phase == running:
		o.enter(replaced)
	default:
		if claim != nil {
			o.log.Info("room lost", "to", claim.GetOwner().GetName(), "cause", causeName(claim.Cause))
		}
		o.stop()
	}
}

// release stops the room and gives its epoch back.
func (o *owner) release(reason clusterpb.Release_Reason) {
	if o.phase >= releasing {
		return
	}
	if o.revoked.Load() || o.phase > running {
		o.stop()
		return
	}
	o.released = reason
	o.enter(releasing)
	o.resend()
	o.close()
}

func (o *owner) stop() {
	o.enter(stopped)
	o.worker.forget(o)
	o.close()
}

// close lets go of the sessions and the media. Clients are sent nothing that
// would end their transport, as the next owner continues it.
func (o *owner) close() {
	o.media.Close()
	o.held = nil
	o.handoff.close()
	o.stopWebhooks()
	o.detachAll()
	o.count(o.clock())
}
