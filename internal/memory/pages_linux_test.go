package memory

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestHeapIsNoLargerThanLinuxWillMap(t *testing.T) {
	if size := mappable(64 << 20); size != 64<<20 {
		t.Errorf("a small heap became %d bytes", size)
	}
	space, err := unix.Mmap(-1, 0, mappable(1<<50), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	_ = unix.Munmap(space)
}

func TestHeapFitsALimitOnAddressSpace(t *testing.T) {
	var usual unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_DATA, &usual); err != nil {
		t.Fatal(err)
	}
	const limit = 2 << 30
	_, data := usage(t)
	if err := unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: uint64(data + limit), Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Setrlimit(unix.RLIMIT_DATA, &usual) }()
	if size := mappable(4 << 30); size > limit/2 {
		t.Errorf("under a limit of %d bytes the heap takes %d", limit, size)
	}
}

func TestTheReserveLiesWithinTheMemoryLimit(t *testing.T) {
	heap := PreferHugePages(256 << 20)
	before, _ := usage(t)
	const margin = 8 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(read("/memory/classes/total:bytes")-read("/memory/classes/heap/released:bytes")) + margin))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	heap.Tend(ctx, nil)
	if after, _ := usage(t); after-before > 3*margin {
		t.Errorf("with %d bytes left under the limit, the process grew by %d", margin, after-before)
	}
}

func TestTheReserveGrowsWithWhatIsExpectedUpToABound(t *testing.T) {
	heap := Heap{Expected: new(atomic.Int64)}
	for expected, want := range map[int64]uintptr{0: 64 << 20, 100 << 20: 164 << 20, 1 << 40: 512 << 20} {
		heap.Expected.Store(expected)
		if heap.reserve() != want {
			t.Errorf("for %d bytes of video the reserve is %d", expected, heap.reserve())
		}
	}
}

// usage returns the process's bytes in memory, and those that count as its data.
func usage(t *testing.T) (resident, data int) {
	var other int
	statm, err := os.ReadFile("/proc/self/statm")
	if _, failure := fmt.Sscan(string(statm), &other, &resident, &other, &other, &other, &data); err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	return resident * os.Getpagesize(), data * os.Getpagesize()
}
