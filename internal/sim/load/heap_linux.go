package load

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the next bytes of heap. Each packet
// visits a different client's scattered state, so misses in the TLB are a large
// part of its cost. The advice stays with the addresses, which Go reuses.
func preferHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // It is only advice.
	runtime.GC()
}
