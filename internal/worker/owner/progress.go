package owner

import (
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// maxRecent is within the 64 records for which DTLS can tell a copy from one that was lost (RFC 6347, section 4.1.2.6).
const maxRecent = 32

// progress is how far the messages of a client whose DTLS ends in a gateway have come.
// Every datagram for her says so, and passes through the owner, so this outlasts her gateway.
type progress struct {
	acknowledged, sent uint64
	// sentAt is on the room's clock.
	sentAt time.Duration
	// recent has the last datagrams since she had acknowledged all.
	recent [][]byte
}

// note forgets all at a datagram that says nothing, since a gateway of the last release then has her call.
func (p *progress) note(m *clusterpb.Dtls, now time.Duration) {
	if m.SentThrough != p.sent {
		p.sentAt = now
	}
	p.acknowledged, p.sent = m.AcknowledgedThrough, m.SentThrough
	if p.sent > p.acknowledged {
		p.recent = append(p.recent[max(len(p.recent)+1-maxRecent, 0):], m.GetDatagram())
	} else {
		p.recent = nil
	}
}

// repeat comes before a successor skips what her last gateway has sent, since that cannot repeat what the network has lost. She drops the copies.
func (p *progress) repeat(send func(datagram []byte)) {
	for _, datagram := range p.recent {
		send(datagram)
	}
}
