package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// youngFleet has three named workers that have just started, and people in rooms of ten who each cost 0.001.
func youngFleet(t *testing.T, people int) *fleet {
	f := newFleet(t, 0)
	for i := range 3 {
		f.add(named(fmt.Sprint("w", i)))
	}
	f.tick()
	f.populate(people/10, 10)
	for _, m := range f.members {
		m.cost, m.lag = 0.001, int(time.Second/TickEvery)
	}
	f.run(3 * rushMemory)
	return f
}

func TestATakeoverUsesARestartedWorkerRatherThanOverloadAnother(t *testing.T) {
	knownbug.Expect(t, "has a load of")
	f := youngFleet(t, 1380)
	f.restart(f.members[0], time.Second).cost = 0.001
	f.run(11 * time.Second)
	f.kill(f.members[1])
	f.emptied(f.members[1])
	for m, people := range f.people() {
		if load := float64(people) * 0.001; load > maxLoad+0.01 {
			t.Errorf("worker %d has a load of %.2f", m.id(), load)
		}
	}
}

func TestACrashLetsInNoCrowdThatWasBeingRefusedRooms(t *testing.T) {
	knownbug.Expect(t, "rooms were made")
	f := youngFleet(t, 1500)
	if f.create("before", 10, 0) {
		t.Fatal("the fleet has space")
	}
	f.kill(f.members[0])
	for step := range 100 {
		if step == 10 {
			f.add(named("w0")).cost = 0.001
		}
		f.run(fullEvery)
		f.create(fmt.Sprint("after-", step), 10, 0)
	}
	if made := len(f.owners) - 150; made > 0 {
		t.Errorf("%d rooms were made", made)
	}
}
