//go:build !race

package worker

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// transcript is a gateway's link that keeps what a worker says to clients.
type transcript struct{ said []*signalpb.ServerMessage }

func (c *transcript) Send(m proto.Message) {
	c.said = append(c.said, m.(*clusterpb.FromWorker).GetMessage())
}

func (c *transcript) SendWithin(m proto.Message, _ time.Duration) { c.Send(m) }

func TestAResumeFromBeforeTheHistoryIsToldToRejoin(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		c := r.clients[0]
		early := c.position
		w.run(historyWindow + snapshotInterval)
		w.until(func() bool { return r.running().journal.First() > early+1 })
		var link transcript
		r.running().attach(&session{gateway: &gateway{conn: &link}}, &clusterpb.Attach{Participant: c.id, Secret: c.secret, Position: early})
		if len(link.said) != 1 || link.said[0].GetClosed().GetCode() != signalpb.Error_CODE_REJOIN {
			t.Errorf("it was told %v", link.said)
		}
	})
}
