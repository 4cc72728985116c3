package standstill

import (
	"syscall"
	"testing"
	"time"
)

func TestOnlyTheTimeSinceTheWatchBeganCounts(t *testing.T) {
	const stopped = 300 * time.Millisecond
	w := Watch(t)
	signal := func(s syscall.Signal) {
		if err := w.children[0].process.Signal(s); err != nil {
			t.Fatal(err)
		}
	}
	signal(syscall.SIGSTOP)
	time.Sleep(stopped)
	later := Watch(t)
	signal(syscall.SIGCONT)

	if total := w.Total(); total < stopped-least || total > time.Since(w.began) {
		t.Errorf("a stop of %v measured %v", stopped, total)
	}
	if total := later.Total(); total > time.Since(later.began) {
		t.Errorf("a watch that began at its end measured %v", total)
	}
}
