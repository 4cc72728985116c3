package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// TestifyEvery is how often a follower repeats that it has lost a worker.
	TestifyEvery = 100 * time.Millisecond
	// suspicionReportLife is how long such a report counts if it is not repeated.
	suspicionReportLife = 3 * TestifyEvery

	// doubtAfter is the silence after which a worker is passed over for rooms, and
	// counts toward a mass silence. Workers that go quiet together reach
	// FailAfter a heartbeat apart, and the first must not be judged alone.
	doubtAfter = FailAfter / 2
	// A watched worker's heartbeats are rarer, so it may be only lateAfter overdue
	// when another that went quiet with it is lost. It counts from then.
	lateAfter = FailAfter - WatchedHeartbeatEvery
	// guardLinger covers the stragglers after a partition heals: links come
	// back over the next two seconds or so, as TCP retries and workers redial.
	guardLinger = 3 * time.Second
	// partitionAfter is the silence that no blip and its stragglers can explain.
	partitionAfter = guardLinger
	// Silences that begin separateAfter apart have separate causes.
	separateAfter = time.Second
	// longOutage is longer than an election.
	longOutage = time.Second
	// cutOffAfter is how long a worker may be out of reach of the leader alone,
	// or of the gateways alone. Either stops its rooms from changing.
	cutOffAfter = 1500 * time.Millisecond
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
}

// standing is a worker's record of failures.
type standing struct {
	// failed is empty once the worker is heard again.
	failed         Finding
	failedAt       time.Time
	recoveredAt    time.Time
	countedCrashes []countedCrash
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
	// noGatewaysAt is when the leader was last sure that there is none.
	noGatewaysAt time.Time
	// blind has the gateways that have lost every worker that the store hears.
	blind      map[string]spell
	guardUntil time.Time
	// unguarded has the workers that the guard does not cover.
	unguarded []*worker
}

func newEvidence(now time.Time, outage time.Duration) evidence {
	e := evidence{began: now, observers: map[string]suspicionReport{}}
	// What cut the store's nodes off from each other may have cut off the workers too.
	if outage > longOutage {
		e.guardUntil = now.Add(guardLinger)
	}
	return e
}

// Guard begins the guard that follows a long outage. It is for a shard whose nodes have restarted, however briefly. Workers that
// have yet to dial again count as silent only later, so nothing would show that one's silence is shared by the rest.
func (p *Placer) Guard(now time.Time) { p.evidence.guardUntil = now.Add(guardLinger) }

func (e *evidence) guarded(now time.Time) bool { return now.Before(e.guardUntil) }

func (e *evidence) allBlind() bool { return len(e.blind) >= e.gateways }

// Testify records which workers another store node had lost at a time.
func (p *Placer) Testify(at time.Time, observer string, lost []uint64) {
	if !at.Before(p.evidence.observers[observer].at) {
		p.evidence.observers[observer] = suspicionReport{lost, at}
	}
}

// Isolated reports whether the leader has long lost most of the workers while
// the other observers hear them. Another node would then make a better leader.
func (p *Placer) Isolated() bool {
	owners, lost := 0, 0
	for _, w := range p.workers {
		if len(w.rooms) > 0 {
			owners++
			if w.Silence > cutOffAfter && p.votes(w) == 1 {
				lost++
			}
		}
	}
	return 2*lost > owners && p.now.Sub(p.evidence.began) > cutOffAfter
}

func (p *Placer) judge(quorum int) {
	var fleet, doubted, unlinked int
	var unreachable []*worker
	var foundUnreachable, justFailed, late int
	anyLost := false
	p.appointWitnesses()
	for _, w := range p.workers {
		if w.failed == Unreachable {
			foundUnreachable++
		} else if w.failed == Silent && p.now.Sub(w.failedAt) < FailAfter {
			justFailed++ // It may have been only the first of many.
		}
		if !w.awaitsJudgement() || p.judgedBefore(w) { //mutant:old-deaths
			continue
		}
		fleet++
		anyLost = anyLost || w.Lost()
		if !w.doubted() && w.Silence >= lateAfter {
			late++
		}
		if cutOff := p.assess(w); w.doubted() {
			doubted++
		} else if w.unlinked.holds() {
			// Workers that are lost together are reported one by one, and the first must not be judged alone.
			unlinked++
			if cutOff {
				unreachable = append(unreachable, w)
			}
		}
	}
	p.weighGateways()
	p.poolWitnesses()
	quiet := doubted + justFailed
	if anyLost {
		quiet += late
	}
	if doubted > 0 && mass(quiet, fleet+justFailed) {
		p.evidence.guardUntil = p.now.Add(guardLinger)
	}
	p.evidence.unguarded = p.lostSeparately()

	spare := p.evidence.guarded(p.now) && p.evidence.gateways > 0 && p.canCarry(fullLoad, func(w *worker) bool { return w.inReach() && !p.avoided(w) })
	for _, w := range p.workers {
		if w.failed != "" {
			p.reconsider(w)
		} else if finding := p.silence(w, quorum, spare); finding != "" {
			if p.judgedBefore(w) {
				w.failed, w.failedAt = finding, p.now
			} else {
				p.fail(w, finding)
				if finding != CutOff {
					p.blameDeath(w, fleet)
					p.rememberDeath(w)
				}
			}
		} else if p.disqualified(w) {
			p.fail(w, Unreachable)
		}
	}
	// When gateways lose many workers, or the only one, the fault is likelier
	// to be on their side, and moving rooms would spread it.
	if suspect := unlinked + foundUnreachable; !mass(suspect, fleet+foundUnreachable) && unlinked < fleet-doubted {
		for _, w := range unreachable {
			if w.failed == "" {
				p.fail(w, Unreachable)
			}
		}
	}
}

