package prefetch

import "unsafe"

// span reads a byte of each cache line. Not being inlined keeps the reads.
//
//go:noinline
//go:norace
func span(start unsafe.Pointer, size uintptr) (sum byte) {
	if start == nil || size == 0 {
		return 0
	}
	for offset := uintptr(0); offset < size; offset += 64 {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	return sum + *(*byte)(unsafe.Add(start, size-1))
}
