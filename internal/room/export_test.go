package room

import (
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Must is for package room_test, which alone can import package replica.
func Must[T any](value T, err error) T { return must(value, err) }

// DrawLog returns a random log, with its final state, its entries, and snapshots from along the way.
func DrawLog(t *rapid.T) (*State, []*logpb.Record, []*logpb.Entry, [][]byte) {
	l := drawLog(t)
	return l.State, l.log, l.entries, l.snapshots
}
