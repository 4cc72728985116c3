package owner

import (
	"time"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/version"
)

// usage counts a person's bytes.
type usage struct {
	metered time.Duration
	// receiver names the hidden participant that a LiveKit client may have for its second peer connection. Its bytes are hers.
	receiver string
}

func newUsage(p *person, now time.Duration) usage {
	if p.peer.Transport.GatewayDTLS {
		return usage{metered: now, receiver: model.ReceiverIdentity(p.identity)}
	}
	return usage{metered: now}
}

// countBytes brings a person's unlogged bytes up to date.
func (s *summaries) countBytes(p *person, now time.Duration) {
	if model.IsReceiver(p.identity) {
		return
	}
	var more summary.Bytes
	for _, each := range [...]*person{p, s.people[s.state.Identified(p.usage.receiver).GetParticipant().GetId()]} {
		if each != nil {
			received, sent := each.peer.TakeBytes()
			more.Uplink, more.Downlink = more.Uplink+received, more.Downlink+sent
		}
	}
	if s.state.Version() >= version.Usage {
		summary.CountBytes(s.state.Member(p.id).GetTally(), p.unlogged, more, summary.Span{From: p.usage.metered, To: now})
	}
	p.usage.metered = now
}

// countLastBytes comes before a transport ends.
func (s *summaries) countLastBytes(of *person) {
	s.countBytes(of, s.clock())
	if !model.IsReceiver(of.identity) {
		return
	}
	for _, p := range s.people {
		if p.usage.receiver == of.identity {
			s.countBytes(p, s.clock())
		}
	}
}
