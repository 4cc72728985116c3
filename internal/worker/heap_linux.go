package worker

import (
	"runtime"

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
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // A kernel without them is only slower.
	runtime.GC()
}
