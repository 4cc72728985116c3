// Package logging writes a process's log without ever making it wait for the reader.
package logging

import (
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// maxBuffered holds several takeovers' worth of lines, at one for each participant.
const maxBuffered = 4 << 20

var droppedLines = promauto.NewCounter(prometheus.CounterOpts{
	Name: "lantern_log_lines_dropped_total", Help: "Log lines dropped because standard error did not take them.",
})

// Writer passes lines on in the background, and drops those that do not fit its buffer.
type Writer struct {
	to io.Writer

	mu      sync.Mutex
	lines   [][]byte
	size    int
	dropped int
	// drained is closed once the buffer is empty, and is nil while nothing is being written.
	drained chan struct{}
	// slow is set from when a Flush has given up until the buffer is empty.
	slow bool
}

// NewWriter returns a Writer to a destination that may block.
func NewWriter(to io.Writer) *Writer { return &Writer{to: to} }

// Write takes one line. It never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size+len(line) > maxBuffered {
		w.dropped++
		droppedLines.Inc()
		return len(line), nil
	}
	w.lines, w.size = append(w.lines, append([]byte(nil), line...)), w.size+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

// drain writes each line by itself, so that processes which share a pipe do not mix theirs.
func (w *Writer) drain() {
	for {
		line, dropped := w.next()
		if dropped > 0 {
			slog.Warn("dropped log lines, because standard error was not read", "lines", dropped)
		}
		if line == nil {
			return
		}
		if _, err := w.to.Write(line); err != nil {
			droppedLines.Inc()
		}
	}
}

// next returns the next line or, once there is none, how many were dropped.
func (w *Writer) next() (line []byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.lines) == 0 {
		close(w.drained)
		dropped, w.dropped, w.drained, w.slow = w.dropped, 0, nil, false
		return nil, dropped
	}
	line, w.lines[0] = w.lines[0], nil
	w.lines, w.size = w.lines[1:], w.size-len(line)
	return line, 0
}

// Flush waits until the buffer is empty, or for timeout at most.
func (w *Writer) Flush(timeout time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
		w.mu.Lock()
		defer w.mu.Unlock()
		w.slow = w.slow || w.drained == drained
	}
}

func (w *Writer) keepsUp() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.slow
}
