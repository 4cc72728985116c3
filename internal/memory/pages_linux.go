package memory

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks for huge pages under the next size bytes of heap, where
// Linux gives them only on request. A process that touches another client's state
// for each packet then misses the TLB far less. No memory is touched here.
//
// The runtime has no setting for this, but it reuses freed address space first,
// lowest first, and the advice stays with the addresses.
func PreferHugePages(size int) Heap {
	size = mappable(size)
	// Unlike make, a Builder never zeroes. make does, all of it, if its first page was in use before.
	var space strings.Builder
	space.Grow(size)
	space.WriteByte(0)
	h := Heap{start: uintptr(unsafe.Pointer(unsafe.StringData(space.String()))), size: uintptr(size)} //nolint:gosec // Never made a pointer again.
	h.advise(0, h.size, unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return h
}

// mappable keeps a size to half of what Linux will map. It refuses more than the machine's memory
// or a ulimit, touched or not, and the runtime then ends the process.
func mappable(size int) int {
	for ; size > hugePage; size /= 2 {
		if space, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE); err == nil {
			_ = unix.Munmap(space)
			return size
		}
	}
	return hugePage
}

// fill backs one huge page with memory, and leaves its contents as they are.
func (h Heap) fill(at uintptr) { h.advise(at, hugePage, unix.MADV_POPULATE_WRITE) }

// advise ignores failure: a kernel that does not know the advice is only slower.
func (h Heap) advise(from, length uintptr, advice int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.start+from, length, uintptr(advice))
}
