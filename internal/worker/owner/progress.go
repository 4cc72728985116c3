package owner

import (
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// progress is how far the messages of a client whose DTLS ends in a gateway have come.
// Every datagram for her says so, and passes through the owner, so this outlasts her gateway.
type progress struct {
	acknowledged, sent uint64
	// sentAt is on the room's clock.
	sentAt time.Duration
	// channelState means something only to gateways.
	channelState []byte
}

// note forgets all at a datagram that says nothing, since a gateway of the last release then has her call.
func (p *progress) note(m *clusterpb.Dtls, now time.Duration) {
	if m.SentThrough != p.sent {
		p.sentAt = now
	}
	p.acknowledged, p.sent, p.channelState = m.AcknowledgedThrough, m.SentThrough, m.ChannelState
}
