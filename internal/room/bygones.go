package room

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// maxAttended is how many identities a lock and a removal still know, beyond the formers.
	maxAttended = 100_000
	// maxSleepers is how many of the bygones may be invited back, and how many are known to have been removed.
	maxSleepers = MaxRemovals
)

// bygones holds those who left before the formers. A decision about one is never dropped. It also keeps
// those who were removed or may be invited back. Of anybody else it keeps only that they were in the meeting.
type bygones struct {
	decided map[string]*logpb.Former
	// These have the others, oldest first.
	removed, away formers
	// bySecret has those of all three who may resume.
	bySecret map[uint64]*logpb.Former
	// attended has the start of each identity's hash, oldest first.
	attended []uint64
}

func restoreBygones(from *logpb.State) bygones {
	b := bygones{attended: from.Attended}
	for _, f := range slices.Concat(from.Decided, from.Sleepers) {
		b.add(f)
	}
	return b
}

// decided reports whether a former's next join depends on more than its having been there.
func decided(f *logpb.Former) bool {
	return f.Override != nil || len(f.AdminAttributes)+len(f.Rulings)+len(f.Silenced) > 0
}

// awaySecret returns 0 unless only a time-out or a new era ended the stay.
func awaySecret(f *logpb.Former) uint64 { return cmp.Or(f.TimedOut, f.Interrupted) }

func identityHash(identity string) uint64 { return hashStart(HashSecret([]byte(identity))) }

func (b *bygones) add(f *logpb.Former) {
	if b.decided == nil {
		b.decided, b.bySecret = map[string]*logpb.Former{}, map[uint64]*logpb.Former{}
	}
	if awaySecret(f) != 0 {
		b.bySecret[awaySecret(f)] = f
	}
	switch {
	case decided(f):
		b.decided[f.Identity] = f
	case f.Removed:
		b.enqueue(&b.removed, f)
	case awaySecret(f) != 0:
		b.enqueue(&b.away, f)
	default:
		b.forget(f)
	}
}

func (b *bygones) enqueue(queue *formers, f *logpb.Former) {
	if len(*queue) == maxSleepers {
		b.forget((*queue)[0])
		*queue = (*queue)[1:]
	}
	*queue = append(*queue, f)
}

func (b *bygones) forget(f *logpb.Former) {
	delete(b.bySecret, awaySecret(f))
	if hash := identityHash(f.Identity); !f.Removed && !slices.Contains(b.attended, hash) {
		b.attended = append(b.attended[max(0, len(b.attended)+1-maxAttended):], hash)
	}
}

// find returns nil if the identity is not listed.
func (b *bygones) find(identity string) *logpb.Former {
	f := cmp.Or(b.decided[identity], b.removed.find(identity), b.away.find(identity))
	if f == nil && len(b.attended) > 0 && slices.Contains(b.attended, identityHash(identity)) {
		// Its token may last for any time, and its stay may follow any other.
		return &logpb.Former{Identity: identity, ExpiresUs: math.MaxInt64, Life: math.MaxUint64}
	}
	return f
}

// take is find for an identity that is back, or whose record is about to change.
func (b *bygones) take(identity string) *logpb.Former {
	f := b.find(identity)
	if f == nil {
		return nil
	}
	delete(b.decided, identity)
	delete(b.bySecret, awaySecret(f))
	b.removed, b.away, b.attended = slice.Without(b.removed, f), slice.Without(b.away, f), slice.Without(b.attended, identityHash(identity))
	return f
}

// replaced returns a copy in which each whole record has been changed.
func (b *bygones) replaced(change func(*logpb.Former) *logpb.Former) bygones {
	next := bygones{attended: b.attended}
	for _, f := range slices.Concat(b.sorted(), b.sleepers()) {
		next.add(change(f))
	}
	return next
}

func (b *bygones) sleepers() []*logpb.Former { return slices.Concat(b.removed, b.away) }

func (b *bygones) sorted() (all []*logpb.Former) {
	for _, identity := range slices.Sorted(maps.Keys(b.decided)) {
		all = append(all, b.decided[identity])
	}
	return all
}
