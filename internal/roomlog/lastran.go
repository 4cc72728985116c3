package roomlog

import (
	"cmp"
	"slices"
)

// LastRan says until when an owner of rooms is known to have run. A leader that has never heard it has no other way to tell.
type LastRan struct {
	Worker uint64
	// Time is on the shard's clock.
	Time int64
}

// LastRanOfOwners returns what the last batch says of every owner, in the order of their ids. One that it does not list ran until then.
func (t *Table) LastRanOfOwners() (all []LastRan) {
	listed := map[uint64]int64{}
	for _, each := range t.header.Silent {
		listed[each.Worker] = each.Time
	}
	for _, worker := range slices.Sorted(t.Owners()) {
		all = append(all, LastRan{Worker: worker, Time: cmp.Or(listed[worker], t.header.Time)})
	}
	return all
}

func appendLastRan(b []byte, all []LastRan) []byte {
	b = appendNumbers(b, uint64(len(all)))
	for _, each := range all {
		b = appendNumbers(b, each.Worker, uint64(each.Time))
	}
	return b
}

func readLastRan(r *reader) (all []LastRan) {
	for n := r.number(); n > 0 && r.err == nil; n-- {
		all = append(all, LastRan{Worker: r.number(), Time: int64(r.number())})
	}
	return all
}
