package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (c *caller) reach(lost bool) {
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Reach{Reach: &signalpb.Reach{Epoch: firstEpoch, Lost: lost}}})
}

// reportsWithin returns the reports that have come when some time has passed.
func (s *fakeStore) reportsWithin(wait time.Duration) (reports []*clusterpb.ReachReport) {
	for time.Sleep(wait); len(s.reachReports) > 0; {
		reports = append(reports, <-s.reachReports)
	}
	return reports
}

func TestAPersonHasOneVoteOnAnyNumberOfConnectionsAndGateways(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		guest, _ := r.enter("r", 1)
		for range 2 {
			for range 4 {
				again := guest.resume(r.url)
				r.workers[0].next().accept(1)
				again.attached()
				again.reach(true)
			}
			r.startGateway()
		}
		var voters []uint32
		for _, report := range r.store.reportsWithin(time.Second) {
			voters = append(voters, report.GetRooms()[0].GetLost()...)
			if report.GetRooms()[0].GetRoom() != "r" || report.GetClients() != 1 || report.GetClientsLost() != 1 {
				t.Fatalf("got %v", report)
			}
		}
		if len(slices.Compact(voters)) != 1 {
			t.Errorf("the reports name %v", voters)
		}
	})
}

func TestAClientThatStaysLostIsReportedRarelyButWithoutALapse(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		c.linger()
		c.reach(true)
		report, count := take(t, r.store.reachReports), 0
		for began := time.Now(); time.Since(began) < 2*time.Minute; {
			within(t, max(time.Duration(report.GetValidMs())*time.Millisecond, 400*time.Millisecond), "the next report", func() {
				report = take(t, r.store.reachReports)
			})
			if time.Since(began) > time.Minute {
				count++
			}
		}
		if count > 13 {
			t.Errorf("%d reports in the second minute", count)
		}

		within(t, 500*time.Millisecond, "the report on a new link", func() {
			r.store.mu.Lock()
			r.store.conns[0].Close()
			r.store.mu.Unlock()
			take(t, r.store.reachReports)
		})
	})
}

func TestAWorkerWhoseAddressLeadsToAnotherIsLost(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		clone := &fakeWorker{who: &logpb.Worker{Id: 7, Name: "clone", Address: r.workers[0].address}}
		r.store.mu.Lock()
		r.store.workers = append(r.store.workers, clone.who)
		r.store.publish(&clusterpb.Directory{Workers: []*logpb.Worker{clone.who}})
		r.store.mu.Unlock()
		c, _ := r.enter("r", 1)
		r.store.move([]string{"r"}, clone)
		// At a full second the client may already be advised to try elsewhere.
		if got := r.store.reportsWithin(700 * time.Millisecond); len(got) == 0 || got[len(got)-1].GetWorker() != 7 || !got[len(got)-1].GetLinkLost() {
			t.Errorf("the store was told %v", got)
		}
		c.quiet()
		if len(r.workers[0].inbox) > 0 {
			t.Errorf("the original got the clone's %v", r.workers[0].next())
		}
	})
}
