//go:build faults

package livekit

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/token"
)

type system struct {
	name  string
	start func(trial) (url string, key token.Key, lose func())
}

// TestMeasureAgainstLiveKit has two clients of a kind lose the node that serves their room, on LiveKit's own server and on lantern, in turns.
// It needs livekit-server and redis-server on the PATH.
func TestMeasureAgainstLiveKit(t *testing.T) {
	measuring(t)
	systems := []system{
		{"livekit killed", liveKit(syscall.SIGKILL)},
		{"worker killed", lantern(kill, cluster.Worker)},
		{"machine killed", lantern(kill, cluster.Worker, cluster.Gateway, cluster.Relay)},
		{"livekit paused", liveKit(syscall.SIGSTOP)},
		{"worker paused", lantern(pause, cluster.Worker)},
	}
	for _, kind := range []sdk{chromium, node} {
		for round := range *rounds {
			for _, system := range systems {
				t.Run(fmt.Sprint(kind, "/", round, "/", system.name), func(tt *testing.T) {
					t := trial{tt}
					url, key, lose := system.start(t)
					ada, bob := t.start(kind, url, t.token(key, "ada"), "ada"), t.start(kind, url, t.token(key, "bob"), "bob")
					talk := func() {
						time.Sleep(unrelated)
						ada.receives("bob")
						bob.receives("ada")
					}
					talk()
					talk()
					from := time.Now()
					lose()
					talk()
					fmt.Printf("%s cost %v\n", t.Name(), gapsBetween(&ada.person, &bob.person, from))
				})
			}
		}
	}
}

func lantern(fault func(*cluster.Process) error, roles ...cluster.Role) func(trial) (string, token.Key, func()) {
	return func(t trial) (string, token.Key, func()) {
		s := newStudio(t.TB, relayed)
		return s.proxy(), s.key(), func() {
			var lost []*cluster.Process
			for _, role := range roles {
				lost = append(lost, s.serving(role))
			}
			for _, p := range lost {
				s.check(fault(p))
			}
		}
	}
}

// liveKit starts two nodes with its defaults. Their balancer is ideal: it turns to the second at the moment of the fault.
func liveKit(fault os.Signal) func(trial) (string, token.Key, func()) {
	return func(t trial) (string, token.Key, func()) {
		run := func(program string, args ...string) *os.Process {
			cmd := exec.CommandContext(t.Context(), program, args...)
			t.check(cmd.Start())
			t.Cleanup(func() { _ = cmd.Wait() })
			return cmd.Process
		}
		key, redis := token.Key{ID: "key", Secret: []byte(rand.Text() + rand.Text())}, clustertest.FreeAddress(t)
		run("redis-server", "--bind", "127.0.0.1", "--port", fmt.Sprint(redis.Port()), "--save", "")
		time.Sleep(time.Second)
		startNode := func() (*os.Process, string) {
			address := clustertest.FreeAddress(t)
			// Without a STUN server of its own, it would name a public one to its clients.
			node := run("livekit-server", "--config-body", fmt.Sprintf(`{port: %d, bind_addresses: [127.0.0.1], redis: {address: %q}, keys: {key: %s},
				rtc: {udp_port: %d, tcp_port: 0, node_ip: 127.0.0.1, enable_loopback_candidate: true, stun_servers: [%q]}}`,
				address.Port(), redis, key.Secret, clustertest.FreeAddress(t).Port(), clustertest.FreeAddress(t)))
			t.await("LiveKit's server", func() bool {
				response, err := http.Get("http://" + address.String())
				return err == nil && response.Body.Close() == nil
			})
			return node, address.String()
		}
		var target atomic.Value
		balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", target.Load().(string)
		}})
		t.Cleanup(balancer.Close)
		first, address := startNode()
		target.Store(address)
		return balancer.URL, key, func() {
			// The second starts only now, so that the room is known to be on the first.
			_, address := startNode()
			time.Sleep(unrelated)
			target.Store(address)
			t.check(first.Signal(fault))
		}
	}
}
