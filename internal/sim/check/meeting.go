package check

import (
	"cmp"
	"slices"
	"time"
)

// meeting is one use of a room's name. Ids and positions mean something only within it.
type meeting struct {
	room *Room
	// meetingID is its first epoch, and all epochs before the next one's are its own.
	// It is 0 until a roster or the log has told it.
	meetingID uint64
	// seen is when it first showed.
	seen time.Duration
	ledger
	members map[uint32]*Participant
	sources map[uint32]*Source // By track.
}

func (r *Room) newMeeting(meetingID uint64, now time.Duration) *meeting {
	return &meeting{room: r, meetingID: meetingID, seen: now, members: map[uint32]*Participant{}, sources: map[uint32]*Source{}}
}

func (r *Room) search(meetingID uint64) (int, bool) {
	return slices.BinarySearchFunc(r.meetings, meetingID, func(m *meeting, meetingID uint64) int { return cmp.Compare(m.meetingID, meetingID) })
}

// began notes a meeting's first epoch. Servers of the first release tell none.
func (r *Room) began(meetingID uint64, now time.Duration) {
	switch i, known := r.search(meetingID); {
	case known || meetingID == 0:
	case r.meetings[0].meetingID == 0:
		r.meetings[0].meetingID = meetingID
	default:
		r.meetings = slices.Insert(r.meetings, i, r.newMeeting(meetingID, now))
	}
}

// meetingOf returns the meeting that an epoch belongs to, or a blank one for an epoch before all that are known.
func (r *Room) meetingOf(epoch uint64) *meeting {
	i, _ := r.search(epoch + 1)
	if i == 0 {
		return r.newMeeting(0, Never)
	}
	return r.meetings[i-1]
}

// mayHaveTimedOut reports whether a participant had been without signalling for long enough by a time.
// One that has been taken back since had not.
func (p *Participant) mayHaveTimedOut(by time.Duration) bool {
	return slices.ContainsFunc(p.detached, func(s Span) bool { return s.From >= p.resumed && min(s.To, by)-s.From >= longAbsence })
}

// judgeMeetings holds each session to one meeting, and each meeting to last while anybody is in it.
func (r *Room) judgeMeetings() {
	for i, m := range r.meetings[:len(r.meetings)-1] {
		next := r.meetings[i+1]
		for _, p := range m.members {
			for _, h := range p.handoffs {
				if h.epoch >= next.meetingID && h.attached != Never {
					p.found(OrderFork, h.noticed, "its stay began in the meeting of epoch %s, and went on in that of epoch %s", epochName(m.meetingID), epochName(r.meetingOf(h.epoch).meetingID))
					break
				}
			}
			if _, gone := m.gone[p.id]; !gone && !m.ended && !p.leaving && !p.exempt && !p.mayHaveTimedOut(next.seen) && next.seen-longAbsence < p.session.To {
				p.found(LostAckedChange, next.seen, "it was in the meeting of epoch %s when that of epoch %s took its place", epochName(m.meetingID), epochName(next.meetingID))
			}
		}
	}
}