// lostSeparately returns the few workers that went quiet well after a mass silence began, if no gateway can tell of them.
// The partition does not explain their silence, so they are judged as they would be without it.
func (p *Placer) lostSeparately() []*worker {
	if !p.evidence.guarded(p.now) || p.evidence.gateways > 0 {
		return nil
	}
	var quiet []*worker
	fleet, shortest := 0, time.Duration(math.MaxInt64)
	for _, w := range p.workers {
		if !w.awaitsJudgement() || p.judgedBefore(w) {
			continue
		}
		fleet++
		if w.Closed || w.Silence >= lateAfter {
			quiet, shortest = append(quiet, w), min(shortest, p.silenceInTerm(w))
		}
	}
	all := len(quiet)
	latest := slices.DeleteFunc(quiet, func(w *worker) bool { return p.silenceInTerm(w)-shortest >= separateAfter })
	if earlier := all - len(latest); !mass(earlier, fleet) || mass(len(latest), fleet-earlier) {
		return nil
	}
	return latest
}

func (w *worker) awaitsJudgement() bool { return w.failed == "" && w.observed && !w.exited() }

func (p *Placer) silenceInTerm(w *worker) time.Duration {
	return min(w.Silence, p.now.Sub(p.evidence.began))
}

// guards reports whether the guard holds back the verdict on a lost worker.
func (p *Placer) guards(w *worker) bool {
	return p.evidence.guarded(p.now) && !p.confirmed(w) && !p.replaced(w) && !slices.Contains(p.evidence.unguarded, w)
}

// judgedBefore reports whether a worker was lost before this term and left no
// room behind. An earlier leader has dealt with it, and has counted the failure.
func (p *Placer) judgedBefore(w *worker) bool {
	return w.Lost() && w.Silence > p.now.Sub(p.evidence.began) && len(w.rooms) == 0
}

// mass reports whether so many workers are in trouble at once that a shared
// cause is likelier than so many failures.
func mass(count, fleet int) bool {
	return count > 2 && 5*count > fleet || count == 2 && 2*count > fleet
}

func (w *worker) doubted() bool { return w.Closed || w.Silence >= doubtAfter }

// exited reports whether the worker left at the end of a drain.
func (w *worker) exited() bool { return w.Closed && w.draining() && len(w.rooms) == 0 }

// silence returns the finding against a worker that the store cannot hear, if
// there is one. The leader must agree: a worker that it hears can still commit.
// Spare means that the workers in reach could take every room.
func (p *Placer) silence(w *worker, quorum int, spare bool) Finding {
	switch {
	case w.exited() || w.identity == nil:
		return ""
	case w.Overdue && !w.Closed && p.objection(w) == "":
		return Silent
	case !w.Lost():
		return ""
	}
	silence := p.silenceInTerm(w)
	switch agreed := p.votes(w) >= quorum; {
	case p.guards(w):
		// Its calls go on but cannot change, which beats only overloading the rest.
		if agreed && spare && silence > partitionAfter {
			return CutOff
		}
	case agreed && w.Closed:
		return Closed
	case agreed:
		return Silent
	case silence > cutOffAfter:
		return CutOff
	}
	return ""
}

// replaced reports whether a live worker has a lost one's address. Gateways
// then have a link to that address, and would never confirm the loss.
func (p *Placer) replaced(lost *worker) bool {
	address := lost.identity.GetAddress()
	return address != "" && slices.ContainsFunc(p.workers, func(w *worker) bool {
		return w != lost && w.identity.GetAddress() == address && w.alive()
	})
}

func (p *Placer) votes(w *worker) (votes int) {
	if w.Lost() {
		votes++
	}
	for _, t := range p.evidence.observers {
		if p.now.Sub(t.at) < suspicionReportLife && slices.Contains(t.lost, w.ID) {
			votes++
		}
	}
	return votes
}

func (p *Placer) fail(w *worker, finding Finding) {
	p.record(w, finding)
	p.ration.lastFailed, p.ration.failedAt = w.Observation, p.now
	if w.participants+w.elsewhere > 0 {
		p.stormAt = p.now
	}
	p.offend(w, WhyFailed)
	w.failed, w.failedAt, w.reach = finding, p.now, reach{}
	for _, r := range w.rooms {
		p.unassigned[r] = struct{}{}
		if finding == Unreachable {
			r.strandedAt = p.now
		}
	}
}

// reconsider starts a failed worker's back-off afresh once it is heard again. It keeps
// the rooms that nobody else could take.
func (p *Placer) reconsider(w *worker) {
	// An unreachable worker never stopped its heartbeats. Only a call could show
	// that it is well again, so without a trial it is the last resort for as long as can be.
	foundUnreachable := w.failed == Unreachable
	if w.Heartbeat == nil || w.suspected() || p.disqualified(w) || foundUnreachable && p.now.Sub(w.failedAt) < w.backOff.length {
		return
	}
	w.failed, w.recoveredAt = "", p.now
	delete(p.legacies, w.identity.GetName())
	p.avoid(w, WhyFailed, w.backOff.length)
	if foundUnreachable && w.lent == nil {
		p.avoid(w, WhyUnreachable, mostAvoidance)
	}
	for _, r := range w.rooms {
		if !r.released {
			delete(p.unassigned, r)
		}
	}
	p.uncountCrash(w)
	p.record(w, Recovered)
}

func (p *Placer) record(w *worker, finding Finding) {
	p.plan.Verdicts = append(p.plan.Verdicts, Verdict{w.identity, finding, w.Silence, p.whySlow(w, finding), p.votes(w), len(w.rooms), w.participants})
}
