package owner

import (
	"slices"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// replacements keeps a join that is given up from ending the call on its identity's other device. Entries that have been sent
// cannot be taken back, and an outage can come before their commit. So the join's session is then ended, and that device joins again.
type replacements struct {
	*ownership
	journal  *journal
	people   people
	audience *audience
	// copies has those of each such join that is yet to commit, by its participant's id.
	copies map[uint32][]*Session
}

// note takes each copy of a join that has been proposed, and has yet to commit.
func (r *replacements) note(id uint32, s *Session) {
	if s.storeConfirmed || r.copies[id] != nil {
		r.copies[id] = append(r.copies[id], s)
	}
}

// settle takes each event as it commits, before any feed has it.
func (r *replacements) settle(event *signalpb.Event) {
	delete(r.copies, event.GetJoined().GetId())
	left := event.GetLeft()
	if left.GetReason() != signalpb.Leave_REASON_REPLACED {
		return
	}
	id := r.state.Identified(left.Identity).GetParticipant().GetId()
	// One that is behind may have missed a moderator's mute, which the join has not inherited.
	upToDate := slices.DeleteFunc(slices.Clone(r.people[left.Participant].sessions), func(s *Session) bool { return s.behind })
	if len(upToDate) == 0 || !givenUp(r.copies[id]) { //mutant:given-up-join
		return
	}
	r.journal.propose(r.state.Dismiss(id, signalpb.Leave_REASON_LEFT))
	for _, s := range upToDate {
		r.audience.loseFeed(s, left.Participant, closed(r.epoch, rejoin("another join took this one's place, and was then given up")))
	}
}

// givenUp reports whether a join's client has withdrawn it, or has left all of its copies. One that is only on its way to another gateway joins anew.
func givenUp(copies []*Session) bool {
	withdrawn := slices.ContainsFunc(copies, func(s *Session) bool { return s.join.GetWithdrawn() })
	awaited := slices.ContainsFunc(copies, func(s *Session) bool { return !s.Ended() })
	return withdrawn || len(copies) > 0 && !awaited
}
