package placement

import (
	"fmt"
	"testing"
	"time"
)

func TestPeopleWhomNoWorkerHasReportedGetNobodyRefused(t *testing.T) {
	f := busyFleet(t, 0.004)
	if full := f.refusing(); len(full) > 0 || f.letsIn() {
		t.Errorf("at a load of 0.6, joins should wait, and %v refuse them", full)
	}
}

// laggingFleet has three workers, on which people weigh a second after they join.
func laggingFleet(t *testing.T, cost float32, heavyCapacity uint32) *fleet {
	f := newFleet(t, 0)
	for range 3 {
		m := f.add()
		m.cost, m.lags, m.heavyCapacity = cost, true, heavyCapacity
	}
	f.run(time.Second)
	return f
}

// idleFleet is a laggingFleet with under a core for each worker, and 20 rooms that one person is in.
func idleFleet(t *testing.T, cost float32) *fleet {
	f := laggingFleet(t, cost, 150)
	for _, m := range f.members {
		m.idleLoad = 0.02
	}
	f.populate(20, 0)
	f.resize("room-0", 1)
	f.run(15 * time.Second)
	return f
}

// crowd brings people to an idleFleet at a rate, and lets them in as its workers would.
// It returns how many are in, and when the last got in or joins were refused.
func (f *fleet) crowd(people, perSecond int) (in int, took time.Duration) {
	in, took = f.arrive(people-1, perSecond, func(i int) string { return fmt.Sprint("room-", (i+1)%20) })
	return in + 1, took
}

// arrive is crowd for any fleet, with a room for each person.
func (f *fleet) arrive(people, perSecond int, roomOf func(int) string) (in int, took time.Duration) {
	var limitedUntil time.Time
	var rate, credit float64
	for began := f.time; in < people && took < time.Minute; took = f.time.Sub(began) {
		if limits := f.limits(); len(limits) > 0 {
			if limits[0].Refuse {
				break
			}
			limitedUntil, rate = f.time.Add(LimitLifetime), 0
			for _, limit := range limits {
				rate += limit.PerSecond
			}
		}
		credit = min(max(credit, 0), 1) + rate*limitEvery.Seconds()
		for came := min(people, int(f.time.Sub(began).Seconds()*float64(perSecond))); in < came && (credit >= 1 || !f.time.Before(limitedUntil)); in++ {
			f.resize(roomOf(in), f.sizes[roomOf(in)]+1)
			credit--
		}
	}
	return in, took
}

// 200 people come each second, and 320 fit.
func TestARushThatFillsAnIdleFleetBeforeItsMediaShowsKeepsTheReserve(t *testing.T) {
	const cost = 0.005
	f := idleFleet(t, cost)
	people := 0
	for ; f.letsIn(); people += 20 {
		for room := range 20 {
			f.resize(fmt.Sprint("room-", room), people/20+1)
		}
	}
	if load := float64(people) * cost / 2; load > fullLoad-stormMargin {
		t.Errorf("with %d people, two survivors would have a load of %.2f", people, load)
	}
}

// The limit may be passed by a tenth.
func TestARushIntoAnIdleFleetEndsAtTheLimitWhateverItsPaceAndCost(t *testing.T) {
	for _, cost := range []float32{0.005, 0.002, 0.001} {
		for _, perSecond := range []int{100, 200, 500, 1000} {
			f := idleFleet(t, cost)
			in, _ := f.crowd(3000, perSecond)
			f.run(5 * time.Second)
			if load := f.Census().Load; load < fullLoad-stormMargin || load > 1.1*(fullLoad-stormMargin) {
				t.Errorf("of %d a second who cost %v, %d got in, for a load of %.2f", perSecond, cost, in, load)
			}
		}
	}
}

func TestAnAllHandsInAnIdleFleetWaitsOnlyForWhatItsCoresCannotVouchFor(t *testing.T) {
	for _, c := range []struct {
		heavyCapacity uint32
		within        time.Duration
	}{{8 * 150, 1500 * time.Millisecond}, {150, 9 * time.Second}} {
		f := idleFleet(t, 0.0002)
		for _, m := range f.members {
			m.heavyCapacity = c.heavyCapacity
		}
		if in, took := f.crowd(1500, 1000); in < 1500 || took > c.within {
			t.Errorf("%+v: %d got in, in %v", c, in, took)
		}
	}
}

