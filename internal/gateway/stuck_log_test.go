package gateway_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

// restartUnread restarts a process with its output going to a full pipe that nobody reads.
func restartUnread(t *testing.T, p *cluster.Process) {
	must(t, p.Kill())
	<-p.Exited()
	must(t, os.Remove(p.Log()))
	must(t, syscall.Mkfifo(p.Log(), 0o600))
	defer func() { must(t, os.Remove(p.Log())) }()
	pipe, err := syscall.Open(p.Log(), syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	must(t, err)
	t.Cleanup(func() { _ = syscall.Close(pipe) })
	for err == nil {
		_, err = syscall.Write(pipe, make([]byte, 512))
	}
	must(t, p.Restart(t.Context()))
}

func TestARoomIsTakenOverWhileNobodyReadsTheLogs(t *testing.T) {
	l := startLive(t, 2)
	for _, p := range l.Local() {
		restartUnread(t, p)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, p := range l.Local() {
		must(t, p.Ready(ctx))
	}
	// A worker is ready a moment before the store gives it rooms.
	eventually(t, func() bool { _, err := l.try("status"); return err == nil })
	ada := l.enter("r", "ada")
	must(t, l.Process(ada.last.GetWorker()).Kill())
	ada.attached()
	l.cli("rooms", "metadata", "r", "still here")
}
