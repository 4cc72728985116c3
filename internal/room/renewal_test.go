package room

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestRenewedKeysKeepTheLabelsOfStreamsAndTakeUnusedSSRCs(t *testing.T) {
	s := meeting()
	s.Add(s.Vouch(1))
	id := s.Members()[0].Participant.Id
	s.Member(id).Credentials.Transport.GatewayDtls = true
	keys := &logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: []byte("keys")}}}
	crash := func(lineage uint64) {
		s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: logpb.Claim_CAUSE_FAILED, Lineage: lineage})
		s = viaSnapshot(s)
	}
	s.Add(keys)
	s.Member(id).Progress.Inbound = []*logpb.Inbound{{Ssrc: 7, Mid: "1", Rid: "h", Index: 70_000, TimeUs: 1}}
	for lineage := uint64(1); lineage < 4; lineage++ {
		crash(lineage)
		used, slots := s.Member(id).Claims, len(s.Member(id).Progress.Slots)
		crash(lineage + 1)
		s.Add(keys)
		m := s.Member(id)
		if in := m.Progress.Inbound; len(in) != 1 || !proto.Equal(in[0], &logpb.Inbound{Ssrc: 7, Mid: "1", Rid: "h"}) {
			t.Errorf("the new keys have the streams %v", in)
		}
		if m.Claims <= used || len(m.Progress.Slots) != slots || m.Progress.Slots[index.FirstVideo].Ssrc != 0 {
			t.Errorf("after range %d they begin in %d, with the slots %v", used, m.Claims, m.Progress.Slots)
		}
	}
}
