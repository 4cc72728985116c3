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

// Widen lets most of a picture enter a pipe at once, so that its two ends wake each other less often.
// An unprivileged user's pipes share 64 MiB, so it is for one pipe of a recording, and not for each tile's.
func Widen(pipe *os.File) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, 1<<20) }) // A narrow one works too.
	}
}
