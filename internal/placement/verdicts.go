package placement

import (
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

// heed acts on a verdict. A worker that has recovered keeps the rooms that nobody else could take.
func (p *Placer) heed(v health.Verdict) {
	w := p.worker(v.Worker.GetId())
	if v.Finding == health.Recovered {
		for _, r := range w.rooms {
			if !r.released {
				delete(p.unassigned, r)
			}
		}
		p.uncountCrash(w)
		if w.lostAmongMany {
			p.Disturb(p.now)
		}
		return
	}
	w.lostAmongMany = p.Health.ManyQuiet()
	if w.participants+w.elsewhere > 0 {
		p.stormAt = p.now
		if w.lostAmongMany {
			p.massLossAt = p.now //mutant:long-storm
		}
	}
	w.nextRecall = time.Time{}
	for _, r := range w.rooms {
		p.unassigned[r] = struct{}{}
		if v.Finding == health.Unreachable {
			r.strandedAt = p.now
		}
	}
	if v.Died() {
		p.blameDeath(w, v.Fleet)
	}
}

// capacity is the placer as a [health.Fleet].
type capacity struct{ *Placer }

var loadLimits = [...]float64{health.Barely: 1, health.Safely: fullLoad, health.Easily: hotFill}

// CanCarry also requires the seats.
func (p capacity) CanCarry(headroom health.Headroom, sound func(*health.Worker) bool) bool {
	counts := func(w *worker) bool { return w.serving() && sound(w.Worker) }
	b := p.burdenOf(counts)
	return b.workers > 0 && b.within(loadLimits[headroom])
}

func (p capacity) Empty() bool { return len(p.rooms) == 0 }

// workload is a worker as a [health.Workload].
type workload struct {
	*worker
	placer *Placer
}

func (w workload) Rooms() int              { return len(w.rooms) }
func (w workload) Participants() int       { return w.participants }
func (w workload) Load() float64           { return w.now.cost / max(w.capacity.cost, 1) }
func (w workload) BytesPerSecond() float64 { return w.bytesPerSecond }
func (w workload) Draining() bool          { return w.draining() }
func (w workload) Listed() bool            { return w.listed }
func (w workload) OnTrial() bool           { return w.lent != nil }
