package joining

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A join can arrive late: after its copy, after its sender gave up, and after its meeting.
// A log knows the secrets that have had their turn, and a horizon before which it does not.

const (
	// JoinMemory is the least time for which a log stays after anybody was in it. So a
	// new log can be sure that no earlier one took a join that was asked for less than this before it.
	JoinMemory = 30 * time.Second
	// guestMemory is how long an ended meeting's log stays for its guests.
	guestMemory = 10 * time.Minute
	// clockSpread is well above what two gateways' copies of the shard's clock differ by.
	clockSpread = 250 * time.Millisecond

	rememberedGuests = 2 * MaxGuests
	rememberedEnded  = MaxParticipants + rememberedGuests
)

// JoinTooOld has a client that still wants to join do so afresh. One that has gone changes nothing.
func JoinTooOld() *signalpb.Error {
	return refuse(signalpb.Error_CODE_REJOIN, "the join is too old to tell whether it has had its turn")
}

// TokenExpired turns away a newcomer whose repeated join has outlasted its token.
func TokenExpired() *signalpb.Error {
	return refuse(signalpb.Error_CODE_UNAUTHENTICATED, "the token expired")
}

// MeetingEnded turns away somebody whose meeting is over.
func MeetingEnded() *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_GONE, Message: "the room has ended", Ended: true}
}

// JoinedElsewhere turns away a join that another of its identity has overtaken.
func JoinedElsewhere() *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_GONE, Message: "the identity has joined on another connection", Replaced: true}
}

// Outlived reports whether a secret is that of a participant of a meeting that has ended.
func (e *Entrance) Outlived(secret []byte) bool {
	return slices.Contains(e.arrivals.GetEnded(), HashStart(HashSecret(secret)))
}

// Waited reports whether one of the meeting's guests has made this join before, with this token.
func (e *Entrance) Waited(secret []byte, admission *clusterpb.Admission) bool {
	identity := admission.GetParticipant().GetIdentity()
	if listed := e.Guest(identity); listed != nil && listed.IssuedUs == admission.IssuedUs && listed.ExpiresUs == admission.ExpiresUs {
		return true
	}
	if !slices.Contains(e.arrivals.GetGuests(), guestHash(secret, admission)) {
		return false
	}
	// Once she has got in on any page, she is no longer waiting on the others.
	return !insider(e.LastSession(identity))
}

// guestHash covers the token too, so that a guest's secret revives no other token that has expired.
func guestHash(secret []byte, admission *clusterpb.Admission) uint64 {
	return HashStart(HashSecret(fmt.Appendf(nil, "%x %d %d %s", secret, admission.GetIssuedUs(), admission.GetExpiresUs(), admission.GetParticipant().GetIdentity())))
}

// Late returns the refusal for a join whose time is past, or else nil. Its secret has no Holder.
func (e *Entrance) Late(secret []byte, meeting epochs.Epoch, admission *clusterpb.Admission) *signalpb.Error {
	identity, asked := admission.GetParticipant().GetIdentity(), admission.GetAskedUs()
	// The identity's present session may have come from a later try than this join, and from a later wish of the application.
	present := e.present.Identified(identity).GetCredentials()
	overtaken := time.Duration(present.GetAskedUs()-asked) * time.Microsecond
	wantedLater := overtaken + time.Duration(admission.GetDelayUs()-present.GetDelayUs())*time.Microsecond
	superseded := asked != 0 && present.GetAskedUs() != 0 && wantedLater > clockSpread+time.Duration(admission.GetAskedSlackUs())*time.Microsecond
	if refusal := e.checkPrevious(identity, admission); refusal != nil { //mutant:previous-stay
		return refusal
	}
	if LeadsBack(admission.GetTransferToken()) && e.meetings.Over(meeting) && e.meetings.GoesOn(meeting) {
		meeting = 0 // Her transfer token names the meeting as it was before the new era, and would do so at every try.
	}
	isGuest := func() bool { return meeting != 0 && (e.Guest(identity) != nil || e.Waited(secret, admission)) }
	switch {
	case superseded && (meeting == 0 || e.meetings.GoesOn(meeting)):
		return JoinedElsewhere()
	case e.meetings.Over(meeting) && e.meetings.GoesOn(meeting), e.meetings.RecoveredSecret(HashStart(HashSecret(secret))):
		return refuse(signalpb.Error_CODE_REJOIN, "the store began a new era")
	case e.meetings.Over(meeting):
		return e.whyOver(meeting)
	case e.Outlived(secret), //mutant:outlived-secret
		slices.Contains(e.arrivals.GetEnded(), guestHash(secret, admission)):
		return MeetingEnded()
	// Her meeting went on into this era, and has ended since.
	case admission.GetCarriedOver() && e.meetings.EndedInThisEra():
		return MeetingEnded()
	case asked == 0:
	// Clocks cannot tell which of the two is the later, but only a client that is still there joins again.
	case overtaken > 0:
		return refuse(signalpb.Error_CODE_REJOIN, "the identity has just joined on another connection")
	case asked < e.arrivals.GetHorizonUs() && //mutant:join-horizon
		!admission.GetCarriedOver() && !isGuest():
		return JoinTooOld()
	}
	return nil
}

