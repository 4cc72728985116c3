package check

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"time"
)

// A client of LiveKit's protocol is told no epochs and has no feed. The room's other clients and its log stand witness for those.

// packetLimit is how long a reliable packet may be on its way when the run ends. A frozen gateway is left after 5 s, and SCTP may then wait for 3 s.
const packetLimit = 10 * time.Second

// packets is the part of a participant that follows its reliable packets. It is under the room's lock.
type packets struct {
	// Those that it has sent have only a digest and a time.
	sent, got []message
	// committed counts its messages in the ledger.
	committed int
}

// message is one for the whole room, at some time.
type message struct {
	position uint64
	actor    uint32
	digest   uint64
	at       time.Duration
}

func digestOfData(data []byte) uint64 { return maphash.Bytes(digestSeed, data) }

// SpeaksLiveKit declares such a participant.
func (p *Participant) SpeaksLiveKit() { p.control(func() { p.packets = new(packets) }) }

// Seated records the answer to its join, or to a resume.
func (p *Participant) Seated(id uint32, now time.Duration) {
	p.control(func() {
		if p.id != 0 {
			p.resumed = now
			return
		}
		p.meeting, p.id, p.session.From = p.room.meetings[len(p.room.meetings)-1], id, now
		p.meeting.members[id] = p
		if p.pending > 0 {
			p.decide(p.requests[len(p.requests)-1], acknowledged, nil, now)
		}
		for _, s := range p.meeting.sources {
			p.reconsider(s, now)
		}
	})
}

// seatedAt returns the position from which states must have a participant. Without a roster of its own, that is where somebody has seen its join.
func (p *Participant) seatedAt() uint64 {
	join, seen := p.room.joins[p.identity]
	switch {
	case p.packets == nil:
		return p.feed.from
	case seen || p.room.run.stopped():
		return join.position
	}
	return math.MaxUint64
}

// stillConnecting reports that it lost its gateway in its first handshakes. No other can go on with those, so its SDK starts its join again.
// That counts as a refused join.
func (p *Participant) stillConnecting() bool {
	const tripsAfterDTLS = 3
	handshakes := tripsAfterDTLS*p.room.group().Network.RoundTrip() + promptAck
	connected := min(p.connected, p.session.From+recoveryLimit) // One that has taken longer is not excused.
	return p.packets != nil && len(p.detached) > 0 && p.resumed == 0 && p.detached[0].From-handshakes < connected
}

// Asks records that it wants a track on a tile, which may come from now on.
func (p *Participant) Asks(slot int, track uint32, now time.Duration) {
	p.control(func() {
		t := &p.tiles[slot]
		old := t.asked
		t.asked = []wish{{track, math.MaxUint32}} // Only its gateway chooses the layer.
		for _, w := range append(old, t.asked...) {
			p.reconsider(p.meeting.sources[w.track], now)
		}
	})
}

// Watches records that the gateway knows it to be ready for a tile's track, which is then due.
func (p *Participant) Watches(slot int, track uint32, layer int, now time.Duration) {
	p.control(func() { p.subscribed(uint32(slot), track, uint32(layer), now) })
}

// Listens is Watches for a microphone.
func (p *Participant) Listens(track uint32, now time.Duration) {
	p.control(func() {
		p.selected = append(p.selected, track)
		p.reconsider(p.meeting.sources[track], now)
	})
}

// Sends records a reliable packet for the whole room.
func (p *Participant) Sends(data []byte, now time.Duration) {
	m := message{digest: digestOfData(data), at: now}
	p.control(func() { p.packets.sent = append(p.packets.sent, m) })
}

// Gets records a reliable packet, whose number is its position.
func (p *Participant) Gets(position uint64, sender uint32, data []byte, now time.Duration) {
	m := message{position, sender, digestOfData(data), now}
	p.control(func() { p.packets.got = append(p.packets.got, m) })
}

