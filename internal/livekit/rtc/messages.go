package rtc

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	reliableLabel, lossyLabel = "_reliable", "_lossy"
	// maxPacket is what WebRTC assumes of a peer that states no limit (RFC 8841, section 6.1). A room takes that with a topic of ours.
	maxPacket = 64 << 10
	// A client with more than lossyBacklog bytes on their way gets no lossy packets. With maxBacklog, which is above a room's burst, it must join again.
	lossyBacklog, maxBacklog = 64 << 10, 16 << 20
)

// messages carries packets between the client's data channels and the room.
type messages struct {
	*stay
	// channels are those on which the client receives.
	channels *datachannel.Association
	sending  *queue
	// sequence is that of the client's last reliable packet.
	sequence uint32
	// held has the reliable packets for which no channel is open yet, and heldBytes their size.
	held      [][]byte
	heldBytes int
}

// fromClient runs on its channel's goroutine. It returns once a reliable packet has committed, so a client cannot outrun the room.
func (ms *messages) fromClient(label string, encoded []byte) {
	ms.session.Pace(ms.ctx, len(encoded))
	packet := new(livekitpb.DataPacket)
	if label != reliableLabel && label != lossyLabel || proto.Unmarshal(encoded, packet) != nil {
		return
	}
	topic, data := model.Message(packet)
	var recipients []uint32
	taken := ms.do(func() {
		if label == lossyLabel || ms.isNew(packet.GetSequence()) {
			recipients = ms.recipients(packet)
		}
	})
	if !taken {
		return
	}
	for i, to := range recipients {
		if i > 0 {
			ms.session.Pace(ms.ctx, len(encoded))
		}
		// A lossy packet that is too large for that goes through the log.
		if label == lossyLabel && len(topic)+len(data) <= room.MaxLossy {
			ms.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Lossy{Lossy: &signalpb.LossyMessage{Topic: topic, Data: data, To: to}}})
			continue
		}
		change := &signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Topic: topic, Data: data, To: to}}}
		decided := make(chan struct{})
		// It is refused only if she may not send or the recipient has left, and a packet has no answer.
		ms.post(func() {
			ms.sending.add(func() *signalpb.Change { return change }, func(*signalpb.Event, *signalpb.Error) { close(decided) })
		})
		ms.await(decided)
	}
}

// isNew tells a reliable packet from its copy. After a resume a client repeats those that were on their way, which arrive too.
func (ms *messages) isNew(sequence uint32) bool {
	last := ms.sequence
	ms.sequence = max(last, sequence)
	return sequence == 0 || sequence > last
}

// recipients returns the participants that a packet is for, or a single 0 for the whole room.
func (ms *messages) recipients(packet *livekitpb.DataPacket) (ids []uint32) {
	identities := slices.Concat(packet.GetDestinationIdentities(), packet.GetUser().GetDestinationIdentities())
	var named []uint32
	for _, sid := range packet.GetUser().GetDestinationSids() {
		named = append(named, ms.meeting.ParticipantID(sid))
	}
	if len(identities)+len(named) == 0 {
		return []uint32{0}
	}
	slices.Sort(identities)
	for _, p := range ms.roster.Participants {
		if _, found := slices.BinarySearch(identities, p.Identity); p.Id != ms.self.GetId() && (found || slices.Contains(named, p.Id)) {
			ids = append(ids, p.Id)
		}
	}
	return ids
}

// encode returns nil for a message that claims to hold a packet, and does not.
func (ms *messages) encode(kind livekitpb.DataPacket_Kind, from uint32, topic string, data []byte) []byte {
	sender := ms.roster.Participant(from)
	if sender == nil && from != 0 { // She is hidden, and must not pass for the app's server.
		sender = &signalpb.Participant{Id: from, Identity: ms.meeting.ParticipantSID(from)}
	}
	packet, err := ms.meeting.Packet(sender, topic, data)
	if err != nil {
		return nil
	}
	packet.Kind = kind
	return session.Encode(packet)
}

func (ms *messages) fromRoom(event *signalpb.Event) {
	if event.GetActor() == ms.self.GetId() {
		return
	}
	m := event.GetMessage()
	if encoded := ms.encode(livekitpb.DataPacket_RELIABLE, event.GetActor(), m.GetTopic(), m.GetData()); encoded != nil {
		ms.held, ms.heldBytes = append(ms.held, encoded), ms.heldBytes+len(encoded)
	}
	if _, pending := ms.channels.Progress(); ms.heldBytes+pending > maxBacklog {
		ms.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the client does not read its data channel"))
	}
}

func (ms *messages) flush() {
	for len(ms.held) > 0 && ms.channels.Send(reliableLabel, ms.held[0]) {
		ms.heldBytes -= len(ms.held[0])
		ms.held[0], ms.held = nil, ms.held[1:]
	}
}

func (ms *messages) lossyFromRoom(m *signalpb.LossyMessage) {
	_, pending := ms.channels.Progress()
	if encoded := ms.encode(livekitpb.DataPacket_LOSSY, m.GetFrom(), m.GetTopic(), m.GetData()); encoded != nil && pending < lossyBacklog {
		ms.channels.Send(lossyLabel, encoded)
	}
}
