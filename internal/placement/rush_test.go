package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

func TestPeopleWhomNoWorkerHasReportedGetNobodyRefused(t *testing.T) {
	f := busyFleet(t, 0.004)
	if full, rushed := f.admission(); len(full) > 0 || len(rushed) == 0 {
		t.Errorf("at a load of 0.6, %v refuse joins and %v hold them", full, rushed)
	}
}

// laggingFleet has three workers, on which people weigh a second after they join.
func laggingFleet(t *testing.T, cost float32) *fleet {
	f := newFleet(t, 3)
	for _, m := range f.members {
		m.cost, m.lag = cost, int(time.Second/TickEvery)
	}
	return f
}

// idleFleet is a laggingFleet with one core for each worker, and 20 rooms that one person is in.
func idleFleet(t *testing.T, cost float32) *fleet {
	f := laggingFleet(t, cost)
	for _, m := range f.members {
		m.idleLoad, m.heavyCapacity = 0.02, 150
	}
	f.populate(20, 0)
	f.resize("room-0", 1)
	f.run(5 * rushMemory)
	return f
}

// crowd brings people to an idleFleet at a rate, and lets them in as its workers would.
// It returns how many are in, and when the last got in or joins were refused.
func (f *fleet) crowd(people, perSecond int) (in int, took time.Duration) {
	var heldUntil time.Time
	began := f.time
	for in = 1; in < people && took < time.Minute; took = f.time.Sub(began) {
		full, rushed := f.admission()
		if len(full) > 0 {
			break
		}
		if len(rushed) > 0 {
			heldUntil = f.time.Add(FullLife)
		}
		most := min(people, int(f.time.Sub(began).Seconds()*float64(perSecond)))
		if !heldUntil.IsZero() {
			most = min(most, in+max(in/4, 3*50)/int(time.Second/fullEvery))
		}
		for ; in < most && !f.time.Before(heldUntil); in++ {
			room := fmt.Sprint("room-", in%20)
			f.resize(room, f.sizes[room]+1)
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

// A growth of under leastRush is no rush, so the limit can be passed by that much.
func TestARushIntoAnIdleFleetEndsAtTheLimitWhateverItsPaceAndCost(t *testing.T) {
	for _, cost := range []float32{0.005, 0.002, 0.001} {
		for _, perSecond := range []int{100, 200, 500, 1000} {
			f := idleFleet(t, cost)
			in, _ := f.crowd(3000, perSecond)
			f.run(5 * loadMemory)
			if load := f.Census().Load; load < fullLoad-stormMargin || load > leastRush*(fullLoad-stormMargin) {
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

func TestNoRushIsHeldOnAGuessWhileAWorkerMightRefuseIt(t *testing.T) {
	f := idleFleet(t, 0.0002)
	f.members[0].heavyCapacity = 0
	if in, took := f.crowd(1500, 1000); in < 1500 || took > 1500*time.Millisecond {
		t.Errorf("%d got in, in %v", in, took)
	}
}

// busyFleet has three workers and 300 people of a cost, whom 300 who cost nothing have just joined.
func busyFleet(t *testing.T, cost float32) *fleet {
	f := newFleet(t, 3)
	f.populate(30, 10)
	f.setCost(cost)
	f.run(3 * rushMemory)
	for room := range 30 {
		f.resize(fmt.Sprint("room-", room), 20)
	}
	for _, m := range f.members {
		m.cost /= 2
	}
	return f
}

// rushInto brings people to a fleet of one worker and 20 people at a load of 0.59, as fast as a held worker lets them in.
// It returns how many got in, and when the last did or joins were refused.
func rushInto(t *testing.T, crowd int, cheap bool) (f *fleet, in int, took time.Duration) {
	const cost = 0.59 / 20
	f = newFleet(t, 1)
	m := f.members[0]
	m.lag = int(time.Second / TickEvery)
	f.populate(1, 20)
	m.cost = cost
	f.run(3 * rushMemory)
	f.eachTick = func() {
		if cheap {
			m.cost = cost * 20 / float32(m.past[1])
		}
	}
	for began := f.time; in < crowd; took = f.time.Sub(began) {
		full, rushed := f.admission()
		if len(full) > 0 || took > time.Minute {
			break
		}
		if len(rushed) > 0 {
			f.run(FullLife - fullEvery)
			continue
		}
		in += 5
		f.resize("room-0", 20+in)
	}
	return f, in, took
}

func TestARushThatHasShownItselfCheapIsHeldNoLonger(t *testing.T) {
	f, in, took := rushInto(t, 150, true)
	if t.Log(took); in < 150 || took > 7*time.Second {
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
	f.run(3 * rushMemory)
	f.resize("room-0", 40)
	f.members[0].cost = report / 40
	if f.tick(); !f.create("another", 2, 0) {
		t.Error("refused at a load of 0.6")
	}
}

func TestANewRoomThatFitsIsMadeAtTheStartOfARush(t *testing.T) { expectRoomInARush(t, 0.6) }

func TestOnePeakInARushGetsNoRoomRefused(t *testing.T) {
	knownbug.Expect(t, "refused at a load of 0.6")
	expectRoomInARush(t, 0.8)
}
