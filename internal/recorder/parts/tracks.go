package parts

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/recorder/capture"
	"github.com/lanternwork/lantern/internal/recorder/matroska"
)

// flushEvery bounds what a crash of the recorder loses. In a bucket each track costs a request that often.
const flushEvery = 2 * time.Second

// maxSeams bounds what a track adds to its manifest.
const maxSeams = 128

// Tracks is a capture.Sink that gives each track a file in a part.
type Tracks struct {
	w *Writer
	// origin is time 0 of every file, and began is when the part did.
	origin, began  time.Time
	heard, flushed time.Time
	open           map[uint32]*openTrack
}

type openTrack struct {
	capture.Track
	*matroska.Writer
	header []byte
	first  time.Time
	// caughtUp says that a frame has come which is not from before the part began.
	caughtUp bool
	// These two are as in file.
	tail  uint32
	seams []seam
}

func (o *openTrack) write(f *client.Frame, at time.Duration) {
	o.Write(f, at)
	if f.Keyframe || !f.Video {
		o.tail = 0
	}
	o.tail = crc32.Update(o.tail, crc32.IEEETable, f.Data)
	if !o.caughtUp && len(o.seams) < maxSeams {
		o.seams = append(o.seams, seam{o.tail, o.Cut()})
	}
}

// NewTracks returns the sink of a part that begins at some time after the recording's origin.
func NewTracks(w *Writer, origin, began time.Time) *Tracks {
	return &Tracks{w: w, origin: origin, began: began, flushed: began, open: map[uint32]*openTrack{}}
}

// Frame implements capture.Sink.
func (t *Tracks) Frame(track capture.Track, f *client.Frame) {
	open, at := t.open[track.Id], f.Captured.Sub(t.origin)
	if open == nil {
		if f.Video && !f.Keyframe {
			return
		}
		// A still screen's last frames may be from long before the part, and must follow those of the part before.
		earliest := max(t.began.Sub(t.origin), 0)
		open = &openTrack{Track: track, Writer: matroska.NewWriter(earliest), header: matroska.Header(track.Track, f, t.origin), first: t.origin.Add(max(at, earliest))}
		t.open[track.Id] = open
	}
	open.caughtUp = open.caughtUp || !f.Captured.Before(t.began)
	open.write(f, at)
}

// Tick implements capture.Sink.
func (t *Tracks) Tick(state capture.State) error {
	t.w.mu.Lock()
	defer t.w.mu.Unlock()
	for id, since := range state.Missing {
		if track, published := state.Tracks[id]; published {
			t.fileOf(track).miss(span{since, state.Heard})
		}
	}
	t.heard = state.Heard
	if t.heard.Sub(t.flushed) >= flushEvery {
		t.flush(state.Tracks)
	}
	return nil
}

// Flowing reports whether media has begun to arrive.
func (t *Tracks) Flowing() bool { return !t.heard.IsZero() }

// Close hands the last frames to the part's writer.
func (t *Tracks) Close() error {
	t.w.mu.Lock()
	defer t.w.mu.Unlock()
	if t.Flowing() {
		t.flush(nil)
	}
	return nil
}

// flush commits all frames so far, and forgets the tracks that are no longer published.
func (t *Tracks) flush(published map[uint32]capture.Track) {
	for id, open := range t.open {
		if clusters, last := open.Flush(); len(clusters) > 0 {
			f := t.fileOf(open.Track)
			if f.Size == 0 {
				f.Header, clusters = open.header, slices.Concat(open.header, clusters)
			}
			f.Tail, f.Seams = open.tail, open.seams
			t.w.append(f, clusters, span{open.first, t.origin.Add(last)})
		}
		if _, found := published[id]; !found {
			delete(t.open, id)
		}
	}
	t.flushed = t.heard
	t.w.commit(t.heard)
}

func (t *Tracks) fileOf(track capture.Track) *file {
	f := t.w.manifest.Tracks[track.Id]
	if f == nil {
		source := enum.Word(track.Source)
		f = &file{Name: trackFile(track.Id, track.Identity, source), Identity: track.Identity, Source: source}
		t.w.manifest.Tracks[track.Id] = f
	}
	return f
}
