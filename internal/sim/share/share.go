// Package share is one host's part in a simulated run: its servers, its
// clients, the faults that fall on them, and the records of all that.
//
// A share takes from its own copy of the scenario what to start and what each
// fault does. The coordinator, which may be on another host, tells it only when
// the others are ready, when measured time starts, and whom a fault has chosen.
package share

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/load"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// GeneratorCommand is the subcommand of lantern that calls load.Serve.
const GeneratorCommand = "sim-clients"

const readyLimit = 2 * time.Minute

// Config describes a share.
type Config struct {
	Scenario *scenario.Scenario
	Cluster  cluster.Config
	// Generators is the lantern command that plays the clients.
	Generators string
	// Rooms are those whose clients run here.
	Rooms []scenario.Room
	// Paths are those that this host keeps a control on.
	Paths standstill.Paths
	// Digest is the same for all the shares of one run.
	Digest string
}

// Share serves the coordinator through net/rpc, in the order of the methods below.
type Share struct {
	cfg  Config
	born time.Time
	// life ends at Close. ctx ends earlier if the share fails or is interrupted, and playing also with the record.
	life, ctx, playing context.Context
	cancel             context.CancelCauseFunc
	end, stopPlaying   context.CancelFunc
	// steps is held by the steps that start things, which Close must wait for.
	steps sync.Mutex

	cluster *cluster.Cluster
	pool    *load.Pool
	prober  *standstill.Prober
	logs    *logReader // Nil on a host without clients.
	start   time.Time
	usage   chan Usage
	verdict chan int
	// stopFollowing returns once the logs are no longer being read.
	stopFollowing func()
	// stop closes the record, the first time that it is called.
	stop func() error

	mu         sync.Mutex
	injections map[Injection]*course
	cpuBefore  map[int]cpuSample // By fault.
	traffic    []Traffic         // By Clock.
}

// Nothing is the argument or the reply of a method that has none.
type Nothing struct{}

// New returns a share that has started nothing yet. Once ctx has ended, it only gives up its record.
func New(ctx context.Context, cfg Config) *Share {
	s := &Share{
		cfg: cfg, born: time.Now(), usage: make(chan Usage, 1), verdict: make(chan int, 1),
		injections: map[Injection]*course{}, cpuBefore: map[int]cpuSample{},
	}
	s.stop = sync.OnceValue(s.closeRecord)
	s.life, s.end = context.WithCancel(context.WithoutCancel(ctx))
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.playing, s.stopPlaying = context.WithCancel(s.ctx)
	return s
}

// Identity tells shares apart, and runs.
type Identity struct {
	Host   int
	Digest string
}

// Identify says which share of which run this is.
func (s *Share) Identify(_ Nothing, id *Identity) error {
	*id = Identity{s.cfg.Cluster.Host, s.cfg.Digest}
	return nil
}

// Watch returns when the share fails, with the cause.
func (s *Share) Watch(Nothing, *Nothing) error {
	<-s.ctx.Done()
	return context.Cause(s.ctx)
}

// StartServers returns when this host's servers are ready.
func (s *Share) StartServers(Nothing, *Nothing) error {
	if left, _ := os.ReadDir(s.cfg.Cluster.Disks); len(left) > 0 { // The store reports a folder that it cannot use.
		return fmt.Errorf("--data: %s is not empty", s.cfg.Cluster.Disks)
	}
	return s.startServers(cluster.Start)
}

// RebootServers takes the place of StartServers on a host that comes back in the middle of a run.
func (s *Share) RebootServers(Nothing, *Nothing) error { return s.startServers(cluster.Reboot) }

func (s *Share) startServers(start func(context.Context, cluster.Config) (*cluster.Cluster, error)) error {
	s.steps.Lock()
	defer s.steps.Unlock()
	ctx, cancel := context.WithTimeoutCause(s.ctx, readyLimit, fmt.Errorf("waited for %v", readyLimit))
	defer cancel()
	if err := s.startControls(); err != nil {
		return err
	}
	c, err := start(ctx, s.cfg.Cluster)
	if err != nil {
		return err
	}
	s.cluster = c
	context.AfterFunc(c.Context(), func() { s.cancel(context.Cause(c.Context())) })
	return nil
}

// Cluster returns the cluster that StartServers started.
func (s *Share) Cluster() *cluster.Cluster {
	s.steps.Lock()
	defer s.steps.Unlock()
	return s.cluster
}

// StartClients lets the first participants join, once every host's servers are ready.
func (s *Share) StartClients(Nothing, *Nothing) error {
	s.steps.Lock()
	defer s.steps.Unlock()
	log, err := os.Create(filepath.Join(s.cluster.Logs(), "clients.log"))
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	job := load.Job{
		Scenario: s.cfg.Scenario, Rooms: s.cfg.Rooms, Gateways: s.gateways(), Key: s.cluster.Admin().TokenKeys()[0],
		Credentials: s.cluster.Credentials(credentials.Admin),
	}
	for _, gateway := range s.cluster.Processes(cluster.Gateway) {
		if gateway.Local && len(s.cfg.Cluster.Hosts) > 1 {
			job.Nearby = append(job.Nearby, gateway.URL())
		}
	}
	err = s.cluster.OnSpareCores(func() (err error) {
		s.pool, err = load.Start(s.ctx, job, func() *exec.Cmd {
			cmd := s.cluster.CommandOf(s.cfg.Generators, GeneratorCommand)
			cmd.Stderr = log
			return cmd
		})
		return err
	})
	if err != nil {
		return err
	}
	if len(s.cfg.Rooms) == 0 {
		return nil
	}
	s.logs = newLogReader(s.cluster.Store(), s.cfg.Scenario, s.cfg.Rooms, s.pool.Audit)
	reading, stop := context.WithCancel(s.ctx)
	stopped := make(chan struct{})
	s.stopFollowing = func() { stop(); <-stopped }
	go func() {
		defer close(stopped)
		if err := s.logs.follow(s.life, reading); err != nil {
			s.cancel(err)
		}
	}()
	return nil
}

