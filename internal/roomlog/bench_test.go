package roomlog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
)

// BenchmarkChange is what one change costs the leader's only goroutine: checked,
// and applied, in batches of 1,000, among 40,000 rooms that keep 300 records each.
func BenchmarkChange(b *testing.B) {
	const rooms, kept = 40_000, 300
	table := NewTable()
	d := NewPendingBatch(table)
	commit := func() {
		if err := table.Apply(d.Batch()); err != nil {
			b.Fatal(err)
		}
		d.Begin(d.Header.Time + 5000)
	}
	writers, ends := make([]Writer, rooms), make([]uint64, rooms)
	for i := range writers {
		name := fmt.Sprint("room-", i)
		writers[i], ends[i] = Writer{name, d.Claim(name, &logpb.Worker{Id: 1}, logpb.Claim_CAUSE_CREATED).GetEpoch(), 1}, 1
	}
	commit()
	d = NewPendingBatch(table) // The first grew to hold every room.
	entries, state := [][]byte{make([]byte, 48)}, make([]byte, 6<<10)
	for n := 0; b.Loop(); n++ {
		i := rand.N(rooms)
		ends[i]++
		_, err := d.Append(writers[i], ends[i], entries, Traits{Participants: 15, Version: 1})
		if err == nil && (ends[i]+uint64(i))%(kept/2) == 0 {
			err = d.Snapshot(writers[i], ends[i], state, ends[i]-min(ends[i], kept/2))
		}
		if err != nil {
			b.Fatal(err)
		}
		if n%1000 == 0 {
			commit()
		}
	}
}
