package plane

import (
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/forward"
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

// partition is the part of a room that lives on one loop: some of its peers, and a
// forwarder that knows all of its tracks. Other goroutines may only post to it.
type partition struct {
	RoomConfig
	loop *Loop
	// handle is the owner's, and is only named in events, but for its atomics.
	handle *placement

	turn   turn
	burden burden
	media  *forward.Room
	peers  map[uint32]*peer
	// siblings are the room's other partitions, and shared what they have yet to be sent.
	siblings []*partition
	shared   *sharedPackets
	// first marks the partition whose choice of talkers is announced.
	first bool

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

func newPartition(config *RoomConfig, at *placement, now time.Duration) *partition {
	part := &partition{RoomConfig: *config, loop: at.loop, handle: at, peers: map[uint32]*peer{}}
	part.media = forward.NewRoom(part, config.Settings(), config.Epoch, now)
	part.layers.Store(media.MaxLayers)
	return part
}

func (part *partition) now() time.Duration { return part.loop.now + part.Offset }

// post queues a command from any goroutine, once the partition is installed.
func (part *partition) post(command func(*partition)) {
	part.loop.inbox.Post(task{partition: part, run: command})
}

func (part *partition) close() {
	part.loop.remove(part)
}

// tick does the partition's timed work.
func (part *partition) tick() {
	if part.cut {
		return
	}
	now := part.now()
	part.shed(max(part.loop.triage.shedder.steps, part.burden.shedder.steps))
	part.media.SetSwamped(part.loop.inputLeft)
	part.media.Service(now)
	if now >= part.departuresDue && !part.media.Quiet(now) {
		part.departuresDue = max(part.departuresDue, now-forward.DepartureInterval/2) + forward.DepartureInterval
		part.media.NoticeDepartures(!part.Owner.StoreUp(), now)
	}
	if now >= part.checkpointDue {
		part.checkpointDue, part.checkpointOwed = now+checkpointInterval, true
		part.report(now)
		part.leadTalkers()
	}
	if part.checkpointOwed && part.mayCheckpoint() {
		part.checkpointOwed = false
		part.propose(part.media.Checkpoint(now))
	}
	if now >= part.overdueDue && part.media.TakeOverdue() {
		part.overdueDue = now + overdueInterval
		for m := range part.media.Members() {
			part.peers[m.ID()].announceSequence()
		}
		if part.mayCheckpoint() {
			part.propose(part.media.SequenceCheckpoint())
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
}

// due returns when the partition next needs a tick, unless something comes for it first.
func (part *partition) due() time.Duration {
	if part.media.Quiet(part.now()) {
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
	// The loop cannot even read what it is sent, so the publishers must stop at once.
	if layers > before || layers < before && part.loop.inputLeft && steps >= media.MaxLayers || now-part.layersNeeded >= switchTime {
		part.layers.Store(layers)
		part.layersNeeded = now
		part.Owner.Notify(Shedding{})
	}
}

func (part *partition) hasVideo() bool { return !part.cut && part.media.Pending() }

// flush ends a pass of the loop, with up to some packets of video.
func (part *partition) flush(packets int) {
	if packets > 0 && !part.cut {
		part.media.LimitFlush(packets)
		part.media.Flush(part.now())
	}
	part.expirePathSwitches()
	part.toPrevious.flush()
	part.toNext.flush()
	part.sendShared()
}

// Rotating implements forward.Host.
func (part *partition) Rotating(m *forward.Member) { part.Owner.Notify(part.peers[m.ID()].rotated()) }

// Talking implements forward.Host.
func (part *partition) Talking(talkerSlots [speaker.TalkerSlots]uint32) {
	if part.first {
		part.Owner.Notify(Talking{slice.Without(talkerSlots[:], 0)})
	}
}
