package socket

import "sync/atomic"

// Each socket may have ownShare bytes waiting that no other shares. All sockets together may have maxExcess beyond those.
const ownShare, maxExcess = 64 << 10, 128 << 20

// Budget bounds the memory of a gateway's backlogs, which the limit on each socket would let reach
// gigabytes in one room. Once it is spent, clients with more than their share are cut off. It bounds their input too. Its zero value is ready.
type Budget struct {
	excess atomic.Int64
	intake intake
}

func (b *Budget) spent() bool { return b.excess.Load() >= maxExcess }

// move takes a change in one socket's bytes. Sockets that keep up never touch the counter.
func (b *Budget) move(before, after int) {
	if change := max(after, ownShare) - max(before, ownShare); change != 0 {
		b.excess.Add(int64(change))
	}
}

// weight is what a part of a backlog counts: all of its bytes, and those that are kept for this socket alone.
type weight struct{ all, own int }

func (w weight) plus(v weight) weight  { return weight{w.all + v.all, w.own + v.own} }
func (w weight) minus(v weight) weight { return weight{w.all - v.all, w.own - v.own} }
