package phone

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	pion "github.com/pion/datachannel"
	"github.com/pion/logging"
	"github.com/pion/sctp"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	// These are the bounds of Chromium's retransmission timer, in milliseconds.
	shortestTimeout, longestTimeout = 400, 3000
	// socketBuffer is in packets, and the others are in bytes.
	socketBuffer, usualPacket, maxPacket = 256, 1 << 10, 66 << 10
)

// channel is a phone's reliable data channel.
type channel struct {
	p       *Phone
	records *datachannel.Records
	inbound chan []byte
	// unsent has the packets that wait for the writer, which a value in filled wakes.
	unsent   [][]byte
	filled   chan struct{}
	sequence uint32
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
		c.unsent = append(c.unsent, session.Encode(&livekitpb.DataPacket{Sequence: c.sequence, User: &livekitpb.UserPacket{Topic: &topic, Payload: data}}))
		c.wake()
	})
}

func (c *channel) wake() {
	select {
	case c.filled <- struct{}{}:
	default:
	}
}

func (c *channel) open(keys handshake.RecordKeys) (err error) {
	c.records, err = datachannel.NewRecords(&livekitpb.Records{WriteKey: keys.Write, ReadKey: keys.Read, Next: keys.Next})
	c.inbound, c.filled = make(chan []byte, socketBuffer), make(chan struct{}, 1)
	c.wake()
	go func() { c.fail(c.run()) }()
	return err
}

func (c *channel) fail(err error) {
	c.p.do(func() { c.p.end(fmt.Errorf("its data channel has ended: %w", err)) })
}

// run writes to the channel until that fails.
func (c *channel) run() error {
	p, quiet := c.p, &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	association, err := sctp.ClientContext(p.ctx, sctp.WithNetConn(secured{c: c}), sctp.WithLoggerFactory(quiet), sctp.WithRTOMin(shortestTimeout), sctp.WithRTOMax(longestTimeout))
	if err != nil {
		return err
	}
	defer association.Close()
	reliable, err := pion.Dial(association, 0, &pion.Config{Label: "_reliable", LoggerFactory: quiet})
	if err != nil {
		return err
	}
	go func() { c.fail(c.read(reliable)) }()
	for {
		select {
		case <-p.ctx.Done():
			return p.ctx.Err()
		case <-c.filled:
		}
		var packets [][]byte
		p.do(func() { packets, c.unsent = c.unsent, nil })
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
	packets, _ := c.records.Open(datagram) // A gateway sends no alert.
	for _, packet := range packets {
		c.noteChunks(packet)
		select {
		case c.inbound <- packet:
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

// secured is the DTLS connection, as far as pion's SCTP uses one.
type secured struct {
	net.Conn
	c *channel
}

func (secured) Close() error                     { return nil }
func (secured) SetReadDeadline(time.Time) error  { return nil }
func (secured) SetWriteDeadline(time.Time) error { return nil }

func (s secured) Write(packet []byte) (int, error) {
	s.c.p.do(func() { s.c.p.path.send(s.c.records.Seal(packet)) })
	return len(packet), nil
}

func (s secured) Read(packet []byte) (int, error) {
	select {
	case data := <-s.c.inbound:
		return copy(packet, data), nil
	case <-s.c.p.ctx.Done():
		return 0, net.ErrClosed
	}
}
