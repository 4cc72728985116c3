package placement

import (
	"maps"
	"slices"
	"time"
)

// A room's standbys are chosen before anybody knows its size. When a zone is lost, the machine that takes most people is the
// last to finish. So rooms whose first standby would give its host far more than its share have their two standbys change
// places. Their clients have paths to both already.

const (
	// A host has too many if it would take over shareMargin times its share, and leastExcess people more.
	shareMargin, leastExcess = 1.15, LargeRoom / 2
	// Swaps go on until it has fillMargin times its share, and give no other more than that.
	fillMargin = 1.1
	// Each zone is looked at in turn, and one every leastSurveyGap at most.
	leastSurveyGap = time.Second
)

// zoneSurvey is the search for hosts that would take too much of a zone.
type zoneSurvey struct {
	due  time.Time
	turn int
	// swaps wait for the pace.
	swaps []swap
}

type swap struct {
	room *room
	// standbys are those that it had at the survey.
	standbys
}

// evenOutStandbys comes after the standbys that have flaws, and uses the time that they leave.
func (p *Placer) evenOutStandbys() {
	s, severalZones := &p.survey, p.unavoidable.ofFirst == 0
	if !severalZones || !p.Calm() || p.now.Sub(p.stormAt) < calmAfter {
		s.swaps = nil
		return
	}
	if len(s.swaps) == 0 && !p.now.Before(s.due) && p.maySearch() {
		s.due, s.swaps = p.now.Add(max(reviewTime*time.Duration(len(p.rooms))/2, leastSurveyGap)), p.surveyZone(p.nextZone())
	}
	for ; len(s.swaps) > 0 && p.standbyPace.idle(p.now); s.swaps = s.swaps[1:] {
		if r := s.swaps[0].room; p.rooms[r.name] == r && r.standbys == s.swaps[0].standbys && r.next == nil {
			p.setStandbys(r, r.second, r.standby)
			p.paceStandbys(r)
		}
	}
	if len(s.swaps) > 0 {
		p.hurry()
	}
}

func (p *Placer) nextZone() string {
	zones := map[string]bool{}
	for _, w := range p.workers {
		if w.serving() {
			zones[w.Hello.GetZone()] = true
		}
	}
	p.survey.turn++
	return slices.Sorted(maps.Keys(zones))[p.survey.turn%len(zones)]
}

// surveyZone returns the swaps that would spread a zone's people over the other hosts, by their seats.
func (p *Placer) surveyZone(zone string) (swaps []swap) {
	type host struct{ seats, people float64 }
	var all host
	var rooms []*room
	byName, hosts := map[string]*host{}, map[*worker]*host{}
	for _, w := range p.workers {
		if w.serving() && w.Hello.GetZone() != zone && p.ownFlaws(w) == 0 {
			if byName[w.Host()] == nil {
				byName[w.Host()] = &host{}
			}
			hosts[w] = byName[w.Host()]
			hosts[w].seats, all.seats = hosts[w].seats+w.capacity.seats, all.seats+w.capacity.seats
		}
	}
	for _, w := range p.workers {
		if w.Hello.GetZone() != zone {
			continue
		}
		for _, r := range w.rooms {
			if to := hosts[r.standby]; to != nil && r.next == nil && r.Participants > 0 {
				to.people, all.people = to.people+float64(r.Participants), all.people+float64(r.Participants)
				rooms = append(rooms, r)
			}
		}
	}
	share := func(h *host) float64 { return all.people * h.seats / all.seats }
	hasTooMany := func(h *host) bool { return h.people > max(shareMargin*share(h), share(h)+leastExcess) }
	rooms = slices.DeleteFunc(rooms, func(r *room) bool { return !hasTooMany(hosts[r.standby]) || hosts[r.second] == nil })
	slices.SortFunc(rooms, largestFirst)
	for _, r := range rooms {
		from, to, people := hosts[r.standby], hosts[r.second], float64(r.Participants)
		helps := from.people > fillMargin*share(from) && to.people+people <= fillMargin*share(to)
		if helps && p.flaws(r.second, r, r.now, hotFill) == 0 {
			from.people, to.people = from.people-people, to.people+people
			swaps = append(swaps, swap{r, r.standbys})
		}
	}
	return swaps
}
