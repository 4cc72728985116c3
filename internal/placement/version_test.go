package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestTheVersionWaitsForAnOldWorkerThatMayBeRestarting(t *testing.T) {
	at := func(version uint32) func(*clusterpb.Hello) { return func(h *clusterpb.Hello) { h.Version = version } }
	f := newFleet(t, 0)
	want := func(when string, version uint32) {
		t.Helper()
		if got := f.CommonVersion(); got != version {
			t.Errorf("%s, the version is %d, want %d", when, got, version)
		}
	}
	f.add(at(3))
	first, second := f.add(at(2), named("first")), f.add(at(2))
	f.run(time.Second)
	f.kill(second)
	f.run(forgetAfter + time.Second)
	f.kill(first)
	f.run(5 * time.Second)
	want("while the last old one is down", 2)
	f.add(at(3), named("first"))
	f.run(time.Second)
	want("once it is back upgraded, and the other has long gone", 3)
}
