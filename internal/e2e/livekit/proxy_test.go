//go:build faults

package livekit

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// TestMeasureAFrozenGatewayBehindHAProxy uses the configuration that is shipped, without its TLS.
func TestMeasureAFrozenGatewayBehindHAProxy(t *testing.T) {
	measuring(t)
	each(t, defaults, func(t *testing.T, kind sdk) {
		s, address, config := newStudio(t, relayed), clustertest.FreeAddress(t).String(), filepath.Join(t.TempDir(), "haproxy.cfg")
		shipped, err := os.ReadFile("../../../deploy/proxies/haproxy.cfg")
		s.check(err)
		s.check(os.WriteFile(config, []byte(strings.NewReplacer(
			"10.0.2.1:7880", s.cluster.Process("g1").Listen.String(), "10.0.2.2:7880", s.cluster.Process("g2").Listen.String(),
			":443 ssl crt /etc/lantern/tls/tls.pem", address,
		).Replace(string(shipped))), 0o600))
		proxy := exec.CommandContext(t.Context(), "/usr/sbin/haproxy", "-db", "-f", config)
		s.check(proxy.Start())
		t.Cleanup(func() { _ = proxy.Wait() })
		time.Sleep(time.Second)
		ada := s.start(kind, "ws://"+address, s.token(s.key(), "ada"), "ada")
		s.flows(ada)
		s.measure(ada, cluster.Gateway, pause)
	})
}
