package plane

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Link leads to the other worker of a drain. Loops call Send, so it must not block, nor keep the message.
type Link interface{ Send(proto.Message) }

// RelayTo has an exported room pass on what its clients send.
func (r *Room) RelayTo(next Link) { r.each(relayTo{next}) }

// EndRelay stops sending through the previous owner.
func (r *Room) EndRelay() { r.each(endRelay{}) }

// FromPrevious takes what clients sent to the previous owner's address.
func (r *Room) FromPrevious(m *clusterpb.Relay) { r.each(fromPrevious{m}) }

// FromNext takes what the successor sends to clients that have not moved.
func (r *Room) FromNext(m *clusterpb.Relay) { r.each(fromNext{m}) }

type (
	relayTo      struct{ next Link }
	endRelay     struct{}
	fromPrevious struct{ relayed *clusterpb.Relay }
	fromNext     struct{ relayed *clusterpb.Relay }
)

func (c relayTo) apply(part *partition) { part.toNext.link = c.next }
func (endRelay) apply(part *partition)  { part.toPrevious.link = nil }

func (c fromPrevious) apply(part *partition) {
	for _, d := range c.relayed.Datagrams {
		switch p := part.peers[d.Participant]; {
		case p == nil:
		case len(d.Data) == 0:
			p.echoed()
		case isDTLS(d.Data):
			p.receiveDTLS(d.Data)
		case p.relay.echoedAfter >= part.toPrevious.stall:
			p.receiveMedia(d.Data)
		case p.relay.markedAfter < part.toPrevious.stall:
			p.markRelay()
		}
	}
}

func (c fromNext) apply(part *partition) {
	for _, d := range c.relayed.Datagrams {
		switch p := part.peers[d.Participant]; {
		case p == nil:
		case len(d.Data) == 0:
			part.toNext.add(p.id, nil) // See markRelay.
		case p.relay.heardAfter >= part.toNext.stall:
			p.sendCopy(d.Data)
		}
	}
}

// relayState says whether what a drain's relay brings for one client is fresh, or may have waited out a stall here.
// Each time is the end of the last stall before that event.
type relayState struct {
	// A successor takes the client's datagrams again once a marker that it sent after the stall has come back.
	markedAfter, echoedAfter time.Duration
	markersOut               int
	// An old owner sends to the client again once it has heard from it.
	heardAfter time.Duration
	// carried says that a successor has sent the client more than reports through it.
	carried bool
}

// markRelay sends an empty datagram, which the old owner sends back behind all that it has relayed of the client.
func (p *peer) markRelay() {
	toPrevious := &p.partition.toPrevious
	toPrevious.add(p.id, nil)
	p.relay.markedAfter = toPrevious.stall
	p.relay.markersOut++
}

func (p *peer) echoed() {
	r := &p.relay
	r.markersOut = max(r.markersOut-1, 0)
	if r.markersOut == 0 {
		r.echoedAfter = r.markedAfter
	}
	p.endPathSwitch()
}

// relayQueue batches datagrams for another worker.
type relayQueue struct {
	link    Link
	message clusterpb.Relay
	// stall is the end of the last stall here that what comes from that worker may have waited out, or 0.
	stall time.Duration
}

func (q *relayQueue) add(participant uint32, datagram []byte) {
	q.message.Datagrams = append(q.message.Datagrams, &clusterpb.Datagram{Participant: participant, Data: bytes.Clone(datagram)})
}

func (q *relayQueue) flush() {
	if q.link != nil && len(q.message.Datagrams) > 0 {
		q.link.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Relay{Relay: &q.message}})
		q.message.Datagrams = nil
	}
}
