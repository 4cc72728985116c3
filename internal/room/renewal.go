package room

import (
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A client whose DTLS ends in a gateway replaces dropped keys on the peer connection that it has, so its streams outlast them.

// startingRanges is how many ranges of SSRCs renewed keys may start in. From each, they last through three restarts of most store nodes.
const startingRanges = 128

// outlasting returns what is kept of a member's streams when its keys are dropped, or nil. A sender labels a stream only until its first report.
func (s *State) outlasting(m *logpb.Member) *logpb.Progress {
	if !HasGatewayDTLS(m) || s.Version() < version.RenewedKeys {
		return nil
	}
	kept := &logpb.Progress{TransportSequence: m.Progress.TransportSequence + index.TransportJump}
	for _, in := range m.Progress.Inbound {
		kept.Inbound = append(kept.Inbound, &logpb.Inbound{Ssrc: in.Ssrc, Mid: in.Mid, Rid: in.Rid, Rtx: in.Rtx})
	}
	return kept
}

// renewKeys gives a member's new keys what has outlasted the old. Its client cannot be told of one SSRC twice,
// so the slots begin with none, and the owner takes theirs from a range that the old keys did not reach.
func renewKeys(m *logpb.Member) {
	kept, p := m.Outlasting, m.Progress
	if kept == nil {
		return
	}
	m.Outlasting, m.Claims = nil, (m.Crashes+m.Drains)%startingRanges
	p.Inbound, p.TransportSequence, p.Slots = kept.Inbound, kept.TransportSequence, p.Slots[:index.FirstVideo]
	index.Grow(p, slotsOf(m))
}
