package gateway_test

import (
	"testing"
	"time"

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
	r.store.history.Add(1)
	r.startGateway()
	r.noticesDue = true
	time.Sleep(time.Second)
	return c
}

// lost checks that a client is ended, and told that the store has no record of it.
func (c *caller) lost(t *testing.T) {
	t.Helper()
	for {
		if why := c.next().GetClosed(); why != nil {
			if why.GetCode() != signalpb.Error_CODE_GONE || !why.GetLost() {
				t.Errorf("she is told %v", why)
			}
			return
		}
	}
}

// Her gate drops all that comes under a lower epoch, so she waits for a higher one.
func TestATicketForALostClaimStallsNobodyAndWaitsForALeap(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		stale := r.restore(1).resume(r.url)
		time.Sleep(100 * time.Millisecond)
		if r.store.lost.Load() != firstEpoch+2 {
			t.Errorf("the store is told that it has lost epoch %d", r.store.lost.Load())
		}
		r.join("r", false)
		if got := r.workers[0].next().GetAttach(); got.GetAdmission() == nil || got.GetEpoch() != firstEpoch+1 {
			t.Errorf("the owner gets %v, and not the newcomer's join", got)
		}
		time.Sleep(5 * time.Second)
		if len(r.workers[0].inbox) > 0 {
			t.Errorf("the owner of a lower epoch gets %v", r.workers[0].next())
		}
		r.store.mu.Lock()
		r.store.next += 1 << 16
		r.store.mu.Unlock()
		r.store.move([]string{"r"}, r.workers[0])
		next := r.workers[0].nextAttach()
		for next.GetAttach().GetAdmission() != nil {
			next = r.workers[0].nextAttach()
		}
		next.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_REJOIN}}})
		stale.closed(signalpb.Error_CODE_REJOIN)
	})
}

// The store's clock has gone back too, so the claim that it has made since the restore is below hers.
func TestAClientWhoseEpochNoClaimWillPassIsEnded(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c := r.restore(0)
		r.store.move([]string{"r"}, r.workers[0])
		time.Sleep(time.Second)
		within(t, 3*time.Second, "her answer", func() { c.resume(r.url).lost(t) })
	})
}

func TestAClientWhoseRoomARestoreLostIsToldSo(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		live, _ := r.enter("r", 1)
		r.store.history.Add(1)
		time.Sleep(time.Second)
		r.store.mu.Lock()
		clear(r.store.rooms)
		r.store.publishCopy()
		r.store.mu.Unlock()
		live.lost(t)
		live.resume(r.url).lost(t)
		r.wantNoRoom()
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
