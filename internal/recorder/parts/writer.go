package parts

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room/recording"
)

const (
	// maxBacklog is how many bytes may wait in memory while the storage takes none. It is over ten minutes of a programme at 720p.
	maxBacklog = 256 << 20
	// slowAfter is how long the storage may take over one round before that is a problem.
	slowAfter    = 10 * time.Second
	retryAfter   = time.Second
	writesAtOnce = 16
)

// Writer stores one part, in rounds. Only Close waits for the storage.
type Writer struct {
	place Place
	// due asks for a round, and is closed for the last. done has the outcome of all.
	due  chan struct{}
	done chan error

	mu       sync.Mutex
	manifest manifest
	// pending is what the next round will write, by the file's name.
	pending map[string]*write
	backlog int
	// began is when the round under way did, or zero. failure is its first error.
	began   time.Time
	failure error
}

// write appends to a file, or if whole is set, makes one.
type write struct {
	offset      int64
	data        []byte
	whole, done bool
}

// Begin starts a part, at a time on the room's clock. Holder tells apart any that begin together. What is not stored when ctx ends is lost.
func Begin(ctx context.Context, place Place, at time.Time, holder uint64) *Writer {
	w := &Writer{place: place, due: make(chan struct{}, 1), done: make(chan error, 1), pending: map[string]*write{}}
	w.manifest = manifest{Name: fmt.Sprintf("%s-%08x", at.UTC().Format("20060102T150405.000Z"), uint32(holder)), Tracks: map[uint32]*file{}}
	go func() {
		var err error
		for range w.due {
			if err == nil {
				err = w.round(ctx)
			}
		}
		w.done <- err
	}()
	return w
}

// Hear notes a time at which the recorder had media. It fails once no more can be held, and the capture must then end.
func (w *Writer) Hear(at time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.manifest.Heard = w.manifest.Heard.with(span{at, at}, recording.ShortestHole); w.backlog > maxBacklog {
		return fmt.Errorf("over %d MiB were waiting for the storage", maxBacklog>>20)
	}
	return nil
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
	w.pending[w.place.path(segmentFile(m.Name, len(m.SegmentsMs)))] = &write{data: data, whole: true}
	m.SegmentsMs, m.Programme.Span = append(m.SegmentsMs, to.Sub(from).Round(time.Millisecond).Milliseconds()), m.Programme.Span.through(span{from, to})
	w.backlog += len(data)
	w.commit(to)
}

func (w *Writer) append(f *file, data []byte, captured span) {
	name := w.place.path(partsFolder, w.manifest.Name, f.Name)
	if next := w.pending[name]; next != nil {
		next.data = append(next.data, data...)
	} else {
		w.pending[name] = &write{offset: f.Size, data: data}
	}
	f.Size, f.Span, w.backlog = f.Size+int64(len(data)), f.Span.through(captured), w.backlog+len(data)
}

// commit asks for a round, once all that was captured up to a time has been added.
func (w *Writer) commit(until time.Time) {
	w.manifest.Until = until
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
	return "the recording cannot be stored, and waits in the recorder's memory: " + w.failure.Error()
}

// Close returns once all that was committed is stored. Nothing may be added after it is called.
func (w *Writer) Close() error {
	close(w.due)
	return <-w.done
}

// round stores what is pending. It repeats the very same writes until they succeed, since one that failed may yet land.
func (w *Writer) round(ctx context.Context) error {
	w.mu.Lock()
	writes, size, listed := w.pending, w.backlog, manifest{Name: w.manifest.Name, SegmentsMs: w.manifest.SegmentsMs}
	described, err := json.Marshal(w.manifest)
	w.pending, w.began = map[string]*write{}, time.Now()
	w.mu.Unlock()
	if err != nil {
		return err
	}
	for {
		err := w.store(ctx, writes, described, &listed)
		if w.note(err, size); err == nil {
			return nil
		}
		select {
		case <-time.After(retryAfter):
		case <-ctx.Done():
			return err
		}
	}
}

func (w *Writer) note(outcome error, size int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failure = cmp.Or(w.failure, outcome); outcome == nil {
		w.backlog, w.began, w.failure = w.backlog-size, time.Time{}, nil
	}
}

func (w *Writer) store(ctx context.Context, writes map[string]*write, described []byte, listed *manifest) error {
	var all errgroup.Group
	all.SetLimit(writesAtOnce)
	for name, next := range writes {
		all.Go(func() (err error) {
			switch {
			case next.done:
			case next.whole:
				err = w.place.Replace(ctx, name, next.data)
			default:
				err = w.place.Append(ctx, name, next.offset, next.data)
			}
			next.done = err == nil
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if err := w.place.Replace(ctx, w.place.path(partsFolder, listed.Name, manifestFile), described); err != nil || len(listed.SegmentsMs) == 0 {
		return err
	}
	return w.place.Update(ctx, w.place.path(playlistFile), listed.extend)
}
