package joining

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// removalCarriesFor is how long a removal carries over to new meetings, and so keeps an ended one's log in the store.
	removalCarriesFor = 24 * time.Hour
	// maxIssuerMargin is the most that is added to how far the app's clock has been seen to be ahead.
	maxIssuerMargin = time.Second
	// ignoredSkew is how far two clocks may differ before one of them counts as wrong.
	ignoredSkew = time.Second
	// ignoredLead is the same for a shard's clock that is ahead. A delay cannot explain that, since copies of the clock only ever lag.
	ignoredLead = 50 * time.Millisecond
)

// removals keeps removed participants from coming back with the tokens that they had. A removal
// holds for the whole meeting, and in those that start within a day. A token with no iat
// cannot show that it is new, so all of those are barred.
type removals map[string]*logpb.Removal

// HeldToken has the times of the token that somebody joined with.
type HeldToken interface {
	GetIssuedUs() int64
	GetExpiresUs() int64
}

// Removed returns the identities that a removal holds against, sorted.
func (e *Entrance) Removed() []string { return slices.Sorted(maps.Keys(e.removals)) }

// AgreedSkew returns how far wall time is ahead of the room's clock, by two servers' clocks, or 0 unless both find it far off.
// Tokens are dated by wall time, and a shard's clock keeps any error that it began with.
func AgreedSkew(aUs, bUs int64) int64 {
	nearer := max(min(aUs, bUs), min(max(aUs, bUs), 0))
	if nearer > ignoredSkew.Microseconds() || -nearer > ignoredLead.Microseconds() {
		return nearer
	}
	return 0
}

// CredibleLead returns how far an owner's wall clock is ahead of the room's, or 0 if that adds nothing to the known skew, or too much to be believed.
// The room's clock always lags a little, so a token that was signed just before a decision would otherwise pass for newer.
func (e *Entrance) CredibleLead(leadUs int64) int64 {
	if more := leadUs - e.clockSkewUs; more <= 0 || more > ignoredSkew.Microseconds() || !e.tracksIdentities() {
		return 0
	}
	return leadUs
}

// noteToken learns from a token's iat how far the app's clock is ahead of the room's. It may be behind a shard's clock that is fast.
func (e *Entrance) noteToken(token HeldToken, nowUs int64) {
	aheadUs := token.GetIssuedUs() - nowUs
	isFirst := e.issuerAheadUs == 0 && e.present.Version() >= version.IssuerLead
	if nowUs != 0 && token.GetIssuedUs() != 0 && (isFirst || aheadUs > e.issuerAheadUs) {
		e.issuerAheadUs = aheadUs
	}
}

// Cutoff returns the latest iat that a token which exists by now can have. Tokens are
// dated by the app's clock, so one that was signed a moment ago may seem to be from the future.
func (e *Entrance) Cutoff(held HeldToken, nowUs int64) int64 {
	// A token is older than its iat by the time that it is seen, so a clock that is ahead is further ahead than it shows.
	leadUs := e.issuerAheadUs
	if leadUs != 0 && e.present.Version() >= version.IssuerLead {
		leadUs = max(leadUs-cmp.Or(e.wallAheadUs, e.clockSkewUs), 0)
	}
	return e.cutoffAhead(held, nowUs, e.issuerAheadUs+min(leadUs, maxIssuerMargin.Microseconds()))
}

// cutoffAhead is cutoff for an app whose clock is taken to be some microseconds ahead.
func (e *Entrance) cutoffAhead(held HeldToken, nowUs, ahead int64) int64 {
	if ahead == 0 || e.clockSkewUs > ahead {
		ahead = e.clockSkewUs
	}
	if e.wallAheadUs != 0 {
		ahead = max(ahead, e.wallAheadUs)
	}
	return max(nowUs+ahead, held.GetIssuedUs()) //mutant:token-cutoff
}

