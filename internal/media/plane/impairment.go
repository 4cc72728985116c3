package plane

import (
	"time"

	"github.com/lanternwork/lantern/internal/media"
)

const (
	// A worker's link is impaired if half of its people suffer at once, in half of its rooms. A handful, or those of one
	// room among others that fare well, may only share an office. A lone room has no such witnesses, and a move costs it little.
	minImpairedPeople, minImpairedRooms = 10, 2
	// That must outlast the queues that a takeover's keyframes leave on everybody's own link.
	impairmentTimeout = 500 * time.Millisecond
	// Fewer people, for less time, are enough to show that another worker's trouble is shared.
	minSufferingPeople, sufferingTimeout = 3, impairmentTimeout / 2
	// A worker is choked once its impairment has lasted for longer than one burst is remembered of each client.
	chokeTimeout = 2500 * time.Millisecond
	// It counts as impaired for this long afterwards, as video that has been cut back suffers no more.
	impairmentMemory = 10 * time.Second
	// Only a try shows whether a full link has room again, and one that fails costs everybody. So the wait doubles, up to this.
	maxLinkHold = 80 * time.Second
)

// tally counts the people who have given feedback lately, those of them who suffer, the rooms in which most do, and all rooms with feedback.
type tally struct{ people, measured, rooms, measuredRooms int32 }

// impairment is how the worker's clients fare. Any goroutine may read its instants.
type impairment struct {
	// The link counts as impaired until the first, as choked until the second, and is known to be full until the third.
	until, chokedUntil, fullUntil instant
	// Most clients count as suffering until sufferingUntil. They have since sufferingSince, unless that is 0.
	sufferingUntil instant
	sufferingSince time.Duration
	// queueDrops reads the machine's count of sends that found a queue full, and dropped is its last reading.
	queueDrops func() float64
	dropped    float64
	// since is when the worker's clients began to suffer together, or 0.
	since, due time.Duration
	// hold is for how long the link was last taken to be full.
	hold time.Duration
}

func (i *impairment) survey(partitions []*partition, now time.Duration) {
	if now < i.due {
		return
	}
	i.due = now + surveyInterval
	var all tally
	for _, part := range partitions {
		r := part.gauge.read()
		all.add(r.suffering, r.measured, part.first)
	}
	i.judge(all, now)
	i.noteSuffering(all, now)
	if i.since != 0 {
		i.checkLink(now)
	}
}

// checkLink finds whether clients suffer while the machine drops what it sends. Their
// suffering alone is no proof, since all of them may have slow links of their own.
func (i *impairment) checkLink(now time.Duration) {
	before := i.dropped
	i.dropped = i.queueDrops()
	if now == i.since || i.dropped == before || now < i.fullUntil.get() {
		return
	}
	i.hold *= 2
	if i.hold == 0 || now-i.fullUntil.get() > impairmentMemory {
		i.hold = impairmentMemory
	}
	i.hold = min(i.hold, maxLinkHold)
	i.fullUntil.set(now + i.hold)
	i.until.set(now + impairmentMemory)
	sheds.WithLabelValues(string(fullLink)).Inc()
}

// steps returns how much every room sheds for the link's sake: all but the lowest layers. Left to their
// own estimates, some viewers would keep their highest layers while the others' tiles were paused.
func (i *impairment) steps(now time.Duration) int {
	if now < i.fullUntil.get() {
		return media.MaxLayers - 1
	}
	return 0
}

// add counts a partition. A room's first stands for the room.
func (t *tally) add(people, measured int, first bool) {
	t.people, t.measured = t.people+int32(people), t.measured+int32(measured)
	if first && 2*people > measured {
		t.rooms++
	}
	if first && measured > 0 {
		t.measuredRooms++
	}
}

func (i *impairment) judge(all tally, now time.Duration) {
	mostPeople := all.people >= minImpairedPeople && 2*all.people >= all.measured
	mostRooms := all.rooms >= min(minImpairedRooms, all.measuredRooms) && 2*all.rooms >= all.measuredRooms
	switch {
	case !mostPeople || !mostRooms:
		i.since = 0
	case i.since == 0:
		i.since = now
	case now-i.since >= impairmentTimeout:
		i.until.set(now + impairmentMemory)
		if now-i.since >= chokeTimeout {
			i.chokedUntil.set(now + impairmentMemory)
		}
	}
}

func (i *impairment) noteSuffering(all tally, now time.Duration) {
	switch {
	case all.people < minSufferingPeople || 2*all.people < all.measured:
		i.sufferingSince = 0
	case i.sufferingSince == 0:
		i.sufferingSince = now
	case now-i.sufferingSince >= sufferingTimeout:
		i.sufferingUntil.set(now + impairmentMemory + impairmentTimeout)
	}
}

// Suffering reports that most of the worker's clients have lately suffered. It begins before
// Impaired does, and ends after it. Any goroutine may call it.
func (p *Plane) Suffering() bool { return p.now() < p.impairment.sufferingUntil.get() }

// Impaired reports that the worker's clients have lately suffered together, so that
// its own link is the likely cause. Any goroutine may call it.
func (p *Plane) Impaired() bool { return p.impaired(p.now()) }

// Choked reports that the worker has lately been impaired for seconds on end. Any goroutine may call it.
func (p *Plane) Choked() bool { return p.now() < p.impairment.chokedUntil.get() }

func (p *Plane) impaired(now time.Duration) bool { return now < p.impairment.until.get() }
