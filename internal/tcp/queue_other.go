//go:build !linux

package tcp

import (
	"syscall"
	"time"
)

// QueueDelay is known only on Linux.
func QueueDelay(syscall.RawConn) time.Duration { return 0 }

// SinceData is known only on Linux.
func SinceData(syscall.RawConn) time.Duration { return 0 }
