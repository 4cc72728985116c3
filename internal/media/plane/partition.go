package plane

import (
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	checkpointInterval = 500 * time.Millisecond
	// overdueInterval spaces the checkpoints that come in between.
	overdueInterval = 30 * time.Millisecond
	// switchTime lets slots get to a lower layer's keyframe before their own layer is stopped.
	switchTime = 1250 * time.Millisecond
)

// partition is a part of a room: some of its peers, and a forwarder that knows all of its tracks.
// It is its owner's until it starts, and from then on belongs to the loop that is giving it a turn.
type partition struct {
	// Any goroutine may use these. weight is its claim on the loops, overdue how many more shares its
	// late video earns it, steps how much it is to shed, and tickDue when it needs a turn if nothing comes for it.
	inbox                  inbox
	weight, overdue, steps atomic.Int32
	// recovering says that a crash has just brought it, and unfinished that its last turn left video unsent.
	recovering, unfinished atomic.Bool
	tickDue                instant

	// These do not change once it has started.
	RoomConfig
	plane  *Plane
	totals *roomTotals
	// handle is the owner's, and is only named in events.
	handle *placement
	// arrived is when its room came to this worker. inherited says that the meeting
	// began on another, and crashed that it was not handed over.
	arrived            time.Duration
	inherited, crashed bool
	burden             *burden

	// loop is giving it a turn, which has taken input and commands from the inbox.
	loop     *Loop
	input    *input
	commands []command
	// checkpointedAfter is what stall was at the last checkpoint.
	checkpointedAfter time.Duration
	// clock is the worker's, stall the end of the last one that it has dealt with, and ticked the last tick.
	clock, stall, ticked time.Duration
	// roomTime is the room's clock at that time.
	roomTime time.Duration
	// traffic is what totals has yet to be told of.
	traffic Traffic
	gauge   gauge

	media *forward.Room
	peers map[uint32]*peer
	byID  map[ice.ID]*peer
	// siblings are the room's other partitions, and shared what they have yet to be sent.
	siblings []sibling
	shared   *sharedPackets
	// first marks the partition whose choice of talkers is announced.
	first bool

	// checking are the peers that await the answer to a check, and checksDue when the first is to be repeated.
	checking  []*peer
	checksDue time.Duration
	takeover  Takeover
	// unnominated are the peers that wait for a takeover's first flight, and unprobed those that wait for its probes.
	unnominated []*peer
	unprobed    []heldProbes

	departuresDue, checkpointDue, overdueDue, statsDue time.Duration
	// checkpointOwed says that a regular checkpoint has yet to be made.
	checkpointOwed bool
	checkpointing  atomic.Bool
	// layers is how many of each track's it has a use for, and layersNeeded when it last had for all of those.
	layers       atomic.Int32
	layersNeeded time.Duration

	// cut says that a drain has stopped the room: what clients send is relayed.
	running, cut, closed bool
	pathSwitch           []*peer
	toPrevious, toNext   relayQueue
}

func newPartition(r *Room, at *placement) *partition {
	now := r.plane.now()
	part := &partition{
		RoomConfig: r.config, plane: r.plane, totals: &r.totals, handle: at, arrived: now, clock: now, roomTime: r.config.Clock.At(now),
		burden: &burden{}, checksDue: never, peers: map[uint32]*peer{}, byID: map[ice.ID]*peer{},
	}
	part.media = forward.NewRoom(part, r.config.Settings(), r.config.Epoch, part.now())
	part.layers.Store(media.MaxLayers)
	// The owner has the first turn. Siblings that start before this one may post to it meanwhile.
	part.inbox.scheduled = true //mutant:owners-turn
	return part
}

func (part *partition) now() time.Duration { return part.roomTime }

// start is the last that the owner does with the partition itself.
func (part *partition) start() {
	p := part.plane
	now := p.now()
	part.running, part.stall, part.gauge.surveyed = true, p.stalls.ended.get(), now
	part.media.LimitFlush(minPackets)
	part.weigh()
	p.pace.hear(now)
	if part.inherited && part.first {
		p.pace.eagerUntil.set(now + eagerSpan)
	}
	p.timers.add(part)
	p.stalls.arm(now)
	p.queue.admit(now, part)
	p.wake()
	if part.inherited {
		p.recruit() // The loops that poll may be resting, and a takeover has work for all.
	}
}

// close runs none of the forwarder's code, as that may be what panicked.
func (part *partition) close() {
	if part.closed {
		return
	}
	part.closed = true
	for _, p := range part.peers {
		p.close()
	}
	part.tickDue.set(never)
	part.plane.timers.count.Add(-1)
}

