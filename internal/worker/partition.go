package worker

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const checkpointInterval = 500 * time.Millisecond

// partition is the part of a room that lives on one loop: some of its peers, and a
// forwarder that knows all of its tracks. The owner builds it, and from install
// on touches it only through do.
type partition struct {
	owner *owner
	loop  *loop
	// These are the owner's.
	installed bool
	people    int

	turn  turn
	media *forward.Room
	peers map[uint32]*peer
	// siblings are the room's other partitions, and shared what they have yet to be sent.
	siblings []*partition
	shared   *sharedPackets
	// first marks the partition whose choice of talkers is announced.
	first bool

	// proof is for the Routes of its peers, if the room came here by a crash. It never changes.
	proof []byte

	departuresDue time.Duration
	checkpointDue time.Duration
	checkpointing bool
	reviewDue     time.Duration

	// cut says that a drain has stopped the room: what clients send is relayed.
	running, cut, closed bool
	pathSwitch           []*peer
	toPrevious, toNext   relayQueue
}

// relayQueue batches datagrams for another worker.
type relayQueue struct {
	conn    conn
	message clusterpb.Relay
	// stale says that what comes from that worker may have waited out a stall here.
	stale bool
}

func (q *relayQueue) add(participant uint32, datagram []byte) {
	q.message.Datagrams = append(q.message.Datagrams, &clusterpb.Datagram{Participant: participant, Data: bytes.Clone(datagram)})
}

func (q *relayQueue) flush() {
	if q.conn != nil && len(q.message.Datagrams) > 0 {
		q.conn.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Relay{Relay: &q.message}})
		q.message.Datagrams = nil
	}
}

// sharedPackets is one pass's packets, on their way to a partition's siblings. The
// last sibling to read them returns them to the pool.
type sharedPackets struct {
	packets  []forward.Packet
	payloads []byte
	readers  countdown
}

var sharedPool = sync.Pool{New: func() any { return &sharedPackets{} }}

func (l *partition) now() time.Duration { return l.loop.now + l.owner.offset }

// do runs a task on the partition, in order with all earlier ones.
func (l *partition) do(task func()) {
	if l.installed {
		l.post(task)
	} else {
		task()
	}
}

// post is do for any goroutine, once the partition is installed.
func (l *partition) post(task func()) { l.loop.inbox.post(partitionTask{l, task}) }

// count tracks how many people the owner has put on the partition.
func (l *partition) count(change int) {
	before := l.reserved()
	l.people += change
	l.loop.people.Add(int32(change))
	l.loop.reserved.Add(int32(l.reserved() - before))
}

func (l *partition) reserved() int {
	if l.people == 0 {
		return 0
	}
	return max(usualRoom-l.people, 0)
}

func (l *partition) install() {
	l.installed = true
	// An idle loop has work from now on, so a stall before it wakes counts.
	l.loop.passed.CompareAndSwap(0, int64(max(l.owner.worker.now(), 1)))
	l.post(func() { l.loop.add(l) })
}

func (l *partition) close() {
	l.count(-l.people)
	if l.installed {
		l.post(func() {
			l.logTotals(slices.Collect(maps.Values(l.peers))...)
			l.loop.remove(l)
		})
	}
}

func (l *partition) add(p *peer) {
	l.peers[p.id] = p
	if l.running {
		l.loop.byUfrag[p.ufrag] = p
	}
}

func (l *partition) remove(p *peer) {
	delete(l.peers, p.id)
	p.close()
	if p.member != nil {
		p.member.Remove()
	}
}

// tick does the partition's timed work.
func (l *partition) tick() {
	if l.cut {
		return
	}
	now := l.now()
	l.media.Shed(max(l.loop.shedder.steps, l.turn.shedder.steps), now)
	l.media.Service(now)
	if now >= l.departuresDue {
		l.departuresDue = max(l.departuresDue, now-forward.DepartureInterval/2) + forward.DepartureInterval
		l.media.NoticeDepartures(!l.owner.storeUp(), now)
	}
	if now < l.checkpointDue {
		return
	}
	l.checkpointDue = now + checkpointInterval
	observeMedia(l.media.TakeCounts())
	l.review(now)
	for m := range l.media.Members() {
		p := l.peers[m.ID()]
		p.announceSequence()
		p.announcePaused()
		if m.NeedsKeys(now) {
			p.askForKeys()
		}
	}
	if o := l.owner; !l.checkpointing && o.storeUp() {
		if checkpoint := l.media.Checkpoint(now); checkpoint != nil {
			l.checkpointing = true
			o.post(func() { o.checkpoint(l, checkpoint) })
		}
	}
}

