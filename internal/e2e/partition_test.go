package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestClientsLeaveAGatewayThatIsCutOffWithTheirWorker(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 2, Workers: 2, Isolate: []cluster.Role{cluster.Worker, cluster.Gateway}})
	cut, other := c.Process("g1"), c.Process("g2")
	first := func(a, b *cluster.Process) option {
		return func(cfg *client.Config, claims *token.Claims) {
			cfg.Gateways, claims.Grants.Moderate = []string{a.SignalURL(), b.SignalURL()}, true
		}
	}
	p, eve := c.pair(first(cut, other)), c.join("eve", first(cut, other))
	host := c.join("host", first(other, cut))
	zombie := p.bob.owner()
	c.check(c.TraceLinks())
	c.check(c.IsolateTogether(zombie, cut))

	removal := host.Remove(eve.Session().Participant)
	change := p.bob.SetMetadata("made in the partition")
	c.awaitWithin(2*time.Second, func() error {
		for _, each := range []*person{p.ada, p.bob} {
			if s := each.Session(); s.Worker == zombie.Name {
				return fmt.Errorf("%s is still with %s, through %s", each.name, s.Worker, s.Gateway)
			}
		}
		if eve.Err() == nil {
			return errors.New("eve was removed, and is still in the call")
		}
		return nil
	})
	host.must(removal)
	p.bob.must(change)
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)

	response, err := http.Get("http://" + cut.Ops.String() + "/readyz")
	c.check(err)
	_ = response.Body.Close()
	if response.StatusCode == http.StatusOK {
		t.Error("the gateway that is cut off is ready")
	}
}

func TestAChangeThatMeetsTheStartOfAnOutageIsExplained(t *testing.T) {
	c := startCall(t, 1)
	ada := c.join("ada")
	var waiting atomic.Bool
	ada.mu.Lock()
	ada.onMessage = func(m *signalpb.ServerMessage) {
		if w := m.GetWaiting(); w != nil {
			waiting.Store(w.GetReason() == signalpb.Waiting_REASON_OUTAGE)
		}
	}
	ada.mu.Unlock()
	told := func(want bool) func() error {
		return func() error {
			if waiting.Load() != want {
				return fmt.Errorf("ada is told of an outage: %v", !want)
			}
			return nil
		}
	}

	store := c.Process("s1")
	c.check(store.Pause())
	change := ada.SetAttributes(map[string]string{"hand": "up"})
	c.awaitWithin(time.Second, told(true))
	c.check(store.Resume())
	ada.must(change)
	c.await(told(false))
}

func TestAWorkerWithAnothersAddressDoesNotStart(t *testing.T) {
	c := startCall(t, 1)
	taken := c.Process("w1").Listen.String()
	clone := c.Command("worker", "--name", "clone", "--credentials", c.Credentials(credentials.Worker), "--store", c.Process("s1").Listen.String(),
		"--listen", "127.0.0.1:0", "--ops", "127.0.0.1:0", "--media", "127.0.0.1:0", "--loops", "1", "--advertise", taken)
	var said strings.Builder
	clone.Stderr = &said
	c.check(clone.Start())
	defer time.AfterFunc(recovery, func() { _ = clone.Process.Kill() }).Stop()
	failure, _ := errors.AsType[*exec.ExitError](clone.Wait())
	if failure == nil || !failure.Exited() || !strings.Contains(said.String(), "--advertise "+taken) {
		t.Errorf("the clone ended with %v, and said:\n%s", failure, &said)
	}
}
