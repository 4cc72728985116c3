package parts

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// maxBacklog is how many bytes may wait in memory while the storage takes none. It is over ten minutes of a programme at 720p.
	maxBacklog = 256 << 20
	// slowAfter is how long the storage may take over one round before that is a problem.
	slowAfter  = 10 * time.Second
	retryAfter = time.Second
)

// Writer stores one part, in rounds. Only Close waits for the storage.
type Writer struct {
	place Place
	// due asks for a round, and is closed for the last. done has the outcome of all.
	due  chan struct{}
	done chan error

	mu        sync.Mutex
	manifest  manifest
	recording *adminpb.Recording
	// pending is the next batch's writes, and queue has the batches that are not stored yet.
	pending map[string]write
	queue   []batch
	backlog int
	// began is when the round under way did, or zero. failure is its first error.
	began   time.Time
	failure error
	// invalid is why the manifest could not be encoded.
	invalid error
}

// Begin starts a part, at a time on the room's clock. Holder tells apart any that begin together. What is not stored when ctx ends stays in the spool.
func Begin(ctx context.Context, place Place, at time.Time, holder uint64) *Writer {
	w := &Writer{place: place, due: make(chan struct{}, 1), done: make(chan error, 1), pending: map[string]write{}}
	w.manifest = manifest{Name: fmt.Sprintf("%s-%08x", at.UTC().Format("20060102T150405.000Z"), uint32(holder)), Room: place.room, Tracks: map[run]*file{}}
	go func() {
		stopSpooling := place.Spool.follow(w.manifest.Name, w.waiting)
		var err error
		for range w.due {
			if err == nil {
				err = w.store(ctx)
			}
		}
		stopSpooling()
		w.done <- err
	}()
	return w
}

// Describe takes the owner's latest word on the recording. The first must come before anything is added.
func (w *Writer) Describe(r *adminpb.Recording) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recording = r
}

// Hear notes a time at which the recorder had media. It fails once no more can be held, and the capture must then end.
func (w *Writer) Hear(at time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.Heard = w.manifest.Heard.with(span{at, at}, recording.ShortestHole)
	if w.backlog > maxBacklog {
		return fmt.Errorf("over %d MiB were waiting for the storage", maxBacklog>>20)
	}
	return w.invalid
}

// Miss notes that the programme has lacked one of its tracks.
func (w *Writer) Miss(from, to time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.Programme.miss(span{from, to})
}

// AppendProgramme adds a segment to the programme's one file.
func (w *Writer) AppendProgramme(data []byte, from, to time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.Programme.Name = "programme.ts"
	w.append(&w.manifest.Programme, data, span{from, to})
	w.commit(to)
}

// AddSegment adds a segment as a file of its own, and lists it in the playlist.
func (w *Writer) AddSegment(data []byte, from, to time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	m := &w.manifest
	w.pending[w.place.path(segmentFile(m.Name, len(m.SegmentsMs)))] = write{Data: data, Whole: true}
	m.SegmentsMs, m.Programme.Span = append(m.SegmentsMs, to.Sub(from).Round(time.Millisecond).Milliseconds()), m.Programme.Span.through(span{from, to})
	w.backlog += len(data)
	w.commit(to)
}

func (w *Writer) append(f *file, data []byte, captured span) {
	name := w.place.path(partsFolder, w.manifest.Name, f.Name)
	earlier := w.pending[name].Data
	w.pending[name] = write{Offset: f.Size - int64(len(earlier)), Data: append(earlier, data...)}
	f.Size, f.Span, w.backlog = f.Size+int64(len(data)), f.Span.through(captured), w.backlog+len(data)
}

// commit asks for a round, once all that was captured up to a time has been added.
func (w *Writer) commit(until time.Time) {
	w.manifest.Until, w.manifest.Recording = until, admin.JSON(w.recording)
	w.manifest.Commits++
	described, err := json.Marshal(w.manifest)
	if err != nil {
		w.invalid = err
		return
	}
	w.queue, w.pending = append(w.queue, batch{w.place.folder, w.manifest.Commits, w.pending, described}), map[string]write{}
	actor.Signal(w.due)
}

// Problem says what keeps the part from being stored, if anything does. It says the same for as long as that lasts.
func (w *Writer) Problem() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failure == nil && !w.began.IsZero() && time.Since(w.began) > slowAfter {
		w.failure = fmt.Errorf("%s has not answered for %v", w.place, slowAfter)
	}
	if w.failure == nil {
		return ""
	}
	return recording.ProblemUnstored + ": " + w.failure.Error()
}

// Close returns once all that was committed is stored. Nothing may be added after it is called.
func (w *Writer) Close() error {
	close(w.due)
	return <-w.done
}

// store takes rounds until no batch is left.
func (w *Writer) store(ctx context.Context) error {
	for queue := w.beginRound(); len(queue) > 0; queue = w.beginRound() {
		r := newRound(queue, roundSize)
		stopPulse := w.Pulse(ctx)
		err := persist(ctx, func() error { return w.note(r, r.try(ctx, w.place)) })
		stopPulse()
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) beginRound() []batch {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) > 0 {
		w.began = time.Now()
	}
	return w.queue
}

func (w *Writer) note(r *round, outcome error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = cmp.Or(w.failure, outcome)
	if outcome == nil {
		w.queue, w.backlog, w.began, w.failure = slices.Clone(w.queue[r.batches:]), w.backlog-r.size, time.Time{}, nil
	}
	return outcome
}

// waiting returns the batches that are not stored yet, and whether they are overdue.
func (w *Writer) waiting() (queue []batch, overdue bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.queue, !w.began.IsZero() && time.Since(w.began) >= retryAfter
}
