package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
)

const (
	// reserveMemory is how long the reserve stands in for workers that have failed. After
	// that they are not coming back, and the rest must keep a reserve of their own.
	reserveMemory = 5 * time.Minute
	// restartTime takes its place for workers that were drained. Those of an upgrade are back by then.
	restartTime = time.Minute
	// Losses within sameLoss of each other count as one, which bounds what every batch repeats.
	sameLoss = 10 * time.Second
)

// reserve works out how much of the fleet may be used.
type reserve struct {
	// serving is what the workers that take rooms have, and workers counts them.
	serving need
	workers int
	// loss is what the fleet plans to lose: a zone, if ofZone is set.
	loss   need
	ofZone bool
	// recent has the values of afterLoss.
	recent slidingMaximum
	// exhausted means that joins are refused everywhere.
	exhausted bool
	// crowdAt is when newcomers were last refused or slowed to keep the margin.
	crowdAt, nextLimits time.Time
}

// slidingMaximum has the capacities of the last reserveMemory that no later one has reached, oldest and greatest first.
type slidingMaximum []pastCapacity

type pastCapacity struct {
	need
	until time.Time
}

func (m slidingMaximum) with(now time.Time, present need) slidingMaximum {
	m = slices.DeleteFunc(m, func(past pastCapacity) bool { return past.cost <= present.cost || now.After(past.until) })
	if last := len(m) - 1; last > 0 && m[last].until.Sub(m[last-1].until) < sameLoss {
		m = m[:last]
	}
	return append(m, pastCapacity{present, now.Add(reserveMemory)})
}

// allowed is the greatest afterLoss of the last reserveMemory.
func (r *reserve) allowed() need {
	if len(r.recent) == 0 {
		return need{}
	}
	return r.recent[0].need
}

// Reserve returns what the next leader must know. Clock is the shard's at the last Step.
func (p *Placer) Reserve(clock int64) roomlog.Reserve {
	onClock := func(at time.Time) int64 { return clock + max(at.Sub(p.now), 0).Microseconds() }
	kept := roomlog.Reserve{CrowdedUntil: onClock(p.reserve.crowdAt.Add(crowdMemory))}
	for _, past := range p.reserve.recent {
		kept.Capacities = append(kept.Capacities, roomlog.Capacity{Seats: uint64(past.seats), Cost: uint64(past.cost), Until: onClock(past.until)})
	}
	return kept
}

// recallReserve is the inverse of Reserve, for a header that was written just now.
func recallReserve(now time.Time, header roomlog.Header) reserve {
	when := func(clock int64) time.Time { return now.Add(time.Duration(clock-header.Time) * time.Microsecond) }
	var r reserve
	if until := header.Reserve.CrowdedUntil; until > header.Time {
		r.crowdAt = when(until).Add(-crowdMemory)
	}
	for _, kept := range header.Reserve.Capacities {
		r.recent = append(r.recent, pastCapacity{need{float64(kept.Seats), float64(kept.Cost)}, when(kept.Until)})
	}
	return r
}

// afterLoss holds back no more than a third.
func (r *reserve) afterLoss() need {
	return r.serving.minus(need{min(r.loss.seats, r.serving.seats/3), min(r.loss.cost, r.serving.cost/3)})
}

func (r *reserve) usable() need {
	return need{min(r.allowed().seats, r.serving.seats), max(min(r.allowed().cost, r.serving.cost), 1)}
}

// keepReserve brings the reserve up to date.
func (p *Placer) keepReserve() {
	r := &p.reserve
	var serving need
	var drained, lost bool
	r.workers = 0
	for _, w := range p.workers {
		if w.served && !w.serving() {
			drained, lost = drained || w.draining(), lost || !w.draining()
		}
		w.served = w.serving()
		if w.served {
			serving, r.workers = serving.plus(w.capacity), r.workers+1
		}
		rooms := w.Heartbeat.GetRooms()
		w.full.Track(p.now, w.load() >= fullLoad && rooms >= w.roomsBefore && w.leaving == 0)
		w.roomsBefore = rooms
	}
	if serving != r.serving {
		r.serving = serving
		r.planLoss(p.workers, (*worker).serving)
	}
	if drained && !lost {
		r.recent[len(r.recent)-1].until = p.now.Add(restartTime)
	}
	r.recent = r.recent.with(p.now, r.afterLoss())
}

// planLoss finds the largest zone. A fleet in one zone can only plan for the loss of a host,
// one host for a worker, and a lone worker for nothing.
func (r *reserve) planLoss(workers []*worker, counts func(*worker) bool) {
	zone := func(o *health.Observation) string { return cmp.Or(o.Hello.GetZone(), o.Host()) }
	for i, label := range []func(*health.Observation) string{zone, (*health.Observation).Host, (*health.Observation).Process} {
		shares := map[string]need{}
		r.loss, r.ofZone = need{}, false
		for _, w := range workers {
			if counts(w) {
				share := shares[label(&w.Observation)].plus(w.capacity)
				shares[label(&w.Observation)] = share
				r.loss, r.ofZone = need{max(r.loss.seats, share.seats), max(r.loss.cost, share.cost)}, i == 0 && w.Hello.GetZone() != ""
			}
		}
		if len(shares) > 1 {
			return
		}
	}
	r.loss = need{}
}
