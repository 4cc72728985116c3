package room

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// overridden returns an override, which may be nil, with one more change. Signed has the grants of the token, or is nil if those are forgotten.
func overridden(signed *signalpb.Grants, earlier *logpb.Override, change *signalpb.GrantsChange) *logpb.Override {
	override := cmp.Or(proto.CloneOf(earlier), &logpb.Override{Signed: signed})
	for _, grant := range grantsIn(change) {
		override.Brought = slice.Without(override.Brought, grant)
	}
	proto.Merge(override, &logpb.Override{Change: change})
	override.Change.Participant, override.DecidedFor, override.SetUs = 0, nil, nil
	return override
}

// dated returns an entry's override with its time.
func (s *State) dated(override *logpb.Override, held joining.HeldToken, nowUs int64) *logpb.Override {
	override = proto.CloneOf(override)
	override.TimeUs = s.cutoffAfter(max(override.TimeUs, override.Superseded.GetIssuedUs()), held, nowUs)
	return override
}

// cutoffAfter is Cutoff for a decision that follows another. That may have been made in a room which knew the app's clock to be ahead.
func (s *State) cutoffAfter(earlierUs int64, held joining.HeldToken, nowUs int64) int64 {
	if s.Version() < version.AbsentPeople {
		return s.Cutoff(held, nowUs)
	}
	return max(s.Cutoff(held, nowUs), earlierUs+1)
}

// carriedGrants returns the grants that a join starts with. What was changed in this
// meeting holds, or a reload would lift a mute: apps sign a new token for each page.
// Only a newer token with other grants shows that the app has decided anew.
func carriedGrants(departed *logpb.DepartedParticipant, admission *clusterpb.Admission) (*signalpb.Grants, *logpb.Override) {
	earlier := departed.GetOverride()
	if earlier == nil {
		return admission.Grants, nil
	}
	if ended := superseded(earlier, admission); ended != nil {
		return admission.Grants, ended
	}
	next := &logpb.Override{
		Signed: stillSigned(admission, earlier.Superseded), Change: earlier.Change, TimeUs: earlier.TimeUs, Superseded: earlier.Superseded, Brought: earlier.Brought,
	}
	if next.Change == nil {
		return next.Signed, next
	}
	if held := decidedFor(earlier, admission); !sameGrants(next.Signed, held) {
		next.DecidedFor = held
	}
	return changed(next.Signed, next.Change), next
}

// decidedFor returns the grants of the token that was held at an override's last change. If those are forgotten, a join's stand in.
func decidedFor(override *logpb.Override, admission *clusterpb.Admission) *signalpb.Grants {
	return cmp.Or(override.DecidedFor, override.Signed, admission.Grants)
}

// superseded returns what is left of an override whose changes a join's token ends, or else nil.
func superseded(earlier *logpb.Override, admission *clusterpb.Admission) *logpb.Override {
	if earlier.GetChange() == nil || admission.IssuedUs <= earlier.TimeUs {
		return nil
	}
	held := decidedFor(earlier, admission)
	if familiar := sameGrants(admission.Grants, held) || earlier.Signed.GetHidden() && sameGrants(admission.Grants, earlier.Signed); familiar {
		return nil
	}
	return &logpb.Override{Signed: admission.Grants, Superseded: remainsOf(earlier, held, admission.IssuedUs)}
}

// remainsOf returns what is remembered of an override's changes, which were decided for some grants, once a newer token has ended them.
func remainsOf(override *logpb.Override, held *signalpb.Grants, issuedUs int64) *logpb.Superseded {
	return &logpb.Superseded{Denials: denialsOf(override), IssuedUs: issuedUs, DecidedFor: held}
}

func sameGrants(a, b *signalpb.Grants) bool { return slices.Equal(rights(a), rights(b)) }

// stillSigned returns a token's grants without what some changes took away, if it is older than the token that ended them. Those may be nil.
func stillSigned(admission *clusterpb.Admission, ended *logpb.Superseded) *signalpb.Grants {
	if ended == nil {
		return admission.Grants
	}
	olderTwin := admission.IssuedUs == ended.IssuedUs && sameGrants(admission.Grants, ended.DecidedFor)
	if admission.IssuedUs < ended.IssuedUs || olderTwin {
		return changed(admission.Grants, ended.Denials)
	}
	return admission.Grants
}

// denialsOf leaves out what an override gave, or an old token would bring back what the newer one took.
func denialsOf(override *logpb.Override) *signalpb.GrantsChange {
	return part(stacked(override.GetSuperseded().GetDenials(), override.GetChange()), func(_ string, gives bool) bool { return !gives })
}

// stacked returns one change on top of another. Either may be nil.
func stacked(under, over *signalpb.GrantsChange) *signalpb.GrantsChange {
	all := &signalpb.GrantsChange{}
	proto.Merge(all, under)
	proto.Merge(all, over)
	return all
}

// part returns a copy of a change, which may be nil, with only some of its grants.
func part(change *signalpb.GrantsChange, keeps func(grant string, gives bool) bool) *signalpb.GrantsChange {
	kept := stacked(change, nil)
	for field, value := range change.ProtoReflect().Range {
		if grant := string(field.Name()); field.Kind() == protoreflect.BoolKind && !keeps(grant, value.Bool() != (grant == "hidden")) {
			kept.ProtoReflect().Clear(field)
		}
	}
	return kept
}

// grantsIn returns the names of the grants that a change, which may be nil, sets, in order.
func grantsIn(change *signalpb.GrantsChange) (names []string) {
	for field := range change.ProtoReflect().Range {
		if field.Kind() == protoreflect.BoolKind {
			names = append(names, string(field.Name()))
		}
	}
	slices.Sort(names)
	return names
}
