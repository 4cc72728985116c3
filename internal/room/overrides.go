package room

import (
	"cmp"
	"maps"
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
	override := &logpb.Override{Signed: signed}
	if earlier != nil {
		override = proto.CloneOf(earlier)
	}
	override.SetUs = joining.SetTimes(earlier)
	for grant := range joining.SetTimes(&logpb.Override{Change: change}) {
		delete(override.SetUs, grant)
		override.Brought = slice.Without(override.Brought, grant)
	}
	proto.Merge(override, &logpb.Override{Change: change})
	override.Change.Participant, override.DecidedFor = 0, nil
	return override
}

// dated returns an entry's override with its time.
func (s *State) dated(override *logpb.Override, held joining.HeldToken, nowUs int64) *logpb.Override {
	override = proto.CloneOf(override)
	override.TimeUs = s.cutoffAfter(joining.OverriddenUs(override), held, nowUs)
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
func carriedGrants(departed *logpb.Former, admission *clusterpb.Admission) (*signalpb.Grants, *logpb.Override) {
	earlier := departed.GetOverride()
	if earlier == nil {
		return admission.Grants, nil
	}
	if ended := superseded(earlier, admission); ended != nil {
		return admission.Grants, ended
	}
	next := &logpb.Override{
		Signed: admission.Grants, Change: earlier.Change, TimeUs: earlier.TimeUs, SetUs: earlier.SetUs, Superseded: earlier.Superseded, Brought: earlier.Brought,
	}
	if predates(admission, earlier.Superseded) {
		next.Signed = changed(admission.Grants, earlier.Superseded.Denials)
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
	return &logpb.Superseded{Denials: denialsOf(override), GivenUs: lastGiven(override), IssuedUs: issuedUs, DecidedFor: held}
}

// awaiting returns what is left of the override in a room's record, which may be nil, for somebody who is moved back there.
// Her pass replaces the promotions that earlier ones had brought. So it does their denials, unless the room has the only copy, since she was not moved on.
// The room may not have seen her token, so a promotion from before that needs the pass to confirm it.
func awaiting(local *logpb.Former, admission *clusterpb.Admission) *logpb.Override {
	own := proto.CloneOf(local.Override)
	if own == nil {
		return nil
	}
	if local.MovedOn && own.Change != nil {
		for _, grant := range own.Brought {
			own.Change.ProtoReflect().Clear(joining.GrantField(grant))
		}
	}
	confirmed := joining.SetTimes(admission.Pass.Decided.GetOverride())
	for grant, setUs := range given(own) {
		if unconfirmed := confirmed[grant] == 0 && setUs < admission.IssuedUs; unconfirmed || slices.Contains(own.Brought, grant) {
			own.Change.ProtoReflect().Clear(joining.GrantField(grant))
		}
	}
	return own
}

// arrivalGrants is carriedGrants for somebody who arrives by a pass. Own is the room's override from her last stay, or nil.
// The room has seen each token that she has used for it, so one that would now end its denials is for another room, and does not.
func arrivalGrants(brought *logpb.Former, own *logpb.Override, admission *clusterpb.Admission) (*signalpb.Grants, *logpb.Override) {
	grants, override := carriedGrants(brought, admission)
	if override == nil {
		return grants, nil
	}
	override = proto.CloneOf(override)
	standing, setUs := standingChanges(own, admission.Pass), joining.SetTimes(override)
	override.Brought = slices.DeleteFunc(slices.Sorted(maps.Keys(setUs)), func(grant string) bool { return standing[grant] != 0 })
	maps.DeleteFunc(standing, func(grant string, _ int64) bool { return given(own)[grant] != 0 })
	if len(standing) == 0 {
		return grants, override
	}
	override.Change, override.SetUs, override.DecidedFor = cmp.Or(override.Change, &signalpb.GrantsChange{}), setUs, decidedFor(own, admission)
	override.TimeUs = max(override.TimeUs, own.TimeUs, admission.IssuedUs+1)
	for grant := range standing {
		field := joining.GrantField(grant)
		override.Change.ProtoReflect().Set(field, own.Change.ProtoReflect().Get(field))
		setUs[grant] = cmp.Or(setUs[grant], override.TimeUs) // What the token had ended counts from after it.
	}
	return changed(override.Signed, override.Change), override
}

// standingChanges returns when a room itself set each grant that a pass has not reversed since. Its override may be nil.
func standingChanges(own *logpb.Override, pass *logpb.Pass) map[string]int64 {
	standing, elsewhere := joining.SetTimes(own), pass.Decided.GetOverride()
	givenHere, givenThere, setThere := given(own), lastGiven(elsewhere), joining.SetTimes(elsewhere)
	maps.DeleteFunc(standing, func(grant string, us int64) bool {
		reversed := givenThere[grant] > us
		if givenHere[grant] != 0 {
			reversed = givenThere[grant] == 0 && setThere[grant] > us
		}
		return reversed || slices.Contains(own.Brought, grant)
	})
	return standing
}

// continuedGrants is carriedGrants for somebody who joins again by a pass. Her stay goes on with the grants that it had,
// and a newer token for another room can only take some away. As ever, it must be newer than a change, and differ, to end that.
func continuedGrants(stay *logpb.Former, admission *clusterpb.Admission) (*signalpb.Grants, *logpb.Override) {
	signed, override := cmp.Or(joining.SignedGrants(stay), admission.Grants), proto.CloneOf(stay.Override)
	change := cmp.Or(override.GetChange(), &signalpb.GrantsChange{})
	if limit := admission.Limit; limit.GetGrants() != nil {
		fewer := narrowed(signed, limit.Grants)
		if override.GetChange() != nil && limit.IssuedUs > override.TimeUs && !sameGrants(fewer, signed) {
			left := narrowed(changed(signed, change), limit.Grants)
			return left, &logpb.Override{Signed: left, Superseded: remainsOf(override, signed, limit.IssuedUs)}
		}
		signed = fewer
	}
	if override != nil && !sameGrants(override.Signed, signed) {
		override.Signed, override.DecidedFor = signed, cmp.Or(override.DecidedFor, override.Signed)
	}
	return changed(signed, change), override
}

func sameGrants(a, b *signalpb.Grants) bool { return slices.Equal(rights(a), rights(b)) }

// predates reports whether a token is older than the one that ended some changes.
func predates(admission *clusterpb.Admission, ended *logpb.Superseded) bool {
	return ended != nil && (admission.IssuedUs < ended.IssuedUs || admission.IssuedUs == ended.IssuedUs && sameGrants(admission.Grants, ended.DecidedFor))
}

// denialsOf leaves out what an override gave, or an old token would bring back what the newer one took.
func denialsOf(override *logpb.Override) *signalpb.GrantsChange {
	denials := &signalpb.GrantsChange{}
	proto.Merge(denials, override.GetSuperseded().GetDenials())
	proto.Merge(denials, override.GetChange())
	denials.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if gives := field.Name() != "hidden"; value.Interface() == gives {
			denials.ProtoReflect().Clear(field)
		}
		return true
	})
	return denials
}

// given returns when an override gave each grant that it has not taken away.
func given(override *logpb.Override) map[string]int64 {
	times := joining.SetTimes(override)
	for taken := range joining.SetTimes(&logpb.Override{Change: denialsOf(override)}) {
		delete(times, taken)
	}
	return times
}

// lastGiven is given with the gifts that a token has ended, unless their grants have been set since.
func lastGiven(override *logpb.Override) map[string]int64 {
	times, setUs := given(override), joining.SetTimes(override)
	for grant, us := range override.GetSuperseded().GetGivenUs() {
		if _, set := setUs[grant]; !set {
			times[grant] = us
		}
	}
	return times
}
