package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/token"
)

// stray is a gateway or worker with --store flags of its own.
type stray struct {
	call        *call
	listen, ops string
}

func (c *call) startStray(role cluster.Role, stores ...string) stray {
	c.t.Helper()
	s := stray{c, clustertest.FreeAddress(c.t).String(), clustertest.FreeAddress(c.t).String()}
	args := []string{string(role), "--name", "stray", "--credentials", c.Credentials(credentials.Role(role)), "--listen", s.listen, "--ops", s.ops}
	if role == cluster.Worker {
		args = append(args, "--media", "127.0.0.1:0", "--loops", "1")
	}
	for _, store := range stores {
		args = append(args, "--store", store)
	}
	cmd := c.Command(args...)
	c.check(cmd.Start())
	c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return s
}

// blamesItsFlags returns nil if the process is not ready, and names --store as the reason.
func (s stray) blamesItsFlags() error {
	request, err := http.NewRequestWithContext(s.call.t.Context(), http.MethodGet, "http://"+s.ops+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(text), "--store") {
		return errors.Join(err, fmt.Errorf("/readyz says %s: %s", response.Status, text))
	}
	return nil
}

func TestAProcessWithAnExtraShardServesNothing(t *testing.T) {
	for name, occupied := range map[string]bool{"beside a call": true, "beside an empty store": false} {
		t.Run(name, func(t *testing.T) {
			c := startCall(t, 1)
			extra := clustertest.Start(t, cluster.Config{StoreNodes: 1, Credentials: filepath.Dir(c.Credentials(credentials.Store))})
			if occupied {
				c.join("ada")
			}
			// The room hashes to the extra shard, which has no reason to object.
			stores := slices.Insert([]string{c.Process("s1").Listen.String()}, shardlist.Position("standup", 2), extra.Process("s1").Listen.String())
			worker, gateway := c.startStray(cluster.Worker, stores...), c.startStray(cluster.Gateway, stores...)

			bob := c.invite("bob", func(cfg *client.Config, _ *token.Claims) {
				cfg.Gateways = []string{"ws://" + gateway.listen + "/v1/signal"}
			})
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			if bob.Join(ctx) == nil {
				t.Error("somebody joined through the gateway")
			}
			status, err := extra.Inspect(c.context(), 0)
			c.check(err)
			if len(status.GetRooms()) > 0 {
				t.Errorf("the extra shard has %v", status.GetRooms())
			}
			c.awaitWithin(recovery, func() error { return errors.Join(gateway.blamesItsFlags(), worker.blamesItsFlags()) })
			c.join("cy")
		})
	}
}

func TestAListThatLeavesOutAShardWithLogsIsRefused(t *testing.T) {
	t.Parallel()
	c := &call{clustertest.Start(t, cluster.Config{StoreNodes: 6, Gateways: 1, Workers: 1, Loops: 1}), t}
	c.join("ada")
	c.check(errors.Join(c.Process("g1").Kill(), c.Process("w1").Kill()))
	var empty []string
	for _, node := range c.Shards()[1-shardlist.Position("standup", 2)] {
		empty = append(empty, node.Listen.String())
	}
	gateway := c.startStray(cluster.Gateway, strings.Join(empty, ","))
	c.startStray(cluster.Worker, strings.Join(empty, ","))
	c.awaitWithin(3*time.Second, gateway.blamesItsFlags)
}

func TestAGatewayThatTakesNodesForShardsSaysSo(t *testing.T) {
	t.Parallel()
	c := &call{clustertest.Start(t, cluster.Config{StoreNodes: 3}), t}
	var nodes []string
	for _, node := range c.Processes(cluster.Store) {
		nodes = append(nodes, node.Listen.String())
	}
	gateway := c.startStray(cluster.Gateway, nodes...)
	c.awaitWithin(recovery, gateway.blamesItsFlags)
}

func TestARoomMovesWhileTheGatewaysCannotReachTheLeader(t *testing.T) {
	t.Parallel()
	c := &call{clustertest.Start(t, cluster.Config{StoreNodes: 3, Gateways: 2, Workers: 3, Loops: 1, Isolate: []cluster.Role{cluster.Store}}), t}
	pair := c.pair()
	before, err := c.Inspect(c.context(), 0)
	c.check(err)
	leader, epoch := c.Process(before.GetLeader()), pair.bob.Session().Epoch

	c.check(leader.Isolate(scenario.FromGateways))
	c.check(pair.bob.owner().Pause())
	c.awaitWithin(2*time.Second, func() error {
		if pair.bob.Session().Epoch == epoch || pair.ada.Session().Epoch == epoch {
			return errors.New("nobody has been told of the new owner")
		}
		return nil
	})
	pair.flows()
	c.join("cy")

	leader.Heal()
	pair.bob.handOff((*cluster.Process).Kill)
	pair.flows()
}
