package rtc

import (
	"hash/crc32"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// packet is a message as LiveKit's clients are sent it. Calls share a reliable one, so it never changes.
type packet struct {
	position uint64
	// sender is 0 for the app's server, and for somebody hidden, of whom no client is told.
	sender uint32
	// checksum is the CRC-32C of encoded.
	checksum uint32
	encoded  []byte
	// trailer follows a packet from the app's server. It is empty but for its number, which a client notes only if there is a sender.
	trailer []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// messages returns what is sent on the data channel.
func (p *packet) messages() [][]byte {
	if p.trailer == nil {
		return [][]byte{p.encoded}
	}
	return [][]byte{p.encoded, p.trailer}
}

// packets lets a gateway's calls share one packet for each message, as they share its event.
// A file would otherwise take its size again for each listener.
type packets struct {
	memo[packetKey, signalpb.Event, *packet]
}

type packetKey struct {
	meeting  model.Meeting
	position uint64
	// listed is the sender as the calls know her. One that has just taken a client over may know her otherwise.
	listed *signalpb.Participant
}

// share returns the packet that another call has built of the very same event, or else builds it.
// A position is not enough, since another event may have had it in a history that the store has lost.
func (all *packets) share(meeting model.Meeting, event *signalpb.Event, listed *signalpb.Participant, build func() *packet) *packet {
	never := func(_, _ *signalpb.Event) bool { return false }
	_, shared := all.find(packetKey{meeting, event.GetPosition(), listed}, event, never, build)
	return shared
}
