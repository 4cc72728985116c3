package plane

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rest sleeps without telling Go's scheduler, which would wake two or three
// other threads each time and round the sleep to whole milliseconds. The loop
// keeps its P meanwhile. The signal with which the runtime preempts it, for the
// garbage collector too, only ends the sleep early.
func rest(d time.Duration) {
	if d > 0 {
		span := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0) //nolint:gosec // The call's argument.
	}
}

// reserveProcs adds the Ps that resting loops keep from the other goroutines.
func reserveProcs(loops int) { runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + loops) }
