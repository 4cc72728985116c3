package room

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// maxRemovalAfterEnd bounds how long a removal keeps an ended meeting's log in the store.
const maxRemovalAfterEnd = 24 * time.Hour

// removals keeps removed participants from coming back with the tokens that they
// had. A removal holds for the whole meeting, and in later ones that start before the token expires.
type removals map[string]*logpb.Removal

// heldToken has the times of the token that somebody joined with.
type heldToken interface {
	GetIssuedUs() int64
	GetExpiresUs() int64
}

// Removed returns the identities that a removal holds against, sorted.
func (s *State) Removed() []string { return slices.Sorted(maps.Keys(s.removals)) }

// bar keeps an identity's present tokens out, and forgets the role that it had.
func (s *State) bar(identity string, held heldToken, nowUs int64) {
	// Tokens are dated by the app's clock. One that was signed a moment ago may seem to be from the future.
	r := s.removals
	r[identity] = &logpb.Removal{
		Identity:  identity,
		CutoffUs:  max(nowUs+s.issuerAheadUs, held.GetIssuedUs(), r[identity].GetCutoffUs()),
		ExpiresUs: max(min(held.GetExpiresUs(), nowUs+maxRemovalAfterEnd.Microseconds()), r[identity].GetExpiresUs()),
	}
	if i := s.formers.index(identity); i >= 0 {
		s.formers[i] = proto.CloneOf(s.formers[i])
		s.formers[i].Removed, s.formers[i].Override = true, nil
	}
}

func (r removals) bars(identity string, issuedUs int64) bool {
	return r[identity] != nil && issuedUs <= r[identity].CutoffUs
}

func (r removals) hasRoomFor(identity string) bool { return len(r) < MaxRemovals || r[identity] != nil }

func (r removals) expire(nowUs int64) {
	maps.DeleteFunc(r, func(_ string, removal *logpb.Removal) bool { return removal.ExpiresUs <= nowUs })
}

func (r removals) untilUs() (until int64) {
	for _, removal := range r {
		until = max(until, removal.ExpiresUs)
	}
	return until
}

func (r removals) sorted() (all []*logpb.Removal) {
	for _, identity := range slices.Sorted(maps.Keys(r)) {
		all = append(all, r[identity])
	}
	return all
}
