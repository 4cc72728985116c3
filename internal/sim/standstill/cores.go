package standstill

import (
	"encoding/gob"
	"io"
	"maps"
	"os"
	"strings"
	"sync"
	"time"
)

const nap = 10 * time.Millisecond

// sleepers has one for each core that this process may use. They exit when it does.
var sleepers = sync.OnceValues(startOnEachCore)

// Cores returns when each core has stood still, since the first call. It is empty where there are no controls.
func Cores() (Spans, error) {
	children, err := sleepers()
	if err != nil {
		return nil, err
	}
	all := Spans{}
	for _, c := range children {
		own, err := c.ask()
		if err != nil {
			return nil, err
		}
		maps.Copy(all, own.Spans)
	}
	return all, nil
}

// sleep is the control of one core. A container's CPU quota stops all of its processes together, and
// lantern's own work can use that up, so such a delay does not count.
func sleep(questions *gob.Decoder, out io.Writer) error {
	var core int
	if err := questions.Decode(&core); err != nil {
		return err
	}
	measured, looked := &record{measurements: measurements{Spans: Spans{core: nil}}}, make(chan struct{})
	go func() {
		// Each round begins at the last one's reading of the clock, so that no moment goes unmeasured.
		for throttled, last := throttling(), time.Now(); ; {
			asked := false
			select {
			case <-time.After(nap):
			case <-looked:
				asked = true
			}
			counts, now := throttling(), time.Now()
			if due := last.Add(nap); now.Sub(due) >= least && throttling() == throttled {
				measured.add(core, Span{due, now})
			}
			throttled, last = counts, now
			if asked {
				looked <- struct{}{}
			}
		}
	}()
	return measured.serve(questions, out, func() {
		looked <- struct{}{}
		<-looked
	})
}

// throttling returns the container's counts of the times that it ran out of its quota, if there are any.
func throttling() (counts string) {
	for _, path := range []string{"/sys/fs/cgroup/cpu.stat", "/sys/fs/cgroup/cpu/cpu.stat"} {
		stat, _ := os.ReadFile(path) // At most one of them exists.
		for line := range strings.Lines(string(stat)) {
			if strings.Contains(line, "throttled") {
				counts += line
			}
		}
	}
	return counts
}
