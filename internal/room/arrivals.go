package room

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A transfer token has a copy of what holds for somebody who is moved. That replaces the other room's record of her, once.
// From then on the record holds, however often she shows the transfer token. So no date orders two rooms' decisions.

// entrant is whom a join lets in.
type entrant struct {
	// who has no id or grants yet, and no attribute override has changed its attributes.
	who        *signalpb.Participant
	signedKeys []string
	grants     *signalpb.Grants
	override   *logpb.Override
	// record has the decisions that hold for her, or is nil. If brought is set, it replaces the room's own.
	record  *logpb.DepartedParticipant
	brought bool
	// transferToken is the one that began this session or those that it continues, or 0.
	transferToken uint64
	// rejoinedAs is whom a token has described since then, or nil. The transfer token must not bring back what that replaced.
	rejoinedAs *signalpb.Participant
}

// byToken takes the identity's last session here, which may be nil.
func byToken(admission *clusterpb.Admission, last *logpb.DepartedParticipant) entrant {
	who := proto.CloneOf(admission.Participant)
	e := entrant{who: who, signedKeys: slices.Sorted(maps.Keys(who.Attributes)), record: last}
	e.grants, e.override = carriedGrants(last, admission)
	if admission.Previous != nil && last.GetTransferToken() != 0 {
		e.transferToken, e.rejoinedAs = last.TransferToken, &signalpb.Participant{Name: who.Name, Attributes: who.Attributes}
	}
	return e
}

// byTransferToken is byToken for somebody who has been moved.
func byTransferToken(admission *clusterpb.Admission, last *logpb.DepartedParticipant) (entrant, *signalpb.Error) {
	transferToken := admission.TransferToken
	e := entrant{who: proto.CloneOf(admission.Participant), signedKeys: transferToken.SignedKeys, record: last, transferToken: joining.TransferTokenID(transferToken)}
	rejoins := admission.Previous != nil && last != nil
	if rejoins || joining.BelongsTo(transferToken, last) {
		// A transfer token of any age serves for this. So the session must have begun with it, or by a rejoin whose grants are known.
		sameToken := last.IssuedUs == admission.IssuedUs && last.ExpiresUs == admission.ExpiresUs
		if knownRejoin := last.TransferToken == e.transferToken && joining.SignedGrants(last) != nil; !sameToken && !knownRejoin {
			return e, joining.JoinedElsewhere()
		}
	} else {
		e.record = cmp.Or(proto.CloneOf(transferToken.Decided), &logpb.DepartedParticipant{})
		e.record.Override, e.record.AttributeOverrides = arrivalOverride(admission, last.GetOverride()), arrivalAttributeOverrides(transferToken, last.GetAttributeOverrides())
	}
	e.grants, e.override = continuedGrants(e.record, admission)
	e.rejoinedAs = e.record.RejoinedAs
	if as := e.rejoinedAs; as != nil {
		e.who.Name, e.who.Attributes, e.signedKeys = as.Name, as.Attributes, slices.Sorted(maps.Keys(as.Attributes))
	}
	if !rejoins {
		e.brought, e.record = true, proto.CloneOf(e.record)
		e.record.Silenced = transferToken.Decided.GetSilenced()
	}
	return e, nil
}

// checkedAttributes returns those that she joins with. The transfer token may be nil.
func (e entrant) checkedAttributes(token *logpb.Credentials, transferToken *logpb.TransferToken) (map[string]string, *signalpb.Error) {
	_, imposed := carriedAttributeOverrides(e.record, token, e.who.Attributes)
	if transferToken != nil && e.rejoinedAs == nil {
		// The transfer token's attributes allow for its own attribute overrides. She may have set a key again that one had deleted.
		maps.DeleteFunc(imposed, func(key, _ string) bool {
			held, copied := e.record.AttributeOverrides[key], transferToken.Decided.GetAttributeOverrides()[key]
			return held.GetValue() == copied.GetValue() && held.GetCutoffUs() == copied.GetCutoffUs()
		})
	}
	// An empty value only reserves its key, so the merge drops it.
	attributes := merged(e.who.Attributes, imposed)
	if err := CheckAttributes(attributes); err != nil {
		return nil, refuse(signalpb.Error_CODE_LIMIT, "with those that the admin API set, %v", err)
	}
	return attributes, nil
}

