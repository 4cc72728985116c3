package joining

import (
	"cmp"
	"crypto/subtle"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// TransferTokenMemory is how long a transfer token is kept for somebody who has yet to hear of her move.
	TransferTokenMemory = 5 * time.Minute
	// TransferTokenLifetime is how long it is good once she has. That outlasts most outages of the store.
	TransferTokenLifetime = 15 * time.Minute
	// MoveLifetime is how long a move's transfer token and its invitation last.
	MoveLifetime = TransferTokenMemory + TransferTokenLifetime
)

// TransferTokenFor returns the transfer token that waits for a secret's holder, who has been moved, or else nil.
func (e *Entrance) TransferTokenFor(secretHash []byte) *logpb.TransferToken {
	if kept := e.people.of(e.people.bySecret[HashStart(secretHash)]).transferToken; subtle.ConstantTimeCompare(kept.GetSecretHash(), secretHash) == 1 {
		return kept.GetTransferToken()
	}
	return nil
}

// TransferTokenOfSession returns the transfer token that waits for the session which a join continues, or else nil. Its client has missed the move.
func (e *Entrance) TransferTokenOfSession(admission *clusterpb.Admission) *logpb.TransferToken {
	transferToken, previous := e.people.of(admission.GetParticipant().GetIdentity()).transferToken.GetTransferToken(), admission.GetPrevious()
	if previous != nil && ended(transferToken, previous.Life, previous.Participant) {
		return transferToken
	}
	return nil
}

// ended reports whether a transfer token, which may be nil, was issued at the end of a session.
func ended(transferToken *logpb.TransferToken, meeting uint64, id uint32) bool {
	return transferToken != nil && transferToken.FromMeetingId == meeting && transferToken.Decided.GetParticipant() == id
}

// BelongsTo reports whether a transfer token began a session of this room, or ended it. The session may be nil.
func BelongsTo(transferToken *logpb.TransferToken, session *logpb.DepartedParticipant) bool {
	endedIt := session != nil && LeadsBack(transferToken) && ended(transferToken, session.MeetingId, session.Participant)
	return endedIt || session.GetTransferToken() == TransferTokenID(transferToken)
}

// TransferTokenLapsed reports whether a join shows only a transfer token whose time is up.
func (e *Entrance) TransferTokenLapsed(admission *clusterpb.Admission, now time.Duration) bool {
	identity, transferToken := admission.GetParticipant().GetIdentity(), admission.GetTransferToken()
	switch {
	case transferToken == nil || admission.HasToken:
		return false
	case LeadsBack(transferToken):
		return now.Microseconds() >= transferToken.UntilUs && !ended(e.people.of(identity).transferToken.GetTransferToken(), transferToken.FromMeetingId, transferToken.Decided.GetParticipant())
	case admission.Previous == nil: // CheckTransferToken says why any other invitation does not admit her.
		return e.people.of(identity).invitation == nil
	}
	return transferTokenIDOf(e.people.of(identity).invitation) != TransferTokenID(transferToken)
}

// AfterWholeFeed returns a transfer token, which may be nil, for a client that has been told of all that was done to its tracks.
func (e *Entrance) AfterWholeFeed(transferToken *logpb.TransferToken) *logpb.TransferToken {
	if transferToken == nil || len(transferToken.Decided.GetSilenced()) == 0 {
		return transferToken
	}
	// While the meeting runs, it forgets no session that has anything silenced.
	if !e.meetings.Over(epochs.Epoch(transferToken.FromMeetingId)) {
		transferToken = proto.CloneOf(transferToken)
		transferToken.Decided.Silenced = e.people.of(transferToken.Participant.GetIdentity()).last.GetSilenced()
	}
	return transferToken
}

// CheckRemoval refuses a move of somebody who was removed. Her token was signed for another room, so however new it is, it lifts no removal here.
func (e *Entrance) CheckRemoval(identity string, now time.Duration) *signalpb.Error {
	if !e.Barred(identity, 0, now) || e.Removal(identity).GetReturned() {
		return nil
	}
	if last := e.LastSession(identity); last != nil && !last.Removed {
		return nil
	}
	return refuse(signalpb.Error_CODE_FORBIDDEN, "the participant was removed from the room")
}

