package joining

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// No write spans two rooms, so a move's destination decides first, and logs an invitation. All that can come between
// that and her arrival is then in the same log, and changes the invitation's fate. No two rooms' clocks are compared.

// An invitation holds a seat and bytes for TransferTokenMemory, and lasts for MoveLifetime.
const maxInvitations = 4 * MaxParticipants

// settled returns an invitation with a fate, and without what it holds. One that is nil, or admits nobody, stays as it is.
func settled(invitation *logpb.Invitation, fate logpb.Invitation_Fate) *logpb.Invitation {
	if admits(invitation) {
		invitation = proto.CloneOf(invitation)
		invitation.Fate, invitation.Seat, invitation.Bytes = fate, false, 0
	}
	return invitation
}

// admits reports whether an invitation, which may be nil, lets its transfer token in. She may have missed the answer to her first join.
func admits(invitation *logpb.Invitation) bool {
	return invitation != nil && (invitation.Fate == logpb.Invitation_FATE_OPEN || invitation.Fate == logpb.Invitation_FATE_USED)
}

func sourceHash(room string, meetingID uint64) uint64 {
	return identityHash(fmt.Sprint(meetingID, " ", room))
}

// TransferTokenID names a transfer token that a gateway has opened, by the session that it ended.
func TransferTokenID(transferToken *logpb.TransferToken) uint64 {
	return sourceHash(transferToken.From, transferToken.FromMeetingId) + uint64(transferToken.Decided.GetParticipant())
}

func transferTokenIDOf(invitation *logpb.Invitation) uint64 {
	return invitation.GetSource() + uint64(invitation.GetParticipant())
}

// Arrival is what the room must find space for when somebody who is being moved comes.
type Arrival struct {
	Grants *signalpb.Grants
	// Bytes is what she will take of the room's state, or 0 if that is not known.
	Bytes int
}

// Invite decides another room's question, given how each mover would arrive and how many bytes are free. The entry is nil if it changes nothing.
func (e *Entrance) Invite(question *clusterpb.Invite, foresee func(*clusterpb.Invite_Mover) (Arrival, *signalpb.Error), free int, now time.Duration) (*logpb.Entry, *clusterpb.Invited) {
	answer, made := &clusterpb.Invited{AskedUs: question.AskedUs}, &logpb.Invitations{}
	source, taken := sourceHash(question.From, question.FromMeetingId), e.seatsTaken("")
	reserve := func(next *logpb.Invitation, arrival Arrival) (refusal *signalpb.Error) {
		r := e.people.of(next.Identity)
		more := r.growthBy(arrival.Bytes) - r.reservedSize()
		if more > max(free, 0) {
			return StateFull()
		}
		next.Seat, refusal = e.reserveSeat(&taken, next.Identity, arrival.Grants)
		if refusal != nil {
			return refusal
		}
		if e.present.Version() >= version.ReservedBytes {
			next.Bytes = uint32(arrival.Bytes)
		}
		free, made.Invitations = free-more, append(made.Invitations, next)
		return nil
	}
	for _, mover := range question.People {
		next := &logpb.Invitation{Identity: mover.Identity, Source: source, Participant: mover.Participant, AskedUs: question.AskedUs}
		last, refusal := e.people.of(mover.Identity).invitation, e.CheckRemoval(mover.Identity, now)
		switch {
		case refusal != nil:
		case answers(last, next):
			refusal = checkInvitation(last, transferTokenIDOf(next))
		case last == nil && e.people.count(invited)+len(made.Invitations) >= maxInvitations:
			refusal = refuse(signalpb.Error_CODE_LIMIT, "%d people have been moved to the room in the last %.0f minutes", maxInvitations, MoveLifetime.Minutes())
		default:
			var arrival Arrival
			arrival, refusal = foresee(mover)
			if refusal == nil {
				refusal = reserve(next, arrival)
			}
		}
		if refusal == nil {
			answer.Accepted = append(answer.Accepted, mover.Participant)
		} else {
			answer.Refused, answer.Refusal = append(answer.Refused, mover.Participant), refusal
		}
	}
	if len(made.Invitations) == 0 {
		return nil, answer
	}
	return &logpb.Entry{Detail: &logpb.Entry_Invited{Invited: made}}, answer
}

// answers reports whether an identity's last invitation, which may be nil, shows a question to be a repeat or a late copy.
func answers(last, asked *logpb.Invitation) bool {
	if last.GetSource() != asked.Source {
		return false
	}
	if last.Participant != asked.Participant {
		return last.Participant > asked.Participant
	}
	return last.AskedUs >= asked.AskedUs || last.Fate == logpb.Invitation_FATE_USED
}

// checkInvitation refuses a transfer token that an identity's invitation, which may be nil, does not admit.
func checkInvitation(invitation *logpb.Invitation, transferToken uint64) *signalpb.Error {
	switch fate, letsIn := invitation.GetFate(), admits(invitation) && transferTokenIDOf(invitation) == transferToken; {
	case letsIn: //mutant:invitation
		return nil
	case fate == logpb.Invitation_FATE_USED, fate == logpb.Invitation_FATE_OVERTAKEN:
		return JoinedElsewhere()
	}
	return NotInvited()
}

// NotInvited turns away somebody whose transfer token has no invitation.
func NotInvited() *signalpb.Error {
	return refuse(signalpb.Error_CODE_FORBIDDEN, "the meeting that you were moved to has ended, or no longer expects you")
}

// Expects reports whether the holder of a transfer token, which may be nil, was invited and has yet to come.
func (e *Entrance) Expects(transferToken *logpb.TransferToken) bool {
	invitation := e.people.of(transferToken.GetParticipant().GetIdentity()).invitation
	isOpen := invitation != nil && invitation.Fate == logpb.Invitation_FATE_OPEN
	return isOpen && !LeadsBack(transferToken) && transferTokenIDOf(invitation) == TransferTokenID(transferToken)
}

// KeepsInvitations reports whether anybody may yet come with a transfer token.
func (e *Entrance) KeepsInvitations() bool { return e.people.count(invited) > 0 }

// ApplyInvitations takes the entry of Invite.
func (e *Entrance) ApplyInvitations(made *logpb.Invitations, nowUs int64) {
	for _, invitation := range made.Invitations {
		invitation = proto.CloneOf(invitation)
		invitation.InvitedUs = nowUs
		e.people.change(invitation.Identity, func(r *record) { r.invitation = invitation })
	}
}

// ApplyRevocation turns away all who were invited by some time.
func (e *Entrance) ApplyRevocation(throughUs int64) {
	e.people.changeAll(func(r *record) {
		if r.invitation.InvitedUs <= throughUs {
			r.invitation = settled(r.invitation, logpb.Invitation_FATE_REVOKED)
		}
	}, invited)
}

// afterJoin settles an identity's invitation, which may be nil, unless its client has only joined again by itself.
func afterJoin(invitation *logpb.Invitation, credentials *logpb.Credentials) *logpb.Invitation {
	switch {
	case credentials.GetTransferToken() == transferTokenIDOf(invitation):
		return settled(invitation, logpb.Invitation_FATE_USED)
	case credentials.GetContinuesMeetingId() == 0:
		return settled(invitation, logpb.Invitation_FATE_OVERTAKEN)
	}
	return invitation
}
