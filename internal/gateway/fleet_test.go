package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// appoint makes the gateway a witness of the workers from one index up to another, and of some more.
func (r *rig) appoint(first, end uint64, inquiries ...*fakeWorker) {
	duty := &clusterpb.WitnessDuty{First: first + 1, End: end + 1}
	for _, w := range inquiries {
		duty.Inquiries = append(duty.Inquiries, w.who.GetId())
	}
	r.store.tellStanding(&clusterpb.Standing{Duty: duty})
}

func (s *fakeStore) tellStanding(standing *clusterpb.Standing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.conns {
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Standing{Standing: standing}})
	}
}

// inSample has the gateway witness 12 of 60 workers, but not the first, which gets new rooms.
func inSample(t *testing.T, test func(*testing.T, *rig)) {
	inRig(t, 60, func(t *testing.T, r *rig) { r.sample(t); test(t, r) })
}

func (r *rig) sample(t *testing.T) {
	time.Sleep(50 * time.Millisecond)
	r.appoint(1, 13)
	r.expectLinks(t, 12)
}

// expectLinks counts the workers that are asked for keepalives, once the unwanted links have had time to close.
func (r *rig) expectLinks(t *testing.T, want int) {
	t.Helper()
	time.Sleep(3 * time.Second)
	for _, w := range r.workers {
		w.keepalives.Store(0)
	}
	time.Sleep(time.Second)
	for _, w := range r.workers {
		if w.keepalives.Load() > 0 {
			want--
		}
	}
	if want != 0 {
		t.Errorf("the gateway has %d links too many", -want)
	}
}

func TestAGatewayLinksOnlyToTheWorkersThatItUsesOrWitnesses(t *testing.T) {
	inSample(t, func(t *testing.T, r *rig) {
		var c *caller
		// The store's link is paced, and a dial takes no time here. A retry would come after 10 ms or more.
		within(t, 6*time.Millisecond, "a join that needs a dial", func() { c, _ = r.enter("r", 1) })
		r.expectLinks(t, 13)
		within(t, time.Millisecond, "a move that needs a dial", func() {
			r.store.move([]string{"r"}, r.workers[40])
			r.workers[40].next().accept(1)
			c.attached()
		})
		r.expectLinks(t, 13)
		if reports := r.store.reportsWithin(time.Second); len(reports) > 0 {
			t.Errorf("of a healthy fleet the store was told %v", reports[0])
		}

		// A leader of the last release names no duty, and counts on every gateway's word.
		r.store.tellStanding(&clusterpb.Standing{})
		r.expectLinks(t, 60)
	})
}

func TestAnInquiryIsAnsweredByADial(t *testing.T) {
	inSample(t, func(t *testing.T, r *rig) {
		r.workers[40].silent.Store(true)
		if reports := r.store.reportsWithin(time.Second); len(reports) > 0 {
			t.Errorf("the store was told %v of a worker that was never tried", reports[0])
		}
		r.appoint(1, 13, r.workers[40], r.workers[41])
		r.lostWithin(t, 325*time.Millisecond, r.workers[40])
		for _, report := range r.store.reportsWithin(time.Second) {
			if report.GetWorker() != r.workers[40].who.GetId() {
				t.Errorf("the store was told %v", report)
			}
		}
	})
}

func TestAWitnessOfALargeFleetAsksLittleAndNoticesInTime(t *testing.T) {
	inRig(t, 300, func(t *testing.T, r *rig) {
		r.sample(t)
		var keepalives int64
		for _, w := range r.workers {
			keepalives += w.keepalives.Load()
		}
		if keepalives > 40 {
			t.Errorf("%d keepalives a second", keepalives)
		}
		heal := func() {
			for _, w := range r.workers {
				w.silent.Store(false)
			}
			r.store.reportsWithin(2*time.Second + 30*time.Millisecond)
		}
		for range 10 {
			r.lostWithin(t, 750*time.Millisecond, r.workers[1])
			heal()
		}
		// The leader waits for only half of a zone's witnesses, so their mean matters more than this limit for the unluckiest.
		var total time.Duration
		for i := range 10 {
			began := time.Now()
			r.lostWithin(t, 575*time.Millisecond, r.workers[1+i%3], r.workers[4+i%3], r.workers[7+i%3], r.workers[10+i%3])
			total += time.Since(began)
			heal()
		}
		t.Log("a zone is reported after a mean of", total/10)

		r.workers[1].silent.Store(true)
		r.setStore(false)
		within(t, time.Second, "the refusal", r.outage)
	})
}

func TestAGatewayInAMinorityIsNotMisledByItsSample(t *testing.T) {
	inSample(t, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.cutOff(10) // Of its own 13 workers it still hears 10.
		within(t, 1050*time.Millisecond, "the advice", c.advised)
		if r.isReady() {
			t.Error("the gateway takes the store to be down for everybody")
		}
		r.setStore(true)
		for _, w := range r.workers {
			w.silent.Store(false)
		}
		r.expectLinks(t, 13)
	})
}

// It is cut off with 34 of 72 workers, which are most of the 64 in its sample.
func TestAGatewayInALargeMinorityIsNotMisledByItsSample(t *testing.T) {
	inRig(t, 72, func(t *testing.T, r *rig) {
		time.Sleep(50 * time.Millisecond)
		r.appoint(0, 64)
		r.expectLinks(t, 64)
		r.cutOff(34)
		time.Sleep(2 * time.Second)
		if r.isReady() {
			t.Error("the gateway takes the store to be down for everybody")
		}
	})
}

func TestAGatewayInTheMajorityIsNotMisledByItsSample(t *testing.T) {
	inSample(t, func(t *testing.T, r *rig) {
		for _, w := range r.workers[1:10] {
			w.silent.Store(true)
		}
		r.setStore(false)
		time.Sleep(1050 * time.Millisecond)
		if got := r.join("r", false).closed(signalpb.Error_CODE_UNAVAILABLE); !strings.Contains(got.GetMessage(), "no quorum") || !r.isReady() {
			t.Errorf("got %v, and ready is %v", got, r.isReady())
		}
	})
}

func TestAGatewayInABareMajorityRefusesInTimeAndThenCountsTheFleet(t *testing.T) {
	inRig(t, 300, func(t *testing.T, r *rig) {
		time.Sleep(50 * time.Millisecond)
		r.appoint(0, 64)
		time.Sleep(4 * time.Second)
		for _, w := range r.workers[36:170] {
			w.silent.Store(true)
		}
		r.setStore(false)
		time.Sleep(1050 * time.Millisecond)
		for _, want := range []string{"cannot reach the store", "no quorum"} {
			if got := r.join("r", false).closed(signalpb.Error_CODE_UNAVAILABLE); !strings.Contains(got.GetMessage(), want) || !r.isReady() {
				t.Errorf("got %v, want %q, and ready is %v", got, want, r.isReady())
			}
			time.Sleep(2 * time.Second)
		}
	})
}
