package prefetch

import (
	"bytes"
	"io"
	"testing"
)

// The packet path calls these for every packet, on whatever a member happens to hold.
func TestTakesAnythingWithoutAllocating(t *testing.T) {
	var (
		buffer           = new(bytes.Buffer)
		pointer, byValue = io.Reader(buffer), io.Reader(struct{ io.Reader }{})
		unset            io.Reader
		nothing          *bytes.Buffer
	)
	allocations := testing.AllocsPerRun(10, func() {
		var local [100]int
		Value(&local)
		Value(nothing)
		Value(&struct{}{})
		Slice(local[:])
		Slice([]int(nil))
		Dynamic(pointer)
		Dynamic(byValue)
		Dynamic(unset)
		Dynamic(nothing)
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
