package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// crashLoopWindow is how soon after a claim an owner's death counts as a quick crash.
	// Most rooms that kill do so as they load or as their people resume.
	crashLoopWindow = 3 * time.Second
	// From quarantineCrashes, a room is quarantined if no other was there for every death.
	quarantineCrashes = 3
	// From maxQuickCrashes it is quarantined anyway: the fleet is too small for
	// takeovers to part the suspects, or several are guilty.
	maxQuickCrashes = 8
	// A room whose owners last longer is quarantined once fewer innocent rooms
	// than this would be expected to share its history.
	quarantineChance = 0.001
	// In a fleet under fleetForChance the same rooms meet every failure too easily,
	// and a worker is much to set aside on a guess. So that also takes smallFleetStreak deaths.
	fleetForChance, smallFleetStreak = 8, 8
	// There a takeover also makes its successors the busiest, so a room meets the next death up to this many times as often as others do.
	smallFleetBias = 1.5

	// A mass loss looks at first like one room's doing, and shows in the deaths of the next hearingTime.
	hearingTime = 200 * time.Millisecond

	firstBackoff = 50 * time.Millisecond
	maxBackoff   = time.Minute
	// usefulRun is how long an owner must last for the room's people to have had a call from it.
	usefulRun = time.Second
	// clearAfter is how long a room must run without harm to clear its record.
	clearAfter = time.Minute
)

// crashHistory is a room's history of dead owners.
type crashHistory struct {
	// streak counts the owners in a row that died with the room, and strikes
	// those of them, in a row, that died at once.
	streak, quickCrashes int
	// chance is how many rooms would have such a streak by bad luck alone.
	chance float64
	// deathsBefore is what the placer's deaths was when the room was claimed.
	deathsBefore float64

	quarantined bool
	// notBefore ends the back-off, for which the room is left without an owner.
	notBefore time.Time
	// useful means that the last owner crashed only after a usefulRun. The back-off
	// then only protects other rooms, and an idle worker may take the room at once.
	useful bool
	// held means that the back-off is keeping the room waiting, and that a Plan has said so.
	held bool
}

// suspectsFirst orders a dead worker's rooms. Those that have met more deaths than luck explains get the
// emptiest workers, so that none keeps meeting deaths only because it is always placed on the fullest.
func suspectsFirst(a, b *room) int {
	luck := func(r *room) float64 {
		if r.streak < 2 {
			return 1
		}
		return min(r.chance, 1)
	}
	return cmp.Or(cmp.Compare(luck(a), luck(b)), largestFirst(a, b))
}

// Hold is a room that is left without an owner because it keeps crashing them.
type Hold struct {
	Room string
	For  time.Duration
}

// HeldFor returns how much longer a room is held back, or 0 if it is not.
func (p *Placer) HeldFor(name string) time.Duration {
	if r := p.rooms[name]; r != nil && r.held {
		return max(r.notBefore.Sub(p.now), 0)
	}
	return 0
}

// placeDuringBackOff returns an owner for a room that is backing off, if one can take it at no risk to others.
func (p *Placer) placeDuringBackOff(r *room) (to *worker) {
	if r.useful {
		to = p.cheapest(func(w *worker) float64 {
			if len(w.rooms) > 0 || w.elsewhere > 0 {
				return math.Inf(1)
			}
			return p.rank(w, r)
		})
	}
	if to == nil && !r.held {
		r.held = true
		p.plan.Held = append(p.plan.Held, Hold{r.name, r.notBefore.Sub(p.now)})
	}
	return to
}

// countedCrash is a death that was counted against a room, and the odds of meeting it by luck.
type countedCrash struct {
	room *room
	odds float64
}

// uncountCrash takes back what a worker's death was held to prove, as it has turned
// out to be alive. Overload can silence one owner after another, and follows a
// large room without being its fault.
func (p *Placer) uncountCrash(w *worker) {
	for _, c := range w.countedCrashes {
		r := c.room
		if p.rooms[r.name] != r || r.streak == 0 {
			continue
		}
		r.streak, r.quickCrashes, r.chance = r.streak-1, max(r.quickCrashes-1, 0), r.chance/c.odds
		if _, accused := p.accused[r]; (accused || r.quarantined) && r.streak < quarantineCrashes {
			p.change(r, func() { r.quarantined, r.notBefore = false, time.Time{} })
			delete(p.quarantine, r)
			delete(p.accused, r)
		}
	}
	w.countedCrashes = nil
}

