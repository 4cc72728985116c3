package rtc

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	reliableLabel, lossyLabel = "_reliable", "_lossy"
	// maxPacket is what WebRTC assumes of a peer that states no limit (RFC 8841, section 6.1). A room takes that with a topic of ours.
	maxPacket = 64 << 10
	// repeatWait is how long after a resume a client may take to send what she has held back. If she is known to have
	// skipped a number by then, she gets longRepeatWait: livekit-client first restarts ICE, and allows that 17 s.
	repeatWait, longRepeatWait = 10 * time.Second, 20 * time.Second
)

// messages carries packets from the client's data channels to the room.
type messages struct {
	*participantSession
	from   *connection
	outbox *outbox
	ledger ledger
	order  sequencer
	// repeats is until when the client may still repeat packets, or zero once that is over. busy is when a reliable one was last in hand.
	repeats, busy time.Time
	// paused is until when the client is over its rate.
	paused time.Time
	// lossyLimit is looser than the room's, and only spares the work on a flood.
	lossyLimit *rate.Limiter
	// fencing says that an earlier gateway's requests may yet commit. Nothing is asked for meanwhile.
	fencing bool
	// flush is nil unless a move waits for her packets. Those that SCTP holds are then not paced.
	flush *flush
	// connecting reports that the client has yet to end a handshake.
	connecting func() bool
	// owes is that of her deliveries.
	owes func(position uint64) bool
}

func newMessages(s *participantSession) *messages {
	return &messages{participantSession: s, outbox: &outbox{participantSession: s}, lossyLimit: rate.NewLimiter(2*room.LossyRate, 2*room.LossyBurst)}
}

// read takes as many reliable packets as the client's limits allow, so that it cannot outrun the room. It returns when to go on, or zero.
func (ms *messages) read(now time.Time) (next time.Time) {
	if !ms.outbox.empty() {
		ms.busy = now
	}
	flushDue, channels := ms.serveFlush(now), ms.from.channels
	for encoded := channels.Peek(); encoded != nil && !ms.outbox.full() && !ms.holdsUp(); encoded = channels.Peek() {
		ms.busy = now
		if !ms.mayAsk(now, len(encoded)) {
			next = ms.paused
			break
		}
		ms.takeReliable(encoded, channels.Pop())
	}
	next = datachannel.Earliest(next, ms.writeNote(now))
	ms.outbox.ask()
	return datachannel.Earliest(next, flushDue)
}

// holdsUp reports that no more is read until her socket has answered for a gap, or she has resumed and can fill it.
func (ms *messages) holdsUp() bool {
	return ms.order.crowded() && !ms.mayRepeat() && !ms.left && ms.flush == nil
}

func (ms *messages) mayRepeat() bool { return !ms.repeats.IsZero() }

// mayAsk counts a request of some size against the client's rate, unless that must wait until paused.
func (ms *messages) mayAsk(now time.Time, size int) bool {
	if !now.Before(ms.paused) {
		ms.paused = now.Add(ms.session.Charge(size))
	}
	return !ms.paused.After(now) || ms.from.channels.Deaf
}

func (ms *messages) takeReliable(encoded []byte, mark datachannel.Mark) {
	packet := parsePacket(encoded, livekitpb.DataPacket_RELIABLE)
	ms.ledger.read(packet, mark)
	if packet == nil || ms.order.isCopy(packet) {
		ms.ledger.pass(packet)
	} else {
		ms.enqueue(ms.order.take(packet)...)
		if ms.order.followsGap(packet.GetSequence()) {
			ms.questionGaps()
		}
	}
	if ms.order.full() {
		ms.skipGaps()
	}
}

// parsePacket returns nil for what is no packet. Its channel says what kind it is.
func parsePacket(encoded []byte, kind livekitpb.DataPacket_Kind) *livekitpb.DataPacket {
	packet := new(livekitpb.DataPacket)
	if proto.Unmarshal(encoded, packet) != nil {
		return nil
	}
	packet.Kind = kind
	if kind == livekitpb.DataPacket_LOSSY {
		packet.Sequence = 0
	}
	return packet
}

// takeLossy sends a packet through the log if it is too large to skip that.
func (ms *messages) takeLossy(encoded []byte) {
	if !ms.lossyLimit.AllowN(ms.now, 1) {
		return
	}
	packet := parsePacket(encoded, livekitpb.DataPacket_LOSSY)
	if packet == nil {
		return
	}
	topic, data := model.Message(packet)
	if len(topic)+len(data) > room.MaxLossy {
		if !ms.fencing && !ms.outbox.full() && ms.session.Charge(len(encoded)) == 0 {
			ms.enqueue(packet)
		}
		return
	}
	identities, addressed := ms.recipients(packet)
	var ids []uint32
	for _, p := range ms.present(identities) {
		ids = append(ids, p.Id)
	}
	send := func(to uint32, also []uint32) {
		lossy := &signalpb.LossyMessage{Topic: topic, Data: data, To: to, AlsoTo: also}
		ms.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Lossy{Lossy: lossy}})
	}
	switch {
	case !addressed:
		send(0, nil)
	case ids != nil:
		send(ids[0], ids[1:])
	}
}

