//go:build linux

package cluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Drop has the bridge lose a share of the packets that some hosts send to others, until undo is called.
// The protocol is tcp, udp, or both with a comma between.
func (h *Hosts) Drop(from, to []string, protocol string, percent int) (undo func() error, err error) {
	h.tables++
	table := fmt.Sprint("bridge drops", h.tables)
	err = h.filter(fmt.Sprintf("add table %[1]s\nadd chain %[1]s pass { type filter hook forward priority 0; }\n"+
		"add rule %[1]s pass ip saddr { %s } ip daddr { %s } ip protocol { %s } numgen random mod 100 <= %d drop\n",
		table, addresses(from), addresses(to), protocol, percent-1))
	return func() error { return h.filter("delete table " + table + "\n") }, err
}

func addresses(hosts []string) string {
	var ips []string
	for _, name := range hosts {
		ips = append(ips, hostIP(hostSubnet, name))
	}
	return strings.Join(ips, ", ")
}

// Starve lets the process run for only 2 ms at a time, as on an overloaded machine, until undo is called.
func (n *Node) Starve(between time.Duration) (undo func() error) {
	ctx, stop := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() {
		for ctx.Err() == nil {
			n.Signal(syscall.SIGSTOP)
			time.Sleep(between)
			n.Signal(syscall.SIGCONT)
			time.Sleep(2 * time.Millisecond)
		}
	})
	return func() error { stop(); done.Wait(); return nil }
}

// SlowDisk delays each of the process's syncs, until undo is called. Being traced slows its other calls a little too.
func (n *Node) SlowDisk(delay time.Duration) (undo func() error, err error) {
	const syncs = "fsync,fdatasync"
	tracer := exec.Command("strace", "--follow-forks", "--quiet=all", "--output=/dev/null", "--trace="+syncs,
		fmt.Sprintf("--inject=%s:delay_enter=%d", syncs, delay.Microseconds()), "--attach", strconv.Itoa(n.process.cmd.Process.Pid))
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := tracer.Start(); err != nil {
		return func() error { return nil }, err
	}
	return func() error {
		_ = tracer.Process.Kill() // The kernel then lets the node go.
		if err := tracer.Wait(); tracer.ProcessState.Exited() {
			return errors.Join(errors.New("strace ended by itself"), err)
		}
		return nil
	}, nil
}
