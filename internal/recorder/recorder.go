// Package recorder is the role that records meetings and streams them out. It needs no state of its own: what is to be
// recorded is in each room's log, and what has been is in the storage. It reaches the cluster as an app and its clients do.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/token"
)

const (
	// An idle recorder asks for work every pollInterval. A full one would ask at a third of that rate, so the idle get more.
	pollInterval = 200 * time.Millisecond
	// stopGrace is how long a stopping recorder has to store what it holds.
	stopGrace = 25 * time.Second
	// A recording of one track needs no encoder, so a recorder takes singlesPerPlace of those beside each place of its capacity.
	singlesPerPlace = 8
)

// Config describes a recorder.
type Config struct {
	Name     string
	Gateways []string
	// Key returns the one that signs tokens now.
	Key     func() (token.Key, error)
	Storage storage.Storage
	// FFmpeg is that program's name or path.
	FFmpeg string
	// StreamHosts are the servers that streams may go to.
	StreamHosts StreamHosts
	// Capacity is how many recordings it takes at once.
	Capacity int
	// Ops is the address for health checks and metrics, and may be empty.
	Ops string
}

type recorder struct {
	Config
	gateways  *gateways
	spool     parts.Spool
	jobs      sync.WaitGroup
	libraries ffmpeg.Libraries
	// Each job has an element in one of these.
	taken, singles chan struct{}
	// unready is why the last poll failed, or nil.
	unready    atomic.Pointer[error]
	complaints rate.Sometimes
}

func newRecorder(cfg Config, g *gateways) *recorder {
	return &recorder{
		Config: cfg, gateways: g, taken: make(chan struct{}, cfg.Capacity), singles: make(chan struct{}, singlesPerPlace*cfg.Capacity),
		complaints: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Run records until ctx ends. It then stores what it has, and leaves its recordings to other recorders.
func Run(ctx context.Context, cfg Config) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	if err := storage.Check(ctx, cfg.Storage); err != nil {
		return fmt.Errorf("--storage: %w", err)
	}
	libraries, err := ffmpeg.LibrariesOf(ctx, cfg.FFmpeg)
	if err != nil {
		slog.Warn("only the format tracks can be recorded, since there is no ffmpeg", "error", err)
	} else if !libraries.AV1 {
		slog.Warn("screens are shared in VP8 while they are recorded, since ffmpeg has neither libdav1d nor libaom")
	}
	r := newRecorder(cfg, newGateways(cfg))
	r.libraries = libraries
	r.unready.Store(new(errors.New("no gateway has answered yet")))
	capacityGauge.Set(float64(cfg.Capacity))
	if err := ops.Start(running, ops.Config{Role: "recorder", Address: cfg.Ops, Ready: func() error { return *r.unready.Load() }}); err != nil {
		return err
	}
	slog.Info("recorder started", "name", cfg.Name, "storage", cfg.Storage.Location(""), "capacity", cfg.Capacity)
	r.openSpool(ctx)
	for ctx.Err() == nil {
		// No poll waits for the last, which a gateway that stands still may have.
		r.jobs.Go(func() { r.poll(running, ctx) })
		wait := pollInterval + 2*pollInterval*time.Duration(len(r.taken))/time.Duration(cfg.Capacity)
		sleep(ctx, wait/2+rand.N(wait))
	}
	slog.Info("recorder stopping", "recordings", len(r.taken)+len(r.singles))
	defer time.AfterFunc(stopGrace, stop).Stop()
	r.jobs.Wait()
	return nil
}

// openSpool also begins to store what earlier recorders on this machine could not.
func (r *recorder) openSpool(ctx context.Context) {
	var err error
	if r.spool, err = parts.SpoolFor(r.Storage); err != nil {
		slog.Warn("whatever must wait for the storage will be only in memory", "error", err)
	}
	r.emptySpool(ctx)
}

// emptySpool begins to store what no writer is looking after.
func (r *recorder) emptySpool(ctx context.Context) {
	r.jobs.Go(func() {
		if err := r.spool.Recover(storage.Insist(ctx, func(error) {}), r.Storage); err != nil {
			slog.Error("cannot store what was left in the spool", "spool", r.spool, "error", err)
		}
	})
}

// poll takes on what recordings it can. They are given up when wanted ends, and abandoned when running does.
func (r *recorder) poll(running, wanted context.Context) {
	for len(r.taken) < r.Capacity {
		rooms, err := r.gateways.vacancies(wanted)
		r.unready.Store(&err)
		if err != nil && wanted.Err() == nil {
			r.complaints.Do(func() { slog.Warn("cannot ask for recordings", "error", err) })
		}
		if len(rooms) == 0 {
			return
		}
		for _, room := range rooms {
			r.tryRoom(running, wanted, room)
		}
	}
}

// tryRoom asks a room for one of its recordings, if the recorder has the capacity.
func (r *recorder) tryRoom(running, wanted context.Context, room string) {
	select {
	case r.taken <- struct{}{}:
		r.jobs.Go(func() { r.take(running, wanted, room) })
	default:
	}
}

// moveAside frees a job's place if a single track can have one of its own, and reports whether it has.
func (r *recorder) moveAside() bool {
	select {
	case r.singles <- struct{}{}:
		<-r.taken
		return true
	default:
		return false
	}
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