// enqueue puts packets in the outbox.
func (ms *messages) enqueue(packets ...*livekitpb.DataPacket) {
	for _, packet := range packets {
		ms.ledger.pass(packet)
		identities, addressed := ms.recipients(packet)
		if addressed && identities == nil {
			continue
		}
		message := &signalpb.AppMessage{ToIdentities: identities, Sequence: packet.GetSequence(), SpeaksFor: ms.speaker(packet)}
		message.Topic, message.Data = model.Message(packet)
		if ms.from.channels.Withholds {
			message.Mark = uint64(ms.ledger.reached)
		}
		ms.outbox.letters = append(ms.outbox.letters, &letter{message: message, lossy: packet.Kind == livekitpb.DataPacket_LOSSY})
	}
}

// speaker returns the identity under which an agent sends somebody's words, or else nothing. It is her own where that must show that she is an agent.
func (ms *messages) speaker(packet *livekitpb.DataPacket) string {
	named := packet.GetParticipantIdentity()
	switch {
	case ms.hello.kind() != livekitpb.ParticipantInfo_AGENT || packet.GetUser() != nil:
		return ""
	case named != "" && named != ms.self.GetIdentity() && len(named) <= room.MaxIdentity:
		return named
	case model.NeedsAgent(packet):
		return ms.sender(ms.self.GetId()).GetIdentity()
	}
	return ""
}

// recipients returns the identities that a packet is for, in order. Unless it is addressed, it is for the whole room.
func (ms *messages) recipients(packet *livekitpb.DataPacket) (identities []string, addressed bool) {
	identities = slices.Concat(packet.GetDestinationIdentities(), packet.GetUser().GetDestinationIdentities())
	sids := packet.GetUser().GetDestinationSids()
	for _, sid := range sids {
		if p := ms.roster.Participant(ms.meeting.ParticipantID(sid)); p != nil {
			identities = append(identities, p.Identity)
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities), len(identities)+len(sids) > 0
}

// present returns the others who have some identities.
func (ms *messages) present(identities []string) (all []*signalpb.Participant) {
	if len(identities) == 0 {
		return nil
	}
	for _, p := range ms.roster.Participants {
		if _, found := slices.BinarySearch(identities, p.Identity); found && p.Id != ms.self.GetId() {
			all = append(all, p)
		}
	}
	return all
}

// fenced follows the last commit that an earlier gateway can have caused.
func (ms *messages) fenced() {
	ms.fencing, ms.order.last = false, ms.outbox.decided
	ms.awaitRepeats()
	if err := ms.from.channels.Resume(); err != nil {
		ms.from.lose(err)
	}
}

// silence returns for how long no reliable packet of the client's has been in hand.
func (ms *messages) silence() time.Duration { return ms.since(ms.busy) }

// settled reports that all that has come has committed.
func (ms *messages) settled() bool {
	return !ms.from.channels.Receiving() && ms.outbox.empty() && len(ms.order.early) == 0
}

// finish is for when nothing more will come. It reports whether all whole packets have committed.
func (ms *messages) finish() bool {
	if ms.fencing || ms.from.channels.Peek() != nil {
		return false
	}
	ms.skipGaps()
	ms.outbox.ask()
	return ms.outbox.empty()
}

func (ms *messages) tick() {
	ms.carry()
	blocked := ms.from.channels.Stalled(ms.now.Add(-tick)) || ms.from.silence > probeTicks
	switch {
	case !ms.mayRepeat():
	case blocked: // What she repeats may be waiting in her SCTP.
		ms.awaitRepeats()
	case !ms.now.Before(ms.repeats):
		ms.repeats = time.Time{}
		ms.questionGaps()
	}
}

// awaitRepeats follows a resume. A successor has her waiting packets only as notes at first.
func (ms *messages) awaitRepeats() {
	wait := repeatWait
	if len(ms.order.early) > 0 || len(ms.ledger.notes) > 0 {
		wait = longRepeatWait
	}
	ms.repeats = ms.now.Add(wait)
}

// questionGaps gives up the present gaps if the client's socket still answers. It has then not tried to resume since it skipped
// those numbers, so they will never come. livekit-client spends one on a packet that it finds too large.
func (ms *messages) questionGaps() {
	if len(ms.order.early) == 0 || ms.mayRepeat() {
		return
	}
	sock, highest := ms.socket, ms.order.highest()
	ms.whenRead(func() {
		if ms.socket == sock {
			ms.skipGapsBelow(highest)
		}
	})
}

func (ms *messages) skipGaps() { ms.skipGapsBelow(math.MaxUint32) }

// skipGapsBelow has a client join again if it has lost a packet with its association, so that its app knows.
func (ms *messages) skipGapsBelow(number uint32) {
	if ms.order.inDoubt() && len(ms.order.early) > 0 && !ms.left { //mutant:gap-after-restart
		ms.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "new keys have cost the client a packet"))
		return
	}
	ms.enqueue(ms.order.skipBelow(number)...)
}

// identified returns the one of some participants who has an identity, or nil.
func identified(among []*signalpb.Participant, identity string) *signalpb.Participant {
	if i := slices.IndexFunc(among, func(p *signalpb.Participant) bool { return p.GetIdentity() == identity }); i >= 0 {
		return among[i]
	}
	return nil
}
