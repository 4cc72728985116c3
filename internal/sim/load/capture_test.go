package load

import (
	"testing"
	"time"
)

func TestAStalledLoopSendsNoFrameFromAfterACaptureStopped(t *testing.T) {
	c := &capture{began: time.Second, due: time.Second}
	c.until.Store(int64(2 * time.Second))
	for c.owes(5 * time.Second) {
		c.due += audioPeriod
	}
	if want := 2*time.Second + audioPeriod; c.due != want {
		t.Errorf("it went on until %v, want %v", c.due, want)
	}
	c.began, c.due = 4*time.Second, 4*time.Second
	if !c.owes(5 * time.Second) {
		t.Error("an earlier stop holds back a new start")
	}
}
