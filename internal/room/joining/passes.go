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
	// PassMemory is how long a pass is kept for somebody who has yet to hear of her move.
	PassMemory = 5 * time.Minute
	// PassLife is how long it is good once she has. That outlasts most outages of the store.
	PassLife = 15 * time.Minute
	// MoveLife is how long a move's pass and its invitation last.
	MoveLife = PassMemory + PassLife
)

// PassFor returns the pass that waits for a secret's holder, who has been moved, or else nil.
func (e *Entrance) PassFor(secretHash []byte) *logpb.Pass {
	if kept := e.people.of(e.people.bySecret[HashStart(secretHash)]).pass; subtle.ConstantTimeCompare(kept.GetSecretHash(), secretHash) == 1 {
		return kept.GetPass()
	}
	return nil
}

// PassOfStay returns the pass that waits for the stay which a join continues, or else nil. Its client has missed the move.
func (e *Entrance) PassOfStay(admission *clusterpb.Admission) *logpb.Pass {
	pass, previous := e.people.of(admission.GetParticipant().GetIdentity()).pass.GetPass(), admission.GetPrevious()
	if previous != nil && ended(pass, previous.Life, previous.Participant) {
		return pass
	}
	return nil
}

// ended reports whether a pass, which may be nil, was issued at the end of a session.
func ended(pass *logpb.Pass, meeting uint64, id uint32) bool {
	return pass != nil && pass.FromLife == meeting && pass.Decided.GetParticipant() == id
}

// BelongsTo reports whether a pass began a session of this room, or ended it. The session may be nil.
func BelongsTo(pass *logpb.Pass, session *logpb.Former) bool {
	endedIt := session != nil && LeadsBack(pass) && ended(pass, session.Life, session.Participant)
	return endedIt || session.GetPass() == PassID(pass)
}

// PassLapsed reports whether a join shows only a pass whose time is up. A gateway has judged one of version 5.
func (e *Entrance) PassLapsed(admission *clusterpb.Admission, now time.Duration) bool {
	identity, pass := admission.GetParticipant().GetIdentity(), admission.GetPass()
	switch {
	case pass.GetUntilUs() == 0 || admission.HasToken:
		return false
	case LeadsBack(pass):
		return now.Microseconds() >= pass.UntilUs && !ended(e.people.of(identity).pass.GetPass(), pass.FromLife, pass.Decided.GetParticipant())
	case admission.Previous == nil: // CheckPass says why any other invitation does not admit her.
		return e.people.of(identity).invitation == nil
	}
	return passIDOf(e.people.of(identity).invitation) != PassID(pass)
}

// AfterWholeFeed returns a pass, which may be nil, for a client that has been told of all that was done to its tracks.
func (e *Entrance) AfterWholeFeed(pass *logpb.Pass) *logpb.Pass {
	if pass == nil || len(pass.Decided.GetSilenced()) == 0 {
		return pass
	}
	if departed := e.RecentlyDeparted(pass.Participant.GetIdentity()); departed != nil {
		pass = proto.CloneOf(pass)
		pass.Decided.Silenced = departed.Silenced
	}
	return pass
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

// CheckPass refuses an arrival if something has come between that and its move.
func (e *Entrance) CheckPass(admission *clusterpb.Admission) *signalpb.Error {
	identity, pass := admission.Participant.Identity, admission.Pass
	switch {
	case admission.Previous.GetLife() != 0:
		return nil
	case LeadsBack(pass) && e.stayedSince(identity, pass):
		return JoinedElsewhere()
	case LeadsBack(pass), !pass.Invited:
		return nil
	}
	return checkInvitation(e.people.of(identity).invitation, PassID(pass))
}

// stayedSince reports whether an identity has joined in another way since this room gave it a pass.
func (e *Entrance) stayedSince(identity string, pass *logpb.Pass) bool {
	last := e.LastSession(identity)
	if last.GetPass() == PassID(pass) {
		return false
	}
	order := cmp.Or(cmp.Compare(last.GetLife(), pass.FromLife), cmp.Compare(last.GetParticipant(), pass.Decided.GetParticipant()))
	return e.present.Identified(identity) != nil || last.GetParticipant() != 0 && order > 0
}

// OpensDoor reports whether a pass, which may be nil, takes its holder past a lock and the waiting room.
func (e *Entrance) OpensDoor(pass *logpb.Pass) bool {
	if pass == nil || LeadsBack(pass) {
		return pass != nil && e.meetings.GoesOn(epochs.Epoch(pass.FromLife))
	}
	return checkInvitation(e.people.of(pass.Participant.GetIdentity()).invitation, PassID(pass)) == nil
}

// ApplyPass keeps a pass, also past the meeting's end: an app may end a breakout as soon as it has moved everybody out.
// The one that had brought her here is then spent, or it would put her in two rooms.
func (e *Entrance) ApplyPass(secretHash []byte, pass *logpb.Pass, nowUs int64) {
	r := e.people.of(pass.Participant.Identity)
	r.pass = &logpb.KeptPass{SecretHash: secretHash, Pass: pass, UntilUs: nowUs + PassMemory.Microseconds()}
	if r.invitation.GetFate() == logpb.Invitation_FATE_USED {
		r.invitation = settled(r.invitation, logpb.Invitation_FATE_OVERTAKEN)
	}
	e.people.put(r)
}

// KeepsPasses reports whether any pass still waits for its holder.
func (e *Entrance) KeepsPasses() bool { return e.people.count(moved) > 0 }

// RemovedSinceMove reports whether a departure was by a move, and its identity has been removed since.
func (e *Entrance) RemovedSinceMove(left *signalpb.Leave) bool {
	return left.Reason == signalpb.Leave_REASON_MOVED && e.Departed(left.Identity).GetRemoved()
}

// AdmissionBy describes the join of a pass's holder, as if she had shown the token that she first joined with.
func AdmissionBy(pass *logpb.Pass) *clusterpb.Admission {
	return &clusterpb.Admission{
		Participant: pass.Participant, Grants: pass.Grants, EditableAttributes: pass.EditableAttributes,
		IssuedUs: pass.Decided.GetIssuedUs(), ExpiresUs: pass.Decided.GetExpiresUs(), Pass: pass,
	}
}

// LeadsBack reports whether a pass that a gateway has opened, which may be nil, is for the room that issued it.
func LeadsBack(pass *logpb.Pass) bool { return pass != nil && pass.To == pass.From }

// TurnsBack reports whether somebody whose join with a pass gets this refusal should return to the meeting that she came from.
func TurnsBack(refusal signalpb.Error_Code) bool {
	return slices.Contains([]signalpb.Error_Code{signalpb.Error_CODE_FORBIDDEN, signalpb.Error_CODE_LIMIT, signalpb.Error_CODE_FULL, signalpb.Error_CODE_INVALID}, refusal)
}
