package owner

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// goroutinesOf counts those that a load starts.
func goroutinesOf(t *testing.T, load func() error) int {
	runtime.GC() // The first collection starts some of its own.
	created := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(created)
	before := created[0].Value.Uint64()
	if err := load(); err != nil {
		t.Fatal(err)
	}
	metrics.Read(created)
	return int(created[0].Value.Uint64() - before)
}

// The forwarding loops and the heartbeats would wait behind any goroutines for which there is no core.
func TestLoadingAHeavyRoomLeavesACoreToTheCalls(t *testing.T) {
	const cores, others = 16, 3 // The runtime may start a few goroutines at any time.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	heavy := &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: strings.Repeat("x", 32<<10)}}}
	log := &logpb.Log{First: 1, Records: slices.Repeat([]*logpb.Record{{Entry: mustMarshal(&logpb.Entry{Event: heavy})}}, 200)}

	if started := goroutinesOf(t, NewPreparation(&clusterpb.Prepare{Log: log, Routine: true}, nil).Load); started > others {
		t.Errorf("a standby started %d goroutines", started)
	}
	if started := goroutinesOf(t, NewPreparation(&clusterpb.Prepare{Log: log}, nil).Load); started >= cores+others {
		t.Errorf("a successor started %d goroutines on %d cores", started, cores)
	}
}
