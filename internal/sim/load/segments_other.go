//go:build !linux

package load

import "net"

// segmentsOf is 0, since only Linux counts a connection's segments.
func segmentsOf(*net.TCPConn) uint64 { return 0 }
