package plane

import (
	"sync"
	"time"
)

// Partitions take turns, and a turn sends only its share of video. What is left over waits at the back
// of the queue. So a takeover, a drain or an overload in one room delays that room alone, and nobody's audio.
const (
	// The partitions in the queue share roundPackets for each loop by their weights. Those take some 5 ms to send.
	roundPackets = 1024
	// No share is so small that most frames would be cut in two.
	minPackets = 16
	// A loop takes small partitions together, up to this weight, so that their cache misses overlap.
	batchWeight = 32
)

// runQueue is the partitions that wait for a loop, oldest first. Any goroutine may use it.
type runQueue struct {
	mu      sync.Mutex
	waiting []ticket
	// head is the first of them that still waits, and weight the sum from there on.
	head, weight int
	// taken counts all that have ever left.
	taken int
}

// ticket is a partition's place in the queue.
type ticket struct {
	*partition
	since  time.Duration
	weight int
	// packets is how much video its turn may send. It is set when the turn comes.
	packets int
}

func (q *runQueue) push(now time.Duration, partitions ...*partition) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, part := range partitions {
		weight := int(part.weight.Load())
		q.waiting, q.weight = append(q.waiting, ticket{partition: part, since: now, weight: weight}), q.weight+weight
	}
}

// roundEnd returns what taken will be once all that now wait have left.
func (q *runQueue) roundEnd() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.taken + len(q.waiting) - q.head
}

// take fills an empty batch with the next partitions of a round, which some loops share.
// It reports whether any partition is left, of that round or the next, and since when the first has waited.
func (q *runQueue) take(batch []ticket, roundEnd, loops int) (_ []ticket, since time.Duration, left bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	weight := 0
	for ; q.taken < roundEnd && (weight == 0 || weight+q.waiting[q.head].weight <= batchWeight); q.head, q.taken = q.head+1, q.taken+1 {
		t := q.waiting[q.head]
		t.packets = min(max(roundPackets*loops*t.weight/q.weight, minPackets), roundPackets)
		batch, weight = append(batch, t), weight+t.weight
	}
	if q.weight -= weight; 2*q.head >= len(q.waiting) {
		kept := copy(q.waiting, q.waiting[q.head:])
		clear(q.waiting[kept:])
		q.waiting, q.head = q.waiting[:kept], 0
	}
	if len(q.waiting) == 0 {
		return batch, 0, false
	}
	return batch, q.waiting[q.head].since, true
}
