package rtc

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A client with more than lossyBacklog bytes on their way gets no lossy packets. With maxBacklog, which is above a room's burst, it must join again.
	lossyBacklog, maxBacklog = 64 << 10, 16 << 20
	// sendWindow bounds the bytes that SCTP has in hand. The rest of a backlog can be read from the feed again.
	sendWindow = 256 << 10
	// introductionWait is how far a packet may overtake the news of its sender, which goes by the WebSocket.
	introductionWait = 300 * time.Millisecond
	// A token's position is renewed once deliveries have paused for deliveredRenewal, since a client forgets how far it has come
	// 30 s after the last. In any case it is renewed after positionRenewal, which is well within the history that a room keeps.
	deliveredRenewal, positionRenewal = 2 * time.Second, 10 * time.Second
)

// parcel is a reliable packet for the client.
type parcel struct {
	position uint64
	sender   *signalpb.Participant
	// stranger says that the client may not know the sender.
	stranger bool
	// encoded is dropped once it has been sent, with the receipt.
	encoded []byte
	receipt datachannel.Receipt
}

// deliveries carries the room's messages to the client's data channels. A reliable packet's number is its
// position, so a client drops what a second gateway repeats, and says at a resume how far it has come.
type deliveries struct {
	*participantSession
	to   *connection
	news *news
	// sent have yet to be acknowledged, and held to be sent. heldBytes is the size of those.
	sent, held []parcel
	heldBytes  int
	// waits is until when nothing is sent. Nor is anything while the gateway is withholding it for a successor.
	waits       time.Time
	withholding bool
	// floor is the first position from which the session's feed can be read. The client has had all through had, which was last saved.
	floor, had, saved uint64
	// delivered is when the client last acknowledged a packet.
	delivered time.Time
	// known is the highest id of somebody of whom the client has been told.
	known uint32
	// inheriting says that the client may have had some of the held packets from another gateway.
	inheriting bool
}

// encode returns nil for a message that claims to hold a packet, and has none that its sender may send.
func (ds *deliveries) encode(sender *signalpb.Participant, m *signalpb.AppMessage, position uint64) []byte {
	packet, err := ds.meeting.Packet(sender, m)
	if err != nil {
		return nil
	}
	packet.Sequence, packet.Kind = uint32(position), livekitpb.DataPacket_RELIABLE
	if position == 0 {
		packet.Kind = livekitpb.DataPacket_LOSSY
	}
	return session.Encode(packet)
}

func (ds *deliveries) add(event *signalpb.Event, sender *signalpb.Participant, stranger bool) {
	position := max(event.GetPosition(), 1)
	encoded := ds.encode(sender, event.GetMessage(), position)
	if encoded == nil || position <= ds.had {
		return
	}
	ds.held, ds.heldBytes = append(ds.held, parcel{position: position, sender: sender, stranger: stranger, encoded: encoded}), ds.heldBytes+len(encoded)
	if ds.heldBytes > maxBacklog {
		ds.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the client does not read its data channel"))
	}
}

func (ds *deliveries) addLossy(m *signalpb.LossyMessage) {
	encoded := ds.encode(ds.sender(m.GetFrom()), &signalpb.AppMessage{Topic: m.GetTopic(), Data: m.GetData()}, 0)
	if encoded != nil && ds.to.channels.Pending() < lossyBacklog {
		ds.to.channels.Send(lossyLabel, encoded)
	}
}

// settle forgets the packets that the client has acknowledged.
func (ds *deliveries) settle() {
	for len(ds.sent) > 0 && ds.to.channels.Delivered(ds.sent[0].receipt) {
		ds.had, ds.sent, ds.delivered = max(ds.had, ds.sent[0].position), ds.sent[1:], ds.now
	}
}

// flush returns when it can go on, or zero.
func (ds *deliveries) flush(now time.Time) time.Time {
	if count := len(ds.roster.Participants); ds.socket != nil && count > 0 {
		ds.known = max(ds.known, ds.roster.Participants[count-1].Id)
	}
	renewing := ds.to.renewal == keysDropped || ds.to.renewal == shaking
	for len(ds.held) > 0 && !ds.withholding && !renewing && ds.to.channels.Pending() < sendWindow {
		p := ds.held[0]
		switch {
		case now.Before(ds.waits):
			return ds.waits
		case ds.socket == nil && (p.stranger || p.sender.GetId() > ds.known):
			return time.Time{}
		case p.stranger:
			ds.introduce(p.sender, now)
		case !ds.to.channels.Send(reliableLabel, p.encoded):
			return time.Time{}
		default:
			if p.sender == nil { // A client notes only the numbers of packets that have a sender, even empty ones.
				ds.to.channels.Send(reliableLabel, session.Encode(&livekitpb.DataPacket{ParticipantSid: ds.meeting.ParticipantSID(0), Sequence: uint32(p.position)}))
			}
			ds.pop()
			p.encoded, p.receipt = nil, ds.to.channels.Receipt()
			ds.sent, ds.inheriting = append(ds.sent, p), false
		}
	}
	return time.Time{}
}

func (ds *deliveries) pop() {
	ds.heldBytes -= len(ds.held[0].encoded)
	ds.held[0], ds.held = parcel{}, ds.held[1:]
}

func (ds *deliveries) introduce(sender *signalpb.Participant, now time.Time) {
	ds.news.introduce(sender)
	ds.waits = now.Add(introductionWait)
	for i := range ds.held {
		ds.held[i].stranger = ds.held[i].stranger && ds.held[i].sender != sender
	}
}

// sync takes a resumed client's word for the packets that it has had.
func (ds *deliveries) sync(m *livekitpb.Sync) {
	if !ds.inheriting {
		return
	}
	ds.inheriting, ds.waits = false, time.Time{}
	for _, received := range m.GetReceived() {
		// No gateway has given a packet a number beyond the feed.
		if position := ds.session.Position()&^(1<<32-1) | uint64(received.GetSequence()); position <= ds.session.Position() {
			ds.had = max(ds.had, position)
		}
	}
	for len(ds.held) > 0 && ds.held[0].position <= ds.had {
		ds.pop()
	}
}

// owes reports whether the client has yet to acknowledge a packet of somebody's.
func (ds *deliveries) owes(id uint32) bool {
	hers := func(p parcel) bool { return p.sender.GetId() == id }
	return slices.ContainsFunc(ds.sent, hers) || slices.ContainsFunc(ds.held, hers)
}

// before returns the position from which a successor must read to have some parcels, and all later ones.
func (ds *deliveries) before(parcels ...[]parcel) uint64 {
	for _, list := range parcels {
		if len(list) > 0 {
			return max(list[0].position-1, ds.floor)
		}
	}
	return max(ds.session.Position(), ds.floor)
}

// staleAfter returns the age at which the client's token should have a newer position.
func (ds *deliveries) staleAfter() time.Duration {
	switch position := ds.before(ds.sent, ds.held); {
	case position == ds.saved:
		return tokenRenewal
	case ds.had > ds.saved && ds.since(ds.delivered) >= deliveredRenewal:
		return deliveredRenewal
	}
	return positionRenewal
}
