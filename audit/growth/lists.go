//go:build linux

package growth

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/lanternwork/lantern/proto/adminpb"
)

// readLists lists the meetings and the saved rooms all the time, each page at any gateway.
func (u *users) readLists(ctx context.Context) {
	for u.rest(100 * time.Millisecond) {
		var rooms adminpb.Rooms
		asked, listed := time.Now(), map[string]int{}
		u.ask(ctx, call{method: http.MethodGet, path: "/v1/rooms", answer: &rooms})
		for _, room := range rooms.Rooms {
			listed[room.Name]++
		}
		u.wantListed(&u.running, asked, listed, "each meeting is listed once")

		asked, listed = time.Now(), map[string]int{}
		for query, more := "", true; more; {
			var page adminpb.SavedRooms
			u.ask(ctx, call{method: http.MethodGet, path: "/v1/saved-rooms" + query, answer: &page})
			for _, room := range page.Rooms {
				listed[room.Name]++
			}
			query, more = "?page="+url.QueryEscape(page.NextPage), page.NextPage != ""
		}
		u.wantListed(&u.saved, asked, listed, "each saved room is listed once")
	}
}

// wantListed checks the names that were due from before a list was asked for until now.
func (u *users) wantListed(due *sync.Map, asked time.Time, listed map[string]int, promise string) {
	wrong := map[any]int{}
	for name, since := range due.Range {
		if times := listed[name.(string)]; times != 1 && since.(time.Time).Before(asked) {
			wrong[name] = times
		}
	}
	u.check(len(wrong) == 0, promise, "at %s, they were listed this often: %v", asked.Format(time.StampMilli), wrong)
}
