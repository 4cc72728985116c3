package worker

import (
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugeHeap is address space, not memory: none of it is touched here.
const hugeHeap = 2 << 30

// preferHugePages has the heap grow into huge pages where Linux gives them only
// on request. Each packet touches state scattered over the heap, so they save
// misses in the TLB. They also shorten a kill: the kernel frees a process's pages
// before it closes its sockets, and only then does the store hear of it.
//
// The runtime has no setting for this, but it reuses freed address space first,
// and the advice stays with the addresses.
func preferHugePages() {
	// Unlike make, a Builder never zeroes. make does, all of it, if its first page was in use before.
	var space strings.Builder
	space.Grow(hugeHeap)
	space.WriteByte(0)
	heap := unsafe.Slice(unsafe.StringData(space.String()), hugeHeap) //nolint:gosec // Within the Builder's capacity, and never read.
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE)                        // A kernel without them is only slower.
	runtime.GC()
}
