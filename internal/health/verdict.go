package health

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// TestifyEvery is how often a follower repeats that it has lost a worker.
	TestifyEvery = 100 * time.Millisecond
	// suspicionReportLifetime is how long such a report counts if it is not repeated.
	suspicionReportLifetime = 3 * TestifyEvery

	// doubtAfter is the silence after which a worker is passed over for rooms, and
	// counts toward a mass silence. Workers that go quiet together reach
	// FailAfter a heartbeat apart, and the first must not be judged alone.
	doubtAfter = FailAfter / 2
	// A watched worker's heartbeats are rarer, so it may be only lateAfter overdue
	// when another that went quiet with it is lost. It counts from then.
	lateAfter = FailAfter - WatchedHeartbeatEvery
	// GuardLinger covers the stragglers after a partition heals: links come
	// back over the next two seconds or so, as TCP retries and workers redial.
	GuardLinger = 3 * time.Second
	// partitionAfter is the silence that no blip and its stragglers can explain.
	partitionAfter = GuardLinger
	// Silences that begin separateAfter apart have separate causes.
	separateAfter = time.Second
	// longOutage is longer than an election.
	longOutage = time.Second
	// CutOffAfter is how long a worker may be out of reach of the leader alone,
	// or of the gateways alone. Either stops its rooms from changing.
	CutOffAfter = 1500 * time.Millisecond
)

// Finding is what a Verdict says of a worker.
type Finding string

// All but Recovered are failures.
const (
	// Closed: a majority of observers lost it, and the leader saw its link close.
	Closed Finding = "closed"
	// Silent: a majority of store nodes lost it, or other workers did and it answered no probe.
	Silent Finding = "silent"
	// CutOff: it is still running, but has long been out of the leader's reach.
	CutOff Finding = "cut_off"
	// Unreachable: the store hears it, but most gateways cannot, or it says itself that clients cannot.
	Unreachable Finding = "unreachable"
	// Recovered: a failed worker is back, and is avoided for a time.
	Recovered Finding = "recovered"
)

// Verdict is a change in a worker's standing.
type Verdict struct {
	Worker  *logpb.Worker
	Finding Finding
	// Silence is how long ago the leader heard its last heartbeat.
	Silence time.Duration
	// Slow says why a silent worker got no quick verdict. It is empty if it did.
	Slow                string
	Observers           int
	Rooms, Participants int
	// Fleet is how many workers were in service, this one included.
	Fleet int
}

// Died reports whether the worker's process may have crashed.
func (v *Verdict) Died() bool { return v.Finding == Closed || v.Finding == Silent }

// standing is a worker's record of failures.
type standing struct {
	// failed is empty once the worker is heard again.
	failed      Finding
	failedAt    time.Time
	recoveredAt time.Time
}

type suspicionReport struct {
	lost []uint64
	at   time.Time
}

// evidence is what others have told the leader.
type evidence struct {
	began     time.Time
	observers map[string]suspicionReport
	gateways  int
	// blackout is for how long every gateway has been blind.
	blackout spell.Spell
	// noGatewaysAt is when the leader was last sure that there is none.
	noGatewaysAt time.Time
	// blind has the gateways that have lost every worker that the store hears.
	blind      map[string]spell.Spell
	guardUntil time.Time
	// manyQuietAt is when many workers were last quiet at once. An outage begins the guard without that.
	manyQuietAt time.Time
	// unguarded has the workers that the guard does not cover.
	unguarded []*Worker
}

func newEvidence(now time.Time, outage time.Duration) evidence {
	e := evidence{began: now, observers: map[string]suspicionReport{}}
	// What cut the store's nodes off from each other may have cut off the workers too.
	if outage > longOutage {
		e.guardUntil = now.Add(GuardLinger)
	}
	return e
}

// Guard begins the guard that follows a long outage. It is for a shard whose nodes have restarted, however briefly. Workers that
// have yet to dial again count as silent only later, so nothing would show that one's silence is shared by the rest.
func (m *Monitor) Guard(now time.Time) { m.evidence.guardUntil = now.Add(GuardLinger) }

// Guarded reports that no worker fails unless the gateways have lost it too.
func (m *Monitor) Guarded() bool { return m.evidence.guarded(m.now) }

// ManyQuiet reports that many workers have just been quiet at once.
func (m *Monitor) ManyQuiet() bool { return m.now.Sub(m.evidence.manyQuietAt) < GuardLinger }

