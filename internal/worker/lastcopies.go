package worker

import "log/slog"

// A shard that is down may come back without its disks. A worker then has the only copy of its rooms' saved settings and removals,
// even if nobody uses them. So one that is told to stop in an outage stays until the shard has held its roll call.
//
// One that was told before the outage does not, or a cluster that is stopped all at once would never finish.

// lastCopies is guarded by the worker's lock.
type lastCopies struct {
	// unanswered has the shards whose leaders have yet to answer a Sync, as they do after any roll call.
	unanswered map[int]bool
	// stopping is set at the first heartbeat after the worker was told to stop, and guarding if it had such rooms then.
	stopping, guarding bool
}

func (w *Worker) synced(shard int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.lastCopies.unanswered, shard)
}

// guardsLastCopies reports whether a stopping worker must stay for them.
func (w *Worker) guardsLastCopies() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := &w.lastCopies
	if !c.stopping {
		c.stopping, c.guarding = true, w.hasLastCopies()
		if c.guarding {
			slog.Warn("the store is down, and may lose saved settings or removals that this worker has, so it stops only once the store is back; a second SIGTERM kills")
		}
	}
	return c.guarding && w.hasLastCopies()
}

func (w *Worker) hasLastCopies() bool {
	for _, owners := range w.owners {
		o := owners[len(owners)-1]
		if shard := w.answerable(o); o.Lasting() && (!w.Store.Available(shard) || w.lastCopies.unanswered[shard]) {
			return true
		}
	}
	return false
}
