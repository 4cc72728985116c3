package gateway_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// restore takes a client through two handoffs, of which the store then forgets all but some epochs. A new gateway is started.
func (r *rig) restore(epochs uint64) *caller {
	c, _ := r.enter("r", 1)
	for range 2 {
		r.store.move([]string{"r"}, r.workers[1])
		r.workers[1].next().accept(1)
		c.attached()
	}
	r.stop()
	r.workers[1].kill()
	r.store.mu.Lock()
	r.store.next = firstEpoch + epochs
	r.store.claim("r", r.workers[0].who)
	r.store.mu.Unlock()
	r.startGateway()
	r.noticesDue = true
	time.Sleep(time.Second)
	return c
}

func TestATicketForALostClaimStallsNobody(t *testing.T) {
	for name, c := range map[string]struct {
		epochs uint64
		want   signalpb.Error_Code
	}{
		"the store has a lower epoch":         {1, signalpb.Error_CODE_GONE},
		"it has given hers to another worker": {2, signalpb.Error_CODE_REJOIN},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 2, func(t *testing.T, r *rig) {
				stale := r.restore(c.epochs).resume(r.url)
				time.Sleep(100 * time.Millisecond)
				r.join("r", false)
				if got := r.workers[0].next().GetAttach(); got.GetAdmission() == nil || got.GetEpoch() != firstEpoch+c.epochs {
					t.Errorf("the owner gets %v, and not the newcomer's join", got)
				}
				within(t, 3*time.Second, "her answer", func() { stale.closed(c.want) })
			})
		})
	}
}

// Her gate drops all that comes under a lower epoch, so only an era could take her along.
func TestAClientThatHasSeenAHigherEpochThanTheLogJoinsAgain(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		stale := r.restore(1).resume(r.url)
		if time.Sleep(1500 * time.Millisecond); r.store.lost.Load() != firstEpoch+2 {
			t.Fatalf("the store is told that it has lost epoch %d", r.store.lost.Load())
		}
		r.store.newEra()
		stale.closed(signalpb.Error_CODE_REJOIN)
	})
}

// resumeWithoutACommit shows a ticket as the first two versions sealed it.
func (r *rig) resumeWithoutACommit(t *testing.T, c *caller) *caller {
	plain, err := r.set.Open(c.last.GetTicket(), []byte("r"))
	must(t, err)
	ticket := new(clusterpb.Ticket)
	must(t, proto.Unmarshal(plain, ticket))
	ticket.Commit = nil
	return c.resume(r.url, func(m *signalpb.Resume) { m.Ticket = r.set.Seal(marshal(ticket), []byte("r")) })
}

// It may be from a shard that was founded in the same second.
func TestATicketThatNamesNoStoreStartsNoEra(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.resumeWithoutACommit(t, r.restore(1))
		if time.Sleep(1500 * time.Millisecond); r.store.lost.Load() != 0 {
			t.Errorf("the store is told that it has lost epoch %d", r.store.lost.Load())
		}
	})
}

// The gateway has seen just what it would have if her meeting had ended before it started.
func TestADeletionBeforeALateEraEndsNoMeetingThatWasLost(t *testing.T) {
	knownbug.Expect(t, "CODE_GONE")
	inRig(t, 1, func(t *testing.T, r *rig) {
		lost, _ := r.enter("r", 1)
		r.stop()
		r.store.mu.Lock()
		clear(r.store.rooms)
		r.store.claim("another", r.workers[0].who)
		r.store.mu.Unlock()
		r.startGateway()
		time.Sleep(time.Second)
		r.store.delete("another")
		r.store.newEra()
		time.Sleep(time.Second)
		if got := lost.resume(r.url).next().GetClosed().GetCode(); got != signalpb.Error_CODE_REJOIN {
			t.Errorf("her resume gets %v", got)
		}
	})
}

func TestATicketForALostClaimWaitsForAnEra(t *testing.T) {
	inRig(t, 2, func(_ *testing.T, r *rig) {
		stale := r.restore(1).resume(r.url)
		time.Sleep(time.Second)
		r.store.newEra()
		stale.closed(signalpb.Error_CODE_REJOIN)
	})
}

func TestAGatewayWithoutTheStorePassesOnATicketsCommit(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		ticket := func(sealed []byte) *clusterpb.Ticket {
			plain, err := r.set.Open(sealed, []byte("r"))
			must(t, err)
			m := new(clusterpb.Ticket)
			must(t, proto.Unmarshal(plain, m))
			return m
		}
		witness := ticket(c.last.GetTicket())
		witness.Commit = &clusterpb.LeaderHeartbeat{Store: 1, History: 2, Progress: 3}
		r.outage()
		r.startGateway()
		r.noticesDue = true
		back := c.resume(r.url, func(m *signalpb.Resume) { m.Ticket = r.set.Seal(marshal(witness), []byte("r")) })
		r.workers[0].next().accept(1)
		if got := ticket(back.attached().GetTicket()); !proto.Equal(got, witness) {
			t.Errorf("her next ticket is %v", got)
		}
	})
}

func TestAnOwnerIsToldWhoServedAResume(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.restore(3).resume(r.url)
		if got := r.workers[0].next().GetAttach(); got.GetServed() != firstEpoch+2 || got.GetServedBy() != r.workers[1].who.GetId() {
			t.Errorf("the owner gets %v", got)
		}
	})
}
