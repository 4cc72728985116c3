package shardlist

import (
	"iter"
	"math/bits"
)

// lendsTo is how many shards besides its own may borrow a worker. Two cells can carry a third that has lost its workers.
const lendsTo = 2

// Cell is a shard with the workers and gateways that serve it. Cells count from 1, as places do.
// A process whose cell is EveryCell serves all shards alike.
type Cell uint32

// EveryCell is the cell of a process that has been given none.
const EveryCell Cell = 0

// Home returns the position of the shard that the cell's processes go by, when count shards have names.
// While the cell's own shard has none, it helps another.
func (c Cell) Home(count int) int { return (max(int(c), 1) - 1) % max(count, 1) }

// Own returns the shards that have the first call on the cell's processes.
func (c Cell) Own(count int) Positions {
	if c == EveryCell {
		return Below(max(count, 1))
	}
	return Positions(0).With(c.Home(count))
}

// Served returns the shards that may place rooms on the cell's workers.
func (c Cell) Served(count int) Positions {
	served := c.Own(count)
	for next := range lendsTo {
		served = served.With((c.Home(count) + 1 + next) % max(count, 1))
	}
	return served
}

// Positions is a set of positions in the list of shards.
type Positions uint64

// Below returns the first count positions.
func Below(count int) Positions { return 1<<count - 1 }

// Has reports whether a position is in the set.
func (p Positions) Has(position int) bool { return p&(1<<position) != 0 }

// With returns the set with a position added.
func (p Positions) With(position int) Positions { return p | 1<<position }

// Without returns the set with a position left out.
func (p Positions) Without(position int) Positions { return p &^ (1 << position) }

// All yields the positions in rising order.
func (p Positions) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := p; rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(uint64(rest))) {
				return
			}
		}
	}
}
