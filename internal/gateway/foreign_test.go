package gateway_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// startOtherCluster starts a store with no rooms and a gateway of it, with the same credentials.
func (r *rig) startOtherCluster(silent bool) *fakeStore {
	set, err := credentials.Load(filepath.Join(r.secrets, string(credentials.Store)))
	must(r.t, err)
	other := startStore(r.t, r.network.Listen(), set, nil)
	other.silent.Store(silent)
	r.startGateway(func(cfg *gateway.Config) { cfg.Shards = [][]string{{other.address}} })
	time.Sleep(time.Second)
	return other
}

func TestAClientOfTheLastReleaseIsPassedOverByItsTicket(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.startOtherCluster(false)
		c.resume(r.url, func(m *signalpb.Resume) { m.Store = 0 }).closed(signalpb.Error_CODE_RESUME)
	})
}

// The steps are those of the test above, since a store that took another's place under a new id is just another cluster.
func TestAClientOfAStoreThatWasReplacedIsToldThatItsCallIsOver(t *testing.T) {
	knownbug.Expect(t, "which keeps the call: use another")
	inRig(t, 1, func(_ *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.startOtherCluster(false)
		c.resume(r.url).closed(signalpb.Error_CODE_GONE)
	})
}

// It was given no id, so at first it serves the client as in any outage.
func TestAGatewayThatFindsItselfInAnotherClusterEndsNoCall(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		other := r.startOtherCluster(true)
		r.noticesDue = true
		back := c.resume(r.url, func(m *signalpb.Resume) { m.Store = c.last.GetStore() })
		r.workers[0].next().accept(1)
		back.attached()
		other.silent.Store(false)
		back.closed(signalpb.Error_CODE_RESUME)
		// A client of the last release has only the ticket that this gateway has just given it.
		back.resume(r.url, func(m *signalpb.Resume) { m.Store = 0 }).closed(signalpb.Error_CODE_RESUME)
	})
}

// The later claim would otherwise win, and its owner would tell the other cluster's people that they are not in the room.
func TestAGatewayThatKnowsNoStoreMixesNoTwoClustersRooms(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		first, _ := r.enter("r", 1)
		set, err := credentials.Load(filepath.Join(r.secrets, string(credentials.Store)))
		must(t, err)
		other := startStore(t, r.network.Listen(), set, r.store.workers[1:])
		other.newEra()
		listOther := func(cfg *gateway.Config) { cfg.Shards = [][]string{{other.address}} }
		r.startGateway(listOther)
		second := r.join("r", false)
		r.workers[1].next().accept(1)
		second.attached()

		other.silent.Store(true)
		r.startGateway(listOther)
		r.noticesDue = true
		back := first.resume(r.url)
		r.workers[0].next().accept(1)
		back.attached()
		second.resume(r.url).closed(signalpb.Error_CODE_RESUME)

		t.Log("the gateway finds its store, and then serves only that one's people")
		other.silent.Store(false)
		back.closed(signalpb.Error_CODE_RESUME)
		_ = back.ws.CloseNow()
		time.Sleep(time.Second)
		again := second.resume(r.url)
		r.workers[1].nextAttach().accept(1)
		again.attached()
	})
}
