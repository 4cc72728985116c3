package seeded

import (
	"maps"
	"slices"
	"time"
)

// venueBackup is a copy of the store's disks, and of what was true when it was made.
type venueBackup struct {
	batches []simBatch
	// newest is the id of the last meeting that had begun.
	newest uint64
	chronicle
}

// fork returns a chronicle that goes on by itself. Nobody is in its meeting, since a new era puts everybody out.
func (c *chronicle) fork() chronicle {
	f := chronicle{
		lastEnd: c.lastEnd, participations: maps.Clone(c.participations), latest: map[string]*participation{},
		removed: maps.Clone(c.removed), topics: maps.Clone(c.topics), outcomes: maps.Clone(c.outcomes),
	}
	if c.log == nil {
		return f
	}
	for identity, s := range c.latest {
		f.latest[identity] = new(*s)
	}
	f.log = &venueLog{events: slices.Clone(c.log.events)}
	if m := c.meeting; m != nil {
		f.meeting = &venueMeeting{id: m.id, log: f.log, ended: m.ended, policy: m.policy, admitted: map[string]bool{}, dropped: map[string]time.Duration{}}
	}
	return f
}

func (v *venue) backUp() {
	v.w.tell("the store's disks are copied")
	v.backup = &venueBackup{batches: slices.Clone(v.w.Store.batches), chronicle: v.fork()}
	if len(v.meetings) > 0 {
		v.backup.newest = v.meetings[len(v.meetings)-1].id
	}
}

// newEra stops the store, which comes back on the last copy of its disks, or else on its own.
func (v *venue) newEra(fromBackup bool) {
	w, s := v.w, v.w.Store
	if s.term == nil {
		return
	}
	s.Depose(10*ms + w.upTo(pick(w, 300*ms, 3*time.Second)))
	s.restore = func() {
		if !fromBackup || v.backup == nil {
			v.backUp()
		}
		w.tell("the store begins a new era on the copy")
		s.skipsRoll = true // The chronicle goes back to the copy, which is the truth only if the room's owner answers too late.
		w.Seen["eras"]++
		for _, m := range v.meetings {
			m.lost = m.lost || m.id > v.backup.newest
			if !m.ended && !m.interrupted {
				m.interrupted, m.endedAt = true, w.Now
			}
		}
		s.batches, v.chronicle, v.eraBegan = slices.Clone(v.backup.batches), v.backup.fork(), w.Now
		s.lineage++
	}
}

// restart stops most of the store's nodes, and perhaps the room's owner. They compare logs, and have lost nothing.
func (v *venue) restart() {
	w := v.w
	if claim := v.claim(); claim != nil && w.chance(0.5) {
		w.workerOf(claim.Owner).Kill()
	}
	w.tell("the store's nodes restart")
	w.Store.Depose(10*ms + w.upTo(3*time.Second))
	w.Store.lineage++
}

// lapseOfTheStore draws a copy of the store's disks, a new era or a restart, or any other lapse.
func (v *venue) lapseOfTheStore() {
	w, c := v.w, v.someone()
	if c == nil {
		v.arrival()
		return
	}
	switch w.random.IntN(9) {
	case 0:
		v.backUp()
	case 1:
		v.newEra(w.chance(0.6))
	case 2: // Somebody sleeps through it, and the app acts on her before it or after.
		length := w.delay()
		c.sleep(length)
		w.after(w.upTo(length), nil, func() { v.newEra(w.chance(0.6)) })
		w.after(w.upTo(length), nil, func() { v.moderate(c.identity) })
	case 3:
		v.restart()
	default:
		pick(w, v.lapse, v.lapse, v.lapseAtTheDoor)()
	}
}
