package e2e

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/token"
)

// promised is how soon media is back after a crash.
const promised = 2 * time.Second

// proxy is a real load balancer, run with the configuration that is shipped for it.
type proxy struct {
	program, config string
	args            func(folder, config string) []string
	// edits are pairs of a text in that configuration, and what takes its place.
	edits []string
}

var proxies = []proxy{
	{program: "nginx", config: "nginx.conf", args: func(folder, config string) []string {
		return []string{"-p", folder, "-c", config, "-e", "stderr", "-g", "daemon off; master_process off;"}
	}},
	{program: "haproxy", config: "haproxy.cfg", args: func(_, config string) []string { return []string{"-db", "-f", config} }},
}

// start puts the proxy in front of two gateways, and returns the option that joins through it.
func (p proxy) start(c *call) option {
	c.t.Helper()
	program, err := exec.LookPath(p.program)
	if err != nil {
		program, err = exec.LookPath("/usr/sbin/" + p.program)
	}
	c.check(err)
	folder := c.t.TempDir()
	write := func(name string, data []byte) { c.check(os.WriteFile(filepath.Join(folder, name), data, 0o600)) }

	// This server lends its certificate, which its client trusts.
	lender := httptest.NewTLSServer(nil)
	address, certificate, trusting := clustertest.FreeAddress(c.t).String(), lender.TLS.Certificates[0], lender.Client()
	lender.Close()
	der, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	c.check(err)
	crt := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	write("tls.crt", crt)
	write("tls.key", key)
	write("tls.pem", slices.Concat(crt, key))

	shipped, err := os.ReadFile(filepath.Join("../../deploy/proxies", p.config))
	c.check(err)
	temporary := ""
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		temporary += fmt.Sprintf(" %s_temp_path %s;", kind, folder)
	}
	config := strings.NewReplacer(
		"10.0.2.1:7880", c.Process("g1").Listen.String(), "10.0.2.2:7880", c.Process("g2").Listen.String(),
		"listen 443", "listen "+address, "bind :443", "bind "+address,
		"/etc/lantern/tls", folder, "/run", folder, "http {", "http {"+temporary,
	).Replace(strings.NewReplacer(p.edits...).Replace(string(shipped)))
	if strings.Contains(config, "10.0.") || !strings.Contains(config, address) {
		c.t.Fatalf("%s names an address that this test does not replace", p.config)
	}
	write(p.config, []byte(config))

	var output strings.Builder
	cmd := exec.Command(program, p.args(folder, filepath.Join(folder, p.config))...)
	cmd.Stdout, cmd.Stderr = &output, &output
	c.check(cmd.Start())
	c.t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
		if c.t.Failed() {
			fmt.Fprintf(c.t.Output(), "%s said:\n%s", p.program, &output)
		}
	})
	c.awaitWithin(recovery, func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			_ = conn.Close()
		}
		return err
	})
	return through("https://"+address, trusting)
}

func through(url string, httpClient *http.Client) option {
	return func(cfg *client.Config, _ *token.Claims) {
		cfg.Gateways = []string{url}
		cfg.Dial = func(ctx context.Context, url string) (client.Conn, error) {
			return client.DialWebSocket(ctx, url, httpClient)
		}
	}
}

// behind runs a test on a talker and eight listeners who know only a proxy's URL.
func behind(t *testing.T, proxies []proxy, test func(c *call, voice *source, listeners []*person)) {
	t.Helper()
	for _, p := range proxies {
		t.Run(p.program, func(t *testing.T) {
			c := startCallIn(t, cluster.Config{Gateways: 2, Workers: 2})
			oneURL := p.start(c)
			voice := c.join("talker", oneURL).microphone()
			var listeners []*person
			for i := range 8 {
				listeners = append(listeners, c.join(fmt.Sprint("listener", i), oneURL))
				listeners[i].plays(voice, 0)
			}
			test(c, voice, listeners)
			keptTheirKeys(t, listeners...)
		})
	}
}

func TestGatewaysRestartInTurnBehindAProxy(t *testing.T) {
	t.Parallel()
	behind(t, proxies, restartInTurn)
}

// LiveKit's clients carry their token in the URL.
func TestALongURLPassesEachProxy(t *testing.T) {
	t.Parallel()
	padded := func(cfg *client.Config, _ *token.Claims) {
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, url string) (client.Conn, error) {
			return dial(ctx, url+"?access_token="+strings.Repeat("x", 40_000))
		}
	}
	for _, p := range proxies {
		t.Run(p.program, func(t *testing.T) {
			c := startCallIn(t, cluster.Config{Gateways: 2, Workers: 1})
			ada := c.join("ada", p.start(c), padded)
			ada.must(ada.SetAttributes(map[string]string{"is": "here"}))
		})
	}
}

func TestGatewaysRestartInTurnBehindNginxWithItsDefaults(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "has no signalling")
	nginx := proxies[0]
	nginx.edits = []string{" max_fails=0;", ";", "auth_request /ready-gateway;", "", "http://$ready_gateway", "http://gateways"}
	behind(t, []proxy{nginx}, restartInTurn)
}

func restartInTurn(c *call, voice *source, listeners []*person) {
	for _, gateway := range slices.Repeat(c.Processes(cluster.Gateway), 2) {
		c.check(gateway.Drain())
		receive(c.t, gateway.Exited())
		var requests []*client.Request
		for _, p := range listeners {
			requests = append(requests, p.SetAttributes(map[string]string{"after": gateway.Name}))
		}
		c.awaitWithin(promised, func() error {
			for i, r := range requests {
				ctx, cancel := context.WithTimeout(c.t.Context(), time.Millisecond)
				err := r.Wait(ctx)
				cancel()
				if err != nil {
					return fmt.Errorf("with %s stopped, %s has no signalling: %w", gateway.Name, listeners[i].name, err)
				}
			}
			return nil
		})
		c.revive(gateway)
	}
	for _, p := range listeners {
		p.plays(voice, 0)
	}
}

func TestAGatewayAndAWorkerFreezeBehindAProxy(t *testing.T) {
	t.Parallel()
	behind(t, proxies, func(c *call, voice *source, listeners []*person) {
		before := listeners[0].Session().Epoch
		c.check(c.Process("g1").Pause())
		c.check(listeners[0].owner().Pause())
		froze := time.Now()
		c.awaitWithin(promised, func() error {
			for _, p := range listeners {
				now := view{track: voice.ID(), epoch: p.Session().Epoch}
				p.mu.Lock()
				heard := p.played[now]
				p.mu.Unlock()
				if now.epoch == before || heard == 0 {
					return fmt.Errorf("%s hears nothing after %v", p.name, time.Since(froze))
				}
			}
			return nil
		})
		c.t.Logf("everybody heard again after %v", time.Since(froze))
	})
}
