package roomlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/lanternwork/lantern/internal/memory"
	"github.com/lanternwork/lantern/proto/logpb"
)

// peak returns a function that makes one change of the busiest hour, among 40,000 rooms that keep 300 records each.
// Every 1,000 make a batch, which is applied and then passed on.
func peak(b *testing.B, committed func(batch []byte)) (change func()) {
	const rooms, kept = 40_000, 300
	table := NewTable()
	d := NewPendingBatch(table)
	commit := func() {
		batch := d.Batch()
		if err := table.Apply(batch); err != nil {
			b.Fatal(err)
		}
		committed(batch)
		d.Begin(d.Header.Time + 5000)
	}
	writers, ends := make([]Writer, rooms), make([]uint64, rooms)
	for i := range writers {
		name := fmt.Sprint("room-", i)
		writers[i], ends[i] = Writer{name, d.Claim(name, &logpb.Worker{Id: 1}, logpb.Claim_CAUSE_CREATED).GetEpoch(), 1}, 1
	}
	commit()
	d = NewPendingBatch(table) // The first grew to hold every room.
	entries, state, changes := [][]byte{make([]byte, 48)}, make([]byte, 6<<10), 0
	return func() {
		i := rand.N(rooms)
		ends[i]++
		binary.LittleEndian.PutUint64(entries[0], rand.Uint64())
		_, err := d.Append(writers[i], ends[i], entries, Traits{Participants: 15, Version: 1})
		if err == nil && (ends[i]+uint64(i))%(kept/2) == 0 {
			err = d.Snapshot(writers[i], ends[i], state, ends[i]-min(ends[i], kept/2))
		}
		if err != nil {
			b.Fatal(err)
		}
		changes++
		if changes%1000 == 0 {
			commit()
		}
	}
}

// BenchmarkChange is what one change costs the leader's only goroutine, which checks it and applies it.
func BenchmarkChange(b *testing.B) {
	change := peak(b, func([]byte) {})
	for b.Loop() {
		change()
	}
}

// BenchmarkLoad loads the 65 s of batches that a shard keeps at its peak, into memory that the process has yet to touch.
func BenchmarkLoad(b *testing.B) {
	var batches [][]byte
	change := peak(b, func(batch []byte) { batches = append(batches, bytes.Clone(batch)) })
	for range 65 * 200_000 {
		change()
	}
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // As in a store node.
	for b.Loop() {
		b.StopTimer()
		memory.PreferHugePages(8 << 30)
		b.StartTimer()
		if _, _, err := Load(each(batches), runtime.GOMAXPROCS(0)); err != nil {
			b.Fatal(err)
		}
	}
}
