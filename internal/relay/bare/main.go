// Command bare is what a relay's cost is measured against: one loop that passes the same packets on the same
// sockets, with no checks, epochs, locks or metrics. It is not safe to deploy.
//
// It stands in for lantern in `lantern sim --servers`, and leaves the other roles to the lantern beside it.
package main

import (
	"log"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/secret"
	"github.com/lanternwork/lantern/internal/udp"
)

type flow struct {
	id    uint64
	owner udp.Path
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func flag(name string) string { return os.Args[slices.Index(os.Args, name)+1] }

func main() {
	if !slices.Contains(os.Args, "relay") {
		log.Fatal(syscall.Exec(filepath.Join(filepath.Dir(must(os.Executable())), "lantern"), os.Args, os.Environ()))
	}
	key := tunnel.NewKey(must(secret.Read(flag("--secret-file"))))
	workers, clients := must(udp.Listen(netip.MustParseAddrPort(flag("--listen")))), must(udp.Share(netip.MustParseAddrPort(flag("--media"))))
	go func() {
		log.Fatal(http.ListenAndServe(flag("--ops"), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	}()
	actor.ReserveProcs(1)

	byTransport, byClient := map[ice.ID]flow{}, map[netip.AddrPort]flow{}
	for check := new(ice.Message); ; {
		down := workers.Receive()
		for _, d := range down {
			if header, packet, ok := tunnel.Parse(d.Data); ok {
				clients.Queue(udp.Path{Remote: header.Client.Address}, packet)
				continue
			}
			for _, f := range key.Open(d.Data).GetFlows() {
				byTransport[ice.ID(f.Transport)] = flow{f.Id, d.Path()}
			}
		}
		clients.Flush()
		up := clients.Receive()
		for _, d := range up {
			if d.Data[0] < 4 && check.Parse(d.Data) {
				byClient[d.From] = byTransport[check.ID]
			}
			f := byClient[d.From]
			workers.Queue(f.owner, append(tunnel.Header{Flow: f.id, Client: tunnel.Client{Address: d.From}}.Append(workers.Buffer()), d.Data...))
		}
		workers.Flush()
		if max(len(down), len(up)) < udp.Batch {
			actor.Rest(relay.PollInterval)
		}
	}
}
