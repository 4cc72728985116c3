package plane

import "time"

const (
	// A worker's link is impaired if half of its people suffer at once. A handful, or
	// those of one room, may only share an office.
	minImpairedPeople, minImpairedRooms = 10, 2
	// That must outlast the queues that a takeover's keyframes leave on everybody's own link.
	impairmentPatience = 500 * time.Millisecond
	// It counts as impaired for this long afterwards, as video that has been cut back suffers no more.
	impairmentMemory = 10 * time.Second
)

// tally counts the people who have given feedback lately, those of them who suffer, and the rooms in which most do.
type tally struct{ people, measured, rooms int32 }

// impairment is how the worker's clients fare. Any goroutine may read until.
type impairment struct {
	until instant
	// since is when the worker's clients began to suffer together, or 0.
	since, due time.Duration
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
		i.until.set(now + impairmentMemory)
	}
}

// Impaired reports that the worker's clients have lately suffered together, so that
// its own link is the likely cause. Any goroutine may call it.
func (p *Plane) Impaired() bool { return p.impaired(p.now()) }

func (p *Plane) impaired(now time.Duration) bool { return now < p.impairment.until.get() }
