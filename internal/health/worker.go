package health

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Workload is what a Monitor asks of the scheduler about one worker.
type Workload interface {
	// Rooms and Participants count those of this shard.
	Rooms() int
	Participants() int
	// Load is the share of the worker that will be in use once the planned moves are over.
	Load() float64
	// BytesPerSecond is what this shard's rooms will then send.
	BytesPerSecond() float64
	Draining() bool
	// Listed reports whether gateways have been told of the worker.
	Listed() bool
	// OnTrial reports whether it has been lent a room, to show that clients reach it again.
	OnTrial() bool
	// BroughtIn is asked while its clients fare badly, and reports whether they did on their last worker too.
	BroughtIn() bool
}

// Worker is one worker's health.
type Worker struct {
	Observation
	// Identity is nil for a worker that is known only by its id.
	Identity *logpb.Worker

	monitor *Monitor
	work    Workload
	// observed means that the worker was in the observer's last view.
	observed bool
	standing
	reach
	// witnesses counts the gateways that must keep a link to it.
	witnesses int
	// inquiry holds while all gateways must.
	inquiry spell.Spell
	backOff backOff
	link    linkLimit
	// ailing holds while it shows a symptom.
	ailing spell.Spell
	// clearedAt is when a jam last ended its being emptied.
	clearedAt time.Time
}

// Observe takes the leader's own view of the worker.
func (w *Worker) Observe(o Observation) {
	isNew := w.Hello == nil
	w.Observation, w.observed = o, true
	w.Identity = cmp.Or(o.Hello.GetWorker(), w.Identity)
	if isNew && o.Hello != nil {
		w.monitor.inheritBackOff(w)
	}
}

// Observed reports whether the worker was in the leader's last view.
func (w *Worker) Observed() bool { return w.observed }

// Heard reports whether the leader could hand the worker a room right now.
func (w *Worker) Heard() bool { return w.Alive() && !w.Lost() }

// Alive includes a worker that has gone silent, and awaits its verdict.
func (w *Worker) Alive() bool { return w.Heartbeat != nil && !w.Failed() && !w.Closed }

// Suspect reports whether the worker may be about to fail.
func (w *Worker) Suspect() bool { return w.Suspected || w.doubted() }

func (w *Worker) doubted() bool { return w.Closed || w.Silence >= doubtAfter }

// Stopped returns for how long the worker has not been known to run, and false if this node has never heard it.
// One that was found cut off ran until then, unheard.
func (w *Worker) Stopped() (_ time.Duration, known bool) {
	if w.failed == CutOff {
		return min(w.Silence, w.monitor.now.Sub(w.failedAt)), true
	}
	return w.Silence, w.Heartbeat != nil || w.Returned
}

// Failed holds from a verdict until the worker recovers.
func (w *Worker) Failed() bool { return w.failed != "" }

// Failure returns the finding against a worker that has failed, and its time.
func (w *Worker) Failure() (Finding, time.Time) { return w.failed, w.failedAt }

// MayReturn reports whether a failed worker has only been silent, and not for long.
func (w *Worker) MayReturn() bool {
	return w.failed == Silent && !w.Closed && w.monitor.now.Sub(w.failedAt) < ForgetAfter
}

// Ailing reports whether it shows a symptom now.
func (w *Worker) Ailing() bool { return w.ailing.Holds() }

// InReach reports whether the store, gateways and clients all get through to a worker, by what they say now.
func (w *Worker) InReach() bool {
	unlinked := w.Heartbeat.GetNeverLinked() && !w.monitor.NoGateways()
	return !w.Suspect() && !w.Heartbeat.GetUnreached() && !unlinked && !w.outOfReach
}

// Reachable also heeds what they have said lately, since nobody complains of a worker that has lost its rooms.
func (w *Worker) Reachable() bool { return w.InReach() && w.WhyAvoided() != WhyUnreachable }
