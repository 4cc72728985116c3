// Package site starts the cluster that is audited, with the simulator's launcher.
package site

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/token"
)

// startUp is how long a new process may be without a handler for SIGTERM.
const startUp = 500 * time.Millisecond

// Site is three store nodes, three gateways, six workers, and two relays that share a port beside the clients.
type Site struct {
	*cluster.Cluster
	// Hosts is nil on loopback.
	Hosts     *cluster.Namespaces
	ClientsIP netip.Addr
	// Recorder is told of each exit that nobody asked for.
	Recorder *record.Recorder
	TokenKey token.Key
	// Webhooks is where the workers post.
	Webhooks      net.Listener
	WebhookSecret string

	secretFile string
}

// Hosts describes a namespace for each server but the relays, and for the nodes of two more shards.
func Hosts(prefix string) *cluster.Namespaces {
	return &cluster.Namespaces{Prefix: prefix, Processes: strings.Fields("s1 s2 s3 g1 g2 g3 w1 w2 w3 w4 w5 w6 s4 s5 s6 s7 s8 s9")}
}

// Start returns once every server is ready.
func Start(ctx context.Context, binary string, hosts *cluster.Namespaces) (_ *Site, err error) {
	s := &Site{Hosts: hosts, ClientsIP: netip.MustParseAddr("127.0.0.1"), Recorder: record.NewRecorder(), WebhookSecret: rand.Text()}
	if hosts != nil {
		s.ClientsIP = hosts.IP(cluster.Clients)
	}
	if s.Webhooks, err = net.Listen("tcp", netip.AddrPortFrom(s.ClientsIP, 0).String()); err != nil {
		return nil, err
	}
	if err := s.launch(ctx, binary); err != nil {
		return nil, errors.Join(err, s.Webhooks.Close(), os.Remove(s.secretFile))
	}
	s.TokenKey = s.Admin().TokenKeys()[0]
	return s, nil
}

func (s *Site) launch(ctx context.Context, binary string) error {
	file, err := os.CreateTemp("", "lantern-webhooks-")
	if err != nil {
		return err
	}
	s.secretFile = file.Name()
	_, err = file.WriteString(s.WebhookSecret)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	s.Cluster, err = cluster.Start(ctx, cluster.Config{
		StoreNodes: 3, Gateways: 3, Workers: 6, Relays: 2, Binary: binary, Namespaces: s.Hosts, OnExit: s.exited,
		Args: map[cluster.Role][]string{
			cluster.Worker: {"--webhook-url", "http://" + s.Webhooks.Addr().String(), "--webhook-secret-file", s.secretFile},
			cluster.Relay:  {"--loops", "1", "--grace", "1s"},
		},
		Env: []string{"GOMAXPROCS=4"},
	})
	return err
}

func (s *Site) exited(p *cluster.Process, state *os.ProcessState) {
	stoppedAtStart := state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM && p.Uptime() < startUp
	if !stoppedAtStart {
		s.Recorder.Incident(s.Recorder.Now(), false, "%s exited when it should not have: %v", p.Name, state)
	}
}

// GatewayURLs returns their base URLs.
func (s *Site) GatewayURLs() (urls []string) {
	for _, gateway := range s.Processes(cluster.Gateway) {
		urls = append(urls, gateway.URL())
	}
	return urls
}

// KillAll returns once every server is gone. Their logs stay until Close.
func (s *Site) KillAll() {
	for _, p := range s.Local() {
		_ = p.Kill() // It may be gone already.
		<-p.Exited()
	}
}

// Close ends the site, and removes its files but for the logs that KeepLogs has kept.
func (s *Site) Close() {
	s.Cluster.Close()
	_, _ = s.Webhooks.Close(), os.Remove(s.secretFile) // The listener's server may have closed it.
}
