package placement

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Rooms are placed, balanced, admitted and paced by one estimate of what each costs. A worker divides its load
// among its rooms by their packets and bytes. A room keeps its cost when it moves, so no move makes the fleet's load dip.
// The unit is one person who watches a page of HD video, and each worker says how many of those it could carry.

const (
	// ReportEvery is how often a worker reports its rooms' loads.
	ReportEvery = 500 * time.Millisecond
	// reportWeight smooths the reports, so that a burst of keyframes moves nothing and refuses nobody.
	reportWeight = 0.4
	// recoveryTime is how long after a handoff the reports say more about the handoff than about the room.
	recoveryTime = 1500 * time.Millisecond
	// A load under idleLoad says little of what people cost. Until the fleet has more, newcomers count nearly as a whole unit.
	idleLoad = 0.05
)

// need is what rooms take, or what workers have.
type need struct{ seats, cost float64 }

func (n need) plus(m need) need { return need{n.seats + m.seats, n.cost + m.cost} }

func (n need) minus(m need) need { return n.plus(m.times(-1)) }

func (n need) times(factor float64) need { return need{n.seats * factor, n.cost * factor} }

// of returns the share that n takes of a capacity: by seats or by cost, whichever is more.
func (n need) of(capacity need) float64 {
	return max(n.seats/max(capacity.seats, 1), n.cost/max(capacity.cost, 1))
}

// sample is what a report says of a room: its cost, and the part of that which its packets and bytes alone would explain.
type sample struct{ cost, traffic float64 }

// measurement is what some people were seen to cost.
type measurement struct {
	sample
	people float64
	// present has the head counts at the last two reports. Somebody who has no media a second after her join is taken to want none.
	present [2]float64
}

// add takes a report in which some people were being sent media, at a time when so many are present.
func (m *measurement) add(s sample, receivers float64, people int, weight float64) {
	if weight == 1 {
		m.present = [2]float64{float64(people), float64(people)}
	}
	covered := min(max(m.present[1], exact(receivers)), float64(people))
	smooth := func(known need, reported float64) float64 {
		// A rise that newcomers explain needs no smoothing.
		explained := max(min(reported-known.cost, reported*(covered-known.seats)/max(covered, 1)), 0)
		return (1-weight)*(known.cost+explained) + weight*reported
	}
	m.sample = sample{smooth(m.covered(m.cost, people), s.cost), smooth(m.covered(m.traffic, people), s.traffic)}
	m.people, m.present = covered, [2]float64{float64(people), m.present[0]}
}

// covered returns how many of some people the measurement covers, and their part of one of its figures.
func (m *measurement) covered(figure float64, people int) need {
	if float64(people) < m.people {
		return need{float64(people), exact(figure * float64(people) / m.people)}
	}
	return need{m.people, exact(figure)}
}

// estimate returns what some people would cost, of whom some are present. Those who are not covered
// bring as much traffic as the others do, or as usual. Their handshakes and first packets are about half of that already.
func (m *measurement) estimate(people, present int, usual float64) float64 {
	traffic := m.covered(m.traffic, people)
	each := blend(traffic, usual, newRoomSize, traffic.cost/float64(max(present, 1)))
	known, newcomers := m.covered(m.cost, people).cost, (float64(people)-traffic.seats)*each
	return exact(max(min(traffic.cost, traffic.seats*each, known)+newcomers, known+newcomers/2))
}

// blend returns a person's cost by what is known, and by a guess that counts for some people. Newcomers may be
// causing part of the known cost already, so it passes the guess only by a little over the mean of all who are present.
func blend(known need, guess, people, mean float64) float64 {
	return max(min((known.cost+people*guess)/(known.seats+people), guess), min(known.cost/max(known.seats, 1), 1.5*mean))
}

// exact rounds a number so that sums of such numbers come out the same in any order.
func exact(x float64) float64 { return math.Round(x*0x1p16) / 0x1p16 }

// Measure takes a worker's report on its rooms in this shard.
func (p *Placer) Measure(now time.Time, worker uint64, report *clusterpb.LoadReport) {
	if i, found := p.find(worker); found && p.workers[i].Alive() {
		loads := make(map[string]*clusterpb.RoomLoad, len(report.GetRooms()))
		rest := sample{share(report.GetLoad()), share(report.GetTraffic())}
		for _, r := range report.GetRooms() {
			loads[r.GetRoom()], rest = r, sample{max(rest.cost-share(r.GetLoad()), 0), max(rest.traffic-share(r.GetTraffic()), 0)}
		}
		p.workers[i].CountAbsent(report)
		p.workers[i].reportDue = now.Add(3 * ReportEvery)
		p.measure(p.workers[i], rest, func(r *room) (sample, float64) {
			load := loads[r.name]
			r.bytesPerSecond = float64(load.GetBytesPerSecond())
			return sample{share(load.GetLoad()), share(load.GetTraffic())}, float64(r.Participants) * share(load.GetReceivers()/float32(r.Participants))
		})
	}
}

