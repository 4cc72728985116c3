package owner

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// requests turns the changes that participants and the admin API ask for into entries,
// or refuses those that could not commit soon.
type requests struct {
	*ownership
	journal *journal
	budget  *budget
	meeting *meeting
	movers  *movers
}

// clientRequest is a participant's request, with what was known when its turn came.
type clientRequest struct {
	*signalpb.Request
	session *Session
	asker   *person
	// storeHint is her gateway's word that the store is up. shed says that the owner has no time for her.
	storeHint, shed bool
	// wantedAt is when it came, or when she said the goodbye that it follows.
	wantedAt time.Duration
}

func (r *requests) commitsSoon(storeHint bool) bool {
	return r.expectsStore(storeHint) && !r.journal.backlogged() //mutant:no-backlog
}

// request decides a participant's change. Even a retry can be refused here: copies sent to
// earlier owners are in the log or fenced, those sent to this one meet the same refusal,
// and a client that has sent one to a later owner drops this epoch's messages.
func (r *requests) request(request clientRequest) {
	s, p := request.session, request.asker
	// A counter that the log has decided is answered by the feed.
	if !r.state.Undecided(p.id, request.Counter) {
		return
	}
	refusal := &signalpb.Refusal{Counter: request.Counter, Final: true}
	chained := request.Chain != 0
	// A WHIP client's leave may come through any gateway, each with its own counters, and none of them takes a refusal for the end.
	repeatableLeave := request.Change.GetLeave() != nil && room.Unsignalled(r.state.Member(p.id))
	refusedBefore := request.Counter <= p.refused && !repeatableLeave
	switch {
	case chained && request.Chain < request.Counter && r.state.Undecided(p.id, request.Counter-1):
		refusal.Error = unavailable(refusedOwnerBusy, "the request before it was refused")
	case !refusedBefore && //mutant:refusals-stand
		r.commitsSoon(request.storeHint) && //mutant:change-in-outage
		!request.shed:
		entry := r.state.Request(p.id, request.Counter, request.Change)
		r.movers.keepInvited(s, entry)
		r.budget.charge(&p.allowance, entry)
		refusal.Error = entry.Event.GetRejected()
		breaksChain := chained && refusal.Error.GetRetryAfterMs() != 0
		// What the store has no space for is refused outside the log too, since a rejection takes space.
		if !breaksChain && refusal.Error.GetCode() != signalpb.Error_CODE_FULL {
			if entry.Event.GetLeft().GetParticipant() == p.id {
				p.leftAt = request.wantedAt
			}
			r.journal.Together(func() { r.meeting.propose(entry) }) // A move must not commit without its departures.
			return
		}
	case request.shed:
		refusal.Error = unavailable(refusedOwnerBusy, "the room is asking for more changes than its worker can make")
	default:
		refusal.Error = r.outage(request.storeHint)
	}
	p.refused = max(p.refused, request.Counter)
	s.send(r.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: refusal}}))
}

// mayReplace reports whether a join could put out another connection of its identity, were it decided now.
func (r *requests) mayReplace(s *Session) bool {
	isNew := r.state.Holder(s.join.Secret) == 0 && s.join.Expired == nil && s.turnedAway == nil
	if !isNew || r.state.Identified(identityOf(s)) == nil {
		return false
	}
	timely := r.state.Late(s.join.Secret, epochs.Epoch(s.join.MeetingId), s.join.Admission) == nil
	return timely && (s.IsRetry() || r.commitsSoon(s.storeHint))
}

