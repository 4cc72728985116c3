package plane

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The test runs itself again, as a worker with one loop. That is first paused
// for longer than a loop may be stuck, and then given a task that never ends. For as long again it is starved, and could just be slow.
func TestAStuckWorkerExitsAndAPausedOneDoesNot(t *testing.T) {
	const inside = "WORKER_TEST_STUCK"
	if os.Getenv(inside) != "" {
		w := orPanic(startLoops(t, 1, "127.0.0.1:0"))
		room, part := bareRoom(w)
		room.Start()
		part.post(inTurn(func(*partition) { fmt.Println("running") }))
		_, _ = fmt.Scanln()
		part.post(inTurn(func(*partition) {
			fmt.Println("spinning")
			for part.running {
				time.Sleep(time.Millisecond)
			}
		}))
		time.Sleep(time.Hour)
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	var stderr strings.Builder
	child.Env, child.Stderr = append(os.Environ(), inside+"=1"), &stderr
	stdin, stdout := orPanic(child.StdinPipe()), bufio.NewScanner(orPanic(child.StdoutPipe()))
	if err := child.Start(); err != nil || !stdout.Scan() {
		t.Fatalf("the worker did not start: %v", err)
	}
	_ = child.Process.Signal(syscall.SIGSTOP)
	time.Sleep(6 * time.Second)
	_ = child.Process.Signal(syscall.SIGCONT)
	time.Sleep(time.Second)
	_, _ = fmt.Fprintln(stdin)
	if !stdout.Scan() {
		t.Error("the worker did not survive a pause")
	}
	for began := time.Now(); time.Since(began) < 7*time.Second; time.Sleep(2 * time.Millisecond) {
		_ = child.Process.Signal(syscall.SIGSTOP)
		time.Sleep(95 * time.Millisecond)
		_ = child.Process.Signal(syscall.SIGCONT)
	}
	fed := time.Now()
	_ = child.Wait()
	if time.Since(fed) < 500*time.Millisecond {
		t.Error("the worker exited while it was starved")
	}
	if child.ProcessState.ExitCode() != 2 || !strings.Contains(stderr.String(), "a forwarding loop has made no progress") {
		t.Errorf("the stuck worker ended with %v:\n%.300s", child.ProcessState, stderr.String())
	}
}
