package roomlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
)

// each reuses its space, as a reader of the disk does.
func each(batches [][]byte) func() ([]byte, error) {
	var space []byte
	return func() ([]byte, error) {
		if len(batches) == 0 {
			return nil, nil
		}
		space, batches = append(space[:0], batches[0]...), batches[1:]
		return space, nil
	}
}

func (s *shard) checkLoad(batches [][]byte, cores int, applied *Table) {
	loaded, times, err := Load(each(batches), cores)
	applied.expanded = nil
	if err != nil || !reflect.DeepEqual(loaded, applied) || !slices.Equal(times, s.times[len(s.times)-len(batches):]) {
		s.Fatalf("a load of %d batches on %d cores differs from applying them in turn: %v", len(batches), cores, err)
	}
}

func TestALoadOfManyRoundsEqualsApplyingEachBatch(t *testing.T) {
	s, noise := newShard(t), rand.NewChaCha8([32]byte{})
	for i := range 2 * keptChanges {
		name, entry := fmt.Sprint("room ", i), make([]byte, 2*roundSize/keptChanges)
		_, _ = noise.Read(entry)
		s.expect(s.add(s.claim(name, uint64(1+i%7)), 2, string(entry)), nil)
		if i%50 == 0 {
			s.commit()
		}
	}
	s.checkLoad(s.batches, 5, s.table)

	// A batch that comes twice does not follow from its rooms' ends.
	for _, bad := range [][]byte{s.batches[9][:100], s.batches[9]} {
		if _, _, err := Load(each(slices.Insert(slices.Clone(s.batches), 200, bad)), 5); !errors.Is(err, errDamaged) {
			t.Errorf("a damaged log gives %v", err)
		}
	}
}

func TestALoadKeepsOneCopyOfALargeRoomsPiecesOnAnyNumberOfCores(t *testing.T) {
	const size = 16 << 20
	s := newShard(t)
	s.expect(s.Snapshot(s.claim("r", 7), 1, make([]byte, size), 1), nil)
	s.settle()
	allocated := func(cores int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if loaded, _, err := Load(each(s.batches), cores); err != nil || len(loaded.Room("r").Snapshot()) != size {
			t.Fatalf("the snapshot is not whole on %d cores: %v", cores, err)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if one, six := allocated(1), allocated(6); six > one+size {
		t.Errorf("a load allocates %d MiB on one core, and %d MiB on six", one>>20, six>>20)
	}
}
