// Package dev runs a whole cluster on loopback for a person to try, with a
// meeting page that can break it.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/token"
)

// Config describes a development cluster.
type Config struct {
	// Port is the meeting page's; 0 takes a free one. With a chosen one, links and tokens outlast a restart.
	Port uint16
	// WebhookURL is where to post webhooks, or empty. By default their secret is made up.
	WebhookURL, WebhookSecretFile string
	// LiveKitWebhooks gives them that format. By default the API key then signs them.
	LiveKitWebhooks bool
	// Recordings is the folder for them. By default they go with the logs.
	Recordings string
	// Binary is the lantern command; by default, the running one.
	Binary string
	// Out is told how to connect, and of each fault.
	Out io.Writer
}

// Run runs the cluster until ctx ends or one of its processes fails.
func Run(ctx context.Context, cfg Config) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(cfg.Port)})
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()

	secrets, removeSecrets, err := openSecrets(cfg.Port)
	if err != nil {
		return err
	}
	defer removeSecrets()
	layout := cluster.Config{StoreNodes: 3, Gateways: 2, Workers: 3, Relays: 2, Recorders: 1, Binary: cfg.Binary, Credentials: filepath.Join(secrets, credentialsDir), Manual: true}
	layout.Args = map[cluster.Role][]string{}
	if cfg.Recordings != "" {
		layout.Args[cluster.Recorder] = []string{"--storage", cfg.Recordings}
	}
	if cfg.WebhookURL != "" {
		format, secret := "lantern", cmp.Or(cfg.WebhookSecretFile, filepath.Join(secrets, webhookSecretFile))
		if cfg.LiveKitWebhooks {
			format, secret = "livekit", cmp.Or(cfg.WebhookSecretFile, filepath.Join(layout.Credentials, string(credentials.Admin), "token.keys"))
		}
		layout.Args[cluster.Worker] = []string{"--webhook-url", cfg.WebhookURL, "--webhook-secret-file", secret, "--webhook-format", format}
		_, _ = fmt.Fprintln(cfg.Out, "Webhooks are signed with the secret in", secret)
	}

	_, _ = fmt.Fprintln(cfg.Out, "Starting 3 store nodes, 2 gateways, 3 workers, 2 relays and a recorder...")
	starting, cancel := context.WithTimeoutCause(ctx, time.Minute, errors.New("waited for a minute"))
	defer cancel()
	c, err := cluster.Start(starting, layout)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer c.Close()

	panel := newPanel(c, cfg)
	api := c.Processes(cluster.Gateway)[0].URL()
	if cfg.Port != 0 {
		panel.route(listener.Addr().String())
		api = "http://" + listener.Addr().String()
	}
	server := &http.Server{Handler: panel.handler(), ReadHeaderTimeout: 10 * time.Second}
	defer func() { _ = server.Close() }()
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	if err := welcome(cfg, c, listener.Addr(), panel.gateways, api); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		if cfg.Recordings == "" {
			return nil
		}
		if err := finishRecordings(c, cfg.Recordings, cfg.Out); err != nil {
			return fmt.Errorf("recordings may be left in parts, which 'lantern recordings salvage --storage %s' joins: %w", cfg.Recordings, err)
		}
		return nil
	case err := <-served:
		return err
	case <-c.Context().Done():
		return fmt.Errorf("%w\nlogs are in %s", context.Cause(c.Context()), c.KeepLogs())
	}
}

func welcome(cfg Config, c *cluster.Cluster, page net.Addr, gateways []string, api string) error {
	guest, err := c.Token(token.Claims{Room: "demo", Identity: "guest", Grants: guestGrants})
	if err != nil {
		return err
	}
	admin, err := c.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	if err != nil {
		return err
	}
	key := c.Admin().TokenKeys()[0]
	_, err = fmt.Fprintf(cfg.Out, `
  Meeting page  http://%s/?room=demo
  Gateways      %s  %s
  WHIP, WHEP    http://%s/v1/whip  http://%s/v1/whep
  LiveKit       LIVEKIT_URL=ws://%s LIVEKIT_API_KEY=%s LIVEKIT_API_SECRET=%s
  Credentials   %s
  Logs          %s
  Recordings    %s

A token for the room "demo":
  %s

The admin API:
  curl -H 'Authorization: Bearer %s' %s/v1/rooms

Open the page in two tabs, then kill the room's worker from its panel.
Ctrl-C stops everything and removes its logs.
`, page, gateways[0], gateways[1], page, page, page, key.ID, key.Secret, c.Credentials(credentials.Admin), c.Logs(),
		cmp.Or(cfg.Recordings, c.Recordings()+" (removed at the end: --recordings DIR keeps them)"), guest, admin, api)
	return err
}
