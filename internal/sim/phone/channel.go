package phone

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	pion "github.com/pion/datachannel"
	"github.com/pion/logging"
	"github.com/pion/sctp"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	// These are the bounds of Chromium's retransmission timer, in milliseconds.
	shortestTimeout, longestTimeout = 400, 3000
	// socketBuffer is in packets, and the others are in bytes.
	socketBuffer, usualPacket, maxPacket = 256, 1 << 10, 66 << 10
)

// keptPackets is how many a phone can repeat. The SDKs keep about 2 MB.
const keptPackets = 256

// channel is a phone's reliable data channel.
type channel struct {
	p *Phone
	// link is nil without keys.
	link *link
	// unsent has the packets that wait for the writer, which a value in filled wakes. kept has the newest, through sequence.
	unsent, kept [][]byte
	filled       chan struct{}
	sequence     uint32
	// restarted says that an association has been given up since packets were last repeated, and opened that there has been one.
	restarted, opened bool
	// skipping lasts from a FORWARD TSN to the next data. pion then releases the messages that waited behind a lost one, and libwebrtc drops them.
	skipping bool
	// numbers has the last one that the server has given a packet of each sender's.
	numbers map[string]uint32
}

// Send sends the room a reliable packet, as soon as the channel is open. It keeps none of the bytes.
func (p *Phone) Send(topic string, data []byte) {
	p.do(func() {
		c := &p.channel
		c.sequence++
		packet := session.Encode(&livekitpb.DataPacket{Sequence: c.sequence, User: &livekitpb.UserPacket{Topic: &topic, Payload: data}})
		c.unsent, c.kept = append(c.unsent, packet), slice.Newest(append(c.kept, packet), keptPackets)
		c.wake()
	})
}

// repeat takes a resume's number of the last packet that the room has.
func (c *channel) repeat(last uint32) {
	if c.restarted && c.link != nil {
		c.restarted, c.unsent = false, slices.Clone(slice.Newest(c.kept, max(int(c.sequence)-int(last), 0)))
		c.wake()
	}
}

func (c *channel) wake() {
	select {
	case c.filled <- struct{}{}:
	default:
	}
}

func (c *channel) open(keys handshake.RecordKeys) (err error) {
	l := &link{p: c.p, inbound: make(chan []byte, socketBuffer)}
	l.ctx, l.cancel = context.WithCancel(c.p.ctx)
	l.records, err = datachannel.NewRecords(&livekitpb.Records{WriteKey: keys.Write, ReadKey: keys.Read, Next: keys.Next})
	filled, opened := make(chan struct{}, 1), c.opened
	c.link, c.filled, c.restarted, c.opened = l, filled, opened, true
	c.wake()
	go func() { l.fail(c.run(l, filled, opened)) }()
	return err
}

// close gives the association up, with all that it holds. The channel stays open.
func (c *channel) close() {
	if c.link != nil {
		c.link.cancel()
		c.link = nil
	}
}

// run writes to the channel until that fails.
func (c *channel) run(l *link, filled <-chan struct{}, opened bool) error {
	quiet := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	association, err := sctp.ClientContext(l.ctx, sctp.WithNetConn(l), sctp.WithLoggerFactory(quiet), sctp.WithRTOMin(shortestTimeout), sctp.WithRTOMax(longestTimeout))
	if err != nil {
		return err
	}
	defer association.Close()
	reliable, err := pion.Dial(association, 0, &pion.Config{Label: "_reliable", Negotiated: opened, LoggerFactory: quiet})
	if err != nil {
		return err
	}
	go func() { l.fail(c.read(reliable)) }()
	for {
		select {
		case <-l.ctx.Done():
			return l.ctx.Err()
		case <-filled:
		}
		var packets [][]byte
		l.do(func() { packets, c.unsent = c.unsent, nil })
		for _, packet := range packets {
			if _, err := reliable.Write(packet); err != nil {
				return err
			}
		}
	}
}

func (c *channel) read(reliable *pion.DataChannel) error {
	for buffer := make([]byte, usualPacket); ; {
		n, err := reliable.Read(buffer)
		if errors.Is(err, io.ErrShortBuffer) && len(buffer) < maxPacket {
			buffer = make([]byte, maxPacket)
			continue
		} else if err != nil {
			return err
		}
		packet := new(livekitpb.DataPacket)
		if err := proto.Unmarshal(buffer[:n], packet); err != nil {
			return err
		}
		c.p.do(func() {
			if from := packet.ParticipantSid; packet.Sequence > c.numbers[from] && !c.skipping {
				c.numbers[from] = packet.Sequence
				c.p.cfg.OnData(packet)
			}
		})
	}
}

func (c *channel) received() (all []*livekitpb.Sync_Received) {
	for _, number := range c.numbers {
		all = append(all, &livekitpb.Sync_Received{Sequence: number})
	}
	return all
}

// take takes a DTLS datagram.
func (c *channel) take(datagram []byte) {
	packets, _ := c.link.records.Open(datagram) // A gateway sends no alert.
	for _, packet := range packets {
		c.noteChunks(packet)
		select {
		case c.link.inbound <- packet:
		default:
		}
	}
}

func (c *channel) noteChunks(packet []byte) {
	const commonHeader, chunkHeader, typeData, typeForward, withoutStreams = 12, 4, 0, 192, 8
	for rest := packet[min(commonHeader, len(packet)):]; len(rest) >= chunkHeader; {
		size := max(int(binary.BigEndian.Uint16(rest[2:])), chunkHeader)
		c.skipping = c.skipping && rest[0] != typeData || rest[0] == typeForward && size > withoutStreams
		rest = rest[min((size+3)&^3, len(rest)):]
	}
}