func (e *evidence) guarded(now time.Time) bool { return now.Before(e.guardUntil) }

func (e *evidence) allBlind() bool { return len(e.blind) >= e.gateways }

// Testify records which workers another store node had lost at a time.
func (m *Monitor) Testify(at time.Time, observer string, lost []uint64) {
	if !at.Before(m.evidence.observers[observer].at) {
		m.evidence.observers[observer] = suspicionReport{lost, at}
	}
}

// Isolated reports whether the leader has long lost most of the workers while
// the other observers hear them. Another node would then make a better leader.
func (m *Monitor) Isolated() bool {
	owners, lost := 0, 0
	for _, w := range m.workers {
		if w.work.Rooms() > 0 {
			owners++
			if w.Silence > CutOffAfter && m.votes(w) == 1 {
				lost++
			}
		}
	}
	return 2*lost > owners && m.now.Sub(m.evidence.began) > CutOffAfter
}

func (m *Monitor) judge(quorum int) {
	var fleet, doubted, unlinked int
	var unreachable []*Worker
	var foundUnreachable, justFailed, late int
	anyLost := false
	m.appointWitnesses()
	for _, w := range m.workers {
		if w.failed == Unreachable {
			foundUnreachable++
		} else if w.failed == Silent && m.now.Sub(w.failedAt) < FailAfter {
			justFailed++ // It may have been only the first of many.
		}
		if !w.awaitsJudgement() || m.judgedBefore(w) { //mutant:old-deaths
			continue
		}
		fleet++
		anyLost = anyLost || w.Lost()
		if !w.doubted() && w.Silence >= lateAfter {
			late++
		}
		if cutOff := m.assess(w); w.doubted() {
			doubted++
		} else if w.unlinked.Holds() {
			// Workers that are lost together are reported one by one, and the first must not be judged alone.
			unlinked++
			if cutOff {
				unreachable = append(unreachable, w)
			}
		}
	}
	m.inService = fleet
	m.weighGateways()
	m.poolWitnesses()
	quiet := doubted + justFailed
	if anyLost {
		quiet += late
	}
	if doubted > 0 && mass(quiet, fleet+justFailed) {
		m.evidence.guardUntil, m.evidence.manyQuietAt = m.now.Add(GuardLinger), m.now
	}
	m.evidence.unguarded = m.lostSeparately()

	spare := m.evidence.guarded(m.now) && m.evidence.gateways > 0 && m.fleet.CanCarry(Safely, func(w *Worker) bool { return w.InReach() && !w.Avoided() })
	for _, w := range m.workers {
		if w.Failed() {
			m.reconsider(w)
		} else if finding := m.silence(w, quorum, spare); finding != "" {
			if m.judgedBefore(w) {
				w.failed, w.failedAt = finding, m.now
			} else {
				m.fail(w, finding)
				if finding != CutOff {
					m.rememberDeath(w)
				}
			}
		} else if w.Disqualified() {
			m.fail(w, Unreachable)
		}
	}
	// When gateways lose many workers, or the only one, the fault is likelier
	// to be on their side, and moving rooms would spread it.
	if suspect := unlinked + foundUnreachable; !mass(suspect, fleet+foundUnreachable) && unlinked < fleet-doubted {
		for _, w := range unreachable {
			if !w.Failed() && !w.inBadJam() {
				m.fail(w, Unreachable)
			}
		}
	}
}

// lostSeparately returns the few workers that went quiet well after a mass silence began, if no gateway can tell of them.
// The partition does not explain their silence, so they are judged as they would be without it.
func (m *Monitor) lostSeparately() []*Worker {
	if !m.evidence.guarded(m.now) || m.evidence.gateways > 0 {
		return nil
	}
	var quiet []*Worker
	fleet, shortest := 0, time.Duration(math.MaxInt64)
	for _, w := range m.workers {
		if !w.awaitsJudgement() || m.judgedBefore(w) {
			continue
		}
		fleet++
		if w.Closed || w.Silence >= lateAfter {
			quiet, shortest = append(quiet, w), min(shortest, m.silenceInTerm(w))
		}
	}
	all := len(quiet)
	latest := slices.DeleteFunc(quiet, func(w *Worker) bool { return m.silenceInTerm(w)-shortest >= separateAfter })
	if earlier := all - len(latest); !mass(earlier, fleet) || mass(len(latest), fleet-earlier) {
		return nil
	}
	return latest
}

