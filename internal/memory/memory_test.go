package memory

import (
	"context"
	"runtime/metrics"
	"testing"
	"time"
)

func read(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestBurstsThatNeverEndStillLetTheCollectorRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	bursts, done := make(chan struct{}), make(chan struct{})
	usual, cycles := read("/gc/gogc:percent"), read("/gc/cycles/forced:gc-cycles")
	go func() {
		Heap{}.Tend(ctx, bursts)
		close(done)
	}()
	postponed := false
	for read("/gc/cycles/forced:gc-cycles") == cycles {
		bursts <- struct{}{}
		postponed = postponed || read("/gc/gogc:percent") != usual
		time.Sleep(time.Millisecond)
	}
	cancel()
	<-done
	if after := read("/gc/gogc:percent"); !postponed || after != usual {
		t.Errorf("postponed: %v; GOGC went from %d to %d", postponed, usual, after)
	}
}
