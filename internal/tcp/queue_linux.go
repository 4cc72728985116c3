package tcp

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// QueueDelay returns how much longer a connection's round trip now is than its shortest. The
// kernel times that, so a busy process at either end adds nothing. It is 0 if unknown.
func QueueDelay(socket syscall.RawConn) (delay time.Duration) {
	_ = socket.Control(func(fd uintptr) { // It fails once the connection is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > info.Min_rtt {
			delay = time.Duration(info.Rtt-info.Min_rtt) * time.Microsecond
		}
	})
	return delay
}

// SinceData returns how long ago the last data reached the kernel, however late the process has read it. It is 0 if unknown.
func SinceData(socket syscall.RawConn) (since time.Duration) {
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			since = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return since
}
