package memory

import (
	"testing"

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
