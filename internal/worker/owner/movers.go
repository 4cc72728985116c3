package owner

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// Inquiries slow down as a move ages. Several of the slowest fit in the time for which an ended meeting's log stays.
	minInquiryInterval, maxInquiryInterval = 100 * time.Millisecond, 5 * time.Second
	// These are how long after a move a join waits to hear whether the mover needs her seat again.
	// A newcomer is then refused, and somebody who was moved here takes the seat.
	newcomersPatience, moversPatience = 3 * time.Second, time.Second
)

// movers asks other rooms after the people who were moved there, and answers such inquiries.
type movers struct {
	*ownership
	journal *journal
	// asked is when the last inquiries went out.
	asked time.Duration
}

// note takes an entry that has committed.
func (m *movers) note(entry *logpb.Entry) {
	if entry.GetMoving().GetTo() != "" {
		m.hurry(minInquiryInterval)
	}
}

// hurry brings the next tick forward, if the room has so few seats that somebody may be waiting for one.
func (m *movers) hurry(wait time.Duration) {
	if m.state.Policy().GetMaxParticipants() != 0 {
		m.tickWithin(wait)
	}
}

func (m *movers) tick(now time.Duration) {
	moved, anybody := m.state.LastMove()
	if !anybody {
		return
	}
	interval := min(max((m.asked-moved)/4, minInquiryInterval), maxInquiryInterval)
	if now >= m.asked+interval {
		m.asked = now
		byRoom := m.state.Movers()
		for _, to := range slices.Sorted(maps.Keys(byRoom)) {
			m.host.Inquire(&clusterpb.Inquiry{From: m.name, To: to, Movers: byRoom[to]})
		}
	}
	m.hurry(m.asked + interval - now)
}

// holdUp reports whether a join should wait for news of somebody who has just left.
func (m *movers) holdUp(admission *clusterpb.Admission) bool {
	moved, anybody := m.state.LastMove()
	patience := newcomersPatience
	if admission.GetPass() != nil {
		patience = moversPatience
	}
	return anybody && m.clock() < moved+patience && m.state.NeedsMoversSeat(admission)
}

// hear takes an inquiry or its answer, and answers once all that it rests on has committed.
func (m *movers) hear(command *clusterpb.Command, answer func(*clusterpb.FromWorker)) {
	var entry *logpb.Entry
	arrived := command.Arrived
	if command.Coming != nil {
		entry, arrived = m.state.ExpectMovers(m.clock()), m.state.ArrivedOf(command.Coming)
	} else {
		entry = m.state.NoteArrived(arrived)
	}
	if entry != nil {
		m.journal.propose(entry)
	}
	m.journal.after(func() { answer(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Arrived{Arrived: arrived}}) })
}
