//go:build !linux

package plane

import "time"

func rest(d time.Duration) { time.Sleep(d) }

func reserveProcs(int) {}
