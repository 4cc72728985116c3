package joining

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// removalCarriesFor is how long a removal carries over to new meetings, and so keeps an ended one's log in the store.
const removalCarriesFor = 24 * time.Hour

// A removal keeps an identity from coming back with the tokens that it had. It holds for the whole meeting, and
// in those that start within a day. A token with no iat cannot show that it is new, so all of those are barred.

// HeldToken has the times of the token that somebody joined with.
type HeldToken interface {
	GetIssuedUs() int64
	GetExpiresUs() int64
}

// Removed returns the identities that a removal holds against, sorted.
func (e *Entrance) Removed() []string {
	return listOf(e.people, removed, func(r *record) string { return r.identity })
}

// HasRemovals reports whether Removed would name anybody.
func (e *Entrance) HasRemovals() bool { return e.people.count(removed) > 0 }

// ApplyRemoval keeps an identity's present tokens out, forgets the role that it had, and ends all that waited for it.
func (e *Entrance) ApplyRemoval(identity string, held HeldToken, nowUs int64) {
	r, untilUs := e.recall(identity), nowUs+removalCarriesFor.Microseconds()
	expiresUs := cmp.Or(held.GetExpiresUs(), untilUs+e.clockSkewUs) - e.clockSkewUs // The first version logged nothing of the token.
	r.removal = &logpb.Removal{
		Identity:  identity,
		UntilUs:   untilUs,
		CutoffUs:  max(e.Cutoff(held, nowUs), r.removal.GetCutoffUs()),
		ExpiresUs: max(min(expiresUs, untilUs), r.removal.GetExpiresUs()),
	}
	r.readmission = nil
	r.place, r.transferToken, r.invitation = 0, nil, settled(r.invitation, logpb.Invitation_FATE_REVOKED)
	// A new era may have lost her session. Only a record can show that this removal came after it.
	if r.last == nil && e.present.Version() >= version.LostRemovals {
		r.last = &logpb.DepartedParticipant{Identity: identity, Outsider: true}
	}
	if out := proto.CloneOf(r.last); out != nil {
		out.Removed, out.MeetingId, out.Override = true, uint64(e.meetings.MeetingID()), nil
		if e.tracksIdentities() {
			out.Grants = SignedGrants(r.last)
		}
		r.last = out
	}
	e.people.put(r)
}

// Barred reports whether a removal keeps a token out of the meeting, or out of the one that its join would start.
func (e *Entrance) Barred(identity string, issuedUs int64, now time.Duration) bool {
	removal := e.Removal(identity)
	if e.meetings.Ended() && !CarriesOver(removal, now.Microseconds()) {
		return false
	}
	return removal != nil && issuedUs <= removal.CutoffUs
}

// CarriesOver reports whether a removal holds in a meeting that starts now.
func CarriesOver(removal *logpb.Removal, nowUs int64) bool {
	return max(removal.GetExpiresUs(), removal.GetUntilUs()) > nowUs
}

// ApplyRestored takes the removals that an owner has chosen from a backup.
func (e *Entrance) ApplyRestored(removals []*logpb.Removal) {
	for _, removal := range removals {
		e.people.change(removal.Identity, func(r *record) {
			if r.removal == nil || e.datesReadmissions() {
				r.removal, r.readmission = removal, nil
			}
		})
	}
}

// ApplyReadmission lifts a removal. What it leaves outranks that of any backup from before now, for as long as one could carry over.
func (e *Entrance) ApplyReadmission(identity string, nowUs int64) {
	e.people.change(identity, func(r *record) {
		if e.datesReadmissions() {
			cutoffUs := max(e.Cutoff(r.last, nowUs), r.removal.GetCutoffUs())
			r.readmission = &logpb.Removal{Identity: identity, CutoffUs: cutoffUs, UntilUs: nowUs + removalCarriesFor.Microseconds()}
		}
		r.removal = nil
	})
}

func (e *Entrance) datesReadmissions() bool { return e.present.Version() >= version.RestoreDates }

// Readmission returns what is left of an identity's removal once that has been lifted, or nil.
func (e *Entrance) Readmission(identity string) *logpb.Removal {
	return e.people.of(identity).readmission
}

// Removal returns the removal that holds against an identity, or nil.
func (e *Entrance) Removal(identity string) *logpb.Removal { return e.people.of(identity).removal }

// CanRemove reports whether the room can remember a removal of an identity.
func (e *Entrance) CanRemove(identity string) bool {
	return e.people.count(removed) < MaxRemovals || e.Removal(identity) != nil
}

// RemovedSince reports whether an identity was removed at some time or later. Before version 3 that is not known.
func (e *Entrance) RemovedSince(identity string, us int64) bool {
	return DateOf(e.Removal(identity)) >= us
}

// DateOf returns when a removal was made, on the room's clock.
func DateOf(removal *logpb.Removal) (us int64) {
	return removal.GetUntilUs() - removalCarriesFor.Microseconds()
}
