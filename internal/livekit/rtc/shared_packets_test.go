package rtc

import (
	"runtime"
	"testing"

	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Bug 4102.
func TestAFileTakesItsMemoryOnceForAllListeners(t *testing.T) {
	const listeners, chunks, chunkSize = 20, 200, 15_000
	var benches []*bench
	for range listeners {
		benches = append(benches, newBench(t))
	}
	var log feed.Log
	before := liveHeap()
	for position := uint64(10); position < 10+chunks; position++ {
		message := &signalpb.Event_Message{Message: &signalpb.AppMessage{Data: make([]byte, chunkSize)}}
		chunk := log.Add(session.Encode(&signalpb.Event{Position: position, Actor: 1, Kind: message}))
		for _, b := range benches {
			b.inbox.Account(1, position, position, chunk)
			b.settle()
		}
	}
	if grown := liveHeap() - before; grown > 4*chunks*chunkSize {
		t.Errorf("a file of %d bytes took %d for %d listeners", chunks*chunkSize, grown, listeners)
	}
	for _, b := range benches {
		if held := len(b.deliveries.held); held != chunks {
			t.Fatalf("a call holds %d packets, want %d", held, chunks)
		}
	}
}
