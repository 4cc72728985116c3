//go:build !linux

package actor

import "time"

// Rest is a polling goroutine's sleep.
func Rest(d time.Duration) { time.Sleep(d) }

// ReserveProcs does nothing, as a resting goroutine gives up its P here.
func ReserveProcs(int) {}
