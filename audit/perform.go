//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"log"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/cluster"
	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/audit/faults"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/token"
)

// calm is how long the calls run undisturbed before the first fault and after the last request.
const calm = 3 * time.Second

// perform starts a cluster under dir, fills it, fails it, and returns the record.
func (o options) perform(ctx context.Context, dir string) (*record.Record, error) {
	recorder, secret := record.NewRecorder(), rand.Text()
	servers, key, err := o.start(ctx, dir, secret, recorder)
	defer servers.Stop()
	if err != nil {
		return nil, err
	}
	local := netip.MustParseAddrPort(servers.Address(cluster.Clients, cluster.WebhookPort))
	people := &crowd.Crowd{Recorder: recorder, Gateways: servers.Gateways(), Key: key, Local: local.Addr(), HD: o.HD}
	listener, err := net.Listen("tcp", local.String())
	if err != nil {
		return nil, err
	}
	webhooks := &http.Server{Handler: people}
	go func() { _ = webhooks.Serve(listener) }() // It ends with Shutdown or Close.
	defer webhooks.Close()

	random := mathrand.New(mathrand.NewPCG(o.Seed, 0))
	sizes := crowd.Sizes(random, o.People)
	log.Print("rooms of ", sizes)
	injector := &faults.Injector{Cluster: servers, Crowd: people, Recorder: recorder, Random: random, Rooms: len(sizes)}
	if err := injector.SaveDisks(); err != nil {
		return nil, err
	}

	calls, hangUp := context.WithCancel(ctx)
	busy, quieten := context.WithCancel(calls)
	var watcher sync.WaitGroup
	watcher.Go(func() { watchDisk(calls, recorder, servers.Path("sync")) })
	people.Start(calls, busy, random, sizes)
	time.Sleep(calm)
	people.StartApp(busy, len(sizes))
	people.StartMeetings(busy, o.Meetings)
	if o.Lapses {
		people.StartLapses(busy)
	}
	err = injector.Run(ctx, o.Plays)
	quieten()
	time.Sleep(calm)
	recorder.Update(func(r *record.Record) { r.Seed, r.WebhookSecret, r.End = o.Seed, secret, recorder.Now() })
	hangUp()
	people.Wait()
	watcher.Wait()

	// A room that cannot be read is the judge's business.
	deadline, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	for room := range sizes {
		cluster.Await(deadline, 5*time.Second, func() bool { return people.ReadBack(ctx, crowd.RoomName(room)) })
	}
	// After a storm, webhooks may be tried as much as 10 s apart.
	var stormed record.Time
	recorder.Update(func(r *record.Record) {
		for _, storm := range r.Storms {
			stormed = storm.To + 14*time.Second
		}
	})
	time.Sleep(stormed - recorder.Now())
	servers.Stop()
	return recorder.Finish(), errors.Join(err, webhooks.Shutdown(ctx))
}

// start starts a cluster under dir, and returns it with the key that signs its tokens. Stop it after an error too.
func (o options) start(ctx context.Context, dir, webhookSecret string, recorder *record.Recorder) (*cluster.Cluster, token.Key, error) {
	var hosts *cluster.Hosts
	if o.Hosts {
		hosts = &cluster.Hosts{Prefix: o.Inside}
	}
	servers := cluster.New(o.Lantern, dir, hosts, recorder)
	if err := errors.Join(os.WriteFile(servers.Path("webhook.secret"), []byte(webhookSecret), 0o600), servers.Start(ctx)); err != nil {
		return servers, token.Key{}, err
	}
	key, err := tokenKey(servers.Path("credentials/admin/token.keys"))
	return servers, key, err
}

// tokenKey reads the first key in the file, as an app would.
func tokenKey(path string) (token.Key, error) {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 2 && line[0] != '#' {
			return token.Key{ID: fields[0], Secret: []byte(fields[1])}, nil
		}
	}
	return token.Key{}, errors.Join(err, errors.New(path+" holds no key"))
}

// watchDisk notes when the disk under the store is far slower than the store may assume.
func watchDisk(ctx context.Context, recorder *record.Recorder, path string) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		from := recorder.Now()
		_, err = file.WriteAt([]byte{1}, 0)
		if took := (record.Span{From: from, To: recorder.Now()}); took.Length() > 50*time.Millisecond {
			recorder.Update(func(r *record.Record) { r.SlowSyncs = append(r.SlowSyncs, took) })
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		log.Print("cannot watch the disk: ", err)
	}
}
