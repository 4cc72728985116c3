package store

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// layout is which shard of how many a node is taken for. Two layouts at once
// would let one room exist in two shards.
type layout struct{ shard, shards uint32 }

func layoutOf(hello *clusterpb.Hello) layout { return layout{hello.GetShard(), hello.GetShards()} }

func (l layout) String() string { return fmt.Sprintf("%d of %d", l.shard+1, l.shards) }

// layoutError refuses a process for its list of shards.
type layoutError struct {
	// ground says where the right layout is known from.
	ground      string
	right, sent layout
}

func (e *layoutError) Error() string {
	return fmt.Sprintf("%s shard %v, not %v: give every process the same --store flags, one for each shard and in the same order, or wipe the shard if its disks are from before a change of shards", e.ground, e.right, e.sent)
}

// checkRooms holds a Hello to the layout of the shard's rooms, which is nil if it has none.
func checkRooms(rooms *layout, hello *clusterpb.Hello) error {
	if rooms == nil || hello.GetNode() != "" || *rooms == layoutOf(hello) {
		return nil
	}
	return unfitError{&layoutError{"this node holds the rooms, or the logs of ended meetings, of", *rooms, layoutOf(hello)}}
}

// eldest returns the link that decides the layout while there are no rooms, or nil.
// It is the oldest worker's or gateway's, and one that every shard has accepted comes first.
func eldest(peers iter.Seq[*peer]) (eldest *peer) {
	rank := func(p *peer) int {
		if p.Hello.GetLayoutAgreed() {
			return 0
		}
		return 1
	}
	for p := range peers {
		if p.serves() && (eldest == nil || cmp.Or(cmp.Compare(rank(p), rank(eldest)), cmp.Compare(p.serial, eldest.serial)) < 0) {
			eldest = p
		}
	}
	return eldest
}

// checkEldest holds a worker or gateway to the eldest link's layout. One that every
// shard has accepted is exempt: it may be serving calls in the others.
func checkEldest(eldest, p *peer) error {
	hello := p.Hello
	if !p.serves() || hello.GetLayoutAgreed() || layoutOf(eldest.Hello) == layoutOf(hello) {
		return nil
	}
	name := cmp.Or(eldest.Hello.GetGateway(), eldest.Hello.GetWorker().GetName())
	return unfitError{&layoutError{fmt.Sprintf("%s %s already has this node's store as", eldest.role, name), layoutOf(eldest.Hello), layoutOf(hello)}}
}
