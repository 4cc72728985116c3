//go:build linux

package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/audit/faults"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/audit/site"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// calm is how long the calls run undisturbed before the first fault and after the last request.
const calm = 3 * time.Second

// perform fills a cluster, fails it, and returns the record.
func (o options) perform(ctx context.Context, servers *site.Site) (*record.Record, error) {
	recorder := servers.Recorder
	if _, err := standstill.Cores(); err != nil {
		return nil, err
	}
	people := &crowd.Crowd{Recorder: recorder, Gateways: servers.GatewayURLs(), Key: servers.TokenKey, Local: servers.ClientsIP, HD: o.HD}
	webhooks := &http.Server{Handler: people}
	go func() { _ = webhooks.Serve(servers.Webhooks) }() // It ends with Shutdown or Close.
	defer webhooks.Close()

	random := rand.New(rand.NewPCG(o.Seed, 0))
	sizes := crowd.Sizes(random, o.People)
	log.Print("rooms of ", sizes)
	injector := &faults.Injector{Cluster: servers.Cluster, Hosts: servers.Hosts, Crowd: people, Recorder: recorder, Random: random, Rooms: len(sizes)}
	if err := injector.SaveDisks(); err != nil {
		return nil, err
	}

	calls, hangUp := context.WithCancel(ctx)
	busy, quieten := context.WithCancel(calls)
	var watcher sync.WaitGroup
	watcher.Go(func() { watchDisk(calls, recorder, filepath.Join(servers.Logs(), "sync")) })
	people.Start(calls, busy, random, sizes)
	rooms := len(sizes)
	if o.Distant {
		people.StartDistantRoom(crowd.RoomName(rooms), rand.New(rand.NewPCG(o.Seed, 1)))
		rooms++
	}
	injector.Call = people.StartCall(busy, "call-1")
	people.StartCall(busy, "call-2")
	time.Sleep(calm)
	people.StartApp(busy, rooms)
	people.StartMeetings(busy, o.Meetings)
	if o.Lapses {
		people.StartLapses(busy)
	}
	err := injector.Run(ctx, o.Plays)
	quieten()
	time.Sleep(calm)
	recorder.Update(func(r *record.Record) { r.Seed, r.WebhookSecret, r.End = o.Seed, servers.WebhookSecret, recorder.Now() })
	hangUp()
	people.Wait()
	watcher.Wait()

	// A room that cannot be read is the judge's business.
	deadline, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	for room := range rooms {
		crowd.Await(deadline, 5*time.Second, func() bool { return people.ReadBack(ctx, crowd.RoomName(room)) })
	}
	// After a storm, webhooks may be tried as much as 10 s apart.
	var stormed record.Time
	recorder.Update(func(r *record.Record) {
		for _, storm := range r.Storms {
			stormed = storm.To + 14*time.Second
		}
	})
	time.Sleep(stormed - recorder.Now())
	servers.KillAll()
	err = errors.Join(err, webhooks.Shutdown(ctx), noteStandstills(recorder))
	return recorder.Finish(), err
}

// noteStandstills records what the simulator's controls measured.
func noteStandstills(recorder *record.Recorder) error {
	cores, err := standstill.Cores()
	for _, stops := range cores {
		var spans []record.Span
		for _, stop := range stops {
			spans = append(spans, record.Span{From: recorder.At(stop.From), To: recorder.At(stop.To)})
		}
		recorder.Update(func(r *record.Record) { r.Standstills = append(r.Standstills, spans) })
	}
	return err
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
