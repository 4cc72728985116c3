package parts

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// plain returns the start of a text in the characters that are safe in every file system, bucket, URL and shell.
func plain(text string) string {
	const longest = 64
	text = strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '-' {
			return r
		}
		return '_'
	}, text)
	return strings.TrimLeft(text[:min(len(text), longest)], "-")
}

// roomFolder differs for any two rooms, so that an app can grant access by folder. No plain name has a dot.
func roomFolder(room string) string {
	if plain(room) == room {
		return room
	}
	sum := sha256.Sum256([]byte(room))
	return fmt.Sprintf("%s_.%x", plain(room), sum[:8])
}

// trackFile differs for any two tracks of a meeting.
func trackFile(track uint32, identity, source string) string {
	return fmt.Sprintf("%d-%s-%s.mkv", track, plain(identity), source)
}
