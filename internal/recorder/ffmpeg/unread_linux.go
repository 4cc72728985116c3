package ffmpeg

import (
	"os"

	"golang.org/x/sys/unix"
)

// Unread returns how many bytes wait in one of ffmpeg's input pipes.
func Unread(pipe *os.File) (size int) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { size, _ = unix.IoctlGetInt(int(fd), unix.TIOCINQ) }) // A closed pipe has none.
	}
	return size
}