// join logs a join, or a guest who must wait, unless the log has that already. It reports false, with no
// refusal, if the meeting that it is for must start under the next epoch.
func (r *requests) join(s *Session) (logged bool, refusal *signalpb.Error) {
	secret, admission := s.join.Secret, s.join.Admission
	if r.state.Holder(secret) != 0 { //mutant:join-once
		return true, nil
	}
	if s.turnedAway != nil { //mutant:displaced-guest
		return false, s.turnedAway
	}
	if !admission.Retry && //mutant:retried-join
		!r.commitsSoon(s.storeHint) {
		return false, r.outage(s.storeHint)
	}
	admission.AskedUs = min(admission.AskedUs, r.clock().Microseconds())
	admission.ClockSkewUs = r.agreedSkew(admission.ClockSkewUs)
	entries, refusal := r.state.Admit(secret, admission, r.clock())
	if t := admission.Transport; t.GetUnsignalled() && t.GetRelayed() && !r.host.Plane.HasRelays() {
		refusal = cmp.Or(refusal, room.NoRelay())
	}
	switch late := r.state.Late(secret, epochs.Epoch(s.join.MeetingId), admission); {
	// A client that is told to join again, or that its token has expired, may fetch a fresh one, which would lift a removal.
	case late.GetCode() != signalpb.Error_CODE_GONE && refusal.GetCode() == signalpb.Error_CODE_FORBIDDEN:
		return false, refusal
	case late != nil:
		return false, late
	case r.state.Waited(secret, admission) && (s.join.Expired == nil || r.state.WaitedLately(identityOf(s))):
	case s.join.Expired != nil: //mutant:expired-token
		return false, joining.TokenExpired()
	case r.state.Expects(admission.TransferToken): //mutant:invitation-binds
		// The load was judged when she was invited.
	case s.WorkerFull:
		return false, full()
	default:
		refusal = cmp.Or(r.meeting.crowdedOut(), refusal)
	}
	if refusal == nil && r.state.Refused(secret, admission) { //mutant:refused-copy
		refusal = rejoin("another copy of the join was refused")
	}
	if refusal != nil || !r.meeting.start() {
		return false, refusal
	}
	r.journal.Together(func() {
		for _, entry := range entries {
			r.meeting.propose(r.state.RaiseExpected(entry, admission.ExpectedSize))
		}
	})
	return true, nil
}

// command decides a change from the admin API, and answers once that has committed. It
// reports false, and never answers, if the meeting that it asks for must start under the next epoch.
func (r *requests) command(s *Session, answer func(outcome *signalpb.Event, meetingID epochs.MeetingID)) bool {
	command, storeHint := s.command, s.storeHint
	outcome := r.state.Answer(command, r.clock())
	if outcome == nil {
		if !command.Retry && !r.commitsSoon(storeHint) {
			answer(room.Rejection(r.outage(storeHint)), 0)
			return true
		}
		afford := func(entries []*logpb.Entry) {
			r.movers.keepInvited(s, entries[len(entries)-1])
			r.budget.charge(&r.budget.admin, entries...)
		}
		if command.Create {
			if refusal := r.meeting.crowdedOut(); refusal != nil {
				afford = func(entries []*logpb.Entry) { room.Reject(entries[len(entries)-1], refusal) }
			} else if !r.meeting.possible() {
				return false
			}
		}
		outcome = r.decide(command, afford)
	}
	meetingID := r.state.MeetingOf(command, r.clock())
	r.journal.after(func() { answer(outcome, meetingID) })
	return true
}

// agreedSkew takes a gateway's word on how far wall time is ahead of the shard's clock, and checks it against this worker's.
func (r *requests) agreedSkew(gatewaysUs int64) int64 {
	return joining.AgreedSkew(gatewaysUs, r.host.Wall().UnixMicro()-r.clock().Microseconds()) //mutant:agreed-skew
}

// decide logs all that a command comes to, or only its refusal, and returns the outcome.
func (r *requests) decide(command *clusterpb.Command, afford func([]*logpb.Entry)) *signalpb.Event {
	entries := r.state.Decide(command, afford)
	skewUs := r.state.ClockSkewUs()
	if command.ClockSkewUs != 0 {
		skewUs = r.agreedSkew(command.ClockSkewUs)
	}
	for _, entry := range entries {
		entry.ClockSkewUs = skewUs
	}
	outcome := entries[len(entries)-1].Event
	if outcome.GetRejected().GetCode() == signalpb.Error_CODE_FULL && !command.Retry {
		return outcome // A rejection takes space too, and no other copy of the command exists.
	}
	r.journal.Together(func() {
		if command.Create && outcome.GetRejected() == nil {
			r.meeting.ensure()
		}
		for _, entry := range entries {
			r.meeting.propose(entry)
		}
	})
	return cmp.Or(outcome, &signalpb.Event{Position: r.state.Position()})
}
