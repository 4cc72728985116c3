//go:build !linux

package main

import "runtime"

// Elsewhere the cores only limit how much runs at once.
func usableCores() (cores []int, pins bool, err error) {
	return make([]int, runtime.NumCPU()), false, nil
}
