package bwe

import "time"

const (
	// interval is the span of send times that is judged as one. It holds the start of a video
	// frame, so its least delay is the queue that lasts and not the one that each frame makes.
	interval = 50 * time.Millisecond

	// The link is busy while its queue is over busyQueue, and is overloaded if the queue then
	// grows past longQueue. A keyframe or a Wi-Fi stall makes a long queue too, but one that shrinks.
	busyQueue = 20 * time.Millisecond
	longQueue = 90 * time.Millisecond
	noise     = 10 * time.Millisecond
	// A queue that stays over shortQueue for standingFor is judged, however slowly it grows.
	shortQueue  = longQueue / 2
	standingFor = time.Second

	// Loss over the tolerated share adds up, and is overload once it passes lossAlarm packets. Less
	// is tolerated on a busy link, where it is more likely spill than noise, and behind a long
	// queue any loss counts in full. Capping each interval's part makes the alarm take three, so
	// that one burst is never enough.
	idleLoss  = 0.1
	busyLoss  = 0.025
	lossAlarm = 10
	lossCap   = 4
	// The loss of all that was sent for shortestOutage is a radio's outage, since a narrow link lets some through. With no queue it counts as outageWeight packets.
	shortestOutage, outageWeight = 15 * time.Millisecond, 2

	// driftDivisor lets the base delay rise by 1 ms a second, faster than any two clocks part.
	driftDivisor = 1000
	// A delay that jumps by stall from one packet to the next is a receiver or a radio that stood
	// still. No link that can carry video takes that long over a packet.
	stall = 80 * time.Millisecond
	// clockStep is a change of delay that no queue explains.
	clockStep = 10 * time.Second
)

// detector watches delay and loss for proof that the link delivers less than it is given.
type detector struct {
	base  time.Duration // the delay with no queue, plus the offset between the clocks
	floor time.Duration // the least delay of the open interval
	queue time.Duration // at the bottleneck, as last seen
	// blamed is the delay that loss is judged against: the base, or what is left of the delay at the
	// last overload. A queue that was taken for a longer route is still suspect once it spills, and
	// a longer route that was taken for a queue is blamed only once.
	blamed time.Duration
	marks  [4]mark       // the ends of the last intervals, newest last
	filled int           // how many of them are valid
	resume time.Duration // packets sent before this show only what has been acted on

	standing   mark          // where the queue passed shortQueue, while it has
	level      time.Duration // when it was last no longer than there
	lossy      progress      // where excessLoss began
	excessLoss float64

	delay   time.Duration // of the last packet
	stalled time.Duration // when the last packet to meet a stall was sent

	started bool
}

type mark struct {
	progress
	// The least delay of the interval, over the base and over what is blamed.
	queue, suspect time.Duration
}

// observe takes each newly reported arrival. On overload it returns where that began.
func (d *detector) observe(at progress, now time.Duration) (since progress, overloaded bool) {
	delay := at.delay()
	if !d.started || (delay-d.base).Abs() > clockStep {
		*d = detector{base: delay, blamed: delay, delay: delay, started: true}
	}
	d.base, d.blamed, d.floor = min(d.base, delay), min(d.blamed, delay), min(d.floor, delay)
	if delay > d.delay+stall {
		d.stalled = at.sent
	}
	d.delay = delay
	if at.sent < d.resume {
		return progress{}, false
	}
	last := d.marks[len(d.marks)-1]
	if d.filled == 0 {
		d.push(mark{at, delay - d.base, delay - d.blamed}, delay)
		return progress{}, false
	}
	if at.sent-last.sent < interval {
		return progress{}, false
	}
	m := mark{at, d.floor - d.base, d.floor - d.blamed}
	d.push(m, delay)
	drift := (at.sent - last.sent) / driftDivisor
	d.base, d.blamed = d.base+drift, d.blamed+drift

	switch {
	case d.queueGrows():
		since = d.marks[0].progress
	case d.lossPersists(last, m):
		since = d.lossy
	default:
		since, overloaded = d.queueStands(m)
		if !overloaded {
			return progress{}, false
		}
	}
	*d = detector{base: d.base, queue: m.queue, blamed: d.base + m.queue, delay: delay, started: true, resume: now}
	return since, true
}

func (d *detector) push(m mark, delay time.Duration) {
	copy(d.marks[:], d.marks[1:])
	d.marks[len(d.marks)-1], d.filled = m, min(d.filled+1, len(d.marks))
	d.floor, d.queue = delay, m.queue
}

func (d *detector) queueGrows() bool {
	a, b, c, newest := d.marks[0].queue, d.marks[1].queue, d.marks[2].queue, d.marks[3].queue
	return d.filled == len(d.marks) && d.stalled <= d.marks[0].sent &&
		a > busyQueue && newest > longQueue && min(b-a, c-b, newest-c) > noise/2
}

func (d *detector) lossPersists(last, m mark) bool {
	if d.excessLoss == 0 {
		d.lossy = m.progress
	}
	tolerated, excused := idleLoss, m.outage-last.outage
	// A keyframe leaves a queue that drains, and that spills nothing.
	draining := m.queue < last.queue-2*noise
	if m.suspect > busyQueue && !draining {
		tolerated, excused = busyLoss, 0
	}
	excess := float64(m.lost-last.lost-excused) - tolerated*float64(m.packets-last.packets-excused)
	if excess > 0 && m.suspect > longQueue && !draining {
		excess = lossCap
	}
	d.excessLoss = max(0, d.excessLoss+min(excess, lossCap))
	return d.excessLoss > lossAlarm
}

// queueStands judges a queue that has stood for a second: it is overload if it grew or spilled,
// and otherwise a longer route, which becomes the base.
func (d *detector) queueStands(m mark) (since progress, overloaded bool) {
	first := d.standing
	if m.queue <= first.queue+noise {
		d.level = m.sent
	}
	switch {
	case m.queue <= shortQueue:
		d.standing = mark{}
	case first.queue == 0 || m.queue < first.queue-3*noise || m.queue > d.marks[2].queue+shortQueue || d.stalled > first.sent: // new, draining, or a step
		d.standing = m
	case m.sent-first.sent >= standingFor:
		spills := m.suspect > busyQueue && m.lost > first.lost+1
		if grew := m.sent-d.level > standingFor/2; grew || spills {
			d.standing = m
			return first.progress, spills || m.queue > longQueue
		}
		d.base, d.standing, d.filled = d.base+min(m.queue, first.queue), mark{}, 0
	}
	return progress{}, false
}
