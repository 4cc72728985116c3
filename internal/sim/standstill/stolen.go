package standstill

import (
	"fmt"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
)

// heavyTheft is the share of a core's time beyond which a hypervisor may have delayed anything, even in pieces too short for the controls.
const heavyTheft = 0.1

// stolenSoFar returns the kernel's count of the time that a hypervisor has withheld from each core.
func stolenSoFar() map[int]time.Duration {
	stolen := map[int]time.Duration{}
	cores, _ := cpu.Times(true) // Without them nothing is excused.
	for _, core := range cores {
		var number int
		if _, err := fmt.Sscanf(core.CPU, "cpu%d", &number); err == nil {
			stolen[number] = time.Duration(core.Steal * float64(time.Second))
		}
	}
	return stolen
}

// MissedBy fails the test for a limit that it has passed by some time, with the standstills taken off already. The limit
// is not judged only if one of the test's cores has had at least that time stolen besides, and over heavyTheft of all its time.
func (w *Watcher) MissedBy(excess time.Duration, what string) {
	w.t.Helper()
	var worst time.Duration
	now := stolenSoFar()
	for core := range w.cores() {
		if before, counted := w.stolen[core]; counted {
			worst = max(worst, now[core]-before)
		}
	}
	elapsed := time.Since(w.began)
	what += fmt.Sprintf("; a core had %v of %v stolen", worst.Round(time.Millisecond), elapsed.Round(time.Millisecond))
	if theftExplains(excess, worst-w.Total(), elapsed) {
		w.t.Logf("%s", NotJudged+what)
	} else {
		w.t.Errorf("%s", what)
	}
}

func theftExplains(excess, unseen, elapsed time.Duration) bool {
	return unseen >= excess && unseen.Seconds() > heavyTheft*elapsed.Seconds()
}
