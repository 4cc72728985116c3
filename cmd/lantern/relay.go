package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/relay"
	"github.com/lanternwork/lantern/internal/relay/announce"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/secret"
)

type relayCommand struct {
	SecretFile []string      `required:"" placeholder:"FILE" help:"Holds the secret of the workers' --relay-secret-file. Give two while it is being replaced."`
	Listen     string        `required:"" placeholder:"[HOST]:PORT" help:"The UDP address for workers. Each relay has its own."`
	Media      string        `required:"" placeholder:"[HOST]:PORT" help:"Where to serve clients, by UDP and ICE-TCP. No host is every IPv4 address, and [::] adds IPv6. Relays on one machine may share it."`
	Ops        string        `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`
	Loops      uint8         `placeholder:"N" help:"Forwarding loops. The default is one for each core."`
	Grace      time.Duration `default:"15s" help:"How long to go on taking clients' packets after SIGTERM, while /readyz has them sent elsewhere."`

	Turn           string `placeholder:"[HOST]:PORT" help:"Where to serve TURN over TLS, for networks that pass nothing else."`
	TurnSecretFile string `placeholder:"FILE" help:"Holds the secret of the gateways' --turn-secret-file."`
	TLSCert        string `name:"tls-cert" placeholder:"FILE" help:"The PEM certificate chain for --turn. A renewed file is picked up."`
	TLSKey         string `name:"tls-key" placeholder:"FILE" help:"The certificate's PEM key."`
}

// udpAddress reads a flag's [HOST]:PORT.
func udpAddress(flag, address string) (netip.AddrPort, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil || resolved.Port == 0 {
		return netip.AddrPort{}, fmt.Errorf("%s: %q is not [HOST]:PORT", flag, address)
	}
	return netip.AddrPortFrom(cmp.Or(resolved.AddrPort().Addr().Unmap(), netip.IPv4Unspecified()), uint16(resolved.Port)), nil
}

// config checks the flags. It reads no file.
func (c *relayCommand) config() (relay.Config, error) {
	listen, badListen := udpAddress("--listen", c.Listen)
	media, badMedia := udpAddress("--media", c.Media)
	found := []error{badListen, badMedia, checkOps(c.Ops), checkMediaPort(media.Port())}
	if badMedia == nil && listen.Port() == media.Port() {
		found = append(found, errors.New("--listen and --media each need a port of their own"))
	}
	if len(c.SecretFile) == 0 {
		found = append(found, errors.New("--secret-file is empty"))
	}
	if c.Turn != "" {
		found = append(found, checkListen("--turn", c.Turn))
		if c.TurnSecretFile == "" || c.TLSCert == "" || c.TLSKey == "" {
			found = append(found, errors.New("--turn needs --turn-secret-file, --tls-cert and --tls-key"))
		}
	}
	return relay.Config{Listen: listen, Media: media, Ops: c.Ops, Loops: cmp.Or(int(c.Loops), runtime.GOMAXPROCS(0)), Grace: c.Grace}, mistakes(found...)
}

func (c *relayCommand) Run(ctx context.Context) error {
	cfg, err := c.config()
	if err != nil {
		return err
	}
	for _, file := range c.SecretFile {
		key, err := readRelayKey(file)
		if err != nil {
			return err
		}
		cfg.Keys = append(cfg.Keys, key)
	}
	if c.Turn != "" {
		cfg.TURN = &relay.TURN{Listen: c.Turn}
		if cfg.TURN.Secret, err = secret.Read(c.TurnSecretFile); err != nil {
			return secretError(fmt.Errorf("the TURN secret: %w", err))
		}
		if cfg.TURN.TLS, err = credentials.SiteTLS(c.TLSCert, c.TLSKey); err != nil {
			return err
		}
	}
	return relay.Run(ctx, cfg)
}

// checkRelays checks a worker's --relay and --relay-only.
func checkRelays(pools []announce.Pool, only bool) error {
	if only && len(pools) == 0 {
		return errors.New("--relay-only needs --relay")
	}
	if len(pools) > announce.MaxPools {
		return fmt.Errorf("--relay can be given %d times at most", announce.MaxPools)
	}
	for _, pool := range pools {
		for _, public := range pool.Public {
			if unreachable(public.Addr()) || checkMediaPort(public.Port()) != nil {
				return fmt.Errorf("--relay: browsers cannot send to %s", public)
			}
		}
	}
	return nil
}

func readRelayKey(file string) (tunnel.Key, error) {
	shared, err := secret.Follow(file)
	if err != nil {
		return tunnel.Key{}, secretError(fmt.Errorf("the relays' secret: %w", err))
	}
	return tunnel.ChangingKey(shared.Secrets), nil
}
