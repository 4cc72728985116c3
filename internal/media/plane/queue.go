package plane

import (
	"slices"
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
	// A share grows by its own size for each urgentAfter that the partition's video has waited, up to maxUrgency times.
	// Otherwise the busiest rooms would bear all of a short shortage, and lose frames that everybody could have had a little late.
	urgentAfter, maxUrgency = 25 * time.Millisecond, 6
	// A loop takes small partitions together, up to this weight, so that their cache misses overlap.
	batchWeight = 32
	// The partitions that a crash has just brought get recoveryTime of a round, or as long as the others took. Their first flights can
	// be 100 ms of work, for which the port would go unread, and every call that was already here would stand still.
	recoveryTime = 10 * time.Millisecond
)

// runQueue is the partitions that wait for a loop. Any goroutine may use it.
type runQueue struct {
	mu sync.Mutex
	// In each round the settled ones go ahead of those that a crash has just brought.
	settled, recovering line
}

// line has tickets, oldest first.
type line struct {
	waiting []ticket
	// head is the first of them that still waits, and taken counts all that have ever left.
	head, taken int
	// weight is the sum over those that still wait, and behind counts those of them that have video left from their last turn.
	weight, behind int
}

// roundEnd is what each line's taken will be at the end of a round.
type roundEnd struct{ settled, recovering int }

// ticket is a partition's place in the queue.
type ticket struct {
	*partition
	since  time.Duration
	weight int
	behind int
	// packets is how much video its turn may send. It is set when the turn comes.
	packets int
}

func (l *line) len() int { return len(l.waiting) - l.head }

func (l *line) first() ticket { return l.waiting[l.head] }

// insert puts a partition behind some of those that wait.
func (l *line) insert(ahead int, part *partition, now time.Duration) {
	t := ticket{partition: part, since: now, weight: int(part.weight.Load())}
	if part.unfinished.Load() {
		t.behind = 1
	}
	l.waiting, l.weight, l.behind = slices.Insert(l.waiting, l.head+ahead, t), l.weight+t.weight, l.behind+t.behind
}

func (l *line) pop() ticket {
	t := l.first()
	l.weight, l.behind = l.weight-t.weight, l.behind-t.behind
	l.head, l.taken = l.head+1, l.taken+1
	if 2*l.head >= len(l.waiting) {
		kept := copy(l.waiting, l.waiting[l.head:])
		clear(l.waiting[kept:])
		l.waiting, l.head = l.waiting[:kept], 0
	}
	return t
}

func (q *runQueue) push(now time.Duration, partitions ...*partition) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, part := range partitions {
		to := &q.settled
		if part.recovering.Load() {
			to = &q.recovering
		}
		to.insert(to.len(), part, now)
	}
}

// admit takes a partition that has just started. If a crash has brought it, it goes ahead of the others that recover,
// since its people send nothing until its first turn has nominated them.
func (q *runQueue) admit(now time.Duration, part *partition) {
	if !part.recovering.Load() {
		q.push(now, part)
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.recovering.insert(0, part, now)
}

// roundEnd begins a round of all that now wait.
func (q *runQueue) roundEnd() roundEnd {
	q.mu.Lock()
	defer q.mu.Unlock()
	return roundEnd{q.settled.taken + q.settled.len(), q.recovering.taken + q.recovering.len()}
}

// take fills an empty batch with the next partitions of a round, which some loops share. They are all from one line.
// It reports whether any partition is left, of that round or the next, and since when the oldest has waited.
func (q *runQueue) take(batch []ticket, end roundEnd, loops int) (_ []ticket, since time.Duration, left bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	from, until, weight := &q.settled, end.settled, 0
	if from.taken >= until {
		from, until = &q.recovering, end.recovering
	}
	// The discount of those that recover gains nothing while every settled partition sends all that it has.
	rivals := q.settled.weight + q.recovering.weight
	if from == &q.recovering && q.settled.behind == 0 {
		rivals = from.weight
	}
	for from.taken < until && (weight == 0 || weight+from.first().weight <= batchWeight) {
		t := from.pop()
		t.packets = min(max(roundPackets*loops*t.weight/rivals, minPackets)*(1+int(t.overdue.Load())), roundPackets)
		batch, weight = append(batch, t), weight+t.weight
	}
	since = never
	for _, l := range [...]*line{&q.settled, &q.recovering} {
		if l.len() > 0 {
			since = min(since, l.first().since)
		}
	}
	return batch, since, since != never
}
