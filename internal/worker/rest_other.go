//go:build !linux

package worker

import "time"

func rest(d time.Duration) { time.Sleep(d) }

func reserveProcs(int) {}