func (s *Share) gateways() []string {
	var urls []string
	for _, gateway := range s.cluster.Processes(cluster.Gateway) {
		urls = append(urls, gateway.URL())
	}
	return urls
}

// Census counts this host's participants, and room by room if asked.
func (s *Share) Census(byRoom bool, census *load.Census) (err error) {
	if *census, err = s.pool.Census(s.ctx); !byRoom {
		census.Rooms = nil
	}
	return err
}

// SaveDisks copies the store nodes' data, if a fault will bring back an old disk.
func (s *Share) SaveDisks(Nothing, *Nothing) error {
	if !slices.ContainsFunc(s.cfg.Scenario.Faults, func(f scenario.Fault) bool { return f.Disk == scenario.Old }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, readyLimit)
	defer cancel()
	for _, p := range s.cluster.Processes(cluster.Store) {
		if p.Local {
			if err := errors.Join(p.SaveDisk(), p.Ready(ctx)); err != nil {
				return err
			}
		}
	}
	// The pauses may have cost an election, which is no part of the scenario.
	Sleep(ctx, 2*time.Second)
	return nil
}

// Clock reads a monotonic clock of this share's own. Hosts' wall clocks play no part in a run.
func (s *Share) Clock(_ Nothing, now *time.Duration) error {
	*now = time.Since(s.born)
	return nil
}

// Begin sets the start of measured time, as a reading of Clock.
func (s *Share) Begin(at time.Duration, _ *Nothing) error {
	s.start = s.born.Add(at)
	go func() { s.usage <- s.meter() }()
	s.prepareFaults()
	if err := s.pool.Begin(s.life, s.start); err != nil {
		return err
	}
	// The servers may have been interrupted too, and what they do then is no part of the scenario.
	context.AfterFunc(s.ctx, func() { _ = s.stop() }) // Stop reports the error.
	return nil
}

// GatewaysReady lets newcomers use the gateways that were added.
func (s *Share) GatewaysReady(Nothing, *Nothing) error {
	return s.pool.SetGateways(s.ctx, s.gateways())
}

// CheckGateways returns the base URLs of those of this host's gateways that are ready.
func (s *Share) CheckGateways(_ Nothing, urls *[]string) error {
	for _, gateway := range s.cluster.ReadyGateways(s.ctx) {
		*urls = append(*urls, gateway.URL())
	}
	return nil
}

// Balance tells this host's clients' balancer which gateways are ready.
func (s *Share) Balance(ready []string, _ *Nothing) error { return s.pool.Balance(s.ctx, ready) }

// Wake starts the media of those of the rooms that are this host's, and that their group left without.
func (s *Share) Wake(rooms []string, _ *Nothing) error { return s.pool.Wake(s.ctx, rooms) }

// Stop closes the record.
func (s *Share) Stop(Nothing, *Nothing) error { return s.stop() }

func (s *Share) closeRecord() error {
	// The checker takes the first log that it gets after this for the final one.
	if s.logs != nil {
		s.stopFollowing()
	}
	return s.pool.Stop(s.life)
}

// Interrupt does what a signal to this host would.
func (s *Share) Interrupt(Nothing, *Nothing) error {
	s.cancel(context.Canceled)
	return nil
}

// Audit is what a host has to say once it has read its rooms' logs back.
type Audit struct {
	Usage Usage
	Shortfall
}

// Audit reads every room's log back once all shares have stopped.
// Store nodes that are still down come back for it.
func (s *Share) Audit(_ Nothing, audit *Audit) (err error) {
	s.stopPlaying()
	if err = s.stop(); err == nil && s.logs != nil {
		audit.Shortfall, err = s.logs.readAll(s.life, s.ctx)
	}
	audit.Usage = <-s.usage
	return err
}

// LastMoves returns when each fault last moved one of this host's rooms.
func (s *Share) LastMoves(timeline check.Timeline, moves *[]time.Duration) (err error) {
	*moves, err = s.pool.LastMoves(s.life, timeline)
	return err
}

// Judge sums up this host's rooms.
func (s *Share) Judge(timeline check.Timeline, summary *check.Summary) error {
	if err := s.stop(); err != nil {
		return err
	}
	judged, err := s.pool.Judge(s.life, timeline)
	if err == nil {
		*summary = *judged
	}
	return err
}

// End gives the run's exit status.
func (s *Share) End(status int, _ *Nothing) error {
	select {
	case s.verdict <- status:
	default:
	}
	return nil
}

// Verdict delivers what End was given.
func (s *Share) Verdict() <-chan int { return s.verdict }

// Close ends all that the share started. If told to keep the logs, it returns their folder.
func (s *Share) Close(keepLogs bool) (logs string) {
	s.end()
	s.cancel(nil)
	s.steps.Lock()
	defer s.steps.Unlock()
	if s.cluster != nil {
		if keepLogs {
			logs = s.cluster.KeepLogs()
		}
		s.cluster.Close()
	}
	if s.pool != nil {
		s.pool.Close()
	}
	s.prober.Close()
	return logs
}

// Outlast returns a context that ends some time after another has, or after this call if that is later.
func Outlast(ctx context.Context, by time.Duration) (context.Context, context.CancelFunc) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		Sleep(later, by)
		cancel()
	})
	return later, func() { stop(); cancel() }
}

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
