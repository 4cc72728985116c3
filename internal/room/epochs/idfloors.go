package epochs

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

// IDFloors keep a room's webhook ids rising when it keeps its epoch into a new generation. An id begins with an epoch,
// and the store may have lost a later owner whose events the app has had. They are oldest first, and are never changed in place.
type IDFloors []*logpb.IdFloor

// Lift returns the first half of the id of an event that was written under an epoch.
func (f IDFloors) Lift(epoch, position uint64) uint64 {
	for _, floor := range f {
		if position >= floor.From {
			epoch = max(epoch, floor.Epoch)
		}
	}
	return epoch
}

// With adds a floor, and leaves out those that matter only to events which have been delivered.
func (f IDFloors) With(floor *logpb.IdFloor, delivered uint64) IDFloors {
	for len(f) > 1 && f[1].From <= delivered {
		f = f[1:]
	}
	return append(slices.Clip(f), floor)
}
