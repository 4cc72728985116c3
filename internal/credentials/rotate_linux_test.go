package credentials

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A crash must find the new credentials whole, or gone. With half of them no step would work.
func TestUseTakesTheNewCredentialsAwayInOneStep(t *testing.T) {
	dir := newCluster(t)
	must(t, Add(dir, everything))
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	must(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, filepath.Join(dir, nextDir), unix.IN_MOVE_SELF|unix.IN_DELETE)
	must(t, err)
	must(t, Use(dir))
	first := make([]byte, 4096)
	_, err = unix.Read(events, first)
	must(t, err)
	if mask := binary.NativeEndian.Uint32(first[4:]); mask&unix.IN_MOVE_SELF == 0 {
		t.Error("they were deleted in place")
	}
}
