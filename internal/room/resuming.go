package room

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// limitResuming takes from a member's progress what would let a successor fetch a muted track's media, or send
// media to somebody who may not have it. The owner logs both afresh, with a new time, once they are allowed again.
func (s *State) limitResuming(m *logpb.Member) {
	p := m.GetProgress()
	for i, in := range p.GetInbound() {
		if s.tracks[in.OpenTrack].GetMuted() { //mutant:mute-shuts-fetch
			p.Inbound[i] = proto.CloneOf(in)
			p.Inbound[i].OpenTrack, p.Inbound[i].OpenUs = 0, 0
		}
	}
	if m.GetCredentials().GetGrants().GetSubscribe() { //mutant:grant-ends-resuming
		return
	}
	for i, slot := range p.GetSlots() {
		if slot.Mapping != nil {
			p.Slots[i] = proto.CloneOf(slot)
			p.Slots[i].Mapping = nil
		}
	}
}

// crashedUs is when the owner that a claim replaces was last known to run, or 0.
func (s *State) crashedUs(claim *logpb.Claim) int64 {
	if claim.SilenceUs == 0 || s.Version() < version.Resuming {
		return 0
	}
	return claim.TimeUs - int64(claim.SilenceUs)
}
