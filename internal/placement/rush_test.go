package placement

import (
	"fmt"
	"testing"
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
