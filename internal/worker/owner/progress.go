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

// exportProgress is for a drain, since a gateway may crash before it has sent the next owner a datagram.
func exportProgress(all people) map[uint32]*clusterpb.CallProgress {
	calls := map[uint32]*clusterpb.CallProgress{}
	for id, person := range all {
		if p := person.progress; p.sent != 0 || p.channelState != nil {
			calls[id] = &clusterpb.CallProgress{AcknowledgedThrough: p.acknowledged, SentThrough: p.sent, SentUs: p.sentAt.Microseconds(), ChannelState: p.channelState}
		}
	}
	return calls
}

func importProgress(all people, calls map[uint32]*clusterpb.CallProgress) {
	for id, c := range calls {
		if person := all[id]; person != nil {
			person.progress = progress{c.AcknowledgedThrough, c.SentThrough, time.Duration(c.SentUs) * time.Microsecond, c.ChannelState}
		}
	}
}
