package recording

import (
	"strings"
	"unicode"
)

// A finished recording has its description in ResultFile. PlaylistFile is that of the format HLS.
const (
	ResultFile   = "recording.json"
	PlaylistFile = "index.m3u8"
)

// PlainName returns the start of a text in the characters that are safe in every file system, bucket, URL and shell.
func PlainName(text string) string {
	const longest = 64
	text = strings.Map(func(r rune) rune {
		if plain := unicode.IsLetter(r) || unicode.IsDigit(r) || r == '-'; plain && r <= unicode.MaxASCII {
			return r
		}
		return '_'
	}, text)
	return strings.TrimLeft(text[:min(len(text), longest)], "-")
}
