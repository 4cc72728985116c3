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
