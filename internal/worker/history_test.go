//go:build !race

package worker

import (
	"testing"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAResumeFromBeforeTheHistoryIsToldToRejoin(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		c := r.clients[0]
		early := c.position
		w.run(historyWindow + snapshotInterval)
		w.until(func() bool { return r.running().journal.First() > early+1 })
		d := &desk{w: w, room: r.name, links: map[*simWorker]*simConn{}}
		if s := d.attach(&clusterpb.Attach{Participant: c.id, Secret: c.secret, Position: early}); s.attached != nil || s.closed.GetCode() != signalpb.Error_CODE_REJOIN {
			t.Errorf("it was told %v and %v", s.attached, s.closed)
		}
	})
}