// arrivalAttributeOverrides returns those of a transfer token, and the room's own on any other keys. Or a reload in another room would shed them.
func arrivalAttributeOverrides(transferToken *logpb.TransferToken, here map[string]*logpb.AttributeOverride) map[string]*logpb.AttributeOverride {
	attributeOverrides := map[string]*logpb.AttributeOverride{}
	for key, attributeOverride := range here {
		if !attributeOverride.Brought { //mutant:own-rulings
			setHerself := transferToken.Participant.GetAttributes()[key] != "" && !slices.Contains(transferToken.SignedKeys, key)
			attributeOverrides[key] = proto.CloneOf(attributeOverride)
			attributeOverrides[key].Reclaimed = attributeOverride.Value == "" && (attributeOverride.Reclaimed || setHerself)
		}
	}
	for key, attributeOverride := range transferToken.Decided.GetAttributeOverrides() {
		copied := proto.CloneOf(attributeOverride)
		copied.Brought, attributeOverrides[key] = attributeOverrides[key] == nil, copied
	}
	return attributeOverrides
}

// arrivalOverride returns the override in a transfer token, with the changes on top that the room itself insists on. Its own, and the result, may be nil.
func arrivalOverride(admission *clusterpb.Admission, own *logpb.Override) *logpb.Override {
	copied := admission.TransferToken.Decided.GetOverride()
	keepsGifts := superseded(own, admission) == nil
	standing := part(own.GetChange(), func(grant string, gives bool) bool {
		if gives {
			return keepsGifts && slices.Contains(own.WhileAway, grant) //mutant:decided-while-away
		}
		return !slices.Contains(own.Brought, grant) //mutant:own-denials
	})
	insisted, ended := grantsIn(standing), cmp.Or(own.GetSuperseded(), copied.GetSuperseded())
	if copied == nil && ended == nil && insisted == nil {
		return nil
	}
	override := &logpb.Override{
		Signed: stillSigned(admission, ended), Superseded: ended, Change: copied.GetChange(), TimeUs: copied.GetTimeUs(), DecidedFor: copied.GetDecidedFor(),
		Brought: slices.DeleteFunc(grantsIn(copied.GetChange()), func(grant string) bool { return slices.Contains(insisted, grant) }),
	}
	if insisted != nil {
		override.Change, override.DecidedFor = stacked(override.Change, standing), decidedFor(own, admission)
		override.TimeUs = max(override.TimeUs, own.TimeUs) // Only a token that is newer than both ends them.
	}
	return override
}

// continuedGrants is carriedGrants for a join by a transfer token. Her session goes on with the grants that it had,
// and a newer token for another room can only take some away. As ever, it must be newer than a change, and differ, to end that.
func continuedGrants(session *logpb.DepartedParticipant, admission *clusterpb.Admission) (*signalpb.Grants, *logpb.Override) {
	signed, override := cmp.Or(joining.SignedGrants(session), admission.Grants), proto.CloneOf(session.Override)
	change := cmp.Or(override.GetChange(), &signalpb.GrantsChange{})
	if limit := admission.Limit; limit.GetGrants() != nil {
		fewer := narrowed(signed, limit.Grants)
		if override.GetChange() != nil && limit.IssuedUs > override.TimeUs && !sameGrants(fewer, signed) {
			left := narrowed(changed(signed, change), limit.Grants)
			return left, &logpb.Override{Signed: left, Superseded: remainsOf(override, signed, limit.IssuedUs)}
		}
		signed = fewer
	}
	if override == nil {
		return signed, nil
	}
	if !sameGrants(override.Signed, signed) {
		override.Signed, override.DecidedFor = signed, cmp.Or(override.DecidedFor, override.Signed)
	}
	override.WhileAway = nil
	return changed(signed, change), override
}
