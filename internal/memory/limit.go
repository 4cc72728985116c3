package memory

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Limit returns the bytes that the process may use: the Go runtime's limit, or the machine's memory if that is less.
func Limit() int64 {
	limit := debug.SetMemoryLimit(-1)
	if machine, err := memlimit.FromSystem(); err == nil {
		limit = min(limit, int64(machine))
	}
	return limit
}

// Live returns the bytes of heap that the last collection found in use.
func Live() int64 { return int64(read("/gc/heap/live:bytes")) }
