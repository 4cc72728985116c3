package owner

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomclock"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// TickInterval is how often an idle owner looks at its timeouts.
	TickInterval = time.Second
	// Ticks fall on multiples of tickGrid, so that many rooms share one wake-up.
	tickGrid = TickInterval / 8
	// firstTick is late enough to stay out of a takeover's way.
	firstTick = 500*time.Millisecond + tickGrid
	// busyTickInterval serves a handoff, or a feed that is catching up.
	busyTickInterval = 50 * time.Millisecond

	// stageLength is how long an owner stays with one kind of work before it turns to the next.
	stageLength = 5 * time.Millisecond

	// CutOffTimeout outlasts the store's wait before it moves the rooms of
	// workers that it alone has lost.
	CutOffTimeout = 6 * time.Second
)

// Phase is where an owner is between its claim and its end. It only moves forward.
type Phase int

const (
	// Starting means that it is loading the log, or waiting for a handoff state. Sessions wait.
	Starting Phase = iota
	// Running means that the owner serves sessions, and commits changes.
	Running
	// Replaced means that a drain has claimed the room. Media flows until the handoff state is asked for.
	Replaced
	// Relaying means that the handoff state is given, and only datagrams pass through.
	Relaying
	// Releasing means that the room has stopped, and the store has yet to confirm that.
	Releasing
	// Stopped means that the worker has forgotten the owner.
	Stopped
)

// ownership is what all parts of an owner share: which room and epoch this is, its phase, and its clocks.
type ownership struct {
	// Any goroutine may use these, and the methods that need no others.
	host      *Host
	name      string
	shard     int
	epoch     uint64
	claim     *logpb.Claim
	log       *slog.Logger
	inbox     *actor.Mailbox[func()]
	roomClock roomclock.Clock
	revoked   atomic.Bool
	// turns counts the owner's steps.
	turns atomic.Uint64

	// state runs ahead of the commits, through every entry proposed. It is nil until the log has loaded.
	state *room.State
	phase Phase
	// serving is set once the room's failed owners are no longer needed.
	serving bool
	// since is when the phase began, ticked the last tick and due the next.
	since, ticked, due time.Duration
	// awake is how long the owner has run with a store quorum. Timeouts for people are on this clock.
	awake time.Duration
	// cutOffSince is since when gateways have vouched for a store that this worker has lost, or 0.
	cutOffSince time.Duration
	// stageEnds is when the work in hand must give way.
	stageEnds time.Duration
}

func newOwnership(host *Host, shard int, assign *clusterpb.Assign) *ownership {
	name, claim := assign.Log.Room, assign.Log.Claim
	// The Assign may have waited out a stall. A clock that late would take timestamps back.
	now := max(
		time.Duration(assign.TimeUs)*time.Microsecond,
		host.Store.Time(shard), //mutant:store-time
	)
	o := &ownership{
		host: host, name: name, shard: shard, epoch: claim.Epoch, claim: claim,
		log: slog.With("room", name, "epoch", claim.Epoch), inbox: actor.NewMailbox[func()](),
		since: now, ticked: now, due: now + firstTick - host.Now()%tickGrid,
	}
	o.roomClock.Start(host.Now(), now) //mutant:clock-offset
	return o
}

// clock is the room's time. It comes from the store, so owners agree on it.
func (o *ownership) clock() time.Duration { return o.roomClock.At(o.host.Now()) }

func (o *ownership) Post(task func()) { o.inbox.Post(task) }

func (o *ownership) beginStage() { o.stageEnds = o.clock() + stageLength }

func (o *ownership) stageOver() bool { return o.clock() >= o.stageEnds }

func (o *ownership) storeUp() bool { return o.host.Store.Available(o.shard) }

func (o *ownership) toStore(m *clusterpb.ToStore) { o.host.Store.Send(o.shard, m) }

func (o *ownership) forwarding() bool { return o.phase == Running || o.phase == Replaced }

func (o *ownership) enter(p Phase) {
	o.phase, o.since = p, o.clock()
	if p != Running {
		o.tickWithin(busyTickInterval)
	}
}

func (o *ownership) tickWithin(wait time.Duration) { o.due = min(o.due, o.clock()+wait) }

// startTick moves the clocks on, and returns the time.
func (o *ownership) startTick() time.Duration {
	o.roomClock.Steer(o.host.Now(), o.host.Store.Time(o.shard)) //mutant:steer-clock
	now := o.clock()
	if o.storeUp() { //mutant:timeouts-stop
		// A long step is a stall, in which nobody could have come back.
		o.awake += min(now-o.ticked, 2*TickInterval)
		o.cutOffSince = 0
	}
	o.ticked, o.due = now, now+TickInterval-o.host.Now()%tickGrid
	return now
}

// expectsStore reports whether a change is likely to commit soon. If a gateway
// vouches for a store that this worker has lost, then either the link comes
// back, or the room moves and the change is repeated to its next owner.
// The time in which gateways had lost the store too does not count against that.
func (o *ownership) expectsStore(storeHint bool) bool {
	if up := o.storeUp(); up || !storeHint {
		o.cutOffSince = 0
		return up
	}
	o.cutOffSince = cmp.Or(o.cutOffSince, o.clock())
	return o.clock()-o.cutOffSince < CutOffTimeout
}

// outage counts a change that could not commit soon, and says why.
func (o *ownership) outage(storeHint bool) *signalpb.Error {
	switch {
	case o.storeUp():
		return unavailable(refusedBacklog, "the room has too many changes waiting for the store")
	case storeHint:
		return unavailable(refusedCutOff, "the room's worker cannot reach the store")
	}
	return unavailable(refusedNoQuorum, "the store has no quorum")
}

// forClient wraps a message for a gateway to pass on.
func (o *ownership) forClient(m *signalpb.ServerMessage) *clusterpb.FromWorker {
	m.Epoch = o.epoch
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Message{Message: m}}
}
