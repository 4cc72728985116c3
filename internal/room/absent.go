package room

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Removals and grants belong to an identity, whether or not it is in the room. Otherwise stepping out for a moment would escape them.

// decideAbsent returns the entry that decides an admin command about somebody who is not in the room.
func (s *State) decideAbsent(identity string, change *signalpb.Change) *logpb.Entry {
	d := s.newDecision(nil, &signalpb.Grants{Moderate: true})
	return d.outcome(d.aboutAbsent(identity, change))
}

func (d decision) aboutAbsent(identity string, change *signalpb.Change) *signalpb.Error {
	switch known := d.Guest(identity) != nil || d.HasBeenHere(identity); {
	case len(identity) > MaxIdentity:
	case change.GetLeave() != nil:
		d.barAbsent(identity)
		return nil
	case change.GetGrants() != nil && (known || d.takesFromForgotten(change.GetGrants())):
		return d.grantAbsent(identity, change.GetGrants())
	}
	return refuse(signalpb.Error_CODE_NOT_FOUND, "nobody in the room has the identity %s", quoted(identity))
}

func (d decision) grantAbsent(identity string, change *signalpb.GrantsChange) *signalpb.Error {
	guest, departed := d.Guest(identity), d.Departed(identity)
	override := overridden(cmp.Or(guest.GetGrants(), departed.GetGrants()), departed.GetOverride(), change)
	override.WhileAway = slices.Compact(slices.Sorted(slices.Values(append(override.WhileAway, grantsIn(change)...))))
	if d.AwaitsHidden(identity) {
		if refusal := d.CheckCap(identity, changed(cmp.Or(guest.GetGrants(), override.Signed), override.Change)); refusal != nil {
			return refusal
		}
	}
	forgotten := override.Signed == nil && d.RecentlyDeparted(identity).GetParticipant() == 0 && guest == nil
	if forgotten && givesAnew(change, departed.GetOverride()) { // No newer token could be seen to differ, and so end it.
		return refuse(signalpb.Error_CODE_INVALID, "the room does not know the token of %s, so she cannot be given a grant: put it in her next token", quoted(identity))
	}
	return d.override(&signalpb.Granted{UnlistedIdentity: identity}, override, change)
}

// takesFromForgotten reports whether a change gives nothing, in a meeting so large that an unknown identity may have been in it.
func (d decision) takesFromForgotten(change *signalpb.GrantsChange) bool {
	return joining.MayForget(d.lastID) && !givesAnew(change, nil)
}

// givesAnew reports whether a change gives a grant of which an earlier override, which may be nil, says nothing.
func givesAnew(change *signalpb.GrantsChange, earlier *logpb.Override) bool {
	before := grantsIn(earlier.GetChange())
	return grantsIn(part(change, func(grant string, gives bool) bool { return gives && !slices.Contains(before, grant) })) != nil
}

func (d decision) barAbsent(identity string) {
	if guest := d.Guest(identity); guest != nil {
		d.entry.Event.Kind = joining.GuestEntry(guest.Guest, signalpb.Guest_STATE_DENIED).Event.Kind
	} else {
		d.entry.Event.Kind = &signalpb.Event_Barred{Barred: &signalpb.Barred{Identity: identity}}
	}
}

// departedSubject returns the identity that a moderator's removal or change of grants means, if it names a session that has ended, or else "".
func (d decision) departedSubject(change *signalpb.Change) string {
	id := cmp.Or(change.GetLeave().GetParticipant(), change.GetGrants().GetParticipant())
	if id == 0 || d.members[id] != nil || !d.grants.GetModerate() {
		return ""
	}
	if identity := d.DepartedIdentity(id); identity != d.actor.GetParticipant().GetIdentity() {
		return identity
	}
	return ""
}

// aboutDeparted decides a change about somebody who has left, and may be back under another id.
func (d decision) aboutDeparted(identity string, change *signalpb.Change) *signalpb.Error {
	if grants := change.GetGrants(); grants != nil && grants.Hidden != nil && !d.reaches(d.byIdentity[identity]) {
		return refuse(signalpb.Error_CODE_NOT_FOUND, "there is no participant %d", grants.Participant)
	}
	d.followed = d.byIdentity[identity]
	if d.followed != 0 {
		return d.validate(about(d.followed, change))
	}
	return d.aboutAbsent(identity, change)
}

// owedByRemoval returns what puts out the rest of an identity that has just been removed. It may have been hidden on one page, and a guest on another.
func (s *State) owedByRemoval(identity string) []*logpb.Entry {
	if id := s.byIdentity[identity]; id != 0 {
		return []*logpb.Entry{s.Dismiss(id, signalpb.Leave_REASON_REMOVED)}
	}
	if guest := s.Guest(identity); guest != nil {
		return []*logpb.Entry{joining.GuestEntry(guest.Guest, signalpb.Guest_STATE_DENIED)}
	}
	return nil
}
