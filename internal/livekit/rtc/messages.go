package rtc

import (
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// gapTicks is how long a client that seems to have a socket has to resume, and send a packet that it has skipped.
	gapTicks = 2 * pingTimeout
	// repeatWait is how long after a resume it may take to send those.
	repeatWait = gapTicks * tick
)

// messages carries packets between the client's data channels and the room.
type messages struct {
	*stay
	// channels are those on which the client receives.
	channels *datachannel.Association
	outbox   *outbox
	order    sequencer
	// gap counts the ticks for which order has waited for a packet.
	gap int
	// resumed is when the client last did.
	resumed  time.Time
	skipping atomic.Bool
	// forwarding is held by the goroutine that passes reliable packets on.
	forwarding sync.Mutex
	// busyUntil is when the last reliable packet was done with, in nanoseconds since 1970. It is far ahead while one is in hand.
	busyUntil atomic.Int64
	// held has the reliable packets for which no channel is open yet, and heldBytes their size.
	held      [][]byte
	heldBytes int
}

// fromClient runs on its channel's goroutine. It returns once a reliable packet is in the outbox, so a client cannot outrun the room.
func (ms *messages) fromClient(label string, encoded []byte) {
	if label == reliableLabel {
		ms.busyUntil.Store(math.MaxInt64)
		defer func() { ms.busyUntil.Store(time.Now().UnixNano()) }()
	}
	ms.session.Pace(ms.ctx, len(encoded))
	packet := new(livekitpb.DataPacket)
	if label != reliableLabel && label != lossyLabel || proto.Unmarshal(encoded, packet) != nil {
		return
	}
	if label == lossyLabel {
		ms.forward(label, packet)
	} else {
		ms.forwardInOrder(func() []*livekitpb.DataPacket { return ms.order.take(packet) })
	}
}

// silence returns for how long no reliable packet of the client's has been in hand.
func (ms *messages) silence() time.Duration {
	if !ms.outbox.empty() {
		return 0
	}
	return time.Since(time.Unix(0, ms.busyUntil.Load()))
}

// delivered reports that the client has acknowledged every packet for it.
func (ms *messages) delivered() bool {
	_, pending := ms.channels.Progress()
	return len(ms.held)+pending == 0
}

func (ms *messages) tick() {
	ms.gap++
	if len(ms.order.early) == 0 {
		ms.gap = 0
	} else if ms.gap%gapTicks == 0 {
		go ms.skipGaps()
	}
}

// heard takes any sign of life on the socket. Such a client is not trying to resume, so a number
// that it has skipped will never come. livekit-client spends one on a packet that it finds too large.
func (ms *messages) heard() {
	if len(ms.order.early) > 0 && time.Since(ms.resumed) > repeatWait && ms.skipping.CompareAndSwap(false, true) {
		go func() {
			defer ms.skipping.Store(false)
			ms.skipGaps()
		}()
	}
}

func (ms *messages) skipGaps() { ms.forwardInOrder(ms.order.skip) }

// forwardInOrder must not run on the call's goroutine, which is the one to call due.
func (ms *messages) forwardInOrder(due func() []*livekitpb.DataPacket) {
	ms.forwarding.Lock()
	defer ms.forwarding.Unlock()
	var packets []*livekitpb.DataPacket
	if ms.do(func() { packets = due() }) {
		for _, packet := range packets {
			ms.forward(reliableLabel, packet)
		}
	}
}

func (ms *messages) forward(label string, packet *livekitpb.DataPacket) {
	topic, data := model.Message(packet)
	var recipients []*signalpb.Participant
	if !ms.do(func() { recipients = ms.recipients(packet) }) {
		return
	}
	for i, to := range recipients {
		if i > 0 {
			ms.session.Pace(ms.ctx, proto.Size(packet))
		}
		// A lossy packet that is too large for that goes through the log.
		if label == lossyLabel && len(topic)+len(data) <= room.MaxLossy {
			ms.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Lossy{Lossy: &signalpb.LossyMessage{Topic: topic, Data: data, To: to.GetId()}}})
			continue
		}
		ms.outbox.add(&letter{topic, data, to, func(to *signalpb.Participant, why *signalpb.Error) *signalpb.Participant {
			return ms.refused(packet, to, why)
		}})
	}
}

// refused takes a packet's final refusal. It returns the stay that has replaced its recipient, if that is the cause.
func (ms *messages) refused(packet *livekitpb.DataPacket, to *signalpb.Participant, why *signalpb.Error) *signalpb.Participant {
	if why.GetCode() == signalpb.Error_CODE_LIMIT {
		slog.Warn("data packet refused", "protocol", "livekit", "room", ms.meeting.Name, "identity", ms.self.GetIdentity(), "why", why.GetMessage())
	}
	next := identified(ms.recipients(packet), to.GetIdentity())
	if why.GetCode() != signalpb.Error_CODE_NOT_FOUND || next.GetId() == to.GetId() {
		return nil
	}
	return next
}

// recipients returns the participants that a packet is for, or a single empty one for the whole room.
func (ms *messages) recipients(packet *livekitpb.DataPacket) (all []*signalpb.Participant) {
	identities := slices.Concat(packet.GetDestinationIdentities(), packet.GetUser().GetDestinationIdentities())
	var named []uint32
	for _, sid := range packet.GetUser().GetDestinationSids() {
		named = append(named, ms.meeting.ParticipantID(sid))
	}
	if len(identities)+len(named) == 0 {
		return []*signalpb.Participant{{}}
	}
	slices.Sort(identities)
	for _, p := range ms.roster.Participants {
		if _, found := slices.BinarySearch(identities, p.Identity); p.Id != ms.self.GetId() && (found || slices.Contains(named, p.Id)) {
			all = append(all, p)
		}
	}
	return all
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

// identified returns the one of some participants who has an identity, or nil.
func identified(among []*signalpb.Participant, identity string) *signalpb.Participant {
	if i := slices.IndexFunc(among, func(p *signalpb.Participant) bool { return p.GetIdentity() == identity }); i >= 0 {
		return among[i]
	}
	return nil
}
