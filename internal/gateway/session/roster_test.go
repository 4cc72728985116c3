package session

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestJoinersShareWhatTheirRostersHaveInCommon(t *testing.T) {
	const people, size = 500, 4 << 10
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var r roster
	var held []any
	before := heap()
	for id := range uint32(people) {
		r.apply(&clusterpb.RosterUpdate{Items: []*clusterpb.RosterItem{{Id: id / 2, Encoded: make([]byte, size)}, {Id: id + 1, Encoded: make([]byte, size)}}})
		_, tail := r.complete(1, &signalpb.Attached{})
		held = append(held, tail)
	}
	if each := (heap() - before) / people; each > 64<<10 {
		t.Errorf("each joiner holds %d KiB", each>>10)
	}
	runtime.KeepAlive(held)
}

func TestEachVersionOfARosterStaysAsItWas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var r roster
	var tails, wanted [][][]byte
	model := map[uint32][]byte{}
	for step := range 400 {
		update := &clusterpb.RosterUpdate{Whole: step%150 == 149}
		if update.Whole {
			clear(model)
		}
		for _, n := range random.Perm(10 + step/4)[:random.IntN(6)] {
			if id := uint32(n); random.IntN(3) == 0 {
				update.Removed = append(update.Removed, id)
				delete(model, id)
			} else {
				model[id] = bytes.Repeat([]byte{byte(step), byte(n)}, 1+random.IntN(3000))
				update.Items = append(update.Items, &clusterpb.RosterItem{Id: id, Encoded: model[id]})
			}
		}
		r.apply(update)
		var want [][]byte
		for _, id := range slices.Sorted(maps.Keys(model)) {
			want = append(want, model[id])
		}
		_, tail := r.complete(1, &signalpb.Attached{})
		tails, wanted = append(tails, tail), append(wanted, want)
	}
	for step, tail := range tails {
		if !bytes.Equal(slices.Concat(tail...), slices.Concat(wanted[step]...)) {
			t.Fatalf("the roster of step %d is wrong", step)
		}
	}
}
