package plane

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A worker's link is impaired if half of its people suffer at once. A handful, or
	// those of one room, may only share an office.
	minImpairedPeople, minImpairedRooms = 10, 2
	// That must outlast the queues that a takeover's keyframes leave on everybody's own link.
	impairmentPatience = 500 * time.Millisecond
	surveyInterval     = 100 * time.Millisecond
	// It counts as impaired for this long afterwards, as video that has been cut back suffers no more.
	impairmentMemory = 10 * time.Second
)

// tally counts the people who have given feedback lately, those of them who suffer, and the rooms in which most do.
type tally struct{ people, measured, rooms int32 }

// impairment is a loop's view of how the worker's clients fare. Any goroutine may read its atomics.
type impairment struct {
	tally atomic.Pointer[tally]
	until atomic.Int64
	// since is when the worker's clients began to suffer together, or 0.
	since, due time.Duration
}

// surveySuffering counts for the loop, and judges by all loops' counts.
func (l *Loop) surveySuffering() {
	i := &l.impairment
	if l.now < i.due {
		return
	}
	i.due = l.now + surveyInterval
	var own tally
	for _, p := range l.partitions {
		if !p.cut && !p.closed {
			people, measured := p.media.Suffering(p.now())
			own.add(people, measured, p.first)
		}
	}
	if old := i.tally.Load(); old == nil || *old != own {
		i.tally.Store(new(own))
	}
	i.judge(l.plane.suffering(), l.now)
	impaired := l.plane.impaired(l.now)
	for _, p := range l.partitions {
		p.media.SetImpaired(impaired)
	}
}

// add counts a partition. A room's first stands for the room.
func (t *tally) add(people, measured int, first bool) {
	if t.people, t.measured = t.people+int32(people), t.measured+int32(measured); first && 2*people > measured {
		t.rooms++
	}
}

func (i *impairment) judge(all tally, now time.Duration) {
	switch {
	case all.people < minImpairedPeople || 2*all.people < all.measured || all.rooms < minImpairedRooms:
		i.since = 0
	case i.since == 0:
		i.since = now
	case now-i.since >= impairmentPatience:
		i.until.Store(int64(now + impairmentMemory))
	}
}

// suffering adds up the loops' counts. Any goroutine may call it.
func (p *Plane) suffering() (all tally) {
	for _, l := range p.loops {
		if t := l.impairment.tally.Load(); t != nil {
			all = tally{all.people + t.people, all.measured + t.measured, all.rooms + t.rooms}
		}
	}
	return all
}

// Impaired reports that the worker's clients have lately suffered together, so that
// its own link is the likely cause. Any goroutine may call it.
func (p *Plane) Impaired() bool { return p.impaired(p.now()) }

func (p *Plane) impaired(now time.Duration) bool {
	return slices.ContainsFunc(p.loops, func(l *Loop) bool { return now < time.Duration(l.impairment.until.Load()) })
}
