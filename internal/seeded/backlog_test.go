//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestJoinsAndCommandsAddNothingToAFullBacklog(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		o := d.slowDown(0)
		d.owner().shards.served.stall(150 * ms)
		for range 300 {
			ada.submit(messageOf(room.MaxMessage))
		}
		d.w.Until(func() bool { return o.Status().Backlogged })
		last := o.Status().Log.Last()
		ask := func(identity string, retry bool) (join, command *deskSession) {
			admission := d.admission(identity)
			admission.Retry = retry
			m := &clusterpb.Command{Room: d.room, Epoch: o.Epoch(), Id: d.w.random.Uint64(), Retry: retry, Change: changeOf(`metadata {value: "x"}`)}
			return d.sendJoin(admission), d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: m}})
		}
		join, command := ask("bob", false)
		repeatedJoin, repeatedCommand := ask("eve", true)
		d.w.Run(60 * ms)
		expect(t, "entries added to the backlog", o.Status().Log.Last()-last, 0)
		d.w.Run(3 * time.Second)
		expect(t, "a first join", join.closed.GetCode(), signalpb.Error_CODE_UNAVAILABLE)
		expect(t, "a first command", command.outcome.GetRejected().GetCode(), signalpb.Error_CODE_UNAVAILABLE)
		expect(t, "the repeats take effect", repeatedJoin.attached != nil && repeatedCommand.outcome.GetMetadata() != nil, true)
	})
}