// Refuse returns the entry which keeps every other copy of a join with a secret from getting in later, or nil if none is needed.
func (e *Entrance) Refuse(secret []byte) *logpb.Entry {
	return e.refuseHash(HashStart(HashSecret(secret)))
}

// RefuseExpired is Refuse for a join whose token has expired, and holds only for the copies with that token. If the horizon
// has passed them all they need no entry, so an old token can be used neither to fill the room's state nor to move the horizon.
func (e *Entrance) RefuseExpired(secret []byte, admission *clusterpb.Admission) *logpb.Entry {
	if admission.ExpiresUs-admission.ClockSkewUs+JoinMemory.Microseconds() < e.arrivals.GetHorizonUs() && !e.Waited(secret, admission) {
		return nil
	}
	return e.refuseHash(guestHash(secret, admission)) //mutant:log-expired
}

func (e *Entrance) refuseHash(hash uint64) *logpb.Entry {
	if slices.Contains(e.arrivals.GetRefused(), hash) {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_RefusedSecret{RefusedSecret: hash}}
}

// Refused reports whether a copy of a join was one of the last to be refused.
func (e *Entrance) Refused(secret []byte, admission *clusterpb.Admission) bool {
	refused := e.arrivals.GetRefused()
	return slices.Contains(refused, HashStart(HashSecret(secret))) || slices.Contains(refused, guestHash(secret, admission))
}

// noteGuest adds a guest's secret to the entries that list the guest, unless the log has it.
func (e *Entrance) noteGuest(secret []byte, admission *clusterpb.Admission, entries []*logpb.Entry) []*logpb.Entry {
	hash := guestHash(secret, admission)
	if slices.Contains(e.arrivals.GetGuests(), hash) {
		return entries
	}
	if len(entries) == 0 {
		entries = []*logpb.Entry{{}}
	}
	entries[0].GuestSecret = hash
	return entries
}

// NoteEntered has a join's entry name the guest that it was, if any, so that the log forgets that one.
func (e *Entrance) NoteEntered(secret []byte, admission *clusterpb.Admission, joined *logpb.Entry) *logpb.Entry {
	if hash := guestHash(secret, admission); slices.Contains(e.arrivals.GetGuests(), hash) {
		joined.GuestSecret = hash
	}
	return joined
}

// ApplyArrivals takes each entry before it is applied.
func (e *Entrance) ApplyArrivals(entry *logpb.Entry) {
	if e.arrivals == nil {
		e.arrivals = &logpb.Arrivals{HorizonUs: max(entry.TimeUs-JoinMemory.Microseconds(), entry.RefusedUs)}
	}
	e.noteClocks(entry)
	if (entry.Brought != nil || entry.GetExpectsMovers()) && e.present.Version() < version.Invitations {
		e.keepLog(entry.TimeUs, MoveLifetime)
	}
	switch a, event := e.arrivals, entry.Event; {
	case event.GetJoined() != nil:
		a.Guests = slice.Without(a.Guests, entry.GuestSecret)
	case entry.GuestSecret != 0:
		a.Guests = slice.Newest(append(a.Guests, entry.GuestSecret), rememberedGuests)
	case entry.GetRefusedSecret() != 0:
		a.Refused = slice.Newest(append(a.Refused, entry.GetRefusedSecret()), rememberedDepartures)
		e.keepLog(entry.TimeUs, JoinMemory)
		fallthrough
	case event.GetLeft() != nil:
		a.DeparturesSince++
		if a.DeparturesSince == rememberedDepartures/2 {
			a.HorizonUs, a.NextHorizonUs, a.DeparturesSince = max(a.HorizonUs, a.NextHorizonUs), entry.TimeUs, 0
		}
	case event.GetEnded().GetReason() == signalpb.End_REASON_STORE_RESET:
		// The meeting goes on in another, which its people are to join afresh.
		a.HorizonUs, a.NextHorizonUs, a.Guests = entry.TimeUs, 0, nil
	case event.GetEnded() != nil:
		if len(a.Guests) > 0 {
			e.keepLog(entry.TimeUs, guestMemory)
		}
		for _, m := range e.present.Members() {
			e.noteEnded(HashStart(m.Credentials.GetSecretHash()))
		}
		e.noteEnded(a.Guests...)
		a.HorizonUs, a.Guests = entry.TimeUs, nil
	}
}

func (e *Entrance) noteEnded(hashes ...uint64) {
	e.arrivals.Ended = slice.Newest(append(e.arrivals.Ended, hashes...), rememberedEnded)
}

// keepLog has the log stay for a latecomer.
func (e *Entrance) keepLog(nowUs int64, length time.Duration) {
	e.arrivals.GuestsUntilUs = max(e.arrivals.GuestsUntilUs, nowUs+length.Microseconds())
}
