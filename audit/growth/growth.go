//go:build linux

// Package growth adds shards to a cluster under calls and faults, and checks all that its users are told.
package growth

import (
	"context"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/audit/site"
)

const (
	calls      = 12
	firstNames = 200
	nameEvery  = 150 * time.Millisecond
	// logLasts is how long an ended meeting's log stays. Its name can pass to a new shard only after that.
	logLasts = 30 * time.Second
	// timeout is how long anything may take that must happen in the end.
	timeout = time.Minute
)

// Run adds two shards to a running cluster, prints what it checked, and reports whether all of that held.
func Run(ctx context.Context, servers *site.Site, seed uint64) (held bool, err error) {
	transcript, err := os.Create(filepath.Join(servers.Logs(), "transcript"))
	if err != nil {
		return false, err
	}
	defer transcript.Close()
	t := newTally(log.New(transcript, "", log.Lmicroseconds))
	webhooks := &http.Server{Handler: newReceiver(t)}
	go func() { _ = webhooks.Serve(servers.Webhooks) }() // It ends with Close.
	defer webhooks.Close()

	busy, quieten := context.WithCancel(ctx)
	u := &users{tally: t, gateways: servers.GatewayURLs(), key: servers.TokenKey, quiet: busy.Done()}
	var scripts sync.WaitGroup
	o := &operator{users: u, servers: servers.Cluster, hosts: servers.Hosts, random: rand.New(rand.NewPCG(seed, 0))}
	for i := range calls {
		scripts.Go(func() { u.holdCall(ctx, "call-"+strconv.Itoa(i), o.hasStruck) })
	}
	scripts.Go(func() { u.readLists(ctx) })
	scripts.Go(func() {
		kinds := []func(context.Context, string){u.meet, u.save, u.remove, u.save, u.meet, u.save, u.repeatKey}
		for i := 0; i < firstNames || u.rest(nameEvery); i++ {
			scripts.Go(func() { kinds[i%len(kinds)](ctx, "room-"+strconv.Itoa(i)) })
		}
	})
	for shard := 1; shard <= 2 && err == nil && u.rest(logLasts); shard++ {
		err = o.add(ctx)
	}
	u.rest(logLasts)
	quieten()
	scripts.Wait()
	servers.Recorder.Update(func(r *record.Record) { t.check(len(r.Incidents) == 0, "servers stay up", "%v", r.Incidents) })
	if err == nil {
		err = ctx.Err()
	}
	return t.print(os.Stdout), err
}

func anyOf[T any](among ...T) T { return among[rand.IntN(len(among))] }
