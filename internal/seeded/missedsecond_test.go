package seeded

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Bug 4611. The owner cannot tell that her gateway has frozen, so only her media could bring the news.
func TestANewSecondStandbyIsPostedAgainAfterALossOfTwoSeconds(t *testing.T) {
	knownbug.Expect(t, "no posted route has named the second standby")
	withStandbys(t, func(w *World, r *Room) {
		c := r.Clients[0]
		before := c.transport.route.SecondStandby
		w.workerOf(w.Store.table.Room(r.name).StandbyDetails.GetSecond()).Kill()
		w.Until(func() bool { return c.transport.route.SecondStandby != before })
		c.Deafen(2 * second)
		w.Run(8 * second)
		namesIt := func(route *signalpb.Route) bool { return route.SecondStandby == c.transport.route.SecondStandby }
		if !slices.ContainsFunc(c.transport.posted, namesIt) {
			t.Error("no posted route has named the second standby")
		}
	})
}