// tick does the partition's timed work.
func (part *partition) tick() {
	part.repeatChecks()
	part.survey()
	if part.cut {
		return
	}
	now := part.now()
	part.releaseProbes()
	part.shed(max(int(part.steps.Load()), part.plane.impairment.steps(part.clock)))
	part.media.SetSwamped(part.swamped())
	part.media.Service(now)
	if now >= part.departuresDue && !part.media.Quiet(now) {
		part.departuresDue = max(part.departuresDue, now-forward.DepartureInterval/2) + forward.DepartureInterval
		part.media.NoticeDepartures(!part.Owner.StoreUp(), now)
		part.warnUnheard(now)
	}
	if now >= part.checkpointDue {
		part.checkpointDue, part.checkpointOwed = now+checkpointInterval, true
		part.report(now)
		part.leadTalkers()
	}
	if part.checkpointOwed && part.mayCheckpoint() {
		part.checkpointOwed = false
		part.propose(part.checkpoint(now))
	}
	if now >= part.overdueDue && part.media.TakeOverdue() {
		part.overdueDue = now + overdueInterval
		for m := range part.media.Members() {
			part.peers[m.ID()].announceSequence()
		}
		if part.mayCheckpoint() {
			part.propose(part.media.OverdueCheckpoint(now))
		}
	}
}

// report tells the owner, and the metrics, what has changed.
func (part *partition) report(now time.Duration) {
	observeMedia(part.media.TakeCounts())
	if now >= part.statsDue {
		part.statsDue = now + StatsInterval - checkpointInterval/2
		part.reportStats()
	}
	for m := range part.media.Members() {
		p := part.peers[m.ID()]
		p.announceSequence()
		p.announcePaused()
		if m.NeedsKeys(now) {
			part.Owner.Notify(NeedsKeys{p.handle})
		}
	}
}

func (part *partition) mayCheckpoint() bool {
	return !part.checkpointing.Load() && part.Owner.StoreUp()
}

func (part *partition) propose(checkpoint *logpb.Checkpoint) {
	if checkpoint != nil {
		part.checkpointing.Store(true)
		part.checkpointedAfter = part.stall
		part.Owner.Notify(Checkpoint{checkpoint, part.handle})
	}
}

func (part *partition) commit(checkpoint *logpb.Checkpoint) {
	part.checkpointing.Store(false)
	for _, progress := range checkpoint.Progress {
		if p := part.peers[progress.Participant]; p != nil && p.member != nil {
			p.member.Commit(progress)
		}
	}
	part.reinstate()
}

// due returns when the partition next needs a tick, unless something comes for it first.
func (part *partition) due() time.Duration {
	switch {
	case len(part.pathSwitch) > 0, len(part.unprobed) > 0, part.checkpointOwed && part.mayCheckpoint():
		return part.now()
	case part.media.Quiet(part.now()):
		return min(part.media.Due(), part.checkpointDue)
	}
	return min(part.media.Due(), part.checkpointDue, part.departuresDue)
}

func (part *partition) shed(steps int) {
	now, layers := part.now(), int32(forward.ShedLayers(steps))
	part.media.Shed(steps, now)
	before := part.layers.Load()
	if layers >= before {
		part.layersNeeded = now
	}
	// The worker cannot even read what it is sent, so the publishers must stop at once.
	if layers > before || layers < before && part.swamped() && steps >= media.MaxLayers || now-part.layersNeeded >= switchTime {
		part.layers.Store(layers)
		part.layersNeeded = now
		part.Owner.Notify(Shedding{})
	}
}

// swamped reports that input is waiting to be read, or is being lost.
func (part *partition) swamped() bool {
	return part.plane.meter.inletsBehind.Load() > 0 || part.plane.triage.dropping.Load()
}

func (part *partition) hasVideo() bool { return !part.cut && part.media.Pending() }

// flush ends a turn, with up to some packets of video.
func (part *partition) flush(packets int) {
	if !part.cut {
		part.media.LimitFlush(packets)
		part.media.Flush(part.now())
	}
	part.expirePathSwitches()
	part.toPrevious.flush()
	part.toNext.flush()
	part.sendShared()
}

// ChangingSSRCs implements forward.Host.
func (part *partition) ChangingSSRCs(m *forward.Member) {
	part.Owner.Notify(part.peers[m.ID()].ssrcsChanged())
}

// Talking implements forward.Host.
func (part *partition) Talking(talkerSlots [speaker.TalkerSlots]uint32, loudest uint32) {
	if part.first {
		levels := part.media.Levels().Of
		part.Owner.Notify(Talking{slice.Without(talkerSlots[:], 0), loudest, slice.Without(levels[:], 0)})
	}
}
