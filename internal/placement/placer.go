// Package placement decides where rooms go, by what package health says of the workers. It is
// pure: time is an argument, and equal inputs give equal decisions.
//
// A Placer lives for one term of a leader. It takes its own decisions as done,
// since a commit that fails ends the term.
package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// TickEvery is how often Placer.Step should run while rooms are on the move.
const TickEvery = 10 * time.Millisecond

// Move asks for a claim.
type Move struct {
	Room  string
	To    *logpb.Worker
	Cause logpb.Claim_Cause
	// Why is one of Whys.
	Why string
	// Crashes goes into the claim. It is nil for a move that no crash has to do with.
	Crashes *logpb.Crashes
	// Released is how long ago its owner gave the room up, or 0.
	Released time.Duration
}

// The reasons for a Move, as logs and metrics give them.
const (
	WhyCreated     = "created"
	WhyNoMeeting   = "no_meeting" // The log is new, and begins with no meeting.
	WhyFailed      = health.WhyFailed
	WhyReleased    = "released"
	WhyDrain       = "drain"
	WhyQuarantine  = "quarantine"
	WhyBalance     = "balance"
	WhyReturn      = "return" // The room leaves a borrowed worker.
	WhyUnreachable = health.WhyUnreachable
	WhyImpaired    = health.WhyImpaired
	WhyStutters    = health.WhyStutters
)

// whyMemory is the status of a worker that is short of memory.
const whyMemory = "memory"

// Whys lists them all.
var Whys = []string{WhyCreated, WhyNoMeeting, WhyFailed, WhyReleased, WhyDrain, WhyQuarantine, WhyBalance, WhyReturn, WhyUnreachable, WhyImpaired, WhyStutters}

// Successor names the worker that is likely to own a room next.
type Successor struct {
	Room   string
	Worker *logpb.Worker
}

// Plan is the outcome of a Step.
type Plan struct {
	Verdicts []health.Verdict
	Moves    []Move
	// Preloads asks workers to load the rooms of an owner that may be about to fail.
	Preloads []Successor
	// Quarantined names the rooms that have just been found to kill their owners.
	Quarantined []string
	// Held lists the rooms that have just begun to wait out a back-off.
	Held []Hold
	// Stalled lists the drains that have just been found to wait.
	Stalled []Stall
	// Listed and Unlisted are the changes to the workers that gateways should dial.
	Listed   []*logpb.Worker
	Unlisted []uint64
	// JoinLimits hold for LimitLifetime.
	JoinLimits []JoinLimit
	Filled     []Filled
	// Rest is how long the next Step can wait, if no news comes.
	Rest time.Duration
}

// Placer is not safe for concurrent use.
type Placer struct {
	// Health takes the evidence on the workers. Step has it judged.
	Health *health.Monitor

	now  time.Time
	plan Plan

	// workers is sorted by id.
	workers []*worker
	rooms   map[string]*room
	// unassigned holds the rooms whose owner failed or gave them up.
	unassigned map[*room]struct{}
	// quarantine holds the rooms that keep killing their owners.
	quarantine map[*room]struct{}
	// accused has those that seem to, and since when. RecentDeaths has the times of the last deaths.
	accused      map[*room]time.Time
	recentDeaths []time.Time

	// cordons is sorted.
	cordons []uint64
	// absent is oldest first.
	absent []roomlog.Drain

	reserve reserve
	loans   loans
	// pace bounds the planned moves of the whole shard, and rescues those of rooms that are out of reach.
	pace, rescues pace
	// standbyPace bounds the changes of standbys, and newStandbys has those that nobody has been told of.
	standbyPace pace
	newStandbys []*room
	survey      zoneSurvey
	unavoidable unavoidable
	// These are positions among the workers, which take turns.
	nextOwner, nextSample, nextSecond, nextOpening int
	// searches counts this step's passes over the workers, for work that can wait.
	searches int
	// preparedAt is when a suspect's rooms were last preloaded.
	preparedAt time.Time
	// deaths is how many owners the mean room has seen close or go silent in this term.
	deaths float64
	// usualCost is what a newcomer is taken to cost.
	usualCost float64
	// unseen is what a home worker is expected to need beyond what its heartbeats show, on average.
	unseen need
	// stormAt is when a worker last failed with people on it, and massLossAt when one did so among many.
	stormAt, massLossAt time.Time
	// disturbedAt is the time of the last Disturb.
	disturbedAt time.Time
	// gatewaySilent is when a gateway that may still have people was last heard, or zero.
	gatewaySilent time.Time
	// lastDrain is when a worker was last seen draining.
	lastDrain   time.Time
	nextBalance time.Time
}

