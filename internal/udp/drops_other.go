//go:build !linux

package udp

// QueueDrops returns 0, since this system refuses a send that finds its interface's queue full, and TakeDropped counts that.
func QueueDrops() float64 { return 0 }
