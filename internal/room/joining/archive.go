package joining

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// maxAttended is how many identities a lock and a removal still know, beyond the last to leave.
	maxAttended = 100_000
	// maxQueued is how many in the archive may be invited back, and how many are known to have been removed.
	maxQueued = MaxRemovals
)

// archive holds departed participants once they are no longer among the last to leave. A decision about one is never dropped. It also keeps
// those who were removed or may be invited back. Of anybody else it keeps only that they were in the meeting.
type archive struct {
	decided map[string]*logpb.Former
	// These have the others, oldest first.
	removed, away departures
	// bySecret has those of all three who may resume.
	bySecret map[uint64]*logpb.Former
	// attended has the start of each identity's hash, oldest first.
	attended []uint64
}

func restoreArchive(from *logpb.State) archive {
	b := archive{attended: from.Attended}
	for _, f := range slices.Concat(from.Decided, from.Sleepers) {
		b.add(f)
	}
	return b
}

// decided reports whether a departed participant's next join depends on more than its having been there.
func decided(f *logpb.Former) bool {
	return f.Override != nil || f.RejoinedAs != nil || len(f.AdminAttributes)+len(f.Rulings)+len(f.Silenced) > 0
}

// awaySecret returns 0 unless only a time-out or a new era ended the session.
func awaySecret(f *logpb.Former) uint64 { return cmp.Or(f.TimedOut, f.Interrupted) }

func identityHash(identity string) uint64 { return HashStart(HashSecret([]byte(identity))) }

func (b *archive) add(f *logpb.Former) {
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

func (b *archive) enqueue(queue *departures, f *logpb.Former) {
	if len(*queue) == maxQueued {
		b.forget((*queue)[0])
		*queue = (*queue)[1:]
	}
	*queue = append(*queue, f)
}

func (b *archive) forget(f *logpb.Former) {
	delete(b.bySecret, awaySecret(f))
	if hash := identityHash(f.Identity); insider(f) && !slices.Contains(b.attended, hash) {
		b.attended = append(b.attended[max(0, len(b.attended)+1-maxAttended):], hash)
	}
}

// find returns nil if the identity is not listed.
func (b *archive) find(identity string) *logpb.Former {
	f := cmp.Or(b.decided[identity], b.removed.find(identity), b.away.find(identity))
	if f == nil && len(b.attended) > 0 && slices.Contains(b.attended, identityHash(identity)) {
		// Its token may last for any time, and its session may follow any other.
		return &logpb.Former{Identity: identity, ExpiresUs: math.MaxInt64, Life: math.MaxUint64}
	}
	return f
}

// take is find for an identity that is back, or whose record is about to change.
func (b *archive) take(identity string) *logpb.Former {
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
func (b *archive) replaced(change func(*logpb.Former) *logpb.Former) archive {
	next := archive{attended: b.attended}
	for _, f := range slices.Concat(b.sorted(), b.queued()) {
		next.add(change(f))
	}
	return next
}

func (b *archive) queued() []*logpb.Former { return slices.Concat(b.removed, b.away) }

func (b *archive) sorted() (all []*logpb.Former) {
	for _, identity := range slices.Sorted(maps.Keys(b.decided)) {
		all = append(all, b.decided[identity])
	}
	return all
}