// ApplyRemoval keeps an identity's present tokens out, and forgets the role that it had.
func (e *Entrance) ApplyRemoval(identity string, held HeldToken, nowUs int64) {
	e.invitations.settle(e.invitations.of(identity), logpb.Invitation_FATE_REVOKED)
	earlier, untilUs := e.removals[identity], nowUs+removalCarriesFor.Microseconds()
	expiresUs := cmp.Or(held.GetExpiresUs(), untilUs+e.clockSkewUs) - e.clockSkewUs // The first version logged nothing of the token.
	e.removals[identity] = &logpb.Removal{
		Identity:  identity,
		UntilUs:   untilUs,
		CutoffUs:  max(e.Cutoff(held, nowUs), earlier.GetCutoffUs()),
		ExpiresUs: max(min(expiresUs, untilUs), earlier.GetExpiresUs()),
	}
	delete(e.returning, identity)
	e.dropPass(identity)
	e.amend(identity, func(departed *logpb.Former) *logpb.Former {
		out := putOut(departed, e.meetings.MeetingID())
		if e.tracksIdentities() {
			out.Grants = SignedGrants(departed)
		}
		return out
	})
}

func (e *Entrance) noteReturn(identity string) {
	if removal := proto.CloneOf(e.removals[identity]); removal != nil && e.tracksIdentities() {
		removal.Returned, e.removals[identity] = true, removal
	}
}

func putOut(departed *logpb.Former, in epochs.MeetingID) *logpb.Former {
	departed = proto.CloneOf(departed)
	departed.Removed, departed.Override, departed.Life = true, nil, uint64(in)
	return departed
}

// Barred reports whether a removal keeps a token out of the meeting, or out of the one that its join would start.
func (e *Entrance) Barred(identity string, issuedUs int64, now time.Duration) bool {
	removal := e.removals[identity]
	if e.meetings.Ended() && !CarriesOver(removal, now.Microseconds()) {
		return false
	}
	return removal != nil && issuedUs <= removal.CutoffUs
}

// CarriesOver reports whether a removal holds in a meeting that starts now.
func CarriesOver(removal *logpb.Removal, nowUs int64) bool {
	return max(removal.GetExpiresUs(), removal.GetUntilUs()) > nowUs
}

// ApplyRestored adds a backup's removals, where the log has none of its own.
func (e *Entrance) ApplyRestored(removals []*logpb.Removal) {
	for _, removal := range removals {
		e.removals[removal.Identity] = cmp.Or(e.removals[removal.Identity], removal)
	}
}

// ApplyReadmission lifts a removal.
func (e *Entrance) ApplyReadmission(identity string) { delete(e.removals, identity) }

// Removal returns the removal that holds against an identity, or nil.
func (e *Entrance) Removal(identity string) *logpb.Removal { return e.removals[identity] }

// CanRemove reports whether the room can remember a removal of an identity.
func (e *Entrance) CanRemove(identity string) bool {
	return len(e.removals) < MaxRemovals || e.removals[identity] != nil
}

func (e *Entrance) expireRemovals(nowUs int64) {
	for identity, removal := range e.removals {
		if !CarriesOver(removal, nowUs) {
			delete(e.removals, identity)
		} else if removal.ExpiresUs <= nowUs && !e.tracksIdentities() {
			e.removals[identity] = proto.CloneOf(removal)
			e.removals[identity].DatedOnly = true // Only workers of version 4 heed this.
		}
	}
}

func (r removals) untilUs() (until int64) {
	for _, removal := range r {
		until = max(until, removal.ExpiresUs, removal.UntilUs)
	}
	return until
}

func (r removals) sorted() (all []*logpb.Removal) {
	for _, identity := range slices.Sorted(maps.Keys(r)) {
		all = append(all, r[identity])
	}
	return all
}

// RemovedSince reports whether an identity was removed at some time or later. Before version 3 that is not known.
func (e *Entrance) RemovedSince(identity string, us int64) bool {
	return e.removals[identity].GetUntilUs()-removalCarriesFor.Microseconds() >= us
}
