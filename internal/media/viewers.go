package media

import (
	"slices"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// Offered reports whether a track's publisher lets an identity receive it.
func Offered(track *signalpb.Track, identity string) bool {
	if track.GetViewers() == nil {
		return true
	}
	_, listed := slices.BinarySearch(track.Viewers.Identities, identity)
	return listed
}
