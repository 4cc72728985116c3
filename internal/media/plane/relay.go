package plane

import (
	"bytes"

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
			p.endPathSwitch()
		case !part.toPrevious.stale:
			p.receiveMedia(d.Data)
		}
	}
}

func (c fromNext) apply(part *partition) {
	for _, d := range c.relayed.Datagrams {
		switch p := part.peers[d.Participant]; {
		case p == nil:
		case len(d.Data) == 0:
			part.toNext.add(p.id, nil) // See pathSwitch.
		case !part.toNext.stale:
			p.sendCopy(d.Data)
		}
	}
}

// relayQueue batches datagrams for another worker.
type relayQueue struct {
	link    Link
	message clusterpb.Relay
	// stale says that what comes from that worker may have waited out a stall here.
	stale bool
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
