package judge

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

func TestAStoppedNodeMakesAnOutageOnlyWithAnotherThatIsDown(t *testing.T) {
	const s = time.Second
	killed := record.Fault{Span: span{From: s, To: 3 * s}, Action: record.Kill, Role: record.Store, Node: "s1"}
	for _, c := range []struct {
		stopped, asked moment
		follows        bool
	}{{2 * s, 14 * s, true}, {2 * s, 16 * s, false}, {4 * s, 14 * s, false}} {
		stopped := record.Fault{Span: span{From: c.stopped, To: c.stopped + s}, Action: record.Drain, Role: record.Store, Node: "s2"}
		r := &record.Record{Faults: []record.Fault{killed, stopped}, End: 5 * s} // With no request, the store is back at the end.
		if got := (&trial{Record: r, Verdict: newVerdict(r)}).followsOutage(c.asked); got != c.follows {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestOnlyALongOutageMakesLaterTakeoversNeedSignalling(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		served, crash moment
		excused       bool
	}{{13 * s, 9 * s, false}, {13 * s, 22 * s, true}, {13 * s, 24 * s, false}, {11 * s, 10*s + s/2, true}, {11 * s, 12 * s, false}} {
		judged := &trial{Verdict: &Verdict{outages: []outage{{span{From: 10 * s, To: c.served}, c.served}}}}
		if judged.followsOutage(c.crash) != c.excused {
			t.Errorf("after an outage that began at 10 s, want %+v", c)
		}
	}
}
