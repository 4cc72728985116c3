package parts

import (
	"crypto/sha256"
	"fmt"

	"github.com/lanternwork/lantern/internal/room/recording"
)

// roomFolder differs for any two rooms, so that an app can grant access by folder. No plain name has a dot.
func roomFolder(room string) string {
	if recording.PlainName(room) == room {
		return room
	}
	sum := sha256.Sum256([]byte(room))
	return fmt.Sprintf("%s_.%x", recording.PlainName(room), sum[:8])
}

// trackFile differs for any two tracks of a meeting.
func trackFile(track uint32, identity, source string) string {
	return fmt.Sprintf("%d-%s-%s.mkv", track, recording.PlainName(identity), source)
}
