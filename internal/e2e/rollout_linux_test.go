package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
)

func TestARolloutOfWorkersThatClientsCannotReachHalts(t *testing.T) {
	args := map[cluster.Role][]string{}
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 2, Args: args})
	p := c.pair()

	// The first worker comes back bound to another address than the one that it tells clients.
	first := p.bob.handOff(drain)
	args[cluster.Worker] = []string{"--media", fmt.Sprint("127.0.0.2:", first.Media[0].Port())}
	c.revive(first)
	second := p.bob.handOff(drain)

	c.awaitWithin(recovery, func() error {
		response, err := http.Get("http://" + first.Ops.String() + "/readyz")
		c.check(err)
		c.check(response.Body.Close())
		if response.StatusCode == http.StatusOK {
			return fmt.Errorf("%s is ready, so a rollout would go on", first.Name)
		}
		return nil
	})
	c.awaitWithin(recovery, func() error {
		if p.bob.owner() != second {
			return fmt.Errorf("the room has not come back to %s", second.Name)
		}
		return nil
	})
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}
