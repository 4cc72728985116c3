package main

import (
	"context"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

func TestAShardWithANodeDownOutlivesCrashesOfTheOthers(t *testing.T) {
	d := newDrill(t)
	nodes := d.cluster.Processes(cluster.Store)
	d.must(nodes[0].Kill())
	for _, crashed := range [][]*cluster.Process{nodes[1:2], nodes[2:], nodes[1:]} {
		d.callGoesOn(1)
		for _, node := range crashed {
			d.must(node.Kill())
		}
		began := time.Now()
		for _, node := range crashed {
			d.must(node.Restart(t.Context()))
		}
		d.eventually("a change commits", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			return d.listener.SetAttributes(map[string]string{"at": time.Now().String()}).Wait(ctx) == nil
		})
		took := time.Since(began)
		t.Logf("changes went on %v after %d crashed", took, len(crashed))
		if took > 3*time.Second {
			t.Error("that is over 3 s")
		}
	}
	d.callGoesOn(1)
}
