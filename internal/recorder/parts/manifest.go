// Package parts stores what recorders capture, and makes the finished files of it.
//
// Each time that a recorder takes a recording it begins a part, in a folder of its own, so no recorder can harm what another wrote.
// A part's manifest is written after the media that it describes. Whoever finishes the recording reads the manifests, and joins the parts.
package parts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// Place is where one recording is kept.
type Place struct {
	storage.Storage
	room, folder string
	// Spool keeps what a Writer cannot store.
	Spool Spool
}

// PlaceOf returns that of a room's recording.
func PlaceOf(s storage.Storage, room, id string) Place {
	return Place{Storage: s, room: room, folder: path.Join(roomFolder(room), recording.PlainName(id))}
}

// String returns where people can find the recording.
func (p Place) String() string { return p.Location(p.folder) }

func (p Place) path(names ...string) string { return path.Join(p.folder, path.Join(names...)) }

const partsFolder, lateFolder, manifestFile = "parts", "late", "part.json"

// manifest says what a part has stored. A later release must be able to finish it, so only add fields.
type manifest struct {
	// Name is that of the part's folder. Names sort in the order of the parts.
	Name string `json:"name"`
	// Room and Recording let the parts be finished without the room's log. Recording is what the recorder was last told.
	Room      string          `json:"room"`
	Recording json.RawMessage `json:"recording"`
	// Commits counts the batches that it describes.
	Commits int `json:"commits"`
	// Heard is when the recorder had media. All of it up to Until is stored.
	Heard spans     `json:"heard"`
	Until time.Time `json:"until"`
	// Tracks is for the format tracks. Programme is for the others.
	Tracks    map[run]*file `json:"tracks,omitempty"`
	Programme file          `json:"programme,omitzero"`
	// SegmentsMs has the length of each segment, for HLS.
	SegmentsMs []int64 `json:"segments_ms,omitempty"`
}

// header returns what one of the part's files must begin with, if anything.
func (m *manifest) header(name string) []byte {
	for _, track := range m.Tracks {
		if track.Name == name {
			return track.Header
		}
	}
	return nil
}

// run is a stretch of a track in one codec. Only a part's first run of a track can have the number 0, and only in the track's own codec.
type run struct {
	track  uint32
	number int
}

// MarshalText leaves the number 0 out. A recorder that knows no runs refuses any other, and so cannot finish such a part wrongly.
func (r run) MarshalText() ([]byte, error) {
	if r.number == 0 {
		return fmt.Append(nil, r.track), nil
	}
	return fmt.Appendf(nil, "%d-%d", r.track, r.number), nil
}

func (r *run) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text)+"-0", "%d-%d", &r.track, &r.number)
	return err
}

func (r run) compare(other run) int {
	return cmp.Or(cmp.Compare(r.track, other.track), cmp.Compare(r.number, other.number))
}

// file is a part's share of a finished file. It may have no bytes, if its track was missing all along.
type file struct {
	Name    string `json:"name"`
	Size    int64  `json:"size"`
	Span    span   `json:"span"`
	Missing spans  `json:"missing,omitempty"`
	// The rest is for a track. Its bytes begin with Header.
	Identity string `json:"identity,omitempty"`
	Source   string `json:"source,omitempty"`
	Header   []byte `json:"header,omitempty"`
	// Better is the codec that it was sent in, unless that is the track's own.
	Better string `json:"better,omitempty"`
	// Tail is the checksum of its frames from the last keyframe on.
	Tail uint32 `json:"tail,omitempty"`
	// Seams follow the frames from before the part began, which a new subscriber is sent from a keyframe on.
	Seams []seam `json:"seams,omitempty"`
	// skip is how many of its first bytes a finisher leaves out.
	skip int64
}

// seam is a place from which a share goes on seamlessly, if the share before has the same tail.
type seam struct {
	Tail uint32 `json:"tail"`
	// Offset counts from the header's end.
	Offset int64 `json:"offset"`
}

// repeats returns how many of a share's first bytes the finished file has by then.
func (f *file) repeats(before *file) int64 {
	size := int64(len(f.Header))
	if i := slices.IndexFunc(f.Seams, func(s seam) bool { return s.Tail == before.Tail }); i >= 0 && before.Size > 0 {
		size += f.Seams[i].Offset
	}
	return size
}

// miss adds a span that ends now, and may reach back over earlier ones. A short one is passed over.
func (f *file) miss(s span) {
	for n := len(f.Missing); n > 0 && s.From.Before(f.Missing[n-1].From); n-- {
		f.Missing = f.Missing[:n-1]
	}
	if s.length() > recording.ShortestHole {
		f.Missing = f.Missing.with(s, 0)
	}
}

type span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (s span) length() time.Duration { return s.To.Sub(s.From) }

// through returns a span that reaches to the end of a later one.
func (s span) through(later span) span {
	if s.From.IsZero() {
		return later
	}
	return span{s.From, later.To}
}

func (s span) shown() *adminpb.Span {
	return &adminpb.Span{From: timestamppb.New(s.From.Truncate(time.Millisecond)), To: timestamppb.New(s.To.Truncate(time.Millisecond))}
}

// spans are in order.
type spans []span

// with adds a span that begins no earlier than the last. They become one unless more than a gap lies between them.
func (all spans) with(next span, gap time.Duration) spans {
	n := len(all)
	if n == 0 || next.From.Sub(all[n-1].To) > gap {
		return append(all, next)
	}
	if next.To.After(all[n-1].To) {
		all[n-1].To = next.To
	}
	return all
}

func (all spans) shown() (shown []*adminpb.Span) {
	for _, s := range all {
		shown = append(shown, s.shown())
	}
	return shown
}

// holes returns the stretches of a stopped recording that no part has, and those that the room's owner has listed.
func holes(stopped *adminpb.Recording, parts []manifest) (merged spans) {
	var found spans
	covered, shortest := stopped.Started.AsTime(), recording.ShortestHole
	for _, part := range parts {
		for _, heard := range part.Heard {
			if !heard.From.Before(part.Until) {
				break
			}
			if hole := (span{covered, heard.From}); hole.length() > shortest {
				found = append(found, hole)
			}
			covered, shortest = heard.To, 0
			if covered.After(part.Until) {
				covered = part.Until
			}
		}
	}
	if hole := (span{covered, stopped.Stopped.AsTime()}); hole.length() > recording.ShortestHole {
		found = append(found, hole)
	}
	for _, listed := range stopped.Holes {
		found = append(found, span{listed.From.AsTime(), cmp.Or(listed.To, stopped.Stopped).AsTime()})
	}
	slices.SortFunc(found, func(a, b span) int { return a.From.Compare(b.From) })
	for _, hole := range found {
		merged = merged.with(hole, 0)
	}
	return merged
}
