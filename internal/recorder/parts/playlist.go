package parts

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// The playlist is the one file that a recording's recorders all write, so that its viewers keep one URL.
// Each part's lines follow a comment with its name. RFC 8216 has the rest, and lets it grow only at its end (section 6.2.1).
const (
	playlistHead = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-INDEPENDENT-SEGMENTS\n"
	playlistEnd  = "#EXT-X-ENDLIST\n"
	partMark     = "# part "
)

const wholePlaylistFile = "recording.m3u8"

func segmentFile(part string, number int) string {
	return path.Join("segments", part, fmt.Sprintf("%06d.ts", number))
}

func (m *manifest) appendTo(playlist []byte) []byte {
	follows := len(playlist) > len(playlistHead)
	playlist = fmt.Appendln(playlist, partMark+m.Name)
	if follows {
		playlist = append(playlist, "#EXT-X-DISCONTINUITY\n"...)
	}
	for i, ms := range m.SegmentsMs {
		playlist = fmt.Appendf(playlist, "#EXTINF:%.3f,\n%s\n", float64(ms)/1000, segmentFile(m.Name, i))
	}
	return playlist
}

// extend returns a live playlist with all of the part's segments, or nil if it has more, is finished, or has been taken over by a later part.
func (m *manifest) extend(playlist []byte) []byte {
	switch last, own := bytes.LastIndex(playlist, []byte(partMark)), []byte(partMark+m.Name+"\n"); {
	case bytes.HasSuffix(playlist, []byte(playlistEnd)), m.listedIn(playlist) > len(m.SegmentsMs):
		return nil
	case last < 0:
		return m.appendTo([]byte(playlistHead))
	case bytes.HasPrefix(playlist[last:], own):
		return m.appendTo(slices.Clip(playlist[:last]))
	case bytes.Compare(playlist[last:], own) > 0:
		return nil
	}
	return m.appendTo(playlist)
}

func wholePlaylist(parts []manifest) []byte {
	playlist := []byte(playlistHead)
	for _, part := range parts {
		if len(part.SegmentsMs) > 0 {
			playlist = part.appendTo(playlist)
		}
	}
	return append(playlist, playlistEnd...)
}

// listedIn returns how many of the part's segments a playlist has.
func (m *manifest) listedIn(playlist []byte) int {
	return bytes.Count(playlist, []byte(path.Dir(segmentFile(m.Name, 0))+"/"))
}

// unlistedIn returns the time of the part's segments that a playlist lacks, and whether there are any.
func (m *manifest) unlistedIn(playlist []byte) (span, bool) {
	listed, unlisted := m.listedIn(playlist), m.Programme.Span
	if listed >= len(m.SegmentsMs) {
		return span{}, false
	}
	for _, ms := range m.SegmentsMs[:listed] {
		unlisted.From = unlisted.From.Add(time.Duration(ms) * time.Millisecond)
	}
	return unlisted, true
}

// ended returns a live playlist with what can still be added to it, and its end. It returns nil for one that has ended.
func (f *finisher) ended(playlist []byte) []byte {
	if bytes.HasSuffix(playlist, []byte(playlistEnd)) {
		return nil
	}
	for _, part := range f.parts {
		if longer := part.extend(playlist); longer != nil && len(part.SegmentsMs) > 0 {
			playlist = longer
		}
	}
	return append(playlist, playlistEnd...)
}

// endPlaylist describes the live playlist. If a part has stored segments that came too late for that, a second one with all of them goes first.
func (f *finisher) endPlaylist(ctx context.Context) ([]*adminpb.RecordedFile, error) {
	if err := f.Update(ctx, f.path(recording.PlaylistFile), f.ended); err != nil {
		return nil, err
	}
	playlist, err := f.Read(ctx, f.path(recording.PlaylistFile))
	if err != nil {
		return nil, err
	}
	_, live, _ := f.programme(recording.PlaylistFile)
	live.Size = uint64(len(playlist))
	var unlisted spans
	for _, part := range f.parts {
		if hole, found := part.unlistedIn(playlist); found {
			unlisted = append(unlisted, hole)
		}
	}
	if len(unlisted) == 0 {
		return []*adminpb.RecordedFile{live}, nil
	}
	live.Holes = append(live.Holes, unlisted.shown()...)
	slices.SortFunc(live.Holes, func(a, b *adminpb.Span) int { return a.From.AsTime().Compare(b.From.AsTime()) })
	_, whole, _ := f.programme(wholePlaylistFile)
	whole.Size, err = f.ensure(ctx, whole.Name, func() error {
		content := wholePlaylist(f.parts)
		return f.Create(ctx, f.path(whole.Name), bytes.NewReader(content), int64(len(content)))
	})
	return []*adminpb.RecordedFile{whole, live}, err
}