// blameDeath counts a worker's death against its rooms. Most were only unlucky,
// and must not wait for their next owner.
func (p *Placer) blameDeath(w *worker, fleet int) {
	p.recentDeaths = append(p.lastDeaths(), p.now)
	p.deaths += float64(len(w.rooms)) / float64(max(len(p.rooms), 1))
	longest, ties := 0, 0
	for _, r := range w.rooms {
		odds := min(p.deaths-r.deathsBefore, 1)
		if fleet < fleetForChance {
			odds = min(odds*smallFleetBias, 1) //mutant:small-fleet-bias
		}
		p.countCrash(r)
		if r.quickCrashes > 1 {
			odds = 1 // Both owners may have died of one cause. If that is the room, its quick crashes soon show it.
		}
		if r.streak == 1 {
			r.chance = float64(len(w.rooms))
		} else {
			r.chance *= odds
		}
		w.countedCrashes = append(w.countedCrashes, countedCrash{r, odds})
		if r.streak > longest {
			longest, ties = r.streak, 0
		}
		if r.streak == longest {
			ties++
		}
	}
	for _, r := range slices.SortedFunc(maps.Values(w.rooms), largestFirst) {
		alone := r.streak == longest && ties == 1
		beyondChance := r.chance < quarantineChance && (fleet >= fleetForChance || r.streak >= smallFleetStreak)
		culprit := alone && (r.quickCrashes >= quarantineCrashes || beyondChance)
		accused := r.quickCrashes >= maxQuickCrashes || culprit
		// One that may be among several culprits sits out the next deaths, whatever their cause.
		amongSeveral := r.quickCrashes >= quarantineCrashes && !r.useful && p.missedDeaths(r)
		if r.quickCrashes > 1 && (accused || amongSeveral || r.quarantined) {
			r.backOff(p.now)
		}
		if accused && !r.quarantined {
			p.accused[r] = p.now
		}
	}
}

// missedDeaths reports that more workers have just died than the room can have killed.
func (p *Placer) missedDeaths(r *room) bool { return len(p.lastDeaths()) > r.quickCrashes }

// lastDeaths returns the times of those within crashLoopWindow.
func (p *Placer) lastDeaths() []time.Time {
	first, _ := slices.BinarySearchFunc(p.recentDeaths, p.now.Add(-crashLoopWindow), time.Time.Compare)
	return p.recentDeaths[first:]
}

// judgeAccused quarantines the rooms that explain all the recent deaths. It waits for hearingTime while a room is held back anyway.
func (p *Placer) judgeAccused() {
	for _, r := range slices.SortedFunc(maps.Keys(p.accused), largestFirst) {
		if heldBack := p.now.Before(r.notBefore) && !r.useful; heldBack && p.now.Sub(p.accused[r]) < hearingTime {
			continue
		}
		delete(p.accused, r)
		if p.rooms[r.name] == r && !p.missedDeaths(r) {
			p.startQuarantine(r)
		}
	}
}

// blamePanic counts a panic against the room whose code it was.
func (p *Placer) blamePanic(r *room) {
	p.countCrash(r)
	if r.streak == 1 {
		r.chance = 1
	}
	if r.streak >= quarantineCrashes {
		p.startQuarantine(r)
	}
	r.backOff(p.now)
}

func (p *Placer) countCrash(r *room) {
	age := p.now.Sub(r.claimed)
	if age > crashLoopWindow {
		r.quickCrashes = 0
	}
	if age > clearAfter {
		r.streak = 0
	}
	r.useful = age >= usefulRun
	r.quickCrashes++
	r.streak++
}

func (p *Placer) startQuarantine(r *room) {
	if !r.quarantined {
		p.change(r, func() { r.quarantined = true })
		p.quarantine[r] = struct{}{}
		p.plan.Quarantined = append(p.plan.Quarantined, r.name)
	}
}

func (r *room) backOff(now time.Time) {
	r.notBefore = now.Add(min(firstBackoff<<min(r.quickCrashes-1, 16), maxBackoff))
}

func (p *Placer) clearQuarantines() {
	for r := range p.quarantine {
		if _, unassigned := p.unassigned[r]; !unassigned && p.now.Sub(r.claimed) > clearAfter {
			p.change(r, func() { r.crashHistory = crashHistory{} })
			delete(p.quarantine, r)
		}
	}
}
