package joining

import (
	"cmp"
	"crypto/subtle"
	"maps"
	"slices"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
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

// ApplyPass keeps a pass, also past the meeting's end: an app may end a breakout as soon as it has moved everybody out.
func (e *Entrance) ApplyPass(kept *logpb.KeptPass) { e.passes = append(e.passes, kept) }

// ApplyTime drops the passes that have waited for long enough.
func (e *Entrance) ApplyTime(nowUs int64) {
	for len(e.passes) > 0 && e.passes[0].UntilUs <= nowUs {
		e.passes = e.passes[1:]
	}
}

func (e *Entrance) passesUntilUs() int64 {
	if len(e.passes) == 0 {
		return 0
	}
	return e.passes[len(e.passes)-1].UntilUs
}

func (e *Entrance) passIndex(identity string) int {
	return slices.IndexFunc(e.passes, func(kept *logpb.KeptPass) bool { return kept.Pass.GetParticipant().GetIdentity() == identity })
}

// dropPass is for an identity that is back, or has been removed.
func (e *Entrance) dropPass(identity string) {
	if i := e.passIndex(identity); i >= 0 {
		e.passes = slices.Delete(e.passes, i, i+1)
	}
}

// AdmissionBy describes the join of a pass's holder, as if she had shown the token that she first joined with.
func AdmissionBy(pass *logpb.Pass) *clusterpb.Admission {
	return &clusterpb.Admission{
		Participant: pass.Participant, Grants: pass.Grants, EditableAttributes: pass.EditableAttributes,
		IssuedUs: pass.Decided.GetIssuedUs(), ExpiresUs: pass.Decided.GetExpiresUs(), Pass: pass,
	}
}

// TurnsBack reports whether somebody whose join with a pass gets this refusal should return to the meeting that she came from.
func TurnsBack(refusal signalpb.Error_Code) bool {
	return slices.Contains([]signalpb.Error_Code{signalpb.Error_CODE_FORBIDDEN, signalpb.Error_CODE_LIMIT, signalpb.Error_CODE_FULL, signalpb.Error_CODE_INVALID}, refusal)
}

// Bring returns what holds for somebody who joins with a pass, given this room's own record of her, which may be nil.
// Of two decisions the later holds, so that showing a pass again undoes nothing.
func Bring(admission *clusterpb.Admission, local *logpb.Former) (*logpb.Former, *signalpb.Error) {
	brought := admission.Pass.GetDecided()
	if admission.Previous != nil && local != nil {
		// A gateway takes a pass of any age for this, so it must be the one that the stay began with.
		if local.IssuedUs != brought.GetIssuedUs() || local.ExpiresUs != brought.GetExpiresUs() {
			return nil, JoinedElsewhere()
		}
		return local, nil
	}
	merged := &logpb.Former{
		Identity: brought.GetIdentity(), IssuedUs: brought.GetIssuedUs(), AdminAttributes: brought.GetAdminAttributes(), AdminSetUs: brought.GetAdminSetUs(),
		Override: brought.GetOverride(), Silenced: brought.GetSilenced(), Rulings: map[string]*logpb.Ruling{},
	}
	if overriddenUs(local.GetOverride()) >= overriddenUs(merged.Override) { //mutant:pass-undoes-nothing
		merged.Override = cmp.Or(local.GetOverride(), merged.Override)
	}
	maps.Copy(merged.Rulings, brought.GetRulings())
	for key, ruling := range local.GetRulings() {
		if ruling.CutoffUs > merged.Rulings[key].GetCutoffUs() {
			merged.Rulings[key] = ruling
		}
	}
	return merged, nil
}

func overriddenUs(o *logpb.Override) int64 {
	return max(o.GetTimeUs(), o.GetSuperseded().GetIssuedUs())
}