func (o *owner) checkpoint(l *partition, checkpoint *logpb.Checkpoint) {
	if o.phase != running {
		return
	}
	o.propose(&logpb.Entry{Detail: &logpb.Entry_Checkpoint{Checkpoint: checkpoint}})
	o.after(func() {
		l.do(func() {
			l.checkpointing = false
			for _, progress := range checkpoint.Progress {
				if p := l.peers[progress.Participant]; p != nil && p.member != nil {
					p.member.Commit(progress)
				}
			}
		})
	})
}

// flush ends a pass of the loop.
func (l *partition) flush() {
	if l.media.LimitFlush(l.loop.packetShare()); !l.cut {
		l.media.Flush(l.now())
	}
	l.expirePathSwitches()
	l.toPrevious.flush()
	l.toNext.flush()
	l.sendShared()
}

func (l *partition) sendShared() {
	shared := l.shared
	if shared == nil {
		return
	}
	l.shared = nil
	shared.readers.Store(int32(len(l.siblings)))
	for _, sibling := range l.siblings {
		sibling.post(func() {
			for i := range shared.packets {
				sibling.media.Mirror(&shared.packets[i], sibling.now())
			}
			if shared.readers.done() {
				shared.packets, shared.payloads = shared.packets[:0], shared.payloads[:0]
				sharedPool.Put(shared)
			}
		})
	}
}

// Share implements forward.Host.
func (l *partition) Share(p *forward.Packet) {
	if len(l.siblings) == 0 {
		return
	}
	if l.shared == nil {
		l.shared = sharedPool.Get().(*sharedPackets)
	}
	s, copied := l.shared, *p
	s.payloads = append(s.payloads, p.Payload...)
	copied.Payload = s.payloads[len(s.payloads)-len(p.Payload):]
	s.packets = append(s.packets, copied)
}

// Ask implements forward.Host.
func (l *partition) Ask(track uint32, layer int, urgent bool) {
	for _, sibling := range l.siblings {
		sibling.post(func() { sibling.media.Asked(track, layer, urgent, sibling.now()) })
	}
}

// Rotating implements forward.Host.
func (l *partition) Rotating(m *forward.Member) { l.peers[m.ID()].announceSSRCs() }

// Talking implements forward.Host.
func (l *partition) Talking(talkerSlots [speaker.TalkerSlots]uint32) {
	if o := l.owner; l.first {
		o.post(func() { o.talking(talkerSlots) })
	}
}

// choosePartition returns the partition for one more participant. Rooms are packed onto
// few loops, since a loop's wake-ups cost the same however little it does, and
// a room spills onto another loop only when its own are full.
func (o *owner) choosePartition() *partition {
	for _, l := range o.partitions {
		if l.loop.hasRoom(spillMargin) {
			return l
		}
	}
	chosen := o.worker.chooseLoop()
	for _, l := range o.partitions {
		// Every partition gets a copy of every packet, so a small one must be worth more.
		tolerance := float32(spillMargin) / fullLoop
		if l.people < spillMargin {
			tolerance *= 3
		}
		if l.loop.weight() <= chosen.weight()+tolerance {
			return l
		}
	}
	return o.addPartition(chosen)
}

func (o *owner) addPartition(on *loop) *partition {
	l := &partition{owner: o, loop: on, peers: map[uint32]*peer{}, siblings: slices.Clone(o.partitions), first: len(o.partitions) == 0}
	l.media, l.proof = forward.NewRoom(l, o.state.Settings(), o.epoch, o.clock()), o.successionProof()
	// These may be ahead of the commits, whose effects then bring the partition to the same place.
	for _, track := range o.state.Tracks() {
		l.media.Publish(track)
	}
	if o.phase == running {
		l.install()
	}
	o.eachPartition(func(sibling *partition) {
		if sibling.siblings = append(sibling.siblings, l); sibling.running {
			sibling.media.ShareKeyframes(sibling.now())
		}
	})
	if o.partitions = append(o.partitions, l); !l.first {
		o.log.Info("room spread to another loop", "loops", len(o.partitions))
	}
	return l
}

func (o *owner) eachPartition(task func(*partition)) {
	for _, l := range o.partitions {
		l.do(func() { task(l) })
	}
}
