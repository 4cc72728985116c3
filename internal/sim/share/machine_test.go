package share

import (
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
)

func TestATheftFromOneCoreIsDated(t *testing.T) {
	var meter machineMeter
	meter.sample(0, []cpu.TimesStat{{Steal: 7}, {Idle: 9}})
	meter.sample(sampleEvery, []cpu.TimesStat{{Steal: 7, User: 0.25}, {Idle: 9.25}})
	meter.sample(2*sampleEvery, []cpu.TimesStat{{Steal: 7.125, User: 0.375}, {Idle: 9.5}})
	m := meter.machine()
	if m.Busy != 0.375 || m.Stolen != 0.125 {
		t.Errorf("busy %v and stolen %v, want 0.375 and 0.125", m.Busy, m.Stolen)
	}
	if got := m.WorstTheft(300*time.Millisecond, 400*time.Millisecond); got != 125*time.Millisecond {
		t.Errorf("the theft is %v, want 125ms", got)
	}
	if got := m.WorstTheft(0, 200*time.Millisecond); got != 0 {
		t.Errorf("before it, the theft is %v", got)
	}
}
