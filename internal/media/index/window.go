package index

import "github.com/lanternwork/lantern/proto/clusterpb"

// windowSize is how far out of order a packet may be. It is below a browser's
// replay window, so whatever it lets through is still of use.
const windowSize = 512

// window hands out each index at most once. It remembers the newest few, and
// counts all older ones as used.
type window struct {
	next uint64 // Above every used index.
	used [windowSize / 64]uint64
}

// startingAt returns a window in which all below next is used.
func startingAt(next uint64) window {
	w := window{next: next}
	for i := range w.used {
		w.used[i] = ^uint64(0)
	}
	return w
}

func (w *window) free(index uint64) bool {
	return index >= w.next ||
		w.next-index <= windowSize && w.used[index%windowSize/64]&(1<<(index%64)) == 0
}

// take marks a free index as used.
func (w *window) take(index uint64) {
	if index >= w.next+windowSize {
		w.used, w.next = [len(w.used)]uint64{}, index
	}
	for ; w.next <= index; w.next++ {
		w.used[w.next%windowSize/64] &^= 1 << (w.next % 64)
	}
	w.used[index%windowSize/64] |= 1 << (index % 64)
}

// export leaves out the bitmap if it has no hole, which is nearly always.
func (w *window) export() *clusterpb.Window {
	out := &clusterpb.Window{Next: w.next}
	if *w != startingAt(w.next) {
		out.Used = append(out.Used, w.used[:]...)
	}
	return out
}

func importWindow(in *clusterpb.Window) window {
	w := startingAt(in.GetNext())
	copy(w.used[:], in.GetUsed())
	return w
}

// Extend returns the index nearest to near that ends in the sequence number.
func Extend(near uint64, sequence uint16) uint64 {
	index := int64(near) + int64(int16(sequence-uint16(near)))
	if index < 0 {
		index += 1 << 16
	}
	return uint64(index)
}
