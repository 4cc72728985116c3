package room

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/internal/names"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Once the other room has invited them, a move is decided in the log of the room that people leave. One entry marks them, and their departures
// are then owed, so a successor finishes what a crash has cut short. Each departure leaves a transfer token in the state. Her client is given that
// with the end of its session, or of any later resume, and joins the other room with it. So she is never in both.

// follows reports whether a participant's client would go where it is sent.
func follows(m *logpb.Member) bool {
	return m.Credentials.GetTransport().GetFollowsMoves() && !recording.IsRecorder(m.Participant.Identity)
}

func (d decision) checkMove(move *signalpb.Move) *signalpb.Error {
	switch badName := cmp.Or(CheckName(move.GetTo()), names.CheckRoom(move.GetTo())); {
	case !d.grants.GetModerate():
		return needs(false, "moderate")
	case badName != nil:
		return refuse(signalpb.Error_CODE_INVALID, `"to" must name a room: %v`, badName)
	case d.actor != nil && !slices.Contains(d.grants.MoveTo, move.To): //mutant:move-targets
		return refuse(signalpb.Error_CODE_FORBIDDEN, "the token's move_to lacks the room %s", quoted(move.To))
	case move.Everybody == (len(move.Identities) > 0):
		return refuse(signalpb.Error_CODE_INVALID, "a move needs either some identities or everybody")
	}
	return nil
}

func (d decision) move(move *signalpb.Move) *signalpb.Error {
	if refusal := d.checkMove(move); refusal != nil {
		return refusal
	}
	result, moving := &signalpb.MoveResult{To: move.To}, &logpb.Moving{To: move.To}
	var chosen []*logpb.Member
	if move.Everybody {
		chosen = slices.DeleteFunc(d.Members(), func(m *logpb.Member) bool { return Hidden(m.Participant) })
	}
	for _, identity := range slices.Compact(slices.Sorted(slices.Values(move.Identities))) {
		if id := d.byIdentity[identity]; d.reaches(id) {
			chosen = append(chosen, d.members[id])
		} else {
			result.Absent++
		}
	}
	// The other room gives its seats in this order.
	slices.SortFunc(chosen, func(a, b *logpb.Member) int { return cmp.Compare(a.Participant.Id, b.Participant.Id) })
	for _, m := range chosen {
		if follows(m) { //mutant:move-followers
			moving.Participants = append(moving.Participants, m.Participant.Id)
		}
	}
	result.Moved, result.Stayed = uint32(len(moving.Participants)), uint32(len(chosen)-len(moving.Participants))
	d.entry.Event.Kind, d.entry.Detail = &signalpb.Event_MoveResult{MoveResult: result}, &logpb.Entry_Moving{Moving: moving}
	return nil
}

// showOrHide moves somebody into her own meeting, with other grants. To everybody else that is a join or a leave like any other.
func (d decision) showOrHide(m *logpb.Member, change *signalpb.GrantsChange) *signalpb.Error {
	override := overridden(m.Credentials.GetGrants(), m.Override, change)
	switch grants := changed(override.Signed, override.Change); {
	case !follows(m):
		return refuse(signalpb.Error_CODE_INVALID, "this participant's client cannot join again by itself, so it needs a new token to be shown or hidden")
	case grants.Hidden && change.GetPublish():
		return hiddenPublisher()
	default:
		if refusal := d.CheckCap(m.Participant.Identity, grants); refusal != nil {
			return refusal
		}
	}
	d.entry.Event.Kind = &signalpb.Event_MoveResult{MoveResult: &signalpb.MoveResult{Moved: 1}}
	d.entry.Detail = &logpb.Entry_Moving{Moving: &logpb.Moving{Participants: []uint32{m.Participant.Id}, Override: override}}
	return nil
}

// changesVisibility returns the member whom a change of grants would show or hide, or nil.
// A moderator can show only somebody who has written to the room, or trying ids would find all who are hidden.
func (d decision) changesVisibility(change *signalpb.GrantsChange) *logpb.Member {
	id := cmp.Or(change.GetParticipant(), d.self)
	m := d.members[id]
	mayChange := d.grants.GetModerate() && (d.reaches(id) || m.GetHasWritten())
	if change.Hidden == nil || !mayChange || *change.Hidden == Hidden(m.Participant) {
		return nil
	}
	return m
}

func (s *State) applyMoving(moving *logpb.Moving, nowUs int64) {
	for _, id := range moving.Participants {
		m := s.members[id]
		if m == nil {
			continue
		}
		m.MovingTo = &moving.To
		if moving.Override != nil {
			s.redecide(m, m.AttributeOverrides, s.dated(moving.Override, m.Credentials, nowUs))
		}
	}
}

// owedByMovers returns the departures of those who have been moved, and of their second connections.
func (s *State) owedByMovers() (entries []*logpb.Entry) {
	var leaving []uint32
	for id, m := range s.members {
		principal := s.members[m.Credentials.GetTransport().GetReceivesFor()]
		servesMover := HasGatewayDTLS(m) && principal != nil && principal.MovingTo != nil
		if m.MovingTo != nil || servesMover {
			leaving = append(leaving, id)
		}
	}
	slices.Sort(leaving)
	for _, id := range leaving {
		entry := s.Dismiss(id, signalpb.Leave_REASON_LEFT)
		if left, to := entry.Event.GetLeft(), s.members[id].MovingTo; to != nil {
			left.Reason, left.To = signalpb.Leave_REASON_MOVED, *to
		}
		entries = append(entries, entry)
	}
	return entries
}

// transferTokenOf describes a member who is being moved to a room, or with no name to her own meeting.
func (s *State) transferTokenOf(m *logpb.Member, to string, nowUs int64) *logpb.TransferToken {
	who := shallowCopy(m.Participant)
	who.Id, who.Grants = 0, nil
	decided := joining.RecordOf(m)
	decided.Participant, decided.Silenced, decided.AttributeOverrides = m.Participant.Id, silencedSources(m), portableAttributeOverrides(m)
	decided.TransferToken, decided.RejoinedAs = 0, nil
	transferToken := &logpb.TransferToken{
		To: to, FromMeetingId: uint64(s.MeetingID()), Participant: who, Decided: decided, MovedUs: nowUs + s.ClockSkewUs(),
		Grants: cmp.Or(m.Override.GetSigned(), m.Credentials.GetGrants()), SignedKeys: signedKeys(m), EditableAttributes: m.Credentials.GetEditableAttributes(),
	}
	if s.Version() >= version.Invitations {
		transferToken.Invited, transferToken.UntilUs = to != "", nowUs+joining.MoveLifetime.Microseconds()
	}
	return transferToken
}
