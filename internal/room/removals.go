package room

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// removalCarriesFor is how long a removal carries over to new meetings, and so keeps an ended one's log in the store.
	removalCarriesFor = 24 * time.Hour
	// maxIssuerMargin is the most that is added to how far the app's clock has been seen to be ahead.
	maxIssuerMargin = time.Second
)

// removals keeps removed participants from coming back with the tokens that they had. A removal
// holds for the whole meeting, and in those that start within a day. A token with no iat
// cannot show that it is new, so it is barred only in those that start before the one in use expires.
type removals map[string]*logpb.Removal

// heldToken has the times of the token that somebody joined with.
type heldToken interface {
	GetIssuedUs() int64
	GetExpiresUs() int64
}

// Removed returns the identities that a removal holds against, sorted.
func (s *State) Removed() []string { return slices.Sorted(maps.Keys(s.removals)) }

// AgreedSkew returns how far wall time is ahead of the room's clock, by two servers' clocks, or 0 unless both find it far off.
// Tokens are dated by wall time, and a shard's clock keeps any error that it began with.
func AgreedSkew(aUs, bUs int64) int64 {
	if nearer := max(min(aUs, bUs), min(max(aUs, bUs), 0)); max(nearer, -nearer) > time.Second.Microseconds() {
		return nearer
	}
	return 0
}

// noteToken learns from a token's iat how far the app's clock is ahead of the room's.
func (s *State) noteToken(token heldToken, nowUs int64) {
	if nowUs != 0 {
		s.issuerAheadUs = max(s.issuerAheadUs, token.GetIssuedUs()-nowUs)
	}
}

// cutoff returns the latest iat that a token which exists by now can have. Tokens are
// dated by the app's clock, so one that was signed a moment ago may seem to be from the future.
func (s *State) cutoff(held heldToken, nowUs int64) int64 {
	// A token is older than its iat by the time that it is seen, so the clock is further ahead than it shows.
	return s.cutoffAhead(held, nowUs, s.issuerAheadUs+min(s.issuerAheadUs, maxIssuerMargin.Microseconds()))
}

// cutoffAhead is cutoff for an app whose clock is taken to be some microseconds ahead.
func (s *State) cutoffAhead(held heldToken, nowUs, ahead int64) int64 {
	if ahead == 0 || s.clockSkewUs > ahead {
		ahead = s.clockSkewUs
	}
	return max(nowUs+ahead, held.GetIssuedUs()) //mutant:token-cutoff
}

// bar keeps an identity's present tokens out, and forgets the role that it had.
func (s *State) bar(identity string, held heldToken, nowUs int64) {
	earlier, untilUs := s.removals[identity], nowUs+removalCarriesFor.Microseconds()
	expiresUs := cmp.Or(held.GetExpiresUs(), untilUs+s.clockSkewUs) - s.clockSkewUs // The first version logged nothing of the token.
	s.removals[identity] = &logpb.Removal{
		Identity:  identity,
		UntilUs:   untilUs,
		CutoffUs:  max(s.cutoff(held, nowUs), earlier.GetCutoffUs()),
		ExpiresUs: max(min(expiresUs, untilUs), earlier.GetExpiresUs()),
	}
	delete(s.entrance.returning, identity)
	if i := s.formers.index(identity); i >= 0 {
		s.formers[i] = s.putOut(s.formers[i], s.Life())
	} else if former := s.bygones.take(identity); former != nil {
		s.bygones.add(s.putOut(former, s.Life()))
	}
}

func (s *State) putOut(former *logpb.Former, in Life) *logpb.Former {
	s.decidedSize -= decidedSize(former.Identity, former)
	former = proto.CloneOf(former)
	former.Removed, former.Override, former.Life = true, nil, uint64(in)
	s.decidedSize += decidedSize(former.Identity, former)
	return former
}

// barred reports whether a removal keeps a token out of the meeting, or out of the one that its join would start.
func (s *State) barred(identity string, issuedUs int64, now time.Duration) bool {
	removal := s.removals[identity]
	if s.Ended() {
		removal = carriedOver(removal, now.Microseconds())
	}
	return bars(removal, issuedUs)
}

func bars(removal *logpb.Removal, issuedUs int64) bool {
	return removal != nil && issuedUs <= removal.CutoffUs && (issuedUs != 0 || !removal.DatedOnly)
}

// carriedOver returns what is left of a removal in a meeting that starts now, which may be nil.
func carriedOver(removal *logpb.Removal, nowUs int64) *logpb.Removal {
	switch {
	case removal.GetExpiresUs() > nowUs:
		return removal
	case removal.GetUntilUs() > nowUs:
		removal = proto.CloneOf(removal)
		removal.DatedOnly = true
		return removal
	}
	return nil
}

func (r removals) hasRoomFor(identity string) bool { return len(r) < MaxRemovals || r[identity] != nil }

func (r removals) expire(nowUs int64) {
	for identity, removal := range r {
		if r[identity] = carriedOver(removal, nowUs); r[identity] == nil {
			delete(r, identity)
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

// since reports whether an identity was removed at some time or later. Before version 3 that is not known.
func (r removals) since(identity string, us int64) bool {
	return r[identity].GetUntilUs()-removalCarriesFor.Microseconds() >= us
}
