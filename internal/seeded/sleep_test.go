//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestSomebodyWhoSleptIsToldToJoinAgainOnlyIfHerPlaceIsFree(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*desk)
		want      signalpb.Error_Code
	}{
		"nothing has happened":      {func(d *desk) { d.w.Run(2 * time.Minute) }, signalpb.Error_CODE_REJOIN},
		"the owner has died":        {func(d *desk) { d.move((*Worker).Kill) }, signalpb.Error_CODE_REJOIN},
		"she has joined by phone":   {func(d *desk) { d.join(d.admission("ada")) }, signalpb.Error_CODE_GONE},
		"the meeting has ended":     {func(d *desk) { d.admin(`end {}`) }, signalpb.Error_CODE_GONE},
		"another meeting has begun": {func(d *desk) { d.admin(`end {}`); d.join(d.admission("eve")) }, signalpb.Error_CODE_GONE},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("bob"))
				ada := d.join(d.admission("ada"))
				ada.link.Send(&clusterpb.ToWorker{Session: ada.id, Kind: &clusterpb.ToWorker_Detach{Detach: &clusterpb.Detach{}}})
				d.w.Run(time.Minute)
				c.meanwhile(d)
				expect(t, "the answer to her resume", ada.resume().closed.GetCode(), c.want)
			})
		})
	}
}
