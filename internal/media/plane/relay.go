package plane

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Link leads to the other worker of a drain. Loops call Send, so it must not block, nor keep the message.
type Link interface{ Send(proto.Message) }

// RelayTo has an exported room pass on what its clients send.
func (r *Room) RelayTo(next Link) { r.each(func(part *partition) { part.toNext.link = next }) }

// EndRelay stops sending through the previous owner.
func (r *Room) EndRelay() { r.each(func(part *partition) { part.toPrevious.link = nil }) }

// FromPrevious takes what clients sent to the previous owner's address.
func (r *Room) FromPrevious(m *clusterpb.Relay) {
	r.distribute(m, func(p *peer, datagram []byte) {
		if len(datagram) == 0 {
			p.endPathSwitch()
		} else if !p.partition.toPrevious.stale {
			p.receiveMedia(datagram)
		}
	})
}

// FromNext takes what the successor sends to clients that have not moved.
func (r *Room) FromNext(m *clusterpb.Relay) {
	r.distribute(m, func(p *peer, datagram []byte) {
		if len(datagram) == 0 {
			p.partition.toNext.add(p.id, nil) // See pathSwitch.
		} else if !p.partition.toNext.stale {
			p.sendCopy(datagram)
		}
	})
}

func (r *Room) distribute(m *clusterpb.Relay, handle func(*peer, []byte)) {
	r.each(func(part *partition) {
		for _, d := range m.Datagrams {
			if p := part.peers[d.Participant]; p != nil {
				handle(p, d.Data)
			}
		}
	})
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
