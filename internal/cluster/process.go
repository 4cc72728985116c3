package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"time"
)

// Process is one server. It keeps its name and ports across restarts. Its
// methods for signals, disks and usage are for a Local one.
type Process struct {
	Name string
	Role Role
	// Shard is a store node's.
	Shard int
	// Cell is 0 for a process that has none, and Zone may be empty.
	Cell int
	Zone string
	// Host indexes Config.Hosts.
	Host  int
	Local bool
	// Listen is its main address, and Ops serves its health and metrics.
	Listen, Ops netip.AddrPort
	// Media lists the addresses that a worker's loops may use, or the one at which a relay serves clients.
	Media []netip.AddrPort

	cluster *Cluster
	// advertised is where other servers dial a worker's Listen or a store node's peer.
	peer, advertised netip.AddrPort
	// cores is nil unless it is confined to some.
	cores []int

	mu     sync.Mutex
	binary string
	run    *run
	// spent is the CPU time of the runs that have ended.
	spent time.Duration
}

// run is one life of a process. The Process's lock guards its flags.
type run struct {
	os                      *os.Process
	began                   time.Time
	exited                  chan struct{}
	killed, draining, ended bool
}

// URL returns a gateway's base URL.
func (p *Process) URL() string { return p.cluster.scheme("http") + p.Listen.String() }

// SignalURL returns a gateway's WebSocket URL.
func (p *Process) SignalURL() string {
	return p.cluster.scheme("ws") + p.Listen.String() + "/v1/signal"
}

// Log returns the path of the file that holds the output of all its runs.
func (p *Process) Log() string { return filepath.Join(p.cluster.dir, p.Name+".log") }

func (p *Process) start(found bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.cluster
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	if p.run != nil && !p.run.ended {
		return fmt.Errorf("%s is running already", p.Name)
	}
	log, err := os.OpenFile(p.Log(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	if p.Role == Store {
		_ = os.MkdirAll(p.memory(), 0o700) // A node that cannot have it says so, and runs on.
	}
	program, args := p.binary, c.arguments(p, found)
	if n := c.cfg.Namespaces; n != nil {
		program, args = "ip", n.enter(n.hostOf(p.Name), append([]string{program}, args...))
	}
	cmd := c.janitor.command(program, args)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, c.environment(p)
	if err := onCores(p.cores, cmd.Start); err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	p.run = &run{os: cmd.Process, began: time.Now(), exited: make(chan struct{})}
	go p.watch(cmd, p.run)
	return nil
}

// watch fails the cluster if a run ends other than by a kill or a clean drain.
func (p *Process) watch(cmd *exec.Cmd, r *run) {
	defer close(r.exited)
	err := cmd.Wait()
	p.mu.Lock()
	r.ended = true
	p.spent += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	byHand := p.cluster.cfg.Manual && (err == nil || !cmd.ProcessState.Exited())
	expected := r.killed || r.draining && err == nil || byHand
	p.mu.Unlock()
	switch onExit := p.cluster.cfg.OnExit; {
	case expected:
	case onExit != nil:
		onExit(p, cmd.ProcessState)
	default:
		p.cluster.cancel(fmt.Errorf("%s exited when it should not have (%v); its log says:\n%s", p.Name, cmd.ProcessState, p.lastWords()))
	}
}

var crash = regexp.MustCompile(`^(panic|fatal error|SIG[A-Z]+|WARNING): `)

// lastWords returns the start of a crash's report, or else the end of the log.
func (p *Process) lastWords() []byte {
	const shown = 40
	log, _ := os.ReadFile(p.Log())
	lines := bytes.Split(bytes.TrimSpace(log), []byte("\n"))
	from := max(len(lines)-shown, 0)
	for i, line := range lines {
		if crash.Match(line) {
			from = i
			break
		}
	}
	return bytes.Join(lines[from:min(from+shown, len(lines))], []byte("\n"))
}

var probes = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// isReady asks the process once.
func (p *Process) isReady(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return p.Check(ctx, "/readyz") == nil
}

// Check asks once for /livez or /readyz.
func (p *Process) Check(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Ops.String()+path, nil)
	if err != nil {
		return err
	}
	response, err := probes.Do(request)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

// Ready waits until the process says that it is ready, has been ended on purpose, or ctx ends.
func (p *Process) Ready(ctx context.Context) error {
	for exited := p.Exited(); !p.isReady(ctx); {
		select {
		case <-time.After(20 * time.Millisecond):
		case <-exited:
			return context.Cause(p.cluster.ctx)
		case <-p.cluster.ctx.Done():
			return context.Cause(p.cluster.ctx)
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", p.Name, context.Cause(ctx))
		}
	}
	return nil
}

// Exited is closed once the latest run has ended.
func (p *Process) Exited() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil {
		never := make(chan struct{})
		close(never)
		return never
	}
	return p.run.exited
}

// Kill sends SIGKILL.
func (p *Process) Kill() error { return p.signal(syscall.SIGKILL) }

// AllowCrash lets the latest run end in any way without failing the cluster.
func (p *Process) AllowCrash() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil {
		p.run.killed = true
	}
}

// Drain sends SIGTERM. The process exits once it has handed over its work.
func (p *Process) Drain() error { return p.signal(syscall.SIGTERM) }

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.signal(syscall.SIGCONT) }

func (p *Process) signal(signal syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil || p.run.ended {
		return fmt.Errorf("%s: %w", p.Name, os.ErrProcessDone)
	}
	p.run.killed = p.run.killed || signal == syscall.SIGKILL
	p.run.draining = p.run.draining || signal == syscall.SIGTERM
	return p.run.os.Signal(signal)
}

// PID returns the id of a process that is running.
func (p *Process) PID() (int, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil || p.run.ended {
		return 0, false
	}
	return p.run.os.Pid, true
}

// Uptime returns how long ago the latest run began.
func (p *Process) Uptime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.run.began)
}

// SetBinary makes later runs use another build.
func (p *Process) SetBinary(path string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.binary = path
}

// Restart waits for the process to exit and starts it again. It does not wait until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	select {
	case <-p.Exited():
		return p.start(false)
	case <-ctx.Done():
		return fmt.Errorf("%s has not exited: %w", p.Name, context.Cause(ctx))
	}
}
