package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

func TestTimeline(t *testing.T) {
	const never = check.Never
	node := func() *cluster.Process { return &cluster.Process{Role: cluster.Store} }
	s1, s2, s3, s4, s5, s6 := node(), node(), node(), node(), node(), node()
	w1, w2 := &cluster.Process{Role: cluster.Worker}, &cluster.Process{Role: cluster.Worker}
	var injections []*injection
	var until []time.Duration
	fall := func(do scenario.Action, p *cluster.Process, struck, gone, returning, ready, over time.Duration) {
		injections = append(injections, &injection{
			index: len(injections), fault: scenario.Fault{Do: do}, process: p,
			struck: struck, gone: gone, returning: returning, ready: ready,
		})
		until = append(until, over)
	}
	fall(scenario.Kill, s1, 10, 11, 30, 35, 30)
	fall(scenario.Pause, s2, 20, 21, 40, 41, 40)
	fall(scenario.Drain, s3, 36, 38, never, never, never)
	// One node under two faults at once is still one node.
	fall(scenario.Drain, s4, 10, 15, 30, 31, 30)
	fall(scenario.Isolate, s4, 11, 12, 20, 31, 20)
	fall(scenario.Drain, w1, 50, 70, never, never, 70)
	fall(scenario.Add, w2, 55, 56, 56, 60, 60)

	got := compile(make([]check.Fault, len(injections)), injections, [][]*cluster.Process{{s1, s2, s3}, {s4, s5, s6}}, []*cluster.Process{w1, w2})
	if want := [][]check.Span{{{From: 21, To: 30}, {From: 38, To: 40}}, nil}; !reflect.DeepEqual(got.NoQuorum, want) {
		t.Errorf("no quorum in %v, want %v", got.NoQuorum, want)
	}
	if want := [][]check.Span{{{From: 20, To: 35}, {From: 36, To: 41}}, nil}; !reflect.DeepEqual(got.QuorumInDoubt, want) {
		t.Errorf("the quorum is in doubt in %v, want %v", got.QuorumInDoubt, want)
	}
	if want := []check.Span{{From: 50, To: 60}}; !reflect.DeepEqual(got.NoWorker, want) {
		t.Errorf("no worker in %v, want %v", got.NoWorker, want)
	}
	for i, fault := range got.Faults {
		if fault.Until != until[i] {
			t.Errorf("fault %d lasts until %v, want %v", i, fault.Until, until[i])
		}
	}
}
