package rtc

import (
	"hash/crc32"
	"runtime"
	"sync"
	"weak"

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
	// known has a knownPacket for each packetKey, for as long as some call may yet take its event.
	known sync.Map
}

type packetKey struct {
	meeting  model.Meeting
	position uint64
	// listed is the sender as the calls know her. One that has just taken a client over may know her otherwise.
	listed *signalpb.Participant
}

type knownPacket struct {
	// event tells this message from one that had its position in a history which the store has lost.
	event  weak.Pointer[signalpb.Event]
	packet *packet
}

// share returns the packet that another call has built of the same event and sender, or else builds it.
func (all *packets) share(meeting model.Meeting, event *signalpb.Event, listed *signalpb.Participant, build func() *packet) *packet {
	key := packetKey{meeting, event.GetPosition(), listed}
	if value, found := all.known.Load(key); found && value.(knownPacket).event.Value() == event {
		return value.(knownPacket).packet
	}
	built := knownPacket{weak.Make(event), build()}
	all.known.Store(key, built)
	runtime.AddCleanup(event, func(key packetKey) { all.known.CompareAndDelete(key, built) }, key)
	return built.packet
}
