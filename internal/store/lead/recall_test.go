package lead

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// An owner has all that it has proposed, and its people's bills, even if the last acknowledgement never reached it.
func TestAStandbyIsAskedOnlyIfNoOwnerOfItsEpochHasAnswered(t *testing.T) {
	for epoch, want := range map[uint64]string{5: "the owner", 6: "the standby"} {
		s := newService(t)
		owner, standby := s.worker(), s.worker()
		owner.heardLost, standby.heardLost = true, true
		sync := func(from *Peer, m *clusterpb.Sync) request {
			return request{from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: m}}}
		}
		s.term.roll = &rollCall{syncs: map[uint64]request{
			owner.worker():   sync(owner, &clusterpb.Sync{Holdings: []*clusterpb.Holding{{Room: "r", Epoch: 5, Position: 8}}}),
			standby.worker(): sync(standby, &clusterpb.Sync{Prepared: []*clusterpb.Prepared{{Room: "r", Epoch: epoch, Position: 9}}}),
		}}
		s.term.recall()
		if got := map[*Peer]string{owner: "the owner", standby: "the standby"}[s.term.roll.recalled["r"].worker]; got != want {
			t.Errorf("with a copy of epoch %d the room is recalled from %q, want %s", epoch, got, want)
		}
	}
}
