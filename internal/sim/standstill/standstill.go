// Package standstill tells a test for how long the whole machine stood still, as a
// virtual machine does when its host is busy. That is the only time that a test
// of real processes may discount.
//
// The measure is an idle child process that does nothing but sleep and read the
// clock. The kernel runs such a process ahead of busy ones, so neither a server
// that burns CPU nor the test's own work can make it late. A container's CPU
// quota can, since it stops all its processes together, so such a delay does not count.
package standstill

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	nap = 2 * time.Millisecond
	// least is the shortest delay that counts. Shorter ones are ordinary scheduling.
	least = 50 * time.Millisecond
	// A real-time process waits for no other, so its shorter delays count too. It naps longer, since each core has one.
	realTimeNap, realTimeLeast = 10 * time.Millisecond, 10 * time.Millisecond
	// asChild makes the test's executable an idle process of one of two kinds.
	asChild            = "STANDSTILL_CHILD"
	ordinary, realTime = "ordinary", "real-time"
)

// Span is a time in which the machine stood still.
type Span struct{ From, To time.Time }

func init() {
	switch os.Getenv(asChild) {
	case ordinary:
		idle(os.Stdin, os.Stdout, nap, least)
	case realTime:
		idle(os.Stdin, os.Stdout, realTimeNap, realTimeLeast)
	default:
		return
	}
	os.Exit(0)
}

// idle answers each byte of its input with all the spans so far, until the input ends.
func idle(in io.Reader, out io.Writer, nap, least time.Duration) {
	asked := make(chan struct{})
	go func() {
		defer close(asked)
		for {
			if _, err := in.Read(make([]byte, 1)); err != nil {
				return
			}
			asked <- struct{}{}
		}
	}()
	var spans []Span
	answers := gob.NewEncoder(out)
	// Each round begins at the last one's reading of the clock, so that no moment goes unmeasured.
	throttled, last := throttling(), time.Now()
	for open := true; open; {
		answer := false
		select {
		case <-time.After(nap):
		case _, open = <-asked:
			answer = open
		}
		counts, now := throttling(), time.Now()
		if due := last.Add(nap); now.Sub(due) >= least && throttling() == throttled {
			spans = append(spans, Span{due, now})
		}
		throttled, last = counts, now
		if answer && answers.Encode(spans) != nil {
			return
		}
	}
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

// child is the idle process. It exits when its parent does.
type child struct {
	process   *os.Process
	mu        sync.Mutex
	questions io.Writer
	answers   *gob.Decoder
}

var (
	anywhere = sync.OnceValues(func() ([]*child, error) {
		c, err := start(ordinary)
		return []*child{c}, err
	})
	onEachCore = sync.OnceValues(startOnEachCore)
)

func start(kind string) (*child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self)
	cmd.Env = append(os.Environ(), asChild+"="+kind)
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	c := &child{process: cmd.Process, questions: in, answers: gob.NewDecoder(out)}
	_, err = c.spans() // It is measuring once it answers.
	return c, err
}

func (c *child) spans() (spans []Span, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, err := c.questions.Write([]byte{0}); err != nil {
		return nil, err
	}
	err = c.answers.Decode(&spans)
	return spans, err
}

// Watcher measures from the moment that it was made.
type Watcher struct {
	t        testing.TB
	children []*child
	began    time.Time
}

// Watch starts to measure.
func Watch(t testing.TB) *Watcher {
	t.Helper()
	return watch(t, anywhere)
}

// WatchCores starts to measure each core by itself, since a host often stops only some.
// Its spans overlap, and excuse only a process that is known to have stalled at the same time.
func WatchCores(t testing.TB) (spans func() []Span) {
	t.Helper()
	return watch(t, onEachCore).Spans
}

func watch(t testing.TB, started func() ([]*child, error)) *Watcher {
	t.Helper()
	children, err := started()
	if err != nil {
		t.Fatalf("starting the idle process: %v", err)
	}
	return &Watcher{t, children, time.Now()}
}

// Spans returns the standstills so far, in order.
func (w *Watcher) Spans() (since []Span) {
	var all []Span
	for _, c := range w.children {
		spans, err := c.spans()
		if err != nil {
			w.t.Errorf("asking the idle process: %v", err)
		}
		all = append(all, spans...)
	}
	for _, s := range all {
		if s.From.Before(w.began) {
			s.From = w.began
		}
		if s.To.After(s.From) {
			since = append(since, s)
		}
	}
	return since
}

// Total returns for how long the machine has stood still so far.
func (w *Watcher) Total() (total time.Duration) {
	for _, s := range w.Spans() {
		total += s.To.Sub(s.From)
	}
	return total
}

// Elapsed returns the time so far in which the machine ran.
func (w *Watcher) Elapsed() time.Duration { return time.Since(w.began) - w.Total() }
