package cluster_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/token"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// reachesStore reports whether a gateway can answer a question that needs the store.
func reachesStore(t *testing.T, c *cluster.Cluster, gateway string) bool {
	t.Helper()
	admin, err := c.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	must(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Process(gateway).URL()+"/v1/workers", nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+admin)
	response, err := c.HTTPClient().Do(request)
	must(t, err)
	must(t, response.Body.Close())
	return response.StatusCode == http.StatusOK
}

func TestIsolationCutsOffOneProcess(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 3, Gateways: 2, Isolate: []cluster.Role{cluster.Gateway, cluster.Store}})
	g1 := c.Process("g1")
	must(t, g1.Isolate(cluster.FromStore))
	eventually(t, "g1 has lost the store", func() bool { return !reachesStore(t, c, "g1") })
	eventually(t, "g2 has the store", func() bool { return reachesStore(t, c, "g2") })
	g1.Heal()
	eventually(t, "g1 has the store again", func() bool { return reachesStore(t, c, "g1") })

	leader := func() string {
		shard, _ := c.Inspect(t.Context(), 0)
		return shard.GetLeader()
	}
	var first string
	eventually(t, "there is a leader", func() bool { first = leader(); return first != "" })
	must(t, c.Process(first).Isolate(cluster.FromServers))
	eventually(t, "another node leads", func() bool { now := leader(); return now != "" && now != first })
	eventually(t, "g1 has the new leader", func() bool { return reachesStore(t, c, "g1") })
}

func TestAnIsolatedProcessLearnsNoWayAroundTheCut(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("it takes a second loopback address")
	}
	c := clustertest.Start(t, cluster.Config{StoreNodes: 3, Gateways: 1, Isolate: []cluster.Role{cluster.Gateway}})
	eventually(t, "g1 has the store", func() bool { return reachesStore(t, c, "g1") })
	time.Sleep(time.Second) // The nodes tell it of each other.
	must(t, c.Process("g1").Isolate(cluster.FromStore))
	time.Sleep(5 * time.Second) // Its first dials have timed out.
	if reachesStore(t, c, "g1") {
		t.Error("g1 has the store again")
	}
}

func TestANodeCanLoseTheGatewaysAlone(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 1, Isolate: []cluster.Role{cluster.Store}})
	must(t, c.Process("s1").Isolate(cluster.FromGateways))
	eventually(t, "g1 has lost the store", func() bool { return !reachesStore(t, c, "g1") })
	added, err := c.Add(cluster.Worker)
	must(t, err)
	eventually(t, "a new worker reaches the store", func() bool { return knows(t, c, added.Name) })
	c.Process("s1").Heal()
	eventually(t, "g1 has the store again", func() bool { return reachesStore(t, c, "g1") })
}

// knows reports whether the store counts a worker as one of the fleet.
func knows(t *testing.T, c *cluster.Cluster, worker string) bool {
	t.Helper()
	shard, _ := c.Inspect(t.Context(), 0)
	return strings.Contains(shard.String(), strconv.Quote(worker))
}

func TestProcessesThatAreCutOffTogetherReachEachOther(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 2, Isolate: []cluster.Role{cluster.Gateway, cluster.Store}})
	must(t, c.IsolateTogether(c.Process("s1"), c.Process("g1")))
	eventually(t, "g2 has lost the store", func() bool { return !reachesStore(t, c, "g2") })
	if !reachesStore(t, c, "g1") {
		t.Error("g1 has lost the store too")
	}
}

func TestTheBalancerKeepsToReadyGateways(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 2, TLS: true})
	balancer, err := c.NewBalancer()
	must(t, err)
	answers := func(limit time.Duration) bool {
		client := c.HTTPClient()
		client.Timeout = limit
		response, err := client.Get(balancer.URL())
		return err == nil && response.Body.Close() == nil && response.TLS != nil
	}
	must(t, c.Process("g1").Kill())
	inARow := 0
	eventually(t, "30 connections in a row are answered", func() bool {
		inARow++
		if !answers(time.Minute) {
			inARow = 0
		}
		return inARow == 30
	})
	balancer.Cut()
	if answers(200 * time.Millisecond) {
		t.Error("a request passed a balancer that is cut")
	}
	balancer.Heal()
	if !answers(time.Minute) {
		t.Error("the balancer has not healed")
	}
}

func TestAStoreNodeComesBackWithAnyDisk(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 3})
	node := c.Process("s2")
	must(t, node.SaveDisk())
	for _, change := range []func() error{node.EmptyDisk, node.RollBackDisk} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		must(t, node.Kill())
		must(t, change())
		must(t, node.Restart(ctx))
		must(t, node.Ready(ctx))
		cancel()
	}
	if usage, err := node.Usage(); err != nil || usage.CPU == 0 || usage.Resident == 0 {
		t.Errorf("its usage is %+v, %v", usage, err)
	}
}

func TestAnExitFailsTheClusterAndKeepsItsLogs(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	_, err := cluster.Start(t.Context(), cluster.Config{
		Binary: clustertest.Binary(t), StoreNodes: 1, Gateways: 1,
		Args: map[cluster.Role][]string{cluster.Gateway: {"--no-such-flag"}},
	})
	cause, logs, _ := strings.Cut(fmt.Sprint(err), "logs are in ")
	if !strings.Contains(cause, "g1 exited") || !strings.Contains(cause, "--no-such-flag") {
		t.Fatalf("got %v", err)
	}
	if kept, _ := os.ReadDir(logs); len(kept) != 2 || kept[0].Name() != "g1.log" {
		t.Errorf("%s holds %v, want only the two logs", logs, kept)
	}
}

func TestNothingOutlivesAKilledParent(t *testing.T) {
	const asParent = "CLUSTER_TEST_BINARY"
	if binary := os.Getenv(asParent); binary != "" {
		c := clustertest.Start(t, cluster.Config{Binary: binary, StoreNodes: 1, Gateways: 1})
		must(t, c.Process("g1").Pause())
		fmt.Println(c.Logs(), c.Process("s1").Listen, c.Process("g1").Listen)
		time.Sleep(time.Minute)
		return
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), asParent+"="+clustertest.Binary(t))
	output, err := parent.StdoutPipe()
	must(t, err)
	must(t, parent.Start())
	line, _ := bufio.NewReader(output).ReadString('\n')
	must(t, parent.Process.Kill())
	_ = parent.Wait()
	left := strings.Fields(line)
	if len(left) != 3 || !strings.HasPrefix(left[0], "/") {
		t.Fatalf("the parent said %q", line)
	}
	eventually(t, "the folder is gone", func() bool { _, err := os.Stat(left[0]); return os.IsNotExist(err) })
	for _, address := range left[1:] {
		// Only a port whose process has gone can be bound again.
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
		must(t, err)
		must(t, listener.Close())
	}
}

func TestAStoreNodeKeepsItsVoteThroughAKillAndNotThroughAPowerCut(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a mark needs a tmpfs")
	}
	node := clustertest.Start(t, cluster.Config{StoreNodes: 1}).Process("s1")
	for _, end := range []func() error{node.Kill, node.CutPower} {
		must(t, end())
		must(t, node.Restart(t.Context()))
		must(t, node.Ready(t.Context()))
		log, err := os.ReadFile(node.Log())
		must(t, err)
		if kept := strings.Count(string(log), "keeps its vote"); kept != 1 {
			t.Fatalf("it has kept its vote %d times:\n%s", kept, log)
		}
	}
}