// New returns a placer for the rooms of a table. Outage is how long the shard
// went without a commit before this term.
func New(now time.Time, table *roomlog.Table, outage time.Duration) *Placer {
	p := &Placer{
		now:        now,
		rooms:      make(map[string]*room, table.Len()),
		unassigned: map[*room]struct{}{},
		quarantine: map[*room]struct{}{},
		accused:    map[*room]time.Time{},
		usualCost:  1,
	}
	p.Health = health.NewMonitor(now, outage, capacity{p})
	header := table.Header()
	p.reserve = recallReserve(now, header)
	onOwnClock := func(us int64) time.Time { return now.Add(time.Duration(us-header.Time) * time.Microsecond) }
	for stored := range table.Rooms() {
		r := &room{name: stored.Name, Traits: stored.Traits, claimed: onOwnClock(stored.Claim.GetTimeUs())}
		p.rooms[r.name] = r
		p.recall(r, stored.Claim)
		owner := p.worker(stored.Claim.GetOwner().GetId())
		owner.Identity = stored.Claim.GetOwner()
		p.recallStandbys(r, stored, onOwnClock)
		p.assign(r, owner)
	}
	for stored := range table.Rooms() { // The worker that a room has left may be known only by a later room.
		p.recallMove(p.rooms[stored.Name], stored.Claim)
	}
	for _, d := range header.Draining {
		if isCordon(d.ID) {
			p.cordon(d.ID, true)
		} else if !p.Drain(d.ID, true) {
			p.rememberDrain(d)
		}
	}
	return p
}

// Step takes the leader's own view of the workers, and returns what to do now.
// A verdict needs quorum observers, the leader among them.
func (p *Placer) Step(now time.Time, view []health.Observation, quorum int) Plan {
	p.plan.Rest, p.searches = health.Rest(view), 0
	p.observe(now, view)
	p.plan.Verdicts = p.Health.Judge(quorum)
	for _, v := range p.plan.Verdicts {
		p.heed(v)
	}
	p.judgeAccused()
	p.keepReserve()
	p.keepLoans()
	p.rehome()
	p.limitJoins()
	p.prepare()
	p.drain()
	p.balance()
	p.keepStandbys()
	p.evenOutStandbys()
	p.tidy()
	if len(p.unassigned) > 0 {
		p.hurry()
	}
	plan := p.plan
	p.plan = Plan{}
	return plan
}

// hurry asks for the next Step soon.
func (p *Placer) hurry() { p.plan.Rest = min(p.plan.Rest, TickEvery) }

// Create chooses the owner of a new room, or returns nil if the fleet is full.
func (p *Placer) Create(name string, expected uint32) *logpb.Worker {
	r := &room{name: name, Traits: roomlog.Traits{Expected: expected}, opening: newRoomSize, claimed: p.now}
	p.appraise(r)
	owner := p.admit(r)
	for owner == nil && p.borrow(refusalShare) {
		owner = p.admit(r)
	}
	if owner == nil {
		return nil
	}
	p.rooms[name] = r
	p.assign(r, owner)
	p.firstStandby(r)
	return owner.Identity
}

// Update records a room's new traits.
func (p *Placer) Update(name string, traits roomlog.Traits) {
	r := p.rooms[name]
	wasEnded := r.Ended
	p.change(r, func() {
		r.Traits = traits
		if r.Ended {
			r.opening = 0
		}
	})
	if r.Ended && !wasEnded {
		r.standbyOfLog = true
	} else if wasEnded && !r.Ended {
		p.standByMeeting(r)
	}
}

// Delete forgets a room.
func (p *Placer) Delete(name string) {
	r := p.rooms[name]
	r.disown()
	delete(p.rooms, name)
	delete(p.unassigned, r)
	delete(p.quarantine, r)
}

// Release records that a room's owner gave up its epoch. A later Step claims it again.
func (p *Placer) Release(now time.Time, name string, panicked bool) {
	r := p.rooms[name]
	if r.released {
		return
	}
	r.released, r.releasedAt = true, now
	if r.Ended { // Its next meeting is about to start.
		p.change(r, func() { r.opening = float64(max(r.announced(), newRoomSize)) })
	}
	p.unassigned[r] = struct{}{}
	if panicked {
		p.now = now // The back-off counts from here, not from the last Step.
		p.blamePanic(r)
	}
}

// Quarantined reports whether a room keeps killing its owners.
func (p *Placer) Quarantined(name string) bool { return p.rooms[name].quarantined }

// Listed returns the workers that gateways should dial.
func (p *Placer) Listed() (listed []*logpb.Worker) {
	for _, w := range p.workers {
		if w.listed {
			listed = append(listed, w.Identity)
		}
	}
	return listed
}

// Status describes every worker. One that has exited with no rooms is left out.
func (p *Placer) Status() (status []*clusterpb.WorkerStatus) {
	for _, w := range p.workers {
		if w.Identity == nil || w.Closed && len(w.rooms) == 0 {
			continue
		}
		s := &clusterpb.WorkerStatus{
			Hello:        cmp.Or(w.Hello, &clusterpb.Hello{Worker: w.Identity}),
			Heartbeat:    w.Heartbeat,
			Failed:       w.Failed(),
			Draining:     w.drainsHere(),
			Unheard:      !w.Heard(),
			Borrowed:     w.borrowed(),
			Waiting:      p.whyWaiting(w),
			Rooms:        uint32(len(w.rooms)),
			Participants: uint32(w.participants),
		}
		switch {
		case !w.Failed() && w.Avoided():
			s.Avoided, s.AvoidedMs = w.WhyAvoided(), uint32(w.AvoidedFor().Milliseconds())
		case w.quarantined > 0:
			s.Avoided = WhyQuarantine
		case w.Alive() && !w.Suspect() && !w.InReach():
			s.Avoided = WhyUnreachable
		case w.Alive() && w.shortOfMemory():
			s.Avoided = whyMemory
		}
		status = append(status, s)
	}
	return status
}

