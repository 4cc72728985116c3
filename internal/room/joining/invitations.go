package joining

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// No write spans two rooms, so a move's destination decides first, and logs an invitation. All that can come between
// that and her arrival is then in the same log, and changes the invitation's fate. No two rooms' clocks are compared.

// An invitation holds a seat for PassMemory, and lasts for MoveLife.
const maxInvitations = 4 * MaxParticipants

// invitations has each identity's last, by the identity's hash. They are replaced and never changed.
type invitations struct {
	byIdentity map[uint64]*logpb.Invitation
	seats      int
}

func restoreInvitations(all []*logpb.Invitation) invitations {
	restored := invitations{byIdentity: map[uint64]*logpb.Invitation{}}
	for _, invitation := range all {
		restored.put(invitation)
	}
	return restored
}

func (v *invitations) sorted() []*logpb.Invitation {
	return slices.SortedFunc(maps.Values(v.byIdentity), func(a, b *logpb.Invitation) int { return cmp.Compare(a.Identity, b.Identity) })
}

func (v *invitations) of(identity string) *logpb.Invitation {
	if len(v.byIdentity) == 0 {
		return nil
	}
	return v.byIdentity[identityHash(identity)]
}

func (v *invitations) drop(identity uint64) {
	if v.byIdentity[identity].GetSeat() {
		v.seats--
	}
	delete(v.byIdentity, identity)
}

func (v *invitations) put(invitation *logpb.Invitation) {
	v.drop(invitation.Identity)
	v.byIdentity[invitation.Identity] = invitation
	if invitation.Seat {
		v.seats++
	}
}

// settle gives an invitation a fate, and frees its seat. One that is nil, or admits nobody, stays as it is.
func (v *invitations) settle(invitation *logpb.Invitation, fate logpb.Invitation_Fate) {
	if admits(invitation) {
		invitation = proto.CloneOf(invitation)
		invitation.Fate, invitation.Seat = fate, false
		v.put(invitation)
	}
}

// admits reports whether an invitation, which may be nil, lets its pass in. She may have missed the answer to her first join.
func admits(invitation *logpb.Invitation) bool {
	return invitation != nil && (invitation.Fate == logpb.Invitation_FATE_OPEN || invitation.Fate == logpb.Invitation_FATE_USED)
}

func sourceHash(room string, life uint64) uint64 { return identityHash(fmt.Sprint(life, " ", room)) }

// PassID names a pass that a gateway has opened, by the stay that it ended.
func PassID(pass *logpb.Pass) uint64 {
	return sourceHash(pass.From, pass.FromLife) + uint64(pass.Decided.GetParticipant())
}

func passIDOf(invitation *logpb.Invitation) uint64 {
	return invitation.GetSource() + uint64(invitation.GetParticipant())
}

// Invite decides another room's question. The entry is nil if it changes nothing.
func (e *Entrance) Invite(question *clusterpb.Invite, now time.Duration) (*logpb.Entry, *clusterpb.Invited) {
	answer, made := &clusterpb.Invited{AskedUs: question.AskedUs}, &logpb.Invitations{}
	source, taken := sourceHash(question.From, question.FromLife), e.seatsTaken("")
	for _, mover := range question.People {
		next := &logpb.Invitation{Identity: identityHash(mover.Identity), Source: source, Participant: mover.Participant, AskedUs: question.AskedUs}
		last, refusal := e.invitations.byIdentity[next.Identity], e.CheckRemoval(mover.Identity, now)
		switch {
		case refusal != nil:
		case answers(last, next):
			refusal = checkInvitation(last, passIDOf(next))
		case last == nil && len(e.invitations.byIdentity)+len(made.Invitations) >= maxInvitations:
			refusal = refuse(signalpb.Error_CODE_LIMIT, "%d people have been moved to the room in the last %.0f minutes", maxInvitations, MoveLife.Minutes())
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

// checkInvitation refuses a pass that an identity's invitation, which may be nil, does not admit.
func checkInvitation(invitation *logpb.Invitation, pass uint64) *signalpb.Error {
	switch fate := invitation.GetFate(); {
	case admits(invitation) && passIDOf(invitation) == pass: //mutant:invitation
		return nil
	case fate == logpb.Invitation_FATE_USED, fate == logpb.Invitation_FATE_OVERTAKEN:
		return JoinedElsewhere()
	}
	return NotInvited()
}

// NotInvited turns away somebody whose pass has no invitation.
func NotInvited() *signalpb.Error {
	return refuse(signalpb.Error_CODE_FORBIDDEN, "the meeting that you were moved to has ended, or no longer expects you")
}

// KeepsInvitations reports whether anybody may yet come with a pass.
func (e *Entrance) KeepsInvitations() bool { return len(e.invitations.byIdentity) > 0 }

// ApplyInvitations takes the entry of Invite.
func (e *Entrance) ApplyInvitations(made *logpb.Invitations, nowUs int64) {
	for _, invitation := range made.Invitations {
		invitation = proto.CloneOf(invitation)
		invitation.InvitedUs = nowUs
		e.invitations.put(invitation)
	}
}

// ApplyRevocation turns away all who were invited by some time.
func (e *Entrance) ApplyRevocation(throughUs int64) {
	for _, invitation := range e.invitations.sorted() {
		if invitation.InvitedUs <= throughUs {
			e.invitations.settle(invitation, logpb.Invitation_FATE_REVOKED)
		}
	}
}

// ApplyMovedOn keeps the pass that had brought an identity here from putting it in two rooms.
func (e *Entrance) ApplyMovedOn(identity string) {
	if invitation := e.invitations.of(identity); invitation.GetFate() == logpb.Invitation_FATE_USED {
		e.invitations.settle(invitation, logpb.Invitation_FATE_OVERTAKEN)
	}
}

// noteJoin settles an identity's invitation, unless its client has only joined again by itself.
func (v *invitations) noteJoin(identity string, credentials *logpb.Credentials) {
	switch invitation := v.of(identity); {
	case credentials.GetPass() == passIDOf(invitation):
		v.settle(invitation, logpb.Invitation_FATE_USED)
	case credentials.GetContinuesLife() == 0:
		v.settle(invitation, logpb.Invitation_FATE_OVERTAKEN)
	}
}

// due returns the invitations whose seat or life is over by some time.
func (v *invitations) due(us int64) (due []*logpb.Invitation) {
	for _, invitation := range v.byIdentity {
		age := time.Duration(us-invitation.InvitedUs) * time.Microsecond
		if age >= MoveLife || invitation.Seat && age >= PassMemory {
			due = append(due, invitation)
		}
	}
	return due
}

func (v *invitations) lapse(throughUs int64) {
	for _, invitation := range v.due(throughUs) {
		if invitation.Seat {
			v.settle(invitation, logpb.Invitation_FATE_OPEN)
		} else {
			v.drop(invitation.Identity)
		}
	}
}
