package seeded

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// mostEach is how many messages of each kind 3 s may take, for each worker. Other kinds get one for each of its rooms.
var mostEach = map[string]int{
	"heartbeat": 18, "load_report": 6, "watch": 3, "probe": 70, "silence": 33, "reach_report": 10,
	"sync": 1, "synced": 2, "standing": 3, "standbys": 20, "directory": 8, "acks": 10,
}

// The limits are the same at every size. With -seeds 200 it plays 1,000 workers and 2 million people.
func TestALargeFleetOutlivesItsLeaderAndAZoneWithFewMessages(t *testing.T) {
	t.Parallel()
	playLargeFleet(t, int(min(max(5**seeds, 100), 1000)))
}

// BenchmarkAWholeFleet logs a leader's work at the brief's size, and at over three times that.
func BenchmarkAWholeFleet(b *testing.B) {
	for _, workers := range []int{300, 1000} {
		b.Run(fmt.Sprint(workers), func(b *testing.B) {
			for b.Loop() {
				playLargeFleet(b, workers)
			}
		})
	}
}

func playLargeFleet(t testing.TB, workers int) {
	f := NewLargeFleet(38, workers)
	s := f.Shards[0]
	play := func(name string, story func()) {
		f.Reset()
		story()
		if f.Err() != nil {
			t.Fatal(f.Err())
		}
		var kinds strings.Builder
		for _, kind := range slices.Sorted(maps.Keys(s.Messages)) {
			fmt.Fprintf(&kinds, "; %d %s (%d KiB)", s.Messages[kind], kind, s.Bytes[kind]>>10)
		}
		t.Logf("%d workers, %s: %d claims, busy for %v and %v at most%s", workers, name, s.Claims, s.Busy.Round(ms), s.Longest.Round(ms), &kinds)
	}
	check := func(name string, story func()) {
		play(name, story)
		for kind, count := range s.Messages {
			most, mostBytes := workers*cmp.Or(mostEach[kind], roomsEach), workers*roomsEach*200
			if kind == "directory" { // Every gateway is told of every claim, so this alone is a product. See docs/scale.md.
				mostBytes = len(f.gateways) * (35*s.Claims + 10*workers)
			}
			if count > most || s.Bytes[kind] > mostBytes {
				t.Errorf("%s takes %d messages of the kind %s, with %d bytes", name, count, kind, s.Bytes[kind])
			}
		}
	}
	play("opening", f.Open)
	check("calm", func() { f.Run(3 * time.Second) })
	check("a new leader", func() {
		s.ChangeLeader()
		f.Run(3 * time.Second)
		f.Require(s.Claims+s.Failed+f.Orphans() == 0, "P6", "a new leader made %d claims and %d verdicts", s.Claims, s.Failed)
	})
	check("a lost zone", func() {
		f.LoseZone()
		f.Run(600 * ms)
		f.Require(f.Orphans() == 0, "P6", "%d rooms have no owner 600 ms after the loss of a zone", f.Orphans())
		f.Run(2400 * ms)
		f.Require(s.Failed == (workers+2)/3, "P6", "the loss of a third of %d workers brought %d verdicts", workers, s.Failed)
	})
}
