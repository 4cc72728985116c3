package parts

import (
	"bytes"
	"fmt"
	"path"
)

// The playlist is the one file that a recording's recorders all write, so that its viewers keep one URL.
// Each part's lines follow a comment with its name. RFC 8216 has the rest.
const (
	playlistHead = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-INDEPENDENT-SEGMENTS\n"
	playlistEnd  = "#EXT-X-ENDLIST\n"
	partMark     = "# part "
)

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

// extend returns a live playlist with all of the part's segments, or nil if a later part has taken it over or it is finished.
func (m *manifest) extend(playlist []byte) []byte {
	switch last, own := bytes.LastIndex(playlist, []byte(partMark)), []byte(partMark+m.Name+"\n"); {
	case bytes.HasSuffix(playlist, []byte(playlistEnd)):
		return nil
	case last < 0:
		return m.appendTo([]byte(playlistHead))
	case bytes.HasPrefix(playlist[last:], own):
		return m.appendTo(playlist[:last])
	case bytes.Compare(playlist[last:], own) > 0:
		return nil
	}
	return m.appendTo(playlist)
}

func finishedPlaylist(parts []manifest) []byte {
	playlist := []byte(playlistHead)
	for _, part := range parts {
		if len(part.SegmentsMs) > 0 {
			playlist = part.appendTo(playlist)
		}
	}
	return append(playlist, playlistEnd...)
}
