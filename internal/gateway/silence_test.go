package gateway_test

import (
	"fmt"
	"testing"
	"time"
)

// lostWithin silences workers, and checks how soon the store has heard of them all.
func (r *rig) lostWithin(t *testing.T, limit time.Duration, workers ...*fakeWorker) {
	t.Helper()
	unreported := map[uint64]bool{}
	for _, w := range workers {
		w.silent.Store(true)
		unreported[w.who.GetId()] = true
	}
	within(t, limit, fmt.Sprintf("reporting %d silent workers", len(workers)), func() {
		for len(unreported) > 0 {
			if report := take(t, r.store.reachReports); report.GetLinkLost() {
				delete(unreported, report.GetWorker())
			}
		}
	})
}

func TestALargeFleetCostsFewKeepalivesAndIsStillWatched(t *testing.T) {
	inRig(t, 300, func(t *testing.T, r *rig) {
		count := func() (total int64) {
			for _, w := range r.workers {
				total += w.keepalives.Swap(0)
			}
			return total
		}
		time.Sleep(2 * time.Second)
		count()
		if reports := r.store.reportsWithin(5 * time.Second); len(reports) > 0 {
			t.Errorf("of a healthy fleet the store was told %v", reports[0])
		}
		if got := count() / 5; got > 650 {
			t.Errorf("%d keepalives a second", got)
		}
		r.lostWithin(t, 750*time.Millisecond, r.workers[0])
		time.Sleep(time.Second)
		r.lostWithin(t, 325*time.Millisecond, r.workers[200:]...)

		// One more falls silent with its word on the store still standing.
		r.workers[1].silent.Store(true)
		r.setStore(false)
		within(t, time.Second, "the refusal", r.outage)
	})
}

func TestASmallFleetsSilentWorkerIsReportedAtOnce(t *testing.T) {
	inRig(t, 40, func(t *testing.T, r *rig) {
		for _, w := range r.workers[:5] {
			time.Sleep(time.Second + 30*time.Millisecond)
			r.lostWithin(t, 325*time.Millisecond, w)
		}
	})
}

// A large room's news can keep a link's turn going for long, and does so on every gateway at once.
func TestAGatewayThatIsNotReadingALinkDoesNotBlameItsWorker(t *testing.T) {
	inRig(t, 3, func(t *testing.T, r *rig) {
		time.Sleep(time.Second)
		r.store.reportsWithin(time.Second)
		r.longTurn.Store(int64(2 * time.Second))
		if reports := r.store.reportsWithin(3 * time.Second); len(reports) > 0 {
			t.Errorf("the store was told %v", reports[0])
		}
		r.lostWithin(t, 325*time.Millisecond, r.workers...)
	})
}

func TestAWorkerThatIsSendingIsSeldomAsked(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		c.linger()
		time.Sleep(time.Second)
		r.workers[0].keepalives.Store(0)
		for position := range uint64(200) {
			s.deliver(11+position, "news")
			time.Sleep(50 * time.Millisecond)
		}
		// A worker closes a link on which no keepalive has come for 10 s.
		if got := r.workers[0].keepalives.Load(); got < 2 || got > 5 {
			t.Errorf("it was asked %d times in 10 s", got)
		}
	})
}

func TestALinkThatStallsInATakeoverIsReplacedInTime(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		successor := r.workers[1]
		time.Sleep(time.Second)
		r.noticesDue = true
		within(t, 2*time.Second, "the takeover", func() {
			r.workers[0].silent.Store(true)
			time.Sleep(300 * time.Millisecond) // The store's slowest verdict.
			r.store.move([]string{"r"}, successor)
			successor.stuck.Store(successor.next().conn)
			successor.next().accept(1)
			c.attached()
		})
	})
}
