package owner

import (
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAPageThatCannotSeeItsFramesIsPostedNoRoute(t *testing.T) {
	for description, want := range map[*signalpb.Transport]bool{
		{RoutesInMedia: true}: true,
		{RoutesInMedia: true, Relayed: true, ResumesMedia: true}: true,
		{RoutesInMedia: true, Relayed: true, TrackTags: true}:    false,
		{ResumesMedia: true}: false,
	} {
		if readsRoutes(description) != want {
			t.Errorf("%v is posted routes: %v", description, !want)
		}
	}
}
