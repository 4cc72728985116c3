package actor

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Rest is a polling goroutine's sleep. It does not tell Go's scheduler, which would wake
// two or three other threads each time and round the sleep to whole milliseconds. The
// goroutine keeps its P meanwhile, so ReserveProcs must have made up for that.
// The signal with which the garbage collector preempts it only ends the sleep early.
func Rest(d time.Duration) {
	// A goroutine that keeps its P for 10 ms is preempted, and that wakes other threads, as Gosched does.
	goyield()
	if d > 0 {
		span := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0) //nolint:gosec // The call's argument.
	}
}

// goyield is Gosched on the same P. The runtime keeps it for packages that link to it (go.dev/issue/67401).
//
//go:linkname goyield runtime.goyield
func goyield()

// ReserveProcs adds the Ps that resting goroutines keep from the others.
func ReserveProcs(count int) { runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count) }
