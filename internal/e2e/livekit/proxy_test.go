//go:build faults

package livekit

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// proxy returns the URL of HAProxy with the configuration that is shipped, without its TLS. Unlike
// the cluster's own balancer, that tries another gateway if one is gone. The native SDKs try a resume only once.
func (s *studio) proxy() string {
	s.Helper()
	address, config := clustertest.FreeAddress(s.TB).String(), filepath.Join(s.TempDir(), "haproxy.cfg")
	shipped, err := os.ReadFile("../../../deploy/proxies/haproxy.cfg")
	s.check(err)
	s.check(os.WriteFile(config, []byte(strings.NewReplacer(
		"10.0.2.1:7880", s.cluster.Process("g1").Listen.String(), "10.0.2.2:7880", s.cluster.Process("g2").Listen.String(),
		":443 ssl crt /etc/lantern/tls/tls.pem", address,
	).Replace(string(shipped))), 0o600))
	proxy := exec.CommandContext(s.Context(), "/usr/sbin/haproxy", "-db", "-f", config)
	s.check(proxy.Start())
	s.Cleanup(func() { _ = proxy.Wait() })
	s.await("the proxy", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "ws://" + address
}

func (s *studio) inviteByProxy(kind sdk) *guest {
	const identity = "ada"
	s.Helper()
	g := s.start(kind, s.proxy(), s.token(s.key(), identity), identity)
	g.sees(time.Time{}, 1, "joined")
	s.flows(g)
	return g
}
