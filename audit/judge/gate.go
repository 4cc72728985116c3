package judge

import (
	"slices"

	"github.com/lanternwork/lantern/audit/record"
)

// gate is P3. It holds the library's word on each delivery's epoch to the wire.
type gate struct {
	mark uint64
	// carried holds the packets that came over the wire.
	carried map[packetID]bool
	// feeds holds the copies of each event that came over the wire.
	feeds     map[uint64][]message
	delivered int
}

type packetID struct {
	ssrc     uint32
	sequence uint16
	epoch    uint64
}

func newGate() gate { return gate{carried: map[packetID]bool{}, feeds: map[uint64][]message{}} }

func (r *receiver) readFeeds() {
	for _, m := range r.s.messages {
		for _, e := range slices.Concat(m.in.GetAttached().GetMissed(), m.in.GetFeed().GetEvents()) {
			r.feeds[e.Position] = append(r.feeds[e.Position], m)
		}
	}
}

// admit takes something that was handed to the application.
func (r *receiver) admit(e record.Entry) {
	var epoch uint64
	switch e.Kind {
	case record.GotControl:
		epoch = be.Uint64(e.Data)
		if epoch == 0 {
			return // The gateway wrote it.
		}
	case record.GotFrame:
		epoch = record.ParseDelivery(e.Data).Epoch
	case record.GotPacket:
		said := record.ParseDelivery(e.Data)
		epoch = said.Epoch
		if !r.carried[packetID{said.SSRC, uint16(said.Check), epoch}] {
			r.fail(Gate, e.At, "%v was handed %+v, which did not come in that epoch", r.s, said)
		}
	case record.GotEvent:
		event := r.s.events[r.delivered]
		r.delivered++
		// Of several copies, the library must have taken the first that was not stale.
		for _, m := range r.feeds[event.Position] {
			if m.at <= e.At && (epoch == 0 || epoch < r.mark) {
				epoch = m.in.Epoch
			}
		}
	}
	r.tally["deliveries"]++
	if epoch < r.mark {
		r.fail(Gate, e.At, "%v was handed something (kind %d) of epoch %d after epoch %d", r.s, e.Kind, epoch, r.mark)
	}
	r.mark = max(r.mark, epoch)
}
