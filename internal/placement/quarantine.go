package placement

import (
	"maps"
	"slices"
	"time"
)

const (
	// strikeWindow is how soon after a claim an owner's death counts as a strike.
	// Most rooms that kill do so as they load or as their people resume.
	strikeWindow = 3 * time.Second
	// From guiltyStrikes, a room is quarantined if no other was there for every death.
	guiltyStrikes = 3
	// From hopelessStrikes it is quarantined anyway: the fleet is too small for
	// takeovers to part the suspects, or several are guilty.
	hopelessStrikes = 8
	// A room whose owners last longer is quarantined once fewer innocent rooms
	// than this would be expected to share its history.
	guiltyChance = 0.001
	// That needs a fleet of this size. In a smaller one the same rooms meet
	// every failure too easily, and a worker is too much to set aside on a guess.
	fleetForChance = 8

	firstBackoff = 50 * time.Millisecond
	maxBackoff   = time.Minute
	// acquitAfter is how long a room must run without harm to clear its record.
	acquitAfter = time.Minute
)

// suspicion is a room's history of dead owners.
type suspicion struct {
	// streak counts the owners in a row that died with the room, and strikes
	// those of them, in a row, that died at once.
	streak, strikes int
	// chance is how many rooms would have such a streak by bad luck alone.
	chance float64
	// deathsBefore is the fleet's count of deaths when the room was claimed.
	deathsBefore int

	quarantined bool
	notBefore   time.Time
}

// charge is a death that was counted against a room, and the odds of meeting it by luck.
type charge struct {
	room *room
	odds float64
}

// pardon takes back what a worker's death was held to prove, as it has turned
// out to be alive. Overload can silence one owner after another, and follows a
// large room without being its fault.
func (p *Placer) pardon(w *worker) {
	for _, c := range w.charges {
		r := c.room
		if p.rooms[r.name] != r || r.streak == 0 {
			continue
		}
		r.streak, r.strikes, r.chance = r.streak-1, max(r.strikes-1, 0), r.chance/c.odds
		if r.quarantined && r.streak < guiltyStrikes {
			r.change(func() { r.quarantined, r.notBefore = false, time.Time{} })
			delete(p.quarantine, r)
		}
	}
	w.charges = nil
}

// blameDeath counts a worker's death against its rooms. Most were only unlucky,
// and must not wait for their next owner.
func (p *Placer) blameDeath(w *worker, fleet int) {
	p.deaths++
	longest, ties := 0, 0
	for _, r := range w.rooms {
		odds := min(float64(p.deaths-r.deathsBefore)/float64(fleet), 1)
		if p.strike(r); r.streak == 1 {
			r.chance = float64(len(w.rooms))
		} else {
			r.chance *= odds
		}
		w.charges = append(w.charges, charge{r, odds})
		if r.streak > longest {
			longest, ties = r.streak, 0
		}
		if r.streak == longest {
			ties++
		}
	}
	for _, r := range slices.SortedFunc(maps.Values(w.rooms), largestFirst) {
		alone := r.streak == longest && ties == 1
		if r.quarantined || r.strikes >= hopelessStrikes || alone && (r.strikes >= guiltyStrikes || r.chance < guiltyChance && fleet >= fleetForChance) {
			p.convict(r)
		}
	}
}

// blamePanic counts a panic against the room whose code it was.
func (p *Placer) blamePanic(r *room) {
	if p.strike(r); r.streak == 1 {
		r.chance = 1
	}
	if r.streak >= guiltyStrikes {
		p.convict(r)
	}
	r.backOff(p.now)
}

func (p *Placer) strike(r *room) {
	age := p.now.Sub(r.claimed)
	if age > strikeWindow {
		r.strikes = 0
	}
	if age > acquitAfter {
		r.streak = 0
	}
	r.strikes++
	r.streak++
}

func (p *Placer) convict(r *room) {
	if r.strikes > 1 {
		r.backOff(p.now)
	}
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
			r.change(func() { r.suspicion = suspicion{} })
			delete(p.quarantine, r)
		}
	}
}
