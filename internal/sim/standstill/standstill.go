// Package standstill has the controls that tell the machine's delays from lantern's: when a core stood still, as
// one of a virtual machine does when its host is busy, and when the path from another host fell silent or had a queue.
// That is the only time that a test of real processes may discount.
//
// Each control is a child process that does nothing else, at real-time priority, so that neither a server that burns CPU
// nor the test's own work can make it late. Where that priority is refused there are no controls, and nothing is discounted.
package standstill

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// least is the shortest delay that counts.
const least = 20 * time.Millisecond

// asChild names the variable that makes this executable a control, before any of its own work begins.
const asChild, sleeper, prober = "LANTERN_STANDSTILL_CONTROL", "core", "paths"

// Span is a time in which a control was late.
type Span struct{ From, To time.Time }

// Spans are in order, by the number of a core or of a host.
type Spans map[int][]Span

func init() {
	control := map[string]func(*gob.Decoder, io.Writer) error{sleeper: sleep, prober: probe}[os.Getenv(asChild)]
	if control == nil {
		return
	}
	signal.Ignore(os.Interrupt, syscall.SIGTERM) // A parent that is interrupted still asks for the measurements.
	if err := control(gob.NewDecoder(os.Stdin), os.Stdout); !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, "a control for standstills:", err)
	}
	os.Exit(0)
}

// record is what a control has measured, in its own process.
type record struct {
	mu sync.Mutex
	measurements
}

type measurements struct {
	Spans  Spans
	Delays map[int][]Delay
}

func (r *record) addDelay(host int, d Delay) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Delays[host] = append(r.Delays[host], d)
}

func (r *record) add(key int, s Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Spans[key] = append(r.Spans[key], s)
}

// serve answers each question with all the spans so far, until the parent has gone. It calls catchUp first.
func (r *record) serve(questions *gob.Decoder, out io.Writer, catchUp func()) error {
	for answers := gob.NewEncoder(out); ; {
		if err := questions.Decode(new(bool)); err != nil {
			return err
		}
		catchUp()
		r.mu.Lock()
		err := answers.Encode(r.measurements)
		r.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// child is a control, as its parent has it.
type child struct {
	cmd       *exec.Cmd
	input     io.Closer
	mu        sync.Mutex
	questions *gob.Encoder
	answers   *gob.Decoder
}

// start gives a control its settings, and returns once it is measuring.
func start(kind string, settings any) (*child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self)
	cmd.Env, cmd.Stderr = append(os.Environ(), asChild+"="+kind, "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0"), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	c := &child{cmd: cmd, input: in, questions: gob.NewEncoder(in), answers: gob.NewDecoder(out)}
	if err = c.questions.Encode(settings); err == nil {
		_, err = c.ask()
	}
	if err != nil {
		c.stop()
		return nil, fmt.Errorf("starting the control for %s: %w", kind, err)
	}
	return c, nil
}

func (c *child) ask() (all measurements, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.questions.Encode(true); err != nil {
		return all, err
	}
	err = c.answers.Decode(&all)
	return all, err
}

func (c *child) stop() {
	_ = c.input.Close() // It exits at the end of its input.
	_ = c.cmd.Wait()
}
