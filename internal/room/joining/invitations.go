package joining

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// No write spans two rooms, so a move's destination decides first, and logs an invitation. All that can come between
// that and her arrival is then in the same log, and changes the invitation's fate. No two rooms' clocks are compared.

// An invitation holds a seat for TransferTokenMemory, and lasts for MoveLifetime.
const maxInvitations = 4 * MaxParticipants

// settled returns an invitation with a fate, and without its seat. One that is nil, or admits nobody, stays as it is.
func settled(invitation *logpb.Invitation, fate logpb.Invitation_Fate) *logpb.Invitation {
	if admits(invitation) {
		invitation = proto.CloneOf(invitation)
		invitation.Fate, invitation.Seat = fate, false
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

// Invite decides another room's question. The entry is nil if it changes nothing.
func (e *Entrance) Invite(question *clusterpb.Invite, now time.Duration) (*logpb.Entry, *clusterpb.Invited) {
	answer, made := &clusterpb.Invited{AskedUs: question.AskedUs}, &logpb.Invitations{}
	source, taken := sourceHash(question.From, question.FromMeetingId), e.seatsTaken("")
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
			next.Seat, refusal = e.reserveSeat(&taken, mover.Identity, mover.Grants)
			if refusal == nil {
				made.Invitations = append(made.Invitations, next)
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
