package plane

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/udp"
)

// A partition that falls behind loses the input beyond these, and costs the others none of theirs.
const maxInputBytes, maxInputDatagrams = 8 << 20, 16 << 10

// inbox is what waits for a partition's next turn. Any goroutine may add to it.
type inbox struct {
	mu       sync.Mutex
	input    *input
	commands []command
	// scheduled says that the partition is on its way to the run queue, in it, or having its turn.
	// Whoever sets it must queue the partition. That of a closed partition stays set.
	scheduled, closed bool
}

// input is copies of datagrams, in the order of their arrival.
type input struct {
	arrivals []arrival
	data     []byte
}

var inputPool = sync.Pool{New: func() any { return &input{} }}

type arrival struct {
	udp.Datagram
	// peer is nil for a STUN message that names its transport, and for what came right behind an address's first.
	recipient
	// came is no later than when it entered the socket, and read than when it left.
	came, read time.Duration
}

// schedule reports whether the caller, who holds the lock, must queue the partition.
func (b *inbox) schedule() (first bool) {
	first, b.scheduled = !b.scheduled, true //mutant:one-turn-at-a-time
	return first
}

// accept copies a datagram that a loop has read.
func (part *partition) accept(l *Loop, p *peer, d *udp.Datagram) {
	b := &part.inbox
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.input == nil {
		b.input = inputPool.Get().(*input)
	}
	in := b.input
	if len(in.data) > maxInputBytes || len(in.arrivals) == maxInputDatagrams {
		l.plane.meter.overflows.Add(1)
		return
	}
	start := len(in.data)
	in.data = append(in.data, d.Data...)
	in.arrivals = append(in.arrivals, arrival{*d, recipient{part, p}, l.inputSince, l.now})
	in.arrivals[len(in.arrivals)-1].Data = in.data[start:len(in.data):len(in.data)]
	if b.schedule() {
		l.ready = append(l.ready, part)
	}
}

// post queues a command from any goroutine, once the partition has started.
func (part *partition) post(c command) {
	part.postRoutine(c)
	part.plane.wake()
}

// postRoutine is post for a command that matters only while media flows, and so need not wake a plane that dozes.
func (part *partition) postRoutine(c command) {
	b := &part.inbox
	b.mu.Lock()
	if !b.closed {
		b.commands = append(b.commands, c)
	}
	first := b.schedule()
	b.mu.Unlock()
	if first {
		part.plane.queue.push(part.plane.now(), part)
	}
}

// nudge asks for a turn with nothing new in it, and reports whether the caller must queue the partition.
func (b *inbox) nudge() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.schedule()
}

// take begins a turn. It returns the input, which may be nil, and the commands behind those left from earlier turns.
func (b *inbox) take(left []command) (*input, []command) {
	b.mu.Lock()
	defer b.mu.Unlock()
	in := b.input
	left = append(left, b.commands...)
	clear(b.commands)
	b.input, b.commands = nil, b.commands[:0]
	return in, left
}

// release ends a turn, and reports whether the caller must queue the partition again.
// If not, another loop may have it from now on.
func (b *inbox) release(unfinished bool) (again bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.scheduled = unfinished || b.input != nil || len(b.commands) > 0
	return b.scheduled
}

// close ends the last turn.
func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed, b.input, b.commands = true, nil, nil
}

func (in *input) recycle() {
	clear(in.arrivals)
	in.arrivals, in.data = in.arrivals[:0], in.data[:0]
	inputPool.Put(in)
}
