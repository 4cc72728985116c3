package placement

import "time"

const (
	// A join weighs in a worker's report a second or two later, and reports are smoothed for loadMemory.
	rushMemory = 3 * time.Second
	// The fleet's head count is in a rush from leastRush times what it was then. Its load is projected by mostRush at most.
	leastRush, mostRush = 1.1, 2.5
	// With under rushPeople for each worker, the load says little of what each one costs.
	rushPeople = 20
)

// influx follows the whole fleet's head count, which no takeover or drain changes.
type influx struct {
	// weighed is how many people the workers' loads were due to, at a time.
	weighed float64
	at      time.Time
	// rush holds while people come in one. It began with so many weighed, and so much load.
	rush                     spell
	peopleBefore, usedBefore float64
	// discount is the share of the mean person's load that the rush's people have been seen not to bring.
	discount float64
}

// project scales a growth of the head count to one of the load.
func (in *influx) project(growth float64) float64 { return growth - in.discount*max(growth-1, 0) }

// appraise finds what the people of a rush cost, once the first of them have weighed.
func (in *influx) appraise(now time.Time, rushing bool, used float64) {
	if in.rush.track(now, rushing); !rushing {
		in.peopleBefore, in.usedBefore = in.weighed, used
	}
	expected := (in.weighed - in.peopleBefore) * used / max(in.weighed, 1)
	if in.discount = 0; in.rush.lasted(now, rushMemory) && expected > 0 {
		in.discount = min(max(1-(used-in.usedBefore)/expected, 0), 1)
	}
}

// rushLoad is the fleetLoad that the people who have come will bring, or 0 unless they come in a rush.
func (p *Placer) rushLoad() float64 {
	var people, workers, used float64
	for _, w := range p.workers {
		if people += float64(w.participants + w.elsewhere); w.alive() {
			workers, used = workers+1, used+w.load*float64(w.capacity())
		}
	}
	in := &p.reserve.influx
	in.weighed += min(float64(p.now.Sub(in.at))/float64(rushMemory), 1) * (people - in.weighed)
	if in.at = p.now; p.now.Sub(p.evidence.began) < loadMemory {
		in.weighed = people // A new leader is still hearing of other shards' people.
	}
	rushing := people >= leastRush*in.weighed
	// After a failure the load dips, which would pass for a discount.
	if in.appraise(p.now, rushing && !p.storming(), used); !rushing || people < rushPeople*workers {
		return 0
	}
	growth := in.project(people / max(in.weighed, 1))
	load := used / float64(max(p.reserve.usable(), 1)) * min(growth, mostRush)
	if growth > mostRush { // Too few of them have weighed to say what the rest cost.
		return max(load, p.heavyLoad(people))
	}
	return load
}

// heavyLoad is the fleetLoad of so many people who all watch HD video. It is 0 while
// a worker is of a build that does not say what those cost, and might refuse the joins that it should hold.
func (p *Placer) heavyLoad(people float64) float64 {
	var seats float64
	for _, w := range p.workers {
		if !w.serving() {
			continue
		}
		if w.Heartbeat.GetHeavyCapacity() == 0 {
			return 0
		}
		seats += float64(w.Heartbeat.GetHeavyCapacity())
	}
	return people / max(seats*float64(p.reserve.usable())/float64(max(p.reserve.serving, 1)), 1)
}
