package session

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxFounderAge is how old a join may be and still have a room made. An older one may have had its
// turn in a log that has been deleted since. The rest of joining.JoinMemory is for the way to the store.
const maxFounderAge = joining.JoinMemory * 2 / 3

// AgeOf returns how long ago a client first sent a join. A repeat that does not say could
// be of any age, so it counts as too old to start anything, and only finds its earlier copy's session.
func AgeOf(join *signalpb.Join) time.Duration {
	if join.GetRetry() && join.AgeMs == nil {
		return math.MaxUint32 * time.Millisecond
	}
	return time.Duration(join.GetAgeMs()) * time.Millisecond
}

// join returns the session's join, with its meeting and its age.
func (s *Session) join(now time.Time, store Store) *clusterpb.Attach {
	if store.Clock != 0 {
		s.admission.AskedUs = (store.Clock - now.Sub(s.asked)).Microseconds()
		s.admission.ClockSkewUs = now.UnixMicro() - store.Clock.Microseconds()
	}
	if s.cannotRejoin { // Its age is a guess.
		s.admission.AskedSlackUs = now.Sub(s.asked).Microseconds()
	}
	if s.admitsNobody() {
		return &clusterpb.Attach{Secret: s.secret, MeetingId: s.meetingID, Expired: s.admission, Withdrawn: s.withdrawn, Unverified: s.unproven()}
	}
	return &clusterpb.Attach{Secret: s.secret, MeetingId: s.meetingID, Admission: s.admission}
}

// admitsNobody reports that the join holds only for somebody whom the meeting has already.
func (s *Session) admitsNobody() bool { return s.expired || s.withdrawn || s.unproven() }

// unproven reports a join that has shown neither a good token nor, as yet, the secret of a session.
func (s *Session) unproven() bool { return s.joining() && s.unverified != nil }

// wait takes an owner's word that the join is a guest's, which ties it to that meeting.
func (s *Session) wait() {
	if s.joining() {
		s.meetingID, s.waited, s.admission.CarriedOver = cmp.Or(s.meetingID, s.epoch), true, false
		s.storeID = s.room.host.Store().ID
	}
}

// whyNotStart returns the answer to a join that finds no room, or nil if it may have one made.
func (s *Session) whyNotStart(now time.Time) *signalpb.Error {
	switch {
	case s.meetingID != 0, s.admission.GetPrevious().GetLife() != 0:
		return s.whyNoRoom()
	case s.admission.GetTransferToken().GetInvited(): // Her invitation would be in the room's log.
		return joining.NotInvited()
	case s.admitsNobody():
		return joining.TokenExpired()
	case now.Sub(s.asked) > maxFounderAge && !s.admission.GetCarriedOver():
		return joining.JoinTooOld()
	}
	return nil
}

// refuseJoins takes the store's word that there is no room, and whether that is for want of a worker or of space.
// No copy of a join is in a log then, so a retry can be told that the fleet is full, too.
func (r *Room) refuseJoins(now time.Time, reply *clusterpb.Reply) {
	store := r.host.Store()
	for _, s := range r.all() {
		// The answer may be older than what another gateway did with a join that came after the question.
		if !s.joining() || !s.freshJoin() && s.entered.After(r.located) {
			continue
		}
		s.carryOver(store)
		if why := s.whyNotStart(now); why != nil {
			s.End(why)
		} else if reply.GetFailure() == clusterpb.Reply_FAILURE_FULL {
			s.End(Full(reply, store.NoWorker))
		}
	}
}

// passGuestsLeave passes on the one request that a guest can make, and reports whether this was it. It goes
// without its counter, so an owner that has let her in meanwhile ignores it, and takes her requests in order after the Attached.
func (s *Session) passGuestsLeave(m *signalpb.Request) bool {
	if !s.joining() || s.subscription == nil || m.GetChange().GetLeave() == nil || m.GetChange().GetLeave().GetParticipant() != 0 {
		return false
	}
	leave := &signalpb.Request{Change: m.GetChange()}
	s.subscription.Send(&clusterpb.ToWorker{Session: s.number, Kind: &clusterpb.ToWorker_Request{Request: leave}})
	return true
}
