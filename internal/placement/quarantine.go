package placement

import (
	"maps"
	"slices"
	"time"
)

const (
	// strikeWindow is how soon after a claim an owner's death casts suspicion
	// on the room. A room that kills does so as it loads or as its people resume.
	strikeWindow = 3 * time.Second
	// From suspectStrikes, rooms that failed together are parted.
	suspectStrikes = 2
	// From guiltyStrikes, a room is quarantined if no other was there for every death.
	guiltyStrikes = 3
	// From hopelessStrikes it is quarantined anyway: the fleet is too small to
	// part the suspects, or several are guilty.
	hopelessStrikes = 8

	firstBackoff = 50 * time.Millisecond
	maxBackoff   = time.Minute
	// acquitAfter is how long a quarantined room must run without harm.
	acquitAfter = time.Minute
)

// blameDeath counts a worker's death against its rooms. Most were only unlucky,
// and must not wait for their next owner.
func (p *Placer) blameDeath(w *worker) {
	most, ties := 0, 0
	for _, r := range w.rooms {
		p.strike(r)
		if r.strikes > most {
			most, ties = r.strikes, 0
		}
		if r.strikes == most {
			ties++
		}
	}
	if most < guiltyStrikes {
		return
	}
	for _, r := range slices.SortedFunc(maps.Values(w.rooms), largestFirst) {
		if r.quarantined || r.strikes >= hopelessStrikes || r.strikes == most && ties == 1 {
			p.convict(r)
		}
	}
}

// blamePanic counts a panic against the room whose code it was.
func (p *Placer) blamePanic(r *room) {
	if p.strike(r); r.strikes >= guiltyStrikes {
		p.convict(r)
	}
	r.backOff(p.now)
}

func (p *Placer) strike(r *room) {
	if !r.quarantined && p.now.Sub(r.claimed) > strikeWindow {
		r.strikes = 0
	}
	r.strikes++
}

func (p *Placer) convict(r *room) {
	r.backOff(p.now)
	if !r.quarantined {
		r.change(func() { r.quarantined = true })
		p.quarantine[r] = struct{}{}
		p.plan.Quarantined = append(p.plan.Quarantined, r.name)
	}
}

func (r *room) backOff(now time.Time) {
	r.notBefore = now.Add(min(firstBackoff<<min(r.strikes-1, 16), maxBackoff))
}

func (p *Placer) acquit() {
	for r := range p.quarantine {
		if _, homeless := p.homeless[r]; !homeless && p.now.Sub(r.claimed) > acquitAfter {
			r.change(func() { r.quarantined, r.strikes = false, 0 })
			delete(p.quarantine, r)
		}
	}
}
