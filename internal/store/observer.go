package store

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// observer shares a health.Observer between the links and the replica.
type observer struct {
	mu sync.Mutex
	w  *health.Observer
	// reports has the other nodes' word, by name.
	reports map[string]*clusterpb.SuspicionReport
	// A closed link or a report signals alarm, for the leader. A closed link also
	// signals summons, to have it reported at once.
	alarm, summons chan struct{}
	// silenceReported wakes the prober.
	silenceReported chan struct{}
}

func newObserver() *observer {
	return &observer{
		w: health.NewObserver(time.Now()), reports: map[string]*clusterpb.SuspicionReport{},
		alarm: make(chan struct{}, 1), summons: make(chan struct{}, 1), silenceReported: make(chan struct{}, 1),
	}
}

func (w *observer) opened(hello *clusterpb.Hello) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Opened(time.Now(), hello)
}

func (w *observer) heard(id uint64, heartbeat *clusterpb.Heartbeat) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Heard(time.Now(), id, heartbeat)
}

func (w *observer) unread(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Unread(time.Now(), id)
}

func (w *observer) closed(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Closed(time.Now(), id)
	signal(w.alarm)
	signal(w.summons)
}

func (w *observer) expect(owners iter.Seq[uint64]) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Expect(time.Now(), owners)
}

func (w *observer) askAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.AskAll(time.Now())
	signal(w.silenceReported)
}

func (w *observer) view() []health.Observation {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.w.Tick(time.Now())
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// reportSuspicions keeps the observer ticking, whatever the replica waits for, and tells
// the other nodes which workers it has lost. Whichever leads next then knows already.
func (n *node) reportSuspicions(ctx context.Context) {
	told := &clusterpb.SuspicionReport{}
	var toldAt time.Time
	for rest := time.NewTimer(0); ; {
		select {
		case <-rest.C:
		case <-n.observer.summons:
		case <-ctx.Done():
			return
		}
		view := n.observer.view()
		rest.Reset(health.Rest(view))
		now, lost, doubted := time.Now(), health.Lost(view), health.Doubted(view)
		same := slices.Equal(lost, told.GetLost()) && slices.Equal(doubted, told.GetDoubted())
		if same && (len(lost)+len(doubted) == 0 || now.Sub(toldAt) < health.TestifyEvery) {
			continue
		}
		told, toldAt = &clusterpb.SuspicionReport{TimeUs: n.clock.at(now), Lost: lost, Doubted: doubted}, now
		n.siblings.send(told)
	}
}

// reported takes another node's report, for when this one leads.
func (w *observer) reported(node string, report *clusterpb.SuspicionReport) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reports[node] = report
	for _, id := range report.GetDoubted() {
		w.w.Doubt(time.Now(), id)
		signal(w.silenceReported)
	}
	signal(w.alarm)
}

// lastReports returns each other node's newest report.
func (w *observer) lastReports() map[string]*clusterpb.SuspicionReport {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.reports)
}
