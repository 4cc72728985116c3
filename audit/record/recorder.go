package record

import (
	"fmt"
	"sync"
	"time"
)

// Recorder lets many goroutines add to a record.
type Recorder struct {
	start  time.Time
	mu     sync.Mutex
	record Record
}

// NewRecorder starts the clock.
func NewRecorder() *Recorder {
	now := time.Now()
	return &Recorder{start: now, record: Record{Began: now.Round(0)}}
}

// Now reads the clock.
func (r *Recorder) Now() Time { return time.Since(r.start) }

// At converts a time to the record's clock.
func (r *Recorder) At(t time.Time) Time { return t.Sub(r.start) }

// Update runs change with the record to itself.
func (r *Recorder) Update(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// Incident notes something that went wrong between from and now.
func (r *Recorder) Incident(from Time, late bool, format string, args ...any) {
	incident := Incident{Span{from, r.Now()}, fmt.Sprintf(format, args...), late}
	r.Update(func(r *Record) { r.Incidents = append(r.Incidents, incident) })
}

// Due notes a lag if something that the clients should have done at that time runs only now.
func (r *Recorder) Due(at Time) {
	if lag := (Span{at, r.Now()}); lag.Length() > 15*time.Millisecond {
		r.Update(func(r *Record) { r.Lags = append(r.Lags, lag) })
	}
}

// Finish returns the record. Nothing may add to it afterwards.
func (r *Recorder) Finish() *Record { return &r.record }
