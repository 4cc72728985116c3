//go:build amd64 || arm64

package prefetch

import "unsafe"

// span is in assembly because Go has no way to say it. A plain load would hold
// up the instructions behind it.
//
//go:noescape
func span(start unsafe.Pointer, size uintptr)
