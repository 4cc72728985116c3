package rtc

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A client with more than lossyBacklog bytes on their way gets no lossy packets. With maxBacklog, which is above a room's burst, it must join again.
	lossyBacklog, maxBacklog = 64 << 10, 16 << 20
	// sendWindow bounds the bytes that SCTP has in hand, and maxSent the packets, since each takes far more memory
	// than a small one's bytes. The rest of a backlog can be read from the feed again.
	sendWindow, maxSent = 256 << 10, 1024
	// A token's position is renewed once deliveries have paused for deliveredRenewal, since a client forgets how far it has come
	// 30 s after the last. In any case it is renewed after positionRenewal, which is well within the history that a room keeps.
	deliveredRenewal, positionRenewal = 2 * time.Second, 10 * time.Second
)

// parcel is a reliable packet that has been sent.
type parcel struct {
	*packet
	receipt datachannel.Receipt
}

// deliveries carries the room's messages to the client's data channels. A reliable packet's number is its
// position, so a client drops what a second gateway repeats, and says at a resume how far it has come.
type deliveries struct {
	*participantSession
	to   *connection
	news *news
	// sent have yet to be acknowledged, and held to be sent. heldBytes is the size of those.
	sent      []parcel
	held      []*packet
	heldBytes int
	// flight has the places of the sent ones, and of the first held ones if a crashed gateway had sent those.
	flight     flight
	withdrawal withdrawal
	// lossy has the lossy packets that wait for the client to know their senders or to read a token, and lossyBytes their size.
	lossy      []*packet
	lossyBytes int
	// Nothing is sent while the gateway is withholding it for a successor, or while a resume may yet become a rejoin.
	withholding, resuming bool
	// floor is the first position from which the session's feed can be read. The client has had all through had, which was last saved.
	floor, had, saved uint64
	// delivered is when the client last acknowledged a packet.
	delivered time.Time
	// handingOver has the senders of the packets that it has just acknowledged, and until when its SDK may still hold those.
	handingOver map[uint32]time.Time
	// handed stands for the packets through had that the last gateway has handed over with its SCTP, or is nil.
	// The client had already acknowledged those through handedAcked.
	handed      *datachannel.Receipt
	handedAcked uint64
	// inheriting says that the client may have had some of the held packets from another gateway. Until waits, it has time to say which.
	inheriting bool
	waits      time.Time
	// forgotten is the position through which it has had them if it names none, since it would have forgotten their numbers.
	forgotten uint64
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

// add takes a message with the sender by whom the client is to know it, or nil if no roster has her.
func (ds *deliveries) add(event *signalpb.Event, listed *signalpb.Participant) {
	position := max(event.GetPosition(), 1)
	inHand := position <= ds.had
	if inHand && (ds.handed == nil || position <= ds.floor) {
		return
	}
	p := ds.server.packets.share(ds.meeting, event, listed, func() *packet {
		encoded := ds.encode(cmp.Or(listed, ds.sender(event.GetActor())), event.GetMessage(), position)
		p := &packet{position: position, sender: listed.GetId(), encoded: encoded, checksum: crc32.Checksum(encoded, castagnoli)}
		if event.GetActor() == 0 {
			p.trailer = session.Encode(&livekitpb.DataPacket{ParticipantSid: ds.meeting.ParticipantSID(0), Sequence: uint32(position)})
		}
		return p
	})
	if p.encoded == nil {
		return
	}
	if inHand {
		ds.sent = append(ds.sent, parcel{p, *ds.handed})
		return
	}
	ds.held, ds.heldBytes = append(ds.held, p), ds.heldBytes+len(p.encoded)
	if ds.heldBytes > maxBacklog {
		ds.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the client does not read its data channel"))
	}
}

func (ds *deliveries) addLossy(m *signalpb.LossyMessage) {
	encoded := ds.encode(ds.sender(m.GetFrom()), &signalpb.AppMessage{Topic: m.GetTopic(), Data: m.GetData()}, 0)
	switch sender := ds.roster.Participant(m.GetFrom()).GetId(); {
	case encoded == nil:
	case ds.news.knows(sender) && ds.maySendLossy():
		ds.sendLossy(encoded)
	case ds.socket != nil && ds.lossyBytes < lossyBacklog && !ds.news.withheld[sender]:
		ds.lossy, ds.lossyBytes = append(ds.lossy, &packet{sender: sender, encoded: encoded}), ds.lossyBytes+len(encoded)
	}
}

func (ds *deliveries) sendLossy(encoded []byte) {
	if ds.to.channels.Pending() < lossyBacklog && !ds.flight.crowded() {
		ds.to.channels.Send(lossyLabel, encoded)
	}
}

// flushLossy drops the packets of somebody who has left while they waited.
func (ds *deliveries) flushLossy() {
	for len(ds.lossy) > 0 && ds.maySendLossy() && ds.news.introduce(ds.lossy[0].sender) {
		p := ds.lossy[0]
		ds.lossy[0], ds.lossy, ds.lossyBytes = nil, ds.lossy[1:], ds.lossyBytes-len(p.encoded)
		if ds.roster.Participant(p.sender) != nil {
			ds.sendLossy(p.encoded)
		}
	}
}

// settle forgets the packets that the client has acknowledged.
func (ds *deliveries) settle() {
	for ds.flight.owed > 0 && !ds.to.channels.Leaping() { // It has lacked none of those.
		ds.repeat()
	}
	maps.DeleteFunc(ds.handingOver, func(_ uint32, until time.Time) bool { return !ds.now.Before(until) })
	for len(ds.sent) > 0 && (ds.sent[0].position <= ds.handedAcked || ds.to.channels.Delivered(ds.sent[0].receipt)) {
		ds.had, ds.delivered = max(ds.had, ds.sent[0].position), ds.now
		if wait := ds.hello.handOverTime(); wait > 0 {
			ds.handingOver[ds.sent[0].sender] = ds.now.Add(wait)
		}
		ds.flight.forgetThrough(ds.sent[0].position)
		ds.sent[0], ds.sent = parcel{}, ds.sent[1:]
	}
}

// takeBack has the packets sent again that were in the hands of an association which is gone.
func (ds *deliveries) takeBack() {
	again := ds.sentPackets()
	for _, p := range again {
		ds.had, ds.heldBytes = min(ds.had, p.position-1), ds.heldBytes+len(p.encoded)
	}
	ds.sent, ds.held, ds.handed, ds.flight = nil, append(again, ds.held...), nil, flight{}
}

func (ds *deliveries) sentPackets() (all []*packet) {
	for _, p := range ds.sent {
		all = append(all, p.packet)
	}
	return all
}

// flush returns when it can go on, or zero.
func (ds *deliveries) flush() time.Time {
	ds.flushLossy()
	renewing := ds.to.renewal == keysDropped || ds.to.renewal == shaking
	for len(ds.held) > 0 && ds.to.channels.Pending() < sendWindow && len(ds.sent) < maxSent {
		p := ds.held[0]
		switch {
		case !ds.news.introduce(p.sender), ds.holdsBack(), renewing:
			return time.Time{}
		case ds.flight.owed > 0:
			ds.repeat()
		case ds.awaitsSync():
			return ds.waits
		case !ds.send(p):
			return time.Time{}
		}
	}
	return time.Time{}
}

// send reports whether SCTP has taken the packet.
func (ds *deliveries) send(p *packet) bool {
	at := ds.to.channels.Next(reliableLabel)
	for _, message := range p.messages() {
		if !ds.to.channels.Send(reliableLabel, message) {
			return false
		}
	}
	ds.flight.add(place(p, at))
	ds.markSent(ds.to.channels.Receipt())
	ds.inheriting = false
	return true
}

// markSent takes the receipt of the first held packet.
func (ds *deliveries) markSent(receipt datachannel.Receipt) {
	ds.sent, ds.heldBytes = append(ds.sent, parcel{ds.held[0], receipt}), ds.heldBytes-len(ds.held[0].encoded)
	ds.held[0], ds.held = nil, ds.held[1:]
}

func (ds *deliveries) awaitsSync() bool { return ds.now.Before(ds.waits) }

// holdsBack reports that the client's token is to say exactly which packets it lacks.
func (ds *deliveries) holdsBack() bool { return ds.withholding || ds.resuming }

// skipThrough takes the client to have had some held packets. Those whose places are known are repeated all the same, since her SCTP knows best.
func (ds *deliveries) skipThrough(position uint64) {
	ds.had = max(ds.had, position)
	from := ds.flight.owed
	to := from
	for ; to < len(ds.held) && ds.held[to].position <= ds.had; to++ {
		ds.heldBytes -= len(ds.held[to].encoded)
	}
	ds.held = slices.Delete(ds.held, from, to)
}

// sync takes a resumed client's word for the packets that it has had.
func (ds *deliveries) sync(m *livekitpb.Sync) {
	if !ds.inheriting {
		return
	}
	ds.inheriting, ds.waits, ds.unsaved = false, time.Time{}, true
	if len(m.GetReceived()) == 0 {
		ds.skipThrough(ds.forgotten)
	}
	for _, received := range m.GetReceived() {
		// No gateway has given a packet a number beyond the feed.
		if position := ds.position&^(1<<32-1) | uint64(received.GetSequence()); position <= ds.position {
			ds.skipThrough(position)
		}
	}
}

// lastOf returns the position of somebody's last packet that the client has yet to acknowledge, or 0.
func (ds *deliveries) lastOf(sender uint32) uint64 {
	for _, p := range slices.Backward(ds.held) {
		if p.sender == sender {
			return p.position
		}
	}
	for _, p := range slices.Backward(ds.sent) {
		if p.sender == sender {
			return p.position
		}
	}
	return 0
}

// owes reports whether the client has yet to acknowledge some packet through a position.
func (ds *deliveries) owes(position uint64) bool {
	return len(ds.sent) > 0 && ds.sent[0].position <= position || len(ds.held) > 0 && ds.held[0].position <= position
}

// acknowledged returns the position through which the client has acknowledged every packet.
func (ds *deliveries) acknowledged() uint64 {
	if len(ds.sent) > 0 {
		return max(ds.sent[0].position-1, ds.floor)
	}
	return ds.beforeHeld()
}

// progress also returns the position through which every packet has left the gateway whole. With no deliveries, both are 0.
func (ds *deliveries) progress() (acknowledged, sent uint64) {
	if ds == nil {
		return 0, 0
	}
	acknowledged = ds.acknowledged()
	if gone := sort.Search(len(ds.sent), func(i int) bool { return !ds.to.channels.Sent(ds.sent[i].receipt) }); gone > 0 {
		sent = ds.sent[gone-1].position
	}
	return acknowledged, max(acknowledged, sent, ds.had)
}

// unsent returns the position after which SCTP has been given no packet.
func (ds *deliveries) unsent() uint64 { return max(ds.beforeHeld(), ds.had) }

// beforeHeld returns the position from which a successor must read to have the packets that are held, and all later ones.
func (ds *deliveries) beforeHeld() uint64 {
	if len(ds.held) > 0 {
		return max(ds.held[0].position-1, ds.floor)
	}
	return max(ds.position, ds.floor)
}

// staleAfter returns the age at which the client's token should have a newer position.
func (ds *deliveries) staleAfter() time.Duration {
	switch position := ds.acknowledged(); {
	case position == ds.saved:
		return tokenRenewal
	case ds.had > ds.saved && ds.since(ds.delivered) >= deliveredRenewal:
		return deliveredRenewal
	}
	return positionRenewal
}
