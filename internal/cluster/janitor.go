package cluster

import (
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// A janitor cleans up after a parent that could not: one that was killed or
// crashed. It is two shells that each wait on a pipe, which the kernel closes
// however the parent ends. The first leads the process group that the servers
// join, and kills it. That group also keeps a terminal's Ctrl-C from them.
type janitor struct {
	killer, sweeper shell
}

type shell struct {
	cmd   *exec.Cmd
	stdin io.WriteCloser
}

func hireJanitor(dirs ...string) (*janitor, error) {
	// An orphaned group that has a paused member is sent SIGHUP.
	killer, err := startShell(`trap '' HUP; read -r _; kill -KILL 0`)
	if err != nil {
		return nil, err
	}
	sweeper, err := startShell(`read -r _ || { sleep 1; rm -rf -- "$0" "$@"; }`, dirs...)
	if err != nil {
		killer.dismiss()
		return nil, err
	}
	return &janitor{killer, sweeper}, nil
}

// command returns a process for the janitor to look after.
func (j *janitor) command(binary string, args []string) *exec.Cmd {
	cmd := exec.Command(binary, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: j.killer.cmd.Process.Pid}
	return cmd
}

func (j *janitor) dismiss() {
	j.killer.dismiss()
	j.sweeper.dismiss()
}

func startShell(script string, args ...string) (shell, error) {
	cmd := exec.Command("/bin/sh", append([]string{"-c", script}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return shell{}, err
	}
	return shell{cmd, stdin}, cmd.Start()
}

func (s shell) dismiss() {
	_, _ = fmt.Fprintln(s.stdin)
	_ = s.cmd.Wait()
}
