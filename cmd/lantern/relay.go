package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/relay"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/secret"
)

type relayCommand struct {
	SecretFile []string       `required:"" placeholder:"FILE" help:"Holds the secret of the workers' --relay-secret-file. Give two while it is being replaced."`
	Listen     netip.AddrPort `required:"" placeholder:"IP:PORT" help:"The UDP address for workers. Each relay has its own."`
	Media      netip.AddrPort `required:"" placeholder:"IP:PORT" help:"Where to serve clients, by UDP and ICE-TCP. [::] is every address. Relays on one machine may share it."`
	Ops        string         `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`
	Loops      uint8          `placeholder:"N" help:"Forwarding loops. The default is one for each core."`
	Grace      time.Duration  `default:"15s" help:"How long to go on taking clients' packets after SIGTERM, while /readyz has them sent elsewhere."`

	Turn           string           `and:"turn" placeholder:"[HOST]:PORT" help:"Where to serve TURN over TLS, for networks that pass nothing else."`
	TurnPeer       []netip.AddrPort `and:"turn" placeholder:"IP:PORT" help:"This relay's public addresses, as in the workers' --relay. TURN reaches nothing else."`
	TurnSecretFile string           `and:"turn" placeholder:"FILE" help:"Holds the secret of the gateways' --turn-secret-file."`
	TLSCert        string           `name:"tls-cert" and:"turn" placeholder:"FILE" help:"The PEM certificate chain for --turn. A renewed file is picked up."`
	TLSKey         string           `name:"tls-key" and:"turn" placeholder:"FILE" help:"The certificate's PEM key."`
}

func (c *relayCommand) check() error {
	found := []error{checkOps(c.Ops), checkMediaPort(c.Media.Port())}
	if c.Listen.Port() == 0 || c.Media.Port() == 0 || c.Listen.Port() == c.Media.Port() {
		found = append(found, errors.New("--listen and --media each need a port of their own"))
	}
	if len(c.SecretFile) == 0 {
		found = append(found, errors.New("--secret-file is empty"))
	}
	if c.Turn != "" {
		found = append(found, checkListen("--turn", c.Turn))
		if len(c.TurnPeer) == 0 || slices.ContainsFunc(c.TurnPeer, func(peer netip.AddrPort) bool { return unreachable(peer.Addr()) }) {
			found = append(found, errors.New("--turn-peer must be an address that clients can send to"))
		}
	}
	return mistakes(found...)
}

func (c *relayCommand) Run(ctx context.Context) (err error) {
	if err := c.check(); err != nil {
		return err
	}
	cfg := relay.Config{Listen: c.Listen, Media: c.Media, Ops: c.Ops, Loops: cmp.Or(int(c.Loops), runtime.GOMAXPROCS(0)), Grace: c.Grace}
	for _, file := range c.SecretFile {
		key, err := readRelayKey(file)
		if err != nil {
			return err
		}
		cfg.Keys = append(cfg.Keys, key)
	}
	if c.Turn != "" {
		cfg.TURN = &relay.TURN{Listen: c.Turn, Peers: c.TurnPeer}
		if cfg.TURN.Secret, err = secret.Read(c.TurnSecretFile); err != nil {
			return secretError(fmt.Errorf("the TURN secret: %w", err))
		}
		if cfg.TURN.TLS, err = credentials.SiteTLS(c.TLSCert, c.TLSKey); err != nil {
			return err
		}
	}
	return relay.Run(ctx, cfg)
}

func readRelayKey(file string) (tunnel.Key, error) {
	shared, err := secret.Read(file)
	if err != nil {
		return tunnel.Key{}, secretError(fmt.Errorf("the relays' secret: %w", err))
	}
	return tunnel.NewKey(shared), nil
}
