//go:build linux

package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// Node is one server, across its restarts.
type Node struct {
	Name string
	Role record.Role
	// Shard is a store node's, from 0.
	Shard int

	cluster *Cluster
	process *process
}

type process struct {
	cmd     *exec.Cmd
	exited  chan struct{}
	started time.Time
	// young says that it was told to stop before it may have had a handler for that.
	young bool
	// doomed is set before the audit ends the process.
	doomed atomic.Bool
}

// Start runs a new process for the node. Its exit is an incident unless it was asked for.
func (n *Node) Start() error {
	log, err := os.OpenFile(n.cluster.Path(n.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := n.cluster.command(n.host(), n.cluster.arguments(n)...)
	cmd.Env = []string{"GOMAXPROCS=4"}
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	p := &process{cmd: cmd, exited: make(chan struct{}), started: time.Now()}
	n.process = p
	go func() {
		defer close(p.exited)
		if err := cmd.Wait(); !p.doomed.Load() {
			n.cluster.recorder.Incident(n.cluster.recorder.Now(), false, "%s exited by itself: %v", n.Name, err)
		}
	}()
	return nil
}

// Signal sends a signal to the node's process, if it still runs.
func (n *Node) Signal(signal syscall.Signal) {
	if n.process == nil {
		return
	}
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
		n.process.doomed.Store(true)
		n.process.young = time.Since(n.process.started) < 500*time.Millisecond
	}
	_ = n.process.cmd.Process.Signal(signal) // It fails only if the process is gone.
}

// Kill returns once the process is gone.
func (n *Node) Kill() {
	if n.process != nil {
		n.Signal(syscall.SIGKILL)
		<-n.process.exited
	}
}

// Stopped waits for the clean exit that follows SIGTERM.
func (n *Node) Stopped(limit time.Duration) error {
	select {
	case <-n.process.exited:
		if state := n.process.cmd.ProcessState; !state.Success() && (state.Exited() || !n.process.young) {
			return errors.New(state.String())
		}
		return nil
	case <-time.After(limit):
		return fmt.Errorf("still running after %v: %w", limit, context.DeadlineExceeded)
	}
}

// Each check dials afresh, since an idle connection may lead to a process that is gone.
var probes = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Healthy asks for /livez or /readyz.
func (n *Node) Healthy(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.opsAddress()+path, nil)
	if err != nil {
		return err
	}
	response, err := probes.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func (n *Node) disk() string { return n.cluster.Path(n.Name + ".data") }

// SaveDisk copies the data directory of a store node that is paused or dead.
func (n *Node) SaveDisk() error { return replace(n.disk()+".old", n.disk()) }

// RollDiskBack puts the last saved copy in place of the data directory.
func (n *Node) RollDiskBack() error { return replace(n.disk(), n.disk()+".old") }

// EmptyDisk erases the data directory.
func (n *Node) EmptyDisk() error {
	return errors.Join(os.RemoveAll(n.disk()), os.Mkdir(n.disk(), 0o700))
}

func replace(dir, with string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	// Most of the write-ahead log is space set aside, which a sparse copy skips.
	return run(exec.Command("cp", "-a", "--sparse=always", with, dir))
}

// MediaAddress returns where a worker's clients send to.
func (n *Node) MediaAddress() string { return n.cluster.Address(n.Name, mediaPort) }

func (n *Node) host() string {
	if n.Role == record.Relay {
		return Clients
	}
	return n.Name
}

// relayAddress returns where a relay listens to workers, by UDP.
func (n *Node) relayAddress() string {
	return n.cluster.Address(Clients, relayPort+1+slices.Index(n.cluster.Relays, n))
}

func (n *Node) opsAddress() string {
	if n.Role == record.Relay {
		return n.relayAddress()
	}
	return n.cluster.Address(n.Name, opsPort)
}
