//go:build !linux

package tcp

import (
	"syscall"
	"time"
)

// QueueDelay is known only on Linux.
func QueueDelay(syscall.RawConn) time.Duration { return 0 }
