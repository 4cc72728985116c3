package room

import (
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// maxAttended is how many identities a lock and a removal still know, beyond the formers.
	maxAttended = 100_000
	// maxDecided is the size of the bygones' decisions at which a meeting takes no further attributes
	// from the admin API. Changes of grants have a reserve beyond it, so that nobody is safe from a demotion.
	maxDecided, grantsReserve = 4 << 20, 2 << 20
)

// bygones holds those who left before the formers. A decision about one is never
// dropped. Of anybody else it keeps only that they were in the meeting.
type bygones struct {
	decided map[string]*logpb.Former
	// size is that of decided, encoded.
	size int
	// attended has the start of each identity's hash, oldest first.
	attended []uint64
}

func restoreBygones(from *logpb.State) bygones {
	b := bygones{attended: from.Attended}
	for _, f := range from.Decided {
		b.add(f)
	}
	return b
}

// decided reports whether a former's next join depends on more than its having been there.
func decided(f *logpb.Former) bool {
	return f.Override != nil || len(f.AdminAttributes)+len(f.Rulings)+len(f.Silenced) > 0
}

func identityHash(identity string) uint64 { return hashStart(HashSecret([]byte(identity))) }

func (b *bygones) add(f *logpb.Former) {
	if decided(f) {
		if b.decided == nil {
			b.decided = map[string]*logpb.Former{}
		}
		b.decided[f.Identity], b.size = f, b.size+proto.Size(f)
	} else if hash := identityHash(f.Identity); !f.Removed && !slices.Contains(b.attended, hash) {
		b.attended = append(b.attended[max(0, len(b.attended)+1-maxAttended):], hash)
	}
}

// find returns nil if the identity is not listed.
func (b *bygones) find(identity string) *logpb.Former {
	f := b.decided[identity]
	if f == nil && len(b.attended) > 0 && slices.Contains(b.attended, identityHash(identity)) {
		return &logpb.Former{Identity: identity, ExpiresUs: math.MaxInt64} // Its token may last for any time.
	}
	return f
}

// take is find for an identity that is back, or whose record is about to change.
func (b *bygones) take(identity string) *logpb.Former {
	f := b.find(identity)
	if b.decided[identity] != nil {
		b.size -= proto.Size(f)
		delete(b.decided, identity)
	} else if f != nil {
		i := slices.Index(b.attended, identityHash(identity))
		b.attended = slices.Delete(b.attended, i, i+1)
	}
	return f
}

func (b *bygones) sorted() (all []*logpb.Former) {
	for _, identity := range slices.Sorted(maps.Keys(b.decided)) {
		all = append(all, b.decided[identity])
	}
	return all
}

// checkSpace refuses a decision about a participant if the meeting could not remember it.
func (b *bygones) checkSpace(most int) *signalpb.Error {
	if b.size < most {
		return nil
	}
	return refuse(signalpb.Error_CODE_LIMIT, "the changed grants and attributes of those who have left the meeting are at their limit of %d MiB", most>>20)
}
