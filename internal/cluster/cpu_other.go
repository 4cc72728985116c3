//go:build !linux

package cluster

import (
	"errors"
	"time"
)

func usableCores() ([]int, error) {
	return nil, errors.New("only Linux can confine a process to some cores")
}

func onCores(_ []int, start func() error) error { return start() }

func cpuTime(pid int) (time.Duration, error) {
	usage, err := UsageOf(pid)
	return usage.CPU, err
}