func (w *Worker) awaitsJudgement() bool { return !w.Failed() && w.observed && !w.exited() }

func (m *Monitor) silenceInTerm(w *Worker) time.Duration {
	return min(w.Silence, m.now.Sub(m.evidence.began))
}

// guards reports whether the guard holds back the verdict on a lost worker.
func (m *Monitor) guards(w *Worker) bool {
	return m.evidence.guarded(m.now) && !m.confirmed(w) && !m.replaced(w) && !slices.Contains(m.evidence.unguarded, w)
}

// judgedBefore reports whether a worker was lost before this term and left no
// room behind. An earlier leader has dealt with it, and has counted the failure.
func (m *Monitor) judgedBefore(w *Worker) bool {
	return w.Lost() && w.Silence > m.now.Sub(m.evidence.began) && w.work.Rooms() == 0
}

// mass reports whether so many workers are in trouble at once that a shared
// cause is likelier than so many failures.
func mass(count, fleet int) bool {
	return count > 2 && 5*count > fleet || count == 2 && 2*count > fleet
}

// exited reports whether the worker left at the end of a drain.
func (w *Worker) exited() bool { return w.Closed && w.work.Draining() && w.work.Rooms() == 0 }

// silence returns the finding against a worker that the store cannot hear, if
// there is one. The leader must agree: a worker that it hears can still commit.
// Spare means that the workers in reach could take every room.
func (m *Monitor) silence(w *Worker, quorum int, spare bool) Finding {
	switch {
	case w.exited() || w.Identity == nil:
		return ""
	case w.mayOnlyBeStarved(), w.mayOnlyBeJammed():
		return ""
	case w.Overdue && !w.Closed && m.objection(w) == "":
		return Silent
	case !w.Lost():
		return ""
	}
	silence := m.silenceInTerm(w)
	switch agreed := m.votes(w) >= quorum; {
	case m.guards(w):
		// Its calls go on but cannot change, which beats only overloading the rest.
		if agreed && spare && silence > partitionAfter {
			return CutOff
		}
	case agreed && w.Closed:
		return Closed
	case agreed:
		return Silent
	case silence > CutOffAfter:
		return CutOff
	}
	return ""
}

// replaced reports whether a live worker has a lost one's address. Gateways
// then have a link to that address, and would never confirm the loss.
func (m *Monitor) replaced(lost *Worker) bool {
	address := lost.Identity.GetAddress()
	return address != "" && slices.ContainsFunc(m.workers, func(w *Worker) bool {
		return w != lost && w.Identity.GetAddress() == address && w.Alive()
	})
}

func (m *Monitor) votes(w *Worker) (votes int) {
	if w.Lost() {
		votes++
	}
	for _, t := range m.evidence.observers {
		if m.now.Sub(t.at) < suspicionReportLifetime && slices.Contains(t.lost, w.ID) {
			votes++
		}
	}
	return votes
}

func (m *Monitor) fail(w *Worker, finding Finding) {
	m.record(w, finding)
	m.ration.lastFailed, m.ration.failedAt = w.Observation, m.now
	m.offend(w, WhyFailed)
	w.failed, w.failedAt, w.reach = finding, m.now, reach{}
}

// reconsider starts a failed worker's back-off afresh once it is heard again.
func (m *Monitor) reconsider(w *Worker) {
	// An unreachable worker never stopped its heartbeats. Only a call could show
	// that it is well again, so without a trial it is the last resort for as long as can be.
	foundUnreachable := w.failed == Unreachable
	unwell := w.Heartbeat == nil || w.Suspect() || w.Disqualified()
	backingOff := foundUnreachable && m.now.Sub(w.failedAt) < w.backOff.length
	if unwell || backingOff {
		return
	}
	w.failed, w.recoveredAt = "", m.now
	delete(m.crashRecords, w.Identity.GetName())
	m.avoid(w, WhyFailed, w.backOff.length)
	if foundUnreachable && !w.work.OnTrial() {
		m.avoid(w, WhyUnreachable, MostAvoidance)
	}
	m.record(w, Recovered)
}

func (m *Monitor) record(w *Worker, finding Finding) {
	m.verdicts = append(m.verdicts, Verdict{w.Identity, finding, w.Silence, m.whySlow(w, finding), m.votes(w), w.work.Rooms(), w.work.Participants(), m.inService})
}
