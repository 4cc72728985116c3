package plane

import "sync/atomic"

const (
	// A loop takes new rooms up to fullLoop people or the share busyLoop of its
	// time. Its rooms may then grow by spillMargin before they spill over.
	fullLoop, spillMargin = 256, 64
	busyLoop              = 0.5
	// A room is placed when it has one person. Counting it as at least this many
	// leaves room for the rest, when many meetings start together.
	usualRoom = 6
)

// placement is the owner's record of a partition: which loop it is on, and how many people it was given.
type placement struct {
	loop   *Loop
	people int
	// roomPeople counts those of all the room's partitions. Loops read it.
	roomPeople *atomic.Int32
	// Once installed, the partition belongs to the loop.
	installed bool
	partition *partition
}

// do runs a command on the partition, in order with all earlier ones.
func (at *placement) do(command func(*partition)) {
	if at.installed {
		at.partition.post(command)
	} else {
		command(at.partition)
	}
}

// doRoutine is do for a command that matters only while media flows, and so need not wake a loop that dozes.
func (at *placement) doRoutine(command func(*partition)) {
	if at.installed {
		at.loop.inbox.PostQuietly(task{at.partition, command, true})
	} else {
		command(at.partition)
	}
}

func (at *placement) install() {
	at.installed = true
	// An idle loop has work from now on, so a stall before it wakes counts.
	at.loop.passed.CompareAndSwap(0, int64(max(at.loop.plane.now(), 1)))
	at.do(at.loop.add)
}

func (at *placement) close() {
	if at.count(-at.people); at.installed {
		at.do((*partition).close)
	}
}

// count tracks how many people the owner has put on the partition.
func (at *placement) count(change int) {
	before := at.reserved()
	at.people += change
	at.roomPeople.Add(int32(change))
	at.loop.people.Add(int32(change))
	at.loop.Reserve(at.reserved() - before)
}

func (at *placement) reserved() int {
	if at.people == 0 {
		return 0
	}
	return max(usualRoom-at.people, 0)
}

// place returns the partition for one more participant. Rooms are packed onto
// few loops, since a loop's wake-ups cost the same however little it does, and
// a room spills onto another loop only when its own are full.
func (r *Room) place() *placement {
	for _, at := range r.placements {
		if at.loop.hasRoom(spillMargin) {
			return at
		}
	}
	chosen := r.plane.chooseLoop()
	for _, at := range r.placements {
		// Every partition gets a copy of every packet, so a small one must be worth more.
		tolerance := float32(spillMargin) / fullLoop
		if at.people < spillMargin {
			tolerance *= 3
		}
		if at.loop.weight() <= chosen.weight()+tolerance {
			return at
		}
	}
	return r.spread(chosen)
}

// Reserve keeps places on the loop for people yet to come, or gives them back. Any goroutine may call it.
func (l *Loop) Reserve(places int) { l.reserved.Add(int32(places)) }

func (l *Loop) booked() int32 { return l.people.Load() + l.reserved.Load() }

func (l *Loop) hasRoom(margin int32) bool {
	return !l.triage.shedding.Load() && l.booked() < fullLoop+margin && l.expectedLoad() < busyLoop*float32(fullLoop+margin)/fullLoop
}

// expectedLoad allows for those who came too lately to show in the load, which
// in a rush is hundreds. A handful of people say little of what each one costs.
func (l *Loop) expectedLoad() float32 {
	return l.meter.load() * max(float32(l.people.Load())/float32(max(l.meter.carried.Load(), spillMargin)), 1)
}

// chooseLoop returns the first loop with room, or else the least loaded.
func (p *Plane) chooseLoop() *Loop {
	least := p.loops[0]
	for _, l := range p.loops {
		if l.hasRoom(0) {
			return l
		}
		if l.weight() < least.weight() {
			least = l
		}
	}
	return least
}

// weight is 1 for a loop that has just become full.
func (l *Loop) weight() float32 {
	return max(float32(l.booked())/fullLoop, l.pressure()/busyLoop, l.expectedLoad()/busyLoop)
}

// pressure is the load that placement goes by. A loop that sheds is full,
// however much time that has won back.
func (l *Loop) pressure() float32 {
	if l.triage.shedding.Load() {
		return 1
	}
	return l.meter.load()
}
