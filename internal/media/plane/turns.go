package plane

import (
	"slices"
	"time"
)

// The rooms on a loop take turns. Each pass gives a partition a share of time for its
// tasks and a share of packets for its video, and what is left over waits for the next
// pass. So a takeover, a drain or an overload in one room delays that room alone.
const (
	// A partition's tasks get minTaskTime, or half of a pass if passes are longer.
	minTaskTime = 2 * time.Millisecond
	// The partitions that have video left over share passPackets, which take some 3 ms to send.
	passPackets, minPackets = 1024, 128
	// No further partition sends video in a pass that has sent loopPackets.
	loopPackets = 2 * passPackets
	// If more than fewRooms have video left over, it is the loop that is behind and not they.
	fewRooms = 2
)

// turns is a loop's lines of partitions that wait for it.
type turns struct {
	// tasked have tasks to run, and active need a flush.
	tasked, active, spare []*partition
	// backlogged counts those that the last flush left with video, and sent the datagrams since it began.
	backlogged, sent int
	lastPass         time.Duration
}

// task is a command on its way to a partition.
type task struct {
	partition *partition
	run       func(*partition)
	// routine says that it need not wake a loop that dozes.
	routine bool
}

// turn is a partition's dealings with the others on its loop. It belongs to the loop.
type turn struct {
	tasks []func(*partition)
	// queued says that the partition is in the loop's list of those with tasks.
	queued bool
	// spent is the time that its tasks have taken in the pass that began at pass.
	spent, pass time.Duration

	// active says that it is in line for a flush, and since when. Otherwise it needs no tick until due.
	active     bool
	since, due time.Duration
	// crashed says that its last owner did.
	crashed bool
}

// recovering reports that a crash has just brought the partition. Its people have 2 s, and everybody else 200 ms.
func (part *partition) recovering() bool {
	return part.turn.crashed && part.loop.now < part.burden.arrived+eagerSpan+settleSpan
}

// enqueue puts a task behind the partition's others.
func (l *Loop) enqueue(t task) {
	p := t.partition
	if p.turn.tasks = append(p.turn.tasks, t.run); !p.turn.queued {
		p.turn.queued, l.turns.tasked = true, append(l.turns.tasked, p)
	}
}

// runTasks gives each partition what is left of its share of the pass that began at start.
func (l *Loop) runTasks(start time.Duration) {
	for _, t := range l.inbox.Take() {
		if l.enqueue(t); !t.routine {
			l.stayAwake(awakeAfterTasks)
		}
	}
	share := max(minTaskTime, l.turns.lastPass/2)
	each(l, l.turns.tasked, func(p *partition) {
		t := &p.turn
		if t.pass != start {
			t.pass, t.spent = start, 0
		}
		done := 0
		for began := l.plane.now() - t.spent; done < len(t.tasks) && t.spent < share && l.enter(p); done++ {
			t.tasks[done](p)
			t.spent = l.plane.now() - began
		}
		t.tasks = slices.Delete(t.tasks, 0, done)
	})
	l.turns.tasked = slices.DeleteFunc(l.turns.tasked, func(p *partition) bool {
		if p.closed {
			p.turn.tasks = nil
		}
		p.turn.queued = len(p.turn.tasks) > 0
		return !p.turn.queued
	})
}

// activate puts a partition in line for a flush.
func (t *turns) activate(part *partition, now time.Duration) {
	if !part.turn.active {
		part.turn.active, part.turn.since, t.active = true, now, append(t.active, part)
	}
}

// putRecoveringLast spares the other rooms a wait for every turn of the many that a crash brings at once.
func (t *turns) putRecoveringLast() {
	last := t.spare[:0]
	t.active = slices.DeleteFunc(t.active, func(part *partition) bool {
		if part.recovering() {
			last = append(last, part)
		}
		return part.recovering()
	})
	t.active, t.spare = append(t.active, last...), last[:0]
	clear(last)
}

// flush ends the pass for the partitions that have run, oldest first. Once the pass has sent
// enough, the others keep their video and their place in line. It returns how long video has waited for the loop.
func (l *Loop) flush(inputLeft bool) (lag time.Duration) {
	t, budget := &l.turns, loopPackets
	if inputLeft {
		budget = minPackets // The input has audio in it, and the kernel would drop that like any packet.
	}
	if l.settling() {
		t.putRecoveringLast()
	}
	share, served := max(passPackets/max(t.backlogged, 1), minPackets), t.spare[:0]
	crowded := t.backlogged > fewRooms
	t.sent, t.backlogged = 0, 0
	line := t.active
	t.active = t.active[:0]
	each(l, line, func(part *partition) {
		if l.current = part; part.closed {
			return
		}
		if waited, left := part.media.Backlog(part.now()); left && !part.cut && crowded {
			lag = max(lag, waited)
		} else if left && !part.cut && waited > longPass {
			part.burden.behind += t.lastPass
		}
		if part.hasVideo() && t.sent >= budget {
			lag = max(lag, l.now-part.turn.since)
			t.active, t.backlogged = append(t.active, part), t.backlogged+1
			part.flush(0)
			return
		}
		part.flush(share)
		if part.hasVideo() {
			t.backlogged++
		}
		part.turn.active, part.turn.due = false, part.due()-part.Offset
		if part.hasVideo() || len(part.pathSwitch) > 0 {
			served = append(served, part)
		}
	})
	clear(line[len(t.active):])
	for _, part := range served {
		t.activate(part, l.now)
	}
	clear(served)
	t.spare = served
	return lag
}
