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
)

// task is a command on its way to a partition.
type task struct {
	partition *partition
	run       func(*partition)
}

// turn is a partition's dealings with the others on its loop. It belongs to the loop.
type turn struct {
	tasks []func(*partition)
	// queued says that the partition is in the loop's list of those with tasks.
	queued bool
	// spent is the time that its tasks have taken in the pass that began at pass.
	spent, pass time.Duration

	// behind is how long it has had a backlog in this load window. A room that
	// cannot keep up with its own video sheds by itself.
	behind  time.Duration
	shedder shedder
}

// enqueue puts a task behind the partition's others.
func (l *Loop) enqueue(t task) {
	p := t.partition
	if p.turn.tasks = append(p.turn.tasks, t.run); !p.turn.queued {
		p.turn.queued, l.tasked = true, append(l.tasked, p)
	}
}

// runTasks gives each partition what is left of its share of the pass that began at start.
func (l *Loop) runTasks(start time.Duration) {
	for _, t := range l.inbox.Take() {
		l.enqueue(t)
	}
	share := max(minTaskTime, l.lastPass/2)
	each(l, l.tasked, func(p *partition) {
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
	l.tasked = slices.DeleteFunc(l.tasked, func(p *partition) bool {
		if p.closed {
			p.turn.tasks = nil
		}
		p.turn.queued = len(p.turn.tasks) > 0
		return !p.turn.queued
	})
}

// packetShare is how many packets of video a partition may send at a time.
func (l *Loop) packetShare() int { return max(passPackets/max(l.backlogged, 1), minPackets) }

// noteBacklogs takes the length of a pass, and reports whether any partition has work left over.
func (l *Loop) noteBacklogs(pass time.Duration) bool {
	l.lastPass, l.backlogged = pass, 0
	for _, p := range l.partitions {
		if waited, left := p.media.Backlog(p.now()); left && !p.cut {
			if l.backlogged++; waited > longPass {
				p.turn.behind += pass
			}
		}
	}
	return l.backlogged > 0 || len(l.tasked) > 0
}

// shedRooms ends a load window, and reports whether any partition sheds by itself.
func (l *Loop) shedRooms(window time.Duration) (shedding bool) {
	for _, p := range l.partitions {
		t := &p.turn
		t.shedder.rest(l.load(), l.now)
		shedding = t.shedder.observe(float32(t.behind)/float32(window), l.now) > 0 || shedding
		t.behind = 0
	}
	return shedding
}