// SeesLeave records that it was told of somebody's leave.
func (p *Participant) SeesLeave(id uint32, now time.Duration) {
	p.control(func() {
		if other := p.meeting.members[id]; other != nil && !other.leaving && !other.exempt && other.session.To == Never && !other.mayHaveTimedOut(now) {
			p.found(CallDropped, now, "it was told that %s has left", other.name)
		}
	})
}

// noteMessage takes one that a feed or the log has shown first.
func (m *meeting) noteMessage(shown message) {
	m.messages = append(m.messages, shown)
	if p := m.members[shown.actor]; p != nil && p.packets != nil {
		p.packets.committed++
	}
}

// awaitsPackets reports that some have yet to commit, or that the newest message has yet to come.
func (p *Participant) awaitsPackets(now time.Duration) bool {
	if p.packets == nil || now < p.room.run.Measured().To {
		return false
	}
	for _, m := range slices.Backward(p.meeting.messages) {
		if m.actor != p.id {
			got := p.packets.got
			missing := m.position > p.room.joins[p.identity].position && (len(got) == 0 || got[len(got)-1].position < m.position)
			return missing || p.packets.committed < len(p.packets.sent)
		}
	}
	return p.packets.committed < len(p.packets.sent)
}

// judgePackets holds what a participant has sent and got to the ledger, and returns the time that each packet took.
func (t *trial) judgePackets(p *Participant) (took []gap) {
	if p.packets == nil {
		return nil
	}
	ledger := p.meeting.messages
	slices.SortFunc(ledger, func(a, b message) int { return cmp.Compare(a.position, b.position) })
	sent, got, joined := p.packets.sent, p.packets.got, p.room.joins[p.identity].position
	// The sender's own record dates a message better than the feed of a witness, whose gateway may have failed.
	counts := map[uint32]int{}
	for _, m := range ledger {
		if sender := p.meeting.members[m.actor]; sender != nil && sender.packets != nil && counts[m.actor] < len(sender.packets.sent) {
			m.at = sender.packets.sent[counts[m.actor]].at
		}
		counts[m.actor]++
		switch {
		case m.actor == p.id && (len(sent) == 0 || sent[0].digest != m.digest):
			p.found(LostAckedChange, m.at, "position %d has a message of its own, but not its packet %d", m.position, counts[p.id])
			return took
		case m.actor == p.id:
			sent = sent[1:]
		case m.position < joined:
		case len(got) == 0:
			if t.overdue(p, m.at) {
				p.found(OrderGap, m.at, "the message at position %d never reached it", m.position)
				return took
			}
		case got[0].position != m.position || got[0].actor != m.actor || got[0].digest != m.digest:
			p.found(OrderGap, got[0].at, "it got a packet of position %d, where the message at position %d was due", got[0].position, m.position)
			return took
		default:
			took, got = append(took, gap{Span: Span{m.at, got[0].at}, length: max(got[0].at-m.at, 0)}), got[1:]
		}
	}
	if len(got) > 0 && got[0].position < uint64(len(p.meeting.lines)) {
		p.found(OrderFork, got[0].at, "it got a packet of position %d, where no such message was due", got[0].position)
	}
	if len(sent) > 0 && t.overdue(p, sent[0].at) {
		p.found(RequestUnanswered, sent[0].at, "its packet %d, and %d after it, never committed", counts[p.id]+1, len(sent)-1)
	}
	t.group.Counts[messagesAccepted] += uint64(counts[p.id])
	return took
}

// waitedForTheStore reports a gap that a subscription in an outage explains. A gateway answers that at once, and commits it when it can.
func (t *trial) waitedForTheStore(p *Participant, g gap) bool {
	subscribing := p.packets != nil && (g.first || g.swapped)
	return subscribing && touches(g.Span, t.noQuorum) && t.owed(g, t.noQuorum...) < refusalGrace
}

// overdue reports that a packet has had its time, while the participant stayed.
func (t *trial) overdue(p *Participant, since time.Duration) bool {
	waited := Span{since, min(p.session.To, t.stop)}
	return waited.length()-t.discount(waited, t.helpless...) > packetLimit
}
