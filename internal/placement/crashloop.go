package placement

import (
	"maps"
	"slices"
	"time"
)

// A restarted worker is a new one, with no probation. But it runs where the last one died, so its name keeps a record.

// youngDeath is the age under which even a first death suggests a crash loop.
const youngDeath = time.Minute

// lastDeath is that of a name's last process.
type lastDeath struct {
	worker uint64
	at     time.Time
	// proof is how long the next must run to show that it is no crash loop.
	proof time.Duration
}

func (p *Placer) rememberDeath(w *worker) {
	maps.DeleteFunc(p.lastDeaths, func(_ string, d lastDeath) bool { return p.now.Sub(d.at) > 2*cleanSlate })
	name, life := w.identity.GetName(), p.now.Sub(w.Started)
	if name == "" {
		return
	}
	death := lastDeath{worker: w.ID, at: p.now}
	if last, again := p.lastDeaths[name]; life < youngDeath || again && life < cleanSlate {
		// A life that happened to be short does not shorten the proof.
		if death.proof = min(2*life, cleanSlate); life < last.proof {
			death.proof = max(death.proof, last.proof)
		}
	}
	p.lastDeaths[name] = death
}

func (p *Placer) findProven() {
	p.anyProven = slices.ContainsFunc(p.workers, func(w *worker) bool { return w.serving() && !p.mayCrashAgain(w) })
}

// unproven reports whether rooms are safer elsewhere. If every worker may crash again, they are safest spread out.
func (p *Placer) unproven(w *worker) bool { return p.anyProven && p.mayCrashAgain(w) }

// mayCrashAgain reports whether a worker has yet to outlast the last process of its name.
func (p *Placer) mayCrashAgain(w *worker) bool {
	death, died := p.lastDeaths[w.identity.GetName()]
	return died && death.worker != w.ID && p.now.Sub(w.Started) < death.proof
}
