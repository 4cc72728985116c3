package load

import (
	"net"

	"golang.org/x/sys/unix"
)

// segmentsOf is 0 for a connection that is closed.
func segmentsOf(conn *net.TCPConn) (segments uint64) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				segments = uint64(info.Segs_in) + uint64(info.Segs_out)
			}
		})
	}
	return segments
}
