package placement

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// stallAfterWait is how long a drain waits before that is worth telling.
const stallAfterWait = 2 * time.Second

// Why a drain waits, in words for an operator.
const (
	waitsForReach  = "drains are paused while clients cannot reach some worker"
	waitsForWorker = "no other worker is ready"
	waitsForSeats  = "no other worker has the seats for its rooms"
)

// Stall is a drain that cannot go on.
type Stall struct {
	Worker *logpb.Worker
	Why    string
}

// obstacle says why a room has nowhere to go. A new leader that has yet to hear from the gateways knows of none.
func (p *Placer) obstacle(r *room) string {
	if !p.Health.GatewaysHaveReported() {
		return ""
	}
	ready := func(w *worker) bool { return w != r.owner && w.serving() && w.Reachable() }
	if !slices.ContainsFunc(p.workers, ready) {
		return waitsForWorker
	}
	return waitsForSeats
}

// reportStall tells of each wait once.
func (p *Placer) reportStall(w *worker) {
	if !w.draining() || !w.Alive() || len(w.rooms) == 0 {
		w.waiting = ""
	}
	w.stuck.Track(p.now, w.waiting != "")
	why := p.whyWaiting(w)
	if why != "" && why != w.stallTold {
		p.plan.Stalled = append(p.plan.Stalled, Stall{w.Identity, why})
	}
	w.stallTold = why
}

func (p *Placer) whyWaiting(w *worker) string {
	if w.stuck.Lasted(p.now, stallAfterWait) {
		return w.waiting
	}
	return ""
}
