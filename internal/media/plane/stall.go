package plane

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// StallTimeout is how long a plane or a loop may find that it slept, before the worker assumes that it may have been replaced.
const StallTimeout = 300 * time.Millisecond

// stallGuard notices that the worker may be a zombie. Each socket, loop and partition keeps the end of
// the last stall that it has dealt with, so the guard holds whichever loop comes to it next.
type stallGuard struct {
	// passed is when any loop last read the clock, or 0 while the plane has nothing to do.
	passed instant
	// ended is when the last stall was noticed. mu guards its writes.
	ended instant
	mu    sync.Mutex
}

// arm gives an idle plane work from now on, so that a stall before a loop wakes counts.
func (g *stallGuard) arm(now time.Duration) { g.passed.CompareAndSwap(0, int64(max(now, 1))) }

// check takes two readings of the clock in a row. Many loops see one stall, which counts once.
func (g *stallGuard) check(passed, now time.Duration) {
	if passed != 0 && now-passed > StallTimeout { //mutant:stall-timeout
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.ended.get() <= passed {
			g.ended.set(now)
			stalls.Inc()
		}
	}
}

// advance reads the clock. After a stall the loop drops what it had queued.
func (l *Loop) advance() {
	g := &l.plane.stalls
	passed := g.passed.get()
	l.now = l.plane.now()
	g.check(passed, l.now)
	g.check(l.passed.get(), l.now)
	// Only now, so that no loop finds the clock fresh and the stall unrecorded.
	l.passed.set(max(l.now, 1))
	if passed != 0 && (l.now-passed).Abs() > time.Millisecond {
		g.passed.CompareAndSwap(int64(passed), int64(max(l.now, 1)))
	}
	if ended := g.ended.get(); ended != l.stall {
		l.stall = ended
		l.socket.DiscardOutput()
	}
}

// catchUp gives a partition its loop's time. After a stall it waits to hear from each client afresh, or for a checkpoint to commit.
func (part *partition) catchUp() {
	part.clock = part.loop.now
	part.roomTime = max(part.roomTime, part.Clock.At(part.clock)) // A loop may read its time just before the owner steers.
	if part.stall >= part.loop.stall {
		return
	}
	part.stall = part.loop.stall
	part.media.Silence()
	part.media.NoteStall(part.now())
	part.checkpointOwed = part.checkpointOwed || part.media.Silenced()
	part.dropPathSwitches()
	part.toPrevious.stall = part.stall //mutant:stale-to-previous
	if part.cut {
		part.toNext.stall = part.stall //mutant:stale-to-next
	}
}

// checkpoint returns what the log should be told, or nil. After a stall even an empty one is of use, since only a room's owner can commit.
func (part *partition) checkpoint(now time.Duration) *logpb.Checkpoint {
	checkpoint := part.media.Checkpoint(now)
	if checkpoint == nil && part.media.Silenced() {
		return &logpb.Checkpoint{}
	}
	return checkpoint
}

// reinstate follows the commit of a checkpoint. One that was made before the last stall proves nothing.
func (part *partition) reinstate() {
	if part.checkpointedAfter == part.stall && !part.cut {
		part.media.Reinstate(part.now())
	}
}
