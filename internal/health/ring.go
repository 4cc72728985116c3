package health

import (
	"slices"
	"strconv"
	"time"

	"github.com/lanternwork/lantern/internal/shardlist"
)

// observersEach lets any two of a worker's observers speak for it while the third is down.
const observersEach = 3

// Watches returns the observers of each worker that answers probes. They are the
// workers that follow it in the order of ids, so one that comes or goes changes few
// others'. Those in other zones go first, and then those on other hosts, since they
// are the least likely to fail with it. They are of its own cell, since their
// reports must reach the shards that it serves. Only its home shard chooses.
func (w *Observer) Watches(now time.Time) map[uint64][]Target {
	rings := map[shardlist.Cell][]*watched{}
	for _, x := range w.watched {
		if !x.Closed && x.answers(now) && x.Cell().Home(x.Shards()) == int(x.Hello.GetShard()) {
			rings[x.Cell()] = append(rings[x.Cell()], x)
		}
	}
	watches := make(map[uint64][]Target, len(w.watched))
	for _, ring := range rings {
		chooseObservers(ring, watches)
	}
	return watches
}

func chooseObservers(ring []*watched, watches map[uint64][]Target) {
	farthest := 2 // In a fleet with one zone, a search for another would pass every worker for each.
	for _, x := range ring {
		farthest = min(farthest, Closeness(&x.Observation, &ring[0].Observation))
	}
	for i, x := range ring {
		var byCloseness [3][]Target
		for step := 1; step < len(ring) && len(byCloseness[farthest]) < observersEach; step++ {
			other := ring[(i+step)%len(ring)]
			if c := Closeness(&x.Observation, &other.Observation); len(byCloseness[c]) < observersEach {
				byCloseness[c] = append(byCloseness[c], Target{other.ID, other.address})
			}
		}
		chosen := slices.Concat(byCloseness[:]...)
		watches[x.ID] = chosen[:min(len(chosen), observersEach)]
	}
}

// Closeness is 2 for workers on the same host, 1 for those in the same zone, and otherwise 0.
func Closeness(a, b *Observation) int {
	switch {
	case SameHost(a, b):
		return 2
	case a.Hello.GetZone() == b.Hello.GetZone():
		return 1
	}
	return 0
}

// Host takes a worker that names no host to have one of its own.
func (o *Observation) Host() string {
	if host := o.Hello.GetHost(); host != "" {
		return host
	}
	return o.Process()
}

// Process names the worker's process.
func (o *Observation) Process() string { return strconv.FormatUint(o.ID, 16) }

// SameHost reports whether two workers share a machine.
func SameHost(a, b *Observation) bool {
	return a.ID == b.ID || a.Hello.GetHost() != "" && a.Hello.GetHost() == b.Hello.GetHost()
}
