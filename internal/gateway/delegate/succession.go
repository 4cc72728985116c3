package delegate

import (
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file is for a session whose DTLS ends in a gateway, and that moves to another.

// Position returns how far the feed has come.
func (d *Delegate) Position() uint64 { return d.position }

// ResumptionAt is Resumption for a successor that follows the feed from a position.
func (d *Delegate) ResumptionAt(position uint64) *signalpb.Resume {
	resume := proto.CloneOf(d.resume)
	resume.Position, resume.Ticket, resume.Ssrcs = position, d.ticket, nil
	return resume
}

// KeepFeedAfter has the owner keep the feed from the position at which a successor would resume.
func (d *Delegate) KeepFeedAfter(position uint64) { d.session.HasRead(position) }

// SendData is SendDTLS for a datagram of the data channels. It says how far her messages have come, which a successor can recall.
func (d *Delegate) SendData(datagram []byte, acknowledged, sent uint64, channelState []byte) {
	d.session.SendDTLS(0, &clusterpb.Dtls{
		Kind: &clusterpb.Dtls_Datagram{Datagram: datagram}, AcknowledgedThrough: acknowledged, SentThrough: sent, ChannelState: channelState,
	})
}

// Recall asks the owner for a Recalled. That may be dropped.
func (d *Delegate) Recall() {
	d.session.SendDTLS(0, &clusterpb.Dtls{Kind: &clusterpb.Dtls_Recall{Recall: true}})
}

// SendHandover sends something to the participant's other sessions. It may be dropped.
func (d *Delegate) SendHandover(encoded []byte) {
	d.session.SendDTLS(0, &clusterpb.Dtls{Kind: &clusterpb.Dtls_Handover{Handover: encoded}})
}

// Outrank makes the next counters far higher than a predecessor's. Once one of them has committed, the room takes that
// one's requests for decided. Two who outrank the same predecessor get different counters, so one of them outranks the other.
// A counter that the feed has shown counts too, since it may have committed after the one that is given.
func (d *Delegate) Outrank(counter uint64) {
	counter = max(counter, d.decided) //mutant:outrank-feed
	d.counter = (counter>>32+1)<<32 + rand.Uint64N(1<<31)
}

// Outranked reports whether a message shows that a successor's request has committed.
func (d *Delegate) Outranked(m *signalpb.ServerMessage) bool {
	for _, event := range m.GetFeed().GetEvents() {
		if event.GetActor() == d.resume.GetParticipant() && event.GetCounter() > d.counter {
			return true
		}
	}
	return false
}