// CheckTransferToken refuses an arrival if something has come between that and its move.
func (e *Entrance) CheckTransferToken(admission *clusterpb.Admission) *signalpb.Error {
	identity, transferToken := admission.Participant.Identity, admission.TransferToken
	switch {
	case admission.Previous.GetLife() != 0:
		return nil
	case LeadsBack(transferToken) && e.stayedSince(identity, transferToken):
		return JoinedElsewhere()
	case LeadsBack(transferToken):
		return nil
	}
	return checkInvitation(e.people.of(identity).invitation, TransferTokenID(transferToken))
}

// stayedSince reports whether an identity has joined in another way since this room gave it a transfer token.
func (e *Entrance) stayedSince(identity string, transferToken *logpb.TransferToken) bool {
	last := e.LastSession(identity)
	if last.GetTransferToken() == TransferTokenID(transferToken) {
		return false
	}
	order := cmp.Or(cmp.Compare(last.GetMeetingId(), transferToken.FromMeetingId), cmp.Compare(last.GetParticipant(), transferToken.Decided.GetParticipant()))
	return e.present.Identified(identity) != nil || last.GetParticipant() != 0 && order > 0
}

// OpensDoor reports whether a transfer token, which may be nil, takes its holder past a lock and the waiting room.
func (e *Entrance) OpensDoor(transferToken *logpb.TransferToken) bool {
	if transferToken == nil || LeadsBack(transferToken) {
		return transferToken != nil && e.meetings.GoesOn(epochs.Epoch(transferToken.FromMeetingId))
	}
	return checkInvitation(e.people.of(transferToken.Participant.GetIdentity()).invitation, TransferTokenID(transferToken)) == nil
}

// ApplyTransferToken keeps a transfer token, also past the meeting's end: an app may end a breakout as soon as it has moved everybody out.
// The one that had brought her here is then spent, or it would put her in two rooms.
func (e *Entrance) ApplyTransferToken(secretHash []byte, transferToken *logpb.TransferToken, nowUs int64) {
	r := e.people.of(transferToken.Participant.Identity)
	r.transferToken = &logpb.KeptTransferToken{SecretHash: secretHash, TransferToken: transferToken, UntilUs: nowUs + TransferTokenMemory.Microseconds()}
	if r.invitation.GetFate() == logpb.Invitation_FATE_USED {
		r.invitation = settled(r.invitation, logpb.Invitation_FATE_OVERTAKEN)
	}
	e.people.put(r)
}

// KeepsTransferTokens reports whether any transfer token still waits for its holder.
func (e *Entrance) KeepsTransferTokens() bool { return e.people.count(moved) > 0 }

// RemovedSinceMove reports whether a departure was by a move, and its identity has been removed since.
func (e *Entrance) RemovedSinceMove(left *signalpb.Leave) bool {
	return left.Reason == signalpb.Leave_REASON_MOVED && e.Departed(left.Identity).GetRemoved()
}

// AdmissionBy describes the join of a transfer token's holder, as if she had shown the token that she first joined with.
func AdmissionBy(transferToken *logpb.TransferToken) *clusterpb.Admission {
	return &clusterpb.Admission{
		Participant: transferToken.Participant, Grants: transferToken.Grants, EditableAttributes: transferToken.EditableAttributes,
		IssuedUs: transferToken.Decided.GetIssuedUs(), ExpiresUs: transferToken.Decided.GetExpiresUs(), TransferToken: transferToken,
	}
}

// LeadsBack reports whether a transfer token that a gateway has opened, which may be nil, is for the room that issued it.
func LeadsBack(transferToken *logpb.TransferToken) bool {
	return transferToken != nil && transferToken.To == transferToken.From
}

// TurnsBack reports whether somebody whose join with a transfer token gets this refusal should return to the meeting that she came from.
func TurnsBack(refusal signalpb.Error_Code) bool {
	return slices.Contains([]signalpb.Error_Code{signalpb.Error_CODE_FORBIDDEN, signalpb.Error_CODE_LIMIT, signalpb.Error_CODE_FULL, signalpb.Error_CODE_INVALID}, refusal)
}
