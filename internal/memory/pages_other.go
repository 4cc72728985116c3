//go:build !linux

package memory

// PreferHugePages does nothing here.
func PreferHugePages(int) Heap { return Heap{} }

func (Heap) fill(uintptr) {}
