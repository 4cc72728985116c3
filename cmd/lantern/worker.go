package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/livekit/hooks"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/relay/announce"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/internal/worker"
)

type workerCommand struct {
	Credentials string `required:"" placeholder:"DIR" help:"The worker folder from 'lantern credentials init'."`
	Name        string `required:"" help:"A name for logs and for operators."`
	shardFlags  `embed:""`
	cellFlags   `embed:""`
	Listen      string `required:"" placeholder:"HOST:PORT" help:"Where to serve gateways and other workers."`
	Advertise   string `placeholder:"HOST:PORT" help:"The address that they dial, if it is not --listen."`
	Ops         string `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`

	Media          mediaAddress  `required:"" placeholder:"[IP]:PORT" help:"The UDP port for media. With no IP, every address of the families in --media-advertise."`
	MediaAdvertise []netip.Addr  `placeholder:"IP" help:"The addresses that clients send media to, if they are not that of --media."`
	Loops          int           `placeholder:"N" help:"The most cores that forward media at once. The default is all of them."`
	Bandwidth      float64       `placeholder:"MBIT/S" help:"The media that this worker may send, and receive. Admission keeps some spare. By default there is no limit."`
	Capacity       uint16        `default:"5000" help:"Seats for placing rooms. A call that is running may grow past them, until the load is too high."`
	StopDeadline   time.Duration `placeholder:"DURATION" help:"How long after SIGTERM this worker is killed, as on a spot machine. Its drain then speeds up to end in time."`

	Relay           []announce.Pool `sep:";" and:"relay" placeholder:"IP:PORT=HOST:PORT,..." help:"A public address of relays, and the --listen of each relay behind it. Give every worker the same."`
	RelaySecretFile string          `and:"relay" placeholder:"FILE" help:"Holds the secret that workers share with the relays."`
	RelayOnly       bool            `help:"Send every client to the relays, so that --media need not be public."`

	Host string `help:"The machine, so that spare capacity is kept for its loss."`
	Zone string `help:"The machine's zone. With several, spare capacity is kept for the loss of one."`

	WebhookURL        string `and:"webhook" placeholder:"URL" help:"Where to post room, participant and track events. Give every worker the same."`
	WebhookSecretFile string `and:"webhook" placeholder:"FILE" help:"Holds the secret that signs them."`
	WebhookFormat     string `enum:"lantern,livekit" default:"lantern" help:"lantern, or livekit for that product's receivers. Its secret's file has an API key and its secret, as token.keys does."`
}

// mediaAddress is IP:PORT, or :PORT for a file that machines of either family share.
type mediaAddress struct {
	ip   netip.Addr
	port uint16
}

func (a *mediaAddress) UnmarshalText(text []byte) error {
	anyIP := bytes.HasPrefix(text, []byte(":"))
	if anyIP {
		text = append([]byte("0.0.0.0"), text...)
	}
	parsed, err := netip.ParseAddrPort(string(text))
	*a = (mediaAddress{port: parsed.Port()})
	if !anyIP {
		a.ip = parsed.Addr()
	}
	return err
}

// bind takes IPv6 only if it is advertised, since a machine may have it turned off.
func (a mediaAddress) bind(advertised []netip.Addr) netip.AddrPort {
	every := netip.IPv4Unspecified()
	if slices.ContainsFunc(advertised, func(ip netip.Addr) bool { return ip.Unmap().Is6() }) {
		every = netip.IPv6Unspecified()
	}
	return netip.AddrPortFrom(cmp.Or(a.ip, every), a.port)
}

func (c *workerCommand) Validate() error {
	switch {
	case c.Capacity == 0:
		return errors.New("--capacity must be at least 1")
	case !(c.Bandwidth >= 0):
		return errors.New("--bandwidth must be a number of Mbit/s")
	case c.Loops < 0:
		return errors.New("--loops must be at least 1")
	case c.Media.ip.IsValid() && !c.Media.ip.IsUnspecified() && len(c.MediaAdvertise) == 0 && unreachable(c.Media.ip):
		return errors.New("--media must be an address that clients can send to, unless --media-advertise is")
	case slices.ContainsFunc(c.MediaAdvertise, unreachable):
		return errors.New("--media-advertise must be an address that clients can send to")
	case c.Advertise != "":
		if err := checkAddress("--advertise", c.Advertise); err != nil {
			return err
		}
	}
	return c.shardFlags.Validate()
}

func (c *workerCommand) check(media plane.Port) error {
	_, badMedia := media.Public()
	found := []error{
		checkGiven("--credentials", c.Credentials), c.checkShards(), c.checkCell(c.shardFlags), checkName(c.Name), checkText("--host", c.Host), checkText("--zone", c.Zone),
		checkListen("--listen", c.Listen), checkOps(c.Ops), checkMediaPort(c.Media.port), badMedia,
	}
	if host, _, err := net.SplitHostPort(c.Listen); err == nil && c.Advertise == "" && (host == "" || net.ParseIP(host).IsUnspecified()) {
		found = append(found, fmt.Errorf("others cannot dial %s: listen on one address, or give --advertise", c.Listen))
	}
	found = append(found, checkRelays(c.Relay, c.RelayOnly))
	for _, pool := range c.Relay {
		found = append(found, pool.CheckReach(media.Bind.Addr()))
	}
	if c.WebhookURL != "" {
		found = append(found, webhook.CheckURL(c.WebhookURL))
	}
	return mistakes(found...)
}

func (c *workerCommand) webhooks() (*webhook.Sender, error) {
	if c.WebhookFormat != "livekit" {
		return webhook.NewSender(c.WebhookURL, c.WebhookSecretFile)
	}
	key, err := keyFile("--webhook-secret-file", c.WebhookSecretFile)
	return webhook.NewFormatSender(c.WebhookURL, hooks.Format{Key: key}), err
}

func (c *workerCommand) Run(ctx context.Context) (err error) {
	cfg := worker.Config{
		Name: c.Name, Host: c.Host, Zone: c.Zone, Build: ops.Version(), Listen: c.Listen, Advertise: c.Advertise, Ops: c.Ops,
		Media: c.Media.bind(c.MediaAdvertise), MediaAdvertise: c.MediaAdvertise, Loops: c.Loops, Capacity: int(c.Capacity), Bandwidth: c.Bandwidth * 1e6,
		StopDeadline: c.StopDeadline, Cell: c.Cell,
	}
	if cfg.Loops == 0 {
		cfg.Loops = runtime.GOMAXPROCS(0)
	}
	if err := c.check(plane.Port{Bind: cfg.Media, Loops: cfg.Loops, Advertise: cfg.MediaAdvertise}); err != nil {
		return err
	}
	if cfg.Shards, cfg.StoreIDs, err = c.shards(); err != nil {
		return err
	}
	if c.WebhookURL != "" {
		if cfg.Webhooks, err = c.webhooks(); err != nil {
			return secretError(err)
		}
	}
	if len(c.Relay) > 0 {
		cfg.Relays = announce.Config{Pools: c.Relay, Only: c.RelayOnly}
		if cfg.Relays.Key, err = readRelayKey(c.RelaySecretFile); err != nil {
			return err
		}
	}
	if cfg.Credentials, err = credentials.LoadRole(c.Credentials, credentials.Worker); err != nil {
		return err
	}
	return worker.Run(ctx, cfg)
}
