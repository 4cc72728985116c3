package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

func TestPeopleWhomNoWorkerHasReportedGetNobodyRefused(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(30, 10)
	for _, m := range f.members {
		m.cost = 0.004
	}
	f.run(3 * rushMemory)
	for room := range 30 {
		f.resize(fmt.Sprint("room-", room), 20)
	}
	for _, m := range f.members {
		m.cost /= 2
	}
	if full, rushed := f.admission(); len(full) > 0 || len(rushed) == 0 {
		t.Errorf("at a load of 0.6, %v refuse joins and %v hold them", full, rushed)
	}
}

// 200 people come each second, and 320 fit.
func TestARushThatFillsAnIdleFleetBeforeItsMediaShowsKeepsTheReserve(t *testing.T) {
	knownbug.Expect(t, "two survivors would have")
	const cost = 0.005
	f := newFleet(t, 3)
	for _, m := range f.members {
		m.cost, m.lag = cost, int(time.Second/TickEvery)
	}
	f.populate(20, 1)
	people := 20
	for ; f.letsIn(); people += 20 {
		for room := range 20 {
			f.resize(fmt.Sprint("room-", room), people/20+1)
		}
	}
	if load := float64(people) * cost / 2; load > fullLoad-stormMargin {
		t.Errorf("with %d people, two survivors would have a load of %.2f", people, load)
	}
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

func TestANewRoomThatFitsIsMadeAtTheStartOfARush(t *testing.T) {
	knownbug.Expect(t, "refused at a load of")
	f := newFleet(t, 1)
	f.populate(1, 20)
	f.members[0].cost = 0.6 / 20
	f.run(3 * rushMemory)
	f.resize("room-0", 40)
	f.members[0].cost /= 2
	if f.tick(); !f.create("another", 2, 0) {
		t.Error("refused at a load of 0.6")
	}
}
