package placement

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// reachReportLife is how long a gateway's report counts if it names no longer time.
	reachReportLife = 400 * time.Millisecond
	// fewestLostPeople keeps one household's bad network from failing a quiet worker.
	fewestLostPeople = 3
)

type reachReport struct {
	*clusterpb.ReachReport
	expires time.Time
}

// Sight records a gateway's view of a worker.
func (p *Placer) Sight(now time.Time, gateway string, report *clusterpb.ReachReport) {
	i, found := p.find(report.GetWorker())
	if !found {
		return
	}
	w := p.workers[i]
	if w.reachReports == nil {
		w.reachReports = map[string]reachReport{}
	}
	life := max(time.Duration(report.GetValidMs())*time.Millisecond, reachReportLife)
	w.reachReports[gateway] = reachReport{report, now.Add(life)}
}

// SetGateways says how many gateways are connected.
func (p *Placer) SetGateways(count int) { p.evidence.gateways = count }

// assessReachability updates unlinkedSince, and reports whether the worker is within
// reach of its clients and gateways.
func (p *Placer) assessReachability(w *worker) bool {
	var unlinked, clients, lost int
	for gateway, report := range w.reachReports {
		if p.now.After(report.expires) {
			delete(w.reachReports, gateway)
			continue
		}
		clients += int(report.GetClients())
		lost += int(report.GetClientsLost())
		if report.GetLinkLost() {
			unlinked++
		}
	}
	// Half is enough to confirm a silence, since the other half may have failed too.
	if unlinked == 0 || 2*unlinked < p.evidence.gateways {
		w.unlinkedSince = time.Time{}
	} else if w.unlinkedSince.IsZero() {
		w.unlinkedSince = p.now
	}
	if 2*unlinked > p.evidence.gateways && p.now.Sub(w.unlinkedSince) > cutOffAfter {
		return false
	}
	// Gateways with nothing to report send no count, so the heartbeat gives the total.
	majority := func(lost, clients int) bool {
		return lost >= fewestLostPeople && 2*lost > max(clients, int(w.Heartbeat.GetParticipants()))
	}
	if !majority(lost, clients) {
		return true
	}
	repeats := w.repeatedVotes()
	return !majority(lost-repeats, clients-repeats)
}

// repeatedVotes counts the votes against a worker that come from somebody who
// has voted through another gateway too.
func (w *worker) repeatedVotes() int {
	var people []uint64
	for _, report := range w.reachReports {
		people = append(people, report.GetPeopleLost()...)
	}
	slices.Sort(people)
	return len(people) - len(slices.Compact(people))
}

// disqualified reports whether a worker says that clients cannot reach its media
// address, while there is a worker that does not say so. Such a worker is failed
// however many others are, since a rollout gives them all the same wrong setting.
func (p *Placer) disqualified(w *worker) bool {
	return w.Heartbeat.GetUnreached() && !w.doubted() && slices.ContainsFunc(p.workers, func(other *worker) bool {
		return other.alive() && !other.doubted() && !other.Heartbeat.GetUnreached()
	})
}