// Census counts what an operator would alert on.
type Census struct {
	// Cell is the shard's, or 0 if no worker has one. Its borrowed workers count only as Borrowed.
	Cell                                shardlist.Cell
	Serving, Draining, Failed, Borrowed int
	// Sidelined counts the serving workers that are kept empty for being sick.
	Sidelined int
	// Needed is how many workers would carry the present calls, with the reserve and some room to grow.
	Needed int
	// NeededByAll is that for every shard, or 0 if all workers have cells.
	NeededByAll int
	// Load is that of the serving workers less their reserve.
	Load                    float64
	Unassigned, Quarantined int
	// Guarded means that no worker fails unless the gateways have lost it too.
	Guarded bool
}

// Census returns the current counts.
func (p *Placer) Census() Census {
	c := Census{Cell: p.loans.cell, Unassigned: len(p.unassigned), Quarantined: len(p.quarantine), Guarded: p.Health.Guarded(), Load: p.fleetLoad()}
	c.Needed, c.NeededByAll = p.workersNeeded(1), p.workersNeededByAll()
	for _, w := range p.workers {
		switch {
		case w.Identity == nil: // A standby that this leader has not heard from.
		case w.borrowed():
			c.Borrowed++
		case w.Failed():
			c.Failed++
		case w.draining():
			c.Draining++
		default:
			c.Serving++
			if w.Sidelined() {
				c.Sidelined++
			}
		}
	}
	return c
}

func (p *Placer) move(r *room, to *worker, cause logpb.Claim_Cause, why string) {
	if cause == logpb.Claim_CAUSE_DRAINED && !r.quarantined {
		r.crashHistory = crashHistory{} // This owner has survived it, so the deaths are not in a row.
	}
	move := Move{Room: r.name, To: to.Identity, Cause: cause, Why: why, Crashes: p.crashes(r)}
	if r.released {
		move.Released = p.now.Sub(r.releasedAt)
	}
	p.plan.Moves = append(p.plan.Moves, move)
	r.previous = r.owner
	p.remember(r, why, p.now)
	if cause == logpb.Claim_CAUSE_FAILED {
		p.noteTakeover(to, p.now)
	}
	p.assign(r, to)
	p.passOnStandbys(r)
	if beginsAnew, handedOver := r.Ended && r.released, !r.Ended && cause == logpb.Claim_CAUSE_DRAINED; beginsAnew || handedOver {
		p.standByMeeting(r) //mutant:standby-with-claim
	} else if r.Ended {
		p.standByLog(r)
	}
	to.reviewBy(p.now.Add(settleTime))
	to.arriving = to.arriving.plus(r.soon)
	r.claimed, r.released, r.deathsBefore = p.now, false, p.deaths
	r.notBefore, r.held, r.preloaded = time.Time{}, false, nil
	delete(p.unassigned, r)
}

// tidy ages what is temporary, and brings the gateways' list of workers up to date.
func (p *Placer) tidy() {
	p.clearQuarantines()
	p.workers = slices.DeleteFunc(p.workers, func(w *worker) bool {
		returned := w.returned(p.now) && len(w.rooms) == 0
		forgotten := !w.Observed() && len(w.rooms) == 0 || returned
		listed := len(w.rooms) > 0 || w.Alive() && !forgotten
		if listed && !w.listed {
			p.plan.Listed = append(p.plan.Listed, w.Identity)
		} else if w.listed && !listed {
			p.plan.Unlisted = append(p.plan.Unlisted, w.ID)
		}
		w.listed = listed
		gone := forgotten && p.Health.Age() > health.ForgetAfter || returned
		if gone && w.drained && !w.Heartbeat.GetStopping() {
			p.rememberDrain(w.drain())
		}
		if gone {
			w.Closed = true // Rooms may still name it as their last owner.
			p.Health.Remove(w.Worker)
		}
		return gone
	})
}

func (p *Placer) find(id uint64) (int, bool) {
	return slices.BinarySearchFunc(p.workers, id, func(w *worker, id uint64) int { return cmp.Compare(w.ID, id) })
}

// Stopped returns for how long a worker has not been known to run, and false if nothing is known of that.
func (p *Placer) Stopped(id uint64) (_ time.Duration, known bool) {
	if i, found := p.find(id); found {
		return p.workers[i].Stopped()
	}
	return 0, false
}

// worker returns a worker, and adds it if it is new.
func (p *Placer) worker(id uint64) *worker {
	i, found := p.find(id)
	if !found {
		w := &worker{flawsAsStandby: flawMissing, drained: p.recallDrain(id), rooms: map[string]*room{}}
		w.Worker = p.Health.Add(id, workload{w, p})
		p.workers = slices.Insert(p.workers, i, w)
	}
	return p.workers[i]
}