// As in scenarios/real-upgrade.yaml: 1,400 people with HD video come within 3.5 s, and leave the fleet at 0.7.
func TestARushThatAllButFillsAnIdleFleetHardlyWaits(t *testing.T) {
	f := idleFleet(t, 0.0015)
	f.add().cost = 0.0015
	for _, m := range f.members {
		m.heavyCapacity, m.lags = 300, true
	}
	f.run(5 * time.Second)
	if in, took := f.crowd(1400, 400); in < 1400 || took > 3600*time.Millisecond {
		t.Errorf("%d got in, in %v", in, took)
	}
}

// busyFleet has three workers and 300 people of a cost, whom 300 who cost nothing have just joined.
func busyFleet(t *testing.T, cost float32) *fleet {
	f := newFleet(t, 3)
	f.populate(30, 10)
	f.setCost(cost)
	f.run(9 * time.Second)
	for room := range 30 {
		f.resize(fmt.Sprint("room-", room), 20)
	}
	for _, m := range f.members {
		m.cost /= 2
	}
	return f
}

// rushInto brings people to a fleet of one worker and 20 people at a load of 0.59, at 50 a second.
// It returns how many got in, and when the last did or joins were refused.
func rushInto(t *testing.T, crowd int, cheap bool) (f *fleet, in int, took time.Duration) {
	const cost = 0.59 / 20
	f = newFleet(t, 1)
	m := f.members[0]
	m.lags = true
	f.populate(1, 20)
	f.populate(1, 0)
	m.cost = cost
	if cheap {
		f.costs["room-1"] = 1e-9
	}
	f.run(9 * time.Second)
	in, took = f.arrive(crowd, 50, func(int) string { return "room-1" })
	return f, in, took
}

func TestARushThatHasShownItselfCheapIsHeldNoLonger(t *testing.T) {
	f, in, took := rushInto(t, 150, true)
	t.Log(took)
	if in < 150 || took > 7*time.Second {
		t.Errorf("%d got in, in %v", in, took)
	}
	if !f.create("another", 2, 0) {
		t.Errorf("a new room is refused, at a load of %.2f", f.Census().Load)
	}
}

func TestARushThatCostsAsMuchAsTheRestGetsNoSuchCredit(t *testing.T) {
	if _, in, _ := rushInto(t, 150, false); in > 15 {
		t.Errorf("%d got in, and 15 do with no discount", in)
	}
}

// expectRoomInARush doubles the people of a worker at a load of 0.6, and asks for a room after its next report.
func expectRoomInARush(t *testing.T, report float32) {
	f := newFleet(t, 1)
	f.populate(1, 20)
	f.members[0].cost = 0.6 / 20
	f.run(9 * time.Second)
	f.resize("room-0", 40)
	f.members[0].cost = report / 40
	f.run(ReportEvery)
	if !f.create("another", 2, 0) {
		t.Error("refused at a load of 0.6")
	}
}

func TestANewRoomThatFitsIsMadeAtTheStartOfARush(t *testing.T) { expectRoomInARush(t, 0.6) }

func TestOnePeakInARushGetsNoRoomRefused(t *testing.T) {
	expectRoomInARush(t, 0.8)
}

// 1,400 people leave the fleet at 0.77, and 1,455 fill it.
func TestNewcomersWhoseMediaAlreadyShowsAreNotCountedTwice(t *testing.T) {
	for _, people := range []int{1400, 3000} {
		f := idleFleet(t, 0.0011)
		for _, m := range f.members {
			m.heavyCapacity, m.lags, m.countsReceivers = 600, false, true
		}
		f.run(5 * time.Second)
		if in, took := f.crowd(people, 400); in < 1400 || in > 1500 || in == people && took > 3600*time.Millisecond {
			t.Errorf("%d of %d got in, in %v", in, people, took)
		}
	}
}
