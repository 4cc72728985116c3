package hugepage

import (
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Prefer asks for huge pages under the next size bytes of heap. That is address
// space, not memory: none of it is touched here.
//
// The runtime has no setting for this, but it reuses freed address space first,
// and the advice stays with the addresses.
func Prefer(size int) {
	// Unlike make, a Builder never zeroes. make does, all of it, if its first page was in use before.
	var space strings.Builder
	space.Grow(size)
	space.WriteByte(0)
	heap := unsafe.Slice(unsafe.StringData(space.String()), size) //nolint:gosec // Within the Builder's capacity, and never read.
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE)                    // A kernel without them is only slower.
	runtime.GC()
}
