package plane

import (
	"math"
	"time"
)

const (
	// maxRoomRate caps a partition's datagrams a second, in and out, for each person in its room: some 30 Mbit/s.
	maxRoomRate = 3000
	// What a step saves halves in memory over this long, since a layer that was stopped may have come to weigh less. So each is tried in the end.
	savingHalfLife = 10 * time.Second
	// A step back takes up to restoreTime to show in the load. If it is shed again within probation,
	// it needs twice as much room the next time, up to maxDoubt times.
	restoreTime, probation = time.Second, 3 * time.Second
	maxDoubt               = 4
)

// burden is what a partition has had to shed, and what taking that back would cost. It belongs to the plane's triage.
type burden struct {
	reading
	// taken are its steps, oldest first.
	taken []step
	// restored is when it last took one back, or 0 if it has shed since.
	restored time.Duration
	doubt    float64
	// played is the least of its demand that was playing throughout the last window.
	played float64
	// overCapSince is when its rate passed its cap, or 0.
	overCapSince time.Duration
	// It keeps the reason for its last step until blamedUntil, since shedding hides the evidence.
	blamed      reason
	blamedUntil time.Duration
}

// step is one act of shedding.
type step struct {
	// from and to are the partition's steps before it and after.
	from, to int
	at       time.Duration
	why      reason
}

func (part *partition) maxRate() float64 { return maxRoomRate * float64(part.totals.people.Load()) }

// canShed reports whether the partition has more to give up, and has said what.
func (part *partition) canShed() bool {
	b := part.burden
	return b.next > b.steps && b.steps == int(part.steps.Load())
}

// shedStep has the partition take its next step.
func (part *partition) shedStep(why reason, now time.Duration) {
	b := part.burden
	if b.onProbation(now) {
		b.doubt = min(2*b.doubt, maxDoubt)
	} else if b.restored != 0 || len(b.taken) == 0 {
		b.doubt = 1
	}
	b.taken = append(b.taken, step{b.steps, b.next, now, why})
	b.blamed, b.restored = why, 0
	part.steps.Store(int32(b.next))
	sheds.WithLabelValues(string(why)).Inc()
}

// restoreStep takes the last step back.
func (part *partition) restoreStep(now time.Duration) {
	b := part.burden
	b.restored = now
	part.steps.Store(int32(b.last().from))
	b.taken = b.taken[:len(b.taken)-1]
}

// note takes the reading that ends a window.
func (b *burden) note(r reading) { b.played, b.reading = min(b.demand.Playing, r.demand.Playing), r }

func (b *burden) last() step { return b.taken[len(b.taken)-1] }

// saving returns how many more datagrams a second taking back the last step is expected to bring.
func (b *burden) saving(now time.Duration) float64 {
	s := b.last()
	fading := math.Exp2(-(now - s.at).Seconds() / savingHalfLife.Seconds())
	return max(b.demand.After[s.from]-b.demand.After[s.to], 0) * b.doubt * fading
}

// promised returns the datagrams a second that it has been given back, and that have yet to show.
func (part *partition) promised(now time.Duration) float64 {
	b := part.burden
	if b.restored == 0 || now-b.restored >= restoreTime {
		return 0
	}
	return max(b.demand.After[part.steps.Load()]-b.played, 0)
}

func (b *burden) onProbation(now time.Duration) bool {
	return b.restored != 0 && now-b.restored < probation
}

func (b *burden) was(why reason, now time.Duration) bool {
	return b.blamed == why && now < b.blamedUntil
}

// enforceCap sheds a step of a partition that has stayed over its cap, however idle the worker is.
func (part *partition) enforceCap(now time.Duration) {
	switch b := part.burden; {
	case b.rate <= part.maxRate():
		b.overCapSince = 0
	case b.overCapSince == 0:
		b.overCapSince = now
	case now-b.overCapSince >= shedAfter && part.canShed():
		part.shedStep(overCap, now)
		b.overCapSince = now - shedAfter + shedAgain
	}
}