// measureByHeads stands in for a report that has not come, as at the start of a term.
func (p *Placer) measureByHeads(w *worker) {
	load := share(w.Heartbeat.GetLoad())
	each := load / float64(max(w.participants+w.elsewhere, 1))
	w.reportDue = p.now.Add(ReportEvery)
	rest := load - each*float64(w.participants)
	p.measure(w, sample{rest, rest}, func(r *room) (sample, float64) {
		return sample{each * float64(r.Participants), each * float64(r.Participants)}, 0
	})
}

// measure takes the load of each of a worker's rooms, and the rest of its load.
func (p *Placer) measure(w *worker, rest sample, load func(*room) (_ sample, receivers float64)) {
	weight := 1.0
	if w.wasMeasured {
		weight = reportWeight
		if p.now.Sub(p.stormAt) < recoveryTime {
			return
		}
	}
	w.wasMeasured = true
	inUnits := func(s sample) sample { return sample{s.cost * w.capacity.cost, s.traffic * w.capacity.cost} }
	w.rest.add(inUnits(rest), 0, w.elsewhere, weight)
	for _, r := range w.rooms {
		if recovering := r.previous != nil && p.now.Sub(r.claimed) < recoveryTime; !recovering || weight == 1 {
			p.change(r, func() {
				s, receivers := load(r)
				r.measurement.add(inUnits(s), receivers, int(r.Participants), weight)
				r.opening *= 1 - reportWeight
			})
		}
	}
}

// share brings a reported load between 0 and 1.
func share(load float32) float64 {
	if load > 0 { // Not NaN.
		return min(float64(load), 1)
	}
	return 0
}

// observe takes the leader's view of the workers.
func (p *Placer) observe(now time.Time, view []health.Observation) {
	p.now = now
	p.Health.Begin(now)
	for _, w := range p.workers {
		w.arriving = need{}
	}
	var measured, busy, capacity, unseen need
	var homes float64
	p.loans.lenders, p.loans.cell = p.loans.lenders[:0], shardlist.EveryCell
	for _, o := range view {
		if o.Cell() != shardlist.EveryCell {
			p.loans.cell = shardlist.Cell(o.Hello.GetShard() + 1)
		}
		if _, counted := p.find(o.ID); !counted && o.OfOtherCell() { //mutant:lenders-apart
			p.loans.lenders = append(p.loans.lenders, o)
			continue
		}
		w := p.take(o)
		if !w.Alive() {
			continue
		}
		people := float64(w.participants + w.elsewhere)
		if people > 0 {
			busy = busy.plus(need{people, max(w.traffic-idleLoad*w.capacity.cost, 0)})
		}
		measured, capacity = measured.plus(need{w.measured.seats, w.traffic}), capacity.plus(w.capacity)
		if w.home() {
			unseen, homes = unseen.plus(w.soon.minus(need{people, w.now.cost})), homes+1
		}
	}
	p.recallPiles()
	p.unseen = unseen.times(1 / max(homes, 1))
	p.usualCost = blend(measured, 1, max(idleLoad*capacity.cost, 1), busy.cost/max(busy.seats, 1))
}

// take brings a worker up to date with an observation, and adds it if it is new.
func (p *Placer) take(o health.Observation) *worker {
	w := p.worker(o.ID)
	w.Observe(o)
	p.applyCordon(w)
	p.followHeartbeat(w)
	return w
}

// followHeartbeat brings a worker's capacity up to date, and what it carries for other shards.
func (p *Placer) followHeartbeat(w *worker) {
	seats := max(w.Heartbeat.GetCapacity(), 1)
	w.capacity = need{float64(seats), float64(cmp.Or(w.Heartbeat.GetHeavyCapacity(), seats))}
	if w.Shards() > 1 {
		w.largeElsewhere = max(int(w.Heartbeat.GetLargeRooms())-w.largeOwned, 0)
		// After a takeover, the heartbeat may not count this shard's new rooms yet.
		if people := max(int(w.Heartbeat.GetParticipants())-w.participants, 0); people > w.elsewhere || p.now.Sub(p.stormAt) >= recoveryTime {
			w.elsewhere = people
		}
	}
	if w.Heartbeat != nil && (w.Alive() || !w.wasMeasured) && !p.now.Before(w.reportDue) {
		p.measureByHeads(w)
	}
	if !w.Alive() { // Every shard has moved its rooms, whatever its last heartbeat says.
		w.elsewhere, w.largeElsewhere, w.rest = 0, 0, measurement{}
	}
	rest := need{float64(w.elsewhere), w.rest.estimate(w.elsewhere, w.elsewhere, p.usualCost)}
	w.add(w.restDemand, -1)
	w.restDemand = demand{measured: w.rest.covered(w.rest.cost, w.elsewhere), now: rest, soon: rest, traffic: w.rest.covered(w.rest.traffic, w.elsewhere).cost}
	w.add(w.restDemand, 1)
}
