package health

import (
	"slices"
	"time"
)

// In a jam, clients suffer on so many busy workers that the cause lies between them and the whole fleet, or in links
// that are all full alike. Every move, and every newcomer, then adds packets and cures nothing.

const (
	// busyLoad is the least at which a worker may be helping to fill a network. Below it, a few people with poor links of their own are likelier.
	busyLoad = 0.2
	// chokeMemory is how long the network is taken to be at its limit after a jam has choked a worker.
	// Refused joins and paused tiles soon hide a jam, and to empty one worker would bring it back.
	chokeMemory = MostAvoidance
	// jamShowsWithin lets one worker's rooms move, and their new workers report on them.
	jamShowsWithin = 5 * time.Second
)

// Jammed reports whether there is one.
func (m *Monitor) Jammed() bool { return m.jammed }

// Busy reports whether the worker has enough traffic to have a part in a jam.
func (w *Worker) Busy() bool { return w.Heartbeat.GetLoad() >= busyLoad }

// Choked reports that a worker's calls have suffered from a jam for seconds, so that it should take nobody more.
func (w *Worker) Choked() bool { return w.monitor.LatelyChoked() && w.Heartbeat.GetChoked() }

// LatelyChoked reports that a jam has choked some worker within chokeMemory.
func (m *Monitor) LatelyChoked() bool { return m.now.Sub(m.chokedAt) < chokeMemory }

// ClearedSince reports that the worker was being emptied at a time, for what has turned out to be a jam.
func (w *Worker) ClearedSince(t time.Time) bool {
	return !t.Before(w.backOff.emptiedSince) && t.Before(w.clearedAt)
}

// followsAnotherLink reports that a worker elsewhere has only just begun to be emptied as impaired. Two links seldom break
// together, but they do fill together, and the rooms of two would jam all the others.
func (w *Worker) followsAnotherLink() bool {
	justEmptied := func(other *Worker) bool {
		return other.Sidelined() && other.WhySidelined() == WhyImpaired && w.monitor.now.Sub(other.SidelinedSince()) < jamShowsWithin
	}
	return !w.Sidelined() && slices.ContainsFunc(w.monitor.workers, func(other *Worker) bool { return justEmptied(other) && !other.Near(w) })
}

// noticeJam also takes back the findings against the workers that showed a jam first. The fleet needs their links.
func (m *Monitor) noticeJam() {
	m.widespread = m.sufferingIsShared((*Worker).Alive)
	m.jammed = m.widespread && m.sufferingIsShared((*Worker).Busy)
	if !m.jammed {
		return
	}
	for _, w := range m.workers {
		if w.Alive() && w.Heartbeat.GetChoked() {
			m.chokedAt = m.now
		}
		if w.Sidelined() && w.WhySidelined() == WhyImpaired {
			w.backOff.emptiedFor, w.backOff.until, w.clearedAt = "", m.now, m.now
		}
	}
}

// sufferingIsShared reports that clients suffer on many of the workers that count, and not just in one zone or host of several.
func (m *Monitor) sufferingIsShared(counts func(*Worker) bool) bool {
	var suffering []*Worker
	fleet := 0
	for _, w := range m.workers {
		if !w.Alive() {
			continue
		}
		fleet++
		if w.Heartbeat.GetSuffering() && counts(w) {
			suffering = append(suffering, w)
		}
	}
	if !mass(len(suffering), fleet) {
		return false
	}
	apart := slices.ContainsFunc(suffering, func(w *Worker) bool { return !suffering[0].Near(w) })
	everywhere := !slices.ContainsFunc(m.workers, func(w *Worker) bool { return w.Alive() && !suffering[0].Near(w) })
	return apart || everywhere && 2*len(suffering) > fleet
}

// inBadJam reports that a worker's clients suffer in a jam that has impaired some worker. Its links to other servers are then in the same queues.
func (w *Worker) inBadJam() bool {
	impaired := func(other *Worker) bool { return other.Alive() && other.Heartbeat.GetImpaired() }
	return w.monitor.jammed && w.Heartbeat.GetSuffering() && slices.ContainsFunc(w.monitor.workers, impaired)
}

// mayOnlyBeJammed reports that a worker's silence is still short enough for that to explain.
func (w *Worker) mayOnlyBeJammed() bool {
	return w.Suspect() && !w.Closed && w.Silence < StarvedFailAfter && w.inBadJam()
}
