package joining

import (
	"cmp"
	"crypto/subtle"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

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
)

// PassFor returns the pass that waits for a secret's holder, who has been moved, or else nil.
func (e *Entrance) PassFor(secretHash []byte) *logpb.Pass {
	start := HashStart(secretHash)
	for _, kept := range e.passes {
		if HashStart(kept.SecretHash) == start && subtle.ConstantTimeCompare(kept.SecretHash, secretHash) == 1 {
			return kept.Pass
		}
	}
	return nil
}

// PassOfStay returns the pass that waits for the stay which a join continues, or else nil. Its client has missed the move.
func (e *Entrance) PassOfStay(admission *clusterpb.Admission) *logpb.Pass {
	i, previous := e.passIndex(admission.GetParticipant().GetIdentity()), admission.GetPrevious()
	if i < 0 || previous == nil {
		return nil
	}
	if pass := e.passes[i].Pass; pass.FromLife == previous.Life && pass.Decided.GetParticipant() == previous.Participant {
		return pass
	}
	return nil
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
	return checkInvitation(e.invitations.of(identity), PassID(pass))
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
	return checkInvitation(e.invitations.of(pass.Participant.GetIdentity()), PassID(pass)) == nil
}

// WallUs turns a time on the room's clock into wall time, which all rooms share.
func (e *Entrance) WallUs(roomUs int64) int64 { return roomUs + e.clockSkewUs }

// ApplyPass keeps a pass, also past the meeting's end: an app may end a breakout as soon as it has moved everybody out.
func (e *Entrance) ApplyPass(kept *logpb.KeptPass) { e.passes = append(e.passes, kept) }

// KeepsPasses reports whether any pass still waits for its holder.
func (e *Entrance) KeepsPasses() bool { return len(e.passes) > 0 }

func (e *Entrance) passIndex(identity string) int {
	return slices.IndexFunc(e.passes, func(kept *logpb.KeptPass) bool { return kept.Pass.GetParticipant().GetIdentity() == identity })
}

// dropPass is for an identity that is back, or has been removed.
func (e *Entrance) dropPass(identity string) {
	if i := e.passIndex(identity); i >= 0 {
		e.passes = slices.Delete(e.passes, i, i+1)
	}
}

// RemovedSinceMove reports whether a departure was by a move, and its identity has been removed since.
func (e *Entrance) RemovedSinceMove(left *signalpb.Leave) bool {
	return left.Reason == signalpb.Leave_REASON_MOVED && e.Departed(left.Identity).GetRemoved()
}

// overridePass gives a change of grants to somebody who may not have been handed her pass yet.
func (e *Entrance) overridePass(identity string, override *logpb.Override) {
	if i := e.passIndex(identity); i >= 0 {
		e.passes[i] = proto.CloneOf(e.passes[i])
		e.passes[i].Pass.Decided.Override = override
	}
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

// Bring returns what holds for somebody who joins with a pass, given this room's own record of her, which may be nil.
// Of two decisions the later holds, so that showing a pass again undoes nothing.
func Bring(admission *clusterpb.Admission, local *logpb.Former) (*logpb.Former, *signalpb.Error) {
	brought := admission.Pass.GetDecided()
	if admission.Previous != nil && local != nil {
		// A gateway takes a pass of any age for this. So the stay must have begun with it, or by a rejoin whose grants are known.
		sameToken := local.IssuedUs == brought.GetIssuedUs() && local.ExpiresUs == brought.GetExpiresUs()
		if rejoined := local.Pass == PassID(admission.Pass) && SignedGrants(local) != nil; !sameToken && !rejoined {
			return nil, JoinedElsewhere()
		}
		return local, nil
	}
	merged := &logpb.Former{
		Identity: brought.GetIdentity(), IssuedUs: brought.GetIssuedUs(), AdminAttributes: brought.GetAdminAttributes(), AdminSetUs: brought.GetAdminSetUs(),
		Silenced: brought.GetSilenced(), Rulings: map[string]*logpb.Ruling{},
	}
	earlier, later := local.GetOverride(), brought.GetOverride()
	if OverriddenUs(earlier) >= OverriddenUs(later) { //mutant:pass-undoes-nothing
		earlier, later = later, earlier
	}
	merged.Override = combined(earlier, later)
	for key, ruling := range brought.GetRulings() {
		merged.Rulings[key] = proto.CloneOf(ruling)
		merged.Rulings[key].Brought = true
	}
	for key, ruling := range local.GetRulings() {
		switch theirs := merged.Rulings[key]; {
		case ruling.Brought && local.MovedOn: // It left with her, so her pass has whatever became of it.
		case ruling.CutoffUs > theirs.GetCutoffUs():
			merged.Rulings[key] = ruling
		case theirs != nil && ruling.CutoffUs == theirs.CutoffUs:
			theirs.Brought = ruling.Brought
		}
	}
	return merged, nil
}

// combined returns the later of two overrides, either of which may be nil, with each grant that the earlier has set more recently.
func combined(earlier, later *logpb.Override) *logpb.Override {
	if earlier == nil || later == nil {
		return cmp.Or(later, earlier)
	}
	if earlier.Superseded.GetIssuedUs() > later.Superseded.GetIssuedUs() { // The newest token has ended what either had set before it.
		earlier, later = later, earlier
	}
	all := proto.CloneOf(later)
	all.SetUs = SetTimes(later)
	for grant, us := range SetTimes(earlier) {
		if us > max(all.SetUs[grant], later.Superseded.GetIssuedUs()) { //mutant:newer-grant-holds
			all.Change, all.SetUs[grant], all.TimeUs = cmp.Or(all.Change, &signalpb.GrantsChange{}), us, max(all.TimeUs, us)
			all.Change.ProtoReflect().Set(GrantField(grant), earlier.Change.ProtoReflect().Get(GrantField(grant)))
		}
	}
	return all
}

// GrantField returns the field of a GrantsChange that has a name from SetTimes.
func GrantField(name string) protoreflect.FieldDescriptor {
	return (*signalpb.GrantsChange)(nil).ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(name))
}

// SetTimes returns when each grant that an override changes was last set, by its name.
func SetTimes(o *logpb.Override) map[string]int64 {
	times := map[string]int64{}
	for field := range o.GetChange().ProtoReflect().Range {
		times[string(field.Name())] = cmp.Or(o.SetUs[string(field.Name())], o.TimeUs)
	}
	return times
}

// OverriddenUs returns the time of the last decision in an override.
func OverriddenUs(o *logpb.Override) int64 {
	return max(o.GetTimeUs(), o.GetSuperseded().GetIssuedUs())
}
