package parts

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/recorder/capture"
	"github.com/lanternwork/lantern/internal/recorder/matroska"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// flushEvery bounds what a crash of the recorder loses. In a bucket each track costs a request that often.
const flushEvery = 2 * time.Second

// maxSeams bounds what a track adds to its manifest.
const maxSeams = 128

// A track may have spareRuns, and one more for each runEvery. Our clients change their codec at most three times in 20 s.
const spareRuns, runEvery = 6, 5 * time.Second

// Tracks is a capture.Sink that gives each run of a track a file in a part.
type Tracks struct {
	w *Writer
	// origin is time 0 of every file, and began is when the part did.
	origin, began  time.Time
	heard, flushed time.Time
	open           map[uint32]*openTrack
	// runs has the number of each track's newest, and refused since when a track has come in a codec that has none.
	runs    map[uint32]int
	refused map[uint32]time.Time
}

type openTrack struct {
	capture.Track
	*matroska.Writer
	codec  signalpb.Codec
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
	return &Tracks{w: w, origin: origin, began: began, flushed: began, open: map[uint32]*openTrack{}, runs: map[uint32]int{}, refused: map[uint32]time.Time{}}
}

// Frame implements capture.Sink.
func (t *Tracks) Frame(track capture.Track, f *client.Frame) {
	open := t.open[track.Id]
	if open == nil || f.Video && f.Codec != open.codec {
		open = t.begin(track, f)
	}
	if open == nil {
		return
	}
	delete(t.refused, track.Id)
	open.caughtUp = open.caughtUp || !f.Captured.Before(t.began)
	open.write(f, f.Captured.Sub(t.origin))
}

// begin opens a run with a frame, in place of any that the track has. It returns nil if none can begin there.
func (t *Tracks) begin(track capture.Track, f *client.Frame) *openTrack {
	before := t.open[track.Id]
	tooMany := t.runs[track.Id] >= spareRuns+int(max(t.heard.Sub(t.began), 0)/runEvery)
	if f.Video && !f.Keyframe || tooMany {
		if before != nil {
			t.refused[track.Id] = cmp.Or(t.refused[track.Id], f.Captured)
		}
		return nil
	}
	t.w.mu.Lock()
	defer t.w.mu.Unlock()
	if before != nil {
		t.store(before)
	}
	var better string
	if f.Video && f.Codec != track.Codec {
		better = enum.Word(f.Codec)
	}
	if t.fileOf(track).Better != better {
		t.runs[track.Id]++
		t.fileOf(track).Better = better
	}
	// A still screen's last frames may be from long before the part, and must follow those of the part before.
	earliest := max(t.began.Sub(t.origin), 0)
	first := t.origin.Add(max(f.Captured.Sub(t.origin), earliest))
	t.open[track.Id] = &openTrack{Track: track, Writer: matroska.NewWriter(earliest), codec: f.Codec, header: matroska.Header(track.Track, f, t.origin), first: first}
	return t.open[track.Id]
}

// Tick implements capture.Sink.
func (t *Tracks) Tick(state capture.State) error {
	t.w.mu.Lock()
	defer t.w.mu.Unlock()
	for _, missing := range []map[uint32]time.Time{state.Missing, t.refused} {
		for id, since := range missing {
			if track, published := state.Tracks[id]; published {
				t.fileOf(track).miss(span{since, state.Heard})
			}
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
		t.store(open)
		if _, found := published[id]; !found {
			delete(t.open, id)
		}
	}
	t.flushed = t.heard
	t.w.commit(t.heard)
}

// store adds a track's frames so far to the next commit.
func (t *Tracks) store(open *openTrack) {
	clusters, last := open.Flush()
	if len(clusters) == 0 {
		return
	}
	f := t.fileOf(open.Track)
	if f.Size == 0 {
		f.Header, clusters = open.header, slices.Concat(open.header, clusters)
	}
	f.Tail, f.Seams = open.tail, open.seams
	t.w.append(f, clusters, span{open.first, t.origin.Add(last)})
}

// fileOf returns that of a track's newest run.
func (t *Tracks) fileOf(track capture.Track) *file {
	r := run{track.Id, t.runs[track.Id]}
	f := t.w.manifest.Tracks[r]
	if f == nil {
		source := enum.Word(track.Source)
		f = &file{Name: trackFile(trackName(track.Id, track.Identity, source), r.number), Identity: track.Identity, Source: source}
		t.w.manifest.Tracks[r] = f
	}
	return f
}
