//go:build !linux

package main

import (
	"errors"
	"runtime"
)

// Elsewhere the cores only limit how much runs at once.
func usableCores() (cores []int, pins bool, err error) {
	return make([]int, runtime.NumCPU()), false, nil
}

func makeNoise([]int) error { return errors.New("noise needs Linux") }
