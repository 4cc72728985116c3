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

// trackName differs for any two tracks of a meeting.
func trackName(track uint32, identity, source string) string {
	return fmt.Sprintf("%d-%s-%s", track, recording.PlainName(identity), source)
}

// trackFile names one of a track's files, which are counted from 0.
func trackFile(name string, number int) string {
	if number == 0 {
		return name + ".mkv"
	}
	return fmt.Sprintf("%s-%d.mkv", name, number+1)
}
