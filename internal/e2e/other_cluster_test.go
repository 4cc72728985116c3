package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// detour sends a client's connections to another cluster's gateway while it is on, as a wrong load balancer would.
type detour struct {
	to string
	on atomic.Bool
	// turnedAway counts the connections that a gateway has closed meanwhile.
	turnedAway atomic.Int32
	conn       atomic.Pointer[client.Conn]
}

func (d *detour) install(cfg *client.Config, _ *token.Claims) {
	cfg.Dial = func(ctx context.Context, url string) (client.Conn, error) {
		if d.on.Load() {
			url = d.to
		}
		conn, err := client.DialWebSocket(ctx, url, nil)
		if err == nil {
			d.conn.Store(&conn)
		}
		return conn, err
	}
}

// endure waits until the other cluster has turned a client away twice, and checks that it has let nobody in.
func (d *detour) endure(far *call, p *person) {
	far.t.Helper()
	p.mu.Lock()
	p.onMessage = func(m *signalpb.ServerMessage) {
		if m.GetClosed().GetCode() == signalpb.Error_CODE_RESUME {
			d.turnedAway.Add(1)
		}
	}
	p.mu.Unlock()
	far.await(func() error {
		far.check(p.Err())
		if d.turnedAway.Load() < 2 {
			return errors.New("the other cluster's gateway does not pass the client over")
		}
		return nil
	})
	shard, err := far.Inspect(far.context(), 0)
	far.check(err)
	if len(shard.GetRooms()) > 0 {
		far.t.Fatalf("the other cluster has %v", shard.GetRooms())
	}
	d.on.Store(false)
}

func (c *call) otherCluster(sameCredentials bool) *call {
	cfg := cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 1, Loops: 1, Name: "far"}
	if sameCredentials {
		cfg.Credentials = filepath.Dir(c.Credentials(credentials.Admin))
	}
	return &call{clustertest.Start(c.t, cfg), c.t}
}

func TestAnotherClustersGatewayNeitherEndsNorSplitsACall(t *testing.T) {
	t.Parallel()
	for _, same := range []bool{true, false} {
		t.Run(fmt.Sprint("same credentials: ", same), func(t *testing.T) {
			c := startCall(t, 1)
			far := c.otherCluster(same)
			d := detour{to: far.Gateways()[0]}
			ada := c.join("ada", d.install)
			d.on.Store(true)
			c.check((*d.conn.Load()).Close())
			d.endure(far, ada)
			ada.must(ada.SetAttributes(map[string]string{"back": "yes"}))
			if rejoins := ada.Stats().Rejoins; rejoins != 0 {
				t.Errorf("she joined again %d times", rejoins)
			}
		})
	}
}

// A new era has everybody join again, and a join has no ticket.
func TestARejoinEntersNoOtherCluster(t *testing.T) {
	c := startCall(t, 1)
	far := c.otherCluster(true)
	d := detour{to: far.Gateways()[0]}
	ada := c.join("ada", d.install)
	d.on.Store(true)
	store := c.Process("s1")
	c.check(errors.Join(store.Kill(), store.EmptyDisk(), store.Restart(c.context()), c.Init(c.context(), 0)))
	d.endure(far, ada)
	c.await(func() error {
		c.check(ada.Err())
		if ada.Session().Participant == 0 {
			return errors.New("she has not joined her own cluster again")
		}
		return nil
	})
}

// A gateway and a worker start with settings in which one node's address has since gone to a younger store.
func TestAnotherStoreAtAStaleAddressTakesNoServer(t *testing.T) {
	t.Parallel()
	c := &call{clustertest.Start(t, cluster.Config{StoreNodes: 3, Gateways: 1, Workers: 1, Loops: 1}), t}
	ada := c.join("ada", moderator)
	ada.must(ada.SetMetadata("acknowledged"))
	time.Sleep(time.Second) // Eras count seconds, and the later one has the higher terms.
	far := &call{clustertest.Start(t, cluster.Config{StoreNodes: 1, Name: "far", Credentials: filepath.Dir(c.Credentials(credentials.Admin))}), t}

	ports, release, err := cluster.ReservePorts(3)
	c.check(err)
	t.Cleanup(release)
	stale := fmt.Sprintf("%s,%s,%s", c.Process("s1").Listen, c.Process("s2").Listen, far.Process("s1").Listen)
	for role, flags := range map[credentials.Role][]string{
		credentials.Gateway: {"--listen", ports[0].String()},
		credentials.Worker:  {"--listen", ports[1].String(), "--media", ports[2].String(), "--loops", "1"},
	} {
		cmd := c.Command(append([]string{string(role), "--name", "stale", "--credentials", c.Credentials(role), "--store", stale}, flags...)...)
		c.check(cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	}
	c.await(func() error {
		if shard, err := c.Inspect(c.context(), 0); err != nil || len(shard.GetWorkers()) < 2 {
			return fmt.Errorf("the new worker has not reached its store: %w", err)
		}
		return nil
	})
	var metadata atomic.Value
	c.join("bob", func(cfg *client.Config, _ *token.Claims) {
		cfg.Gateways = []string{"http://" + ports[0].String()}
		cfg.OnJoined = func(_ uint32, roster *signalpb.Roster) { metadata.Store(roster.GetMetadata()) }
	})
	c.awaitWithin(recovery, func() error {
		if got := metadata.Load(); got != "acknowledged" {
			return fmt.Errorf("bob's room has the metadata %q", got)
		}
		return nil
	})
	shard, err := far.Inspect(c.context(), 0)
	c.check(err)
	for _, w := range shard.GetWorkers() {
		if w.GetHeartbeat() != nil {
			t.Errorf("the other store has heard from %v", w)
		}
	}
}
