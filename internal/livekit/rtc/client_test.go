package rtc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// dataClient is the client's end of the data channels. Once the handshake is over, the two ends are alike.
type dataClient struct {
	records           *datachannel.Records
	channels          *datachannel.Association
	inbound, outbound [][]byte
	// deaf loses all that is sent to it.
	deaf bool
	// lose picks the datagrams that are lost either way, unless it is nil.
	lose func([]byte) bool
	// releases says that its SCTP delivers the messages which a FORWARD TSN passes, as usrsctp does. dcSCTP drops them.
	releases bool
	sequence uint32
	got      []*livekitpb.DataPacket
	// lossy is called for each lossy packet.
	lossy func()
}

// connect gives the call open channels.
func (b *bench) connect() {
	end := func(own, peer byte) (*datachannel.Records, *livekitpb.Association) {
		records, err := datachannel.NewRecords(&livekitpb.Records{WriteKey: bytes.Repeat([]byte{own}, 20), ReadKey: bytes.Repeat([]byte{peer}, 20), Next: 1})
		if err != nil {
			b.Fatal(err)
		}
		channels := []*livekitpb.Association_Channel{{Label: reliableLabel}, {Stream: 2, Label: lossyLabel}}
		return records, &livekitpb.Association{OwnTag: uint32(own), PeerTag: uint32(peer), NextTsn: 1, Exact: true, Channels: channels}
	}
	records, state := end(1, 2)
	b.up.records, b.up.channels, b.up.described = records, datachannel.Restore(b.now, b.up.channelConfig(), state), &signalpb.Transport{}
	c := &dataClient{lossy: func() {}}
	c.records, state = end(2, 1)
	c.channels = datachannel.Restore(b.now, datachannel.Config{
		Lossy: lossyLabel, MaxMessage: maxPacket, Random: rand.Uint32, ReceiveLossy: func([]byte) { c.lossy() },
		Write: func(packet []byte) { c.outbound = append(c.outbound, c.records.Seal(packet)) },
	}, state)
	b.client = c
	if err := errors.Join(b.up.channels.Resume(), c.channels.Resume()); err != nil {
		b.Fatal(err)
	}
}

func (c *dataClient) send(packet *livekitpb.DataPacket) {
	c.sequence++
	packet.Sequence = c.sequence
	c.channels.Send(reliableLabel, session.Encode(packet))
}

// carry passes datagrams both ways.
func (b *bench) carry() {
	c := b.client
	if c.deaf {
		c.inbound = nil
	}
	if c.lose != nil {
		c.inbound = slices.DeleteFunc(c.inbound, c.lose)
	}
	for _, datagram := range c.inbound {
		packets, _ := c.records.Open(datagram)
		for _, packet := range packets {
			b.receive(packet)
		}
	}
	c.channels.Flush(b.now)
	if c.lose != nil {
		c.outbound = slices.DeleteFunc(c.outbound, c.lose)
	}
	for _, datagram := range c.outbound {
		b.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Dtls{Dtls: datagram}})
	}
	c.inbound, c.outbound = nil, nil
}

func (b *bench) receive(packet []byte) {
	c := b.client
	if err := c.channels.Receive(b.now, packet); err != nil {
		b.Fatal(err)
	}
	// A successor's FORWARD TSN ends its packet, and has 16 bytes with both streams.
	const typeForward = 192
	stranded := packet[len(packet)-16] == typeForward && packet[len(packet)-13] == 16
	for ; c.channels.Peek() != nil; c.channels.Pop() {
		packet := new(livekitpb.DataPacket)
		if err := proto.Unmarshal(c.channels.Peek(), packet); err != nil {
			b.Fatal(err)
		}
		if !stranded || c.releases {
			c.got = append(c.got, packet)
		}
	}
}

// newest returns the payloads that an SDK does not take for copies.
func (c *dataClient) newest() (all []string) {
	newest := uint32(0)
	for _, packet := range c.got {
		if packet.Sequence > newest {
			newest, all = packet.Sequence, append(all, string(packet.GetUser().GetPayload()))
		}
	}
	return all
}

// payloads joins those of the packets that have come.
func (c *dataClient) payloads() (all string) {
	for _, packet := range c.got {
		all += string(packet.GetUser().GetPayload())
	}
	return all
}
