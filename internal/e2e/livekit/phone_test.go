//go:build faults

package livekit

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	pion "github.com/pion/datachannel"
	"github.com/pion/logging"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/sctp"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// phone speaks LiveKit's protocol, with a data channel and one stream of sound, cheaply enough for thousands to run in one process.
// It resumes as livekit-client does, but repeats nothing by itself. Its SCTP is pion's.
type phone struct {
	ctx      context.Context
	identity string
	dtls     *handshake.Server
	// talks says that it sends the sound. Any other phone listens.
	talks bool
	// gateway returns the URL of one that is running.
	gateway func() string

	token, sid      string
	offers, resumes uint32
	socket          *websocket.Conn
	channel         *pion.DataChannel
	sequence        uint32

	mu sync.Mutex
	// numbers has the last one of each sender's, as the server gives them, and counts has how many of hers have been taken.
	numbers map[string]uint32
	counts  map[string]int
	// slowest is the longest that a packet has taken, and silence the longest wait for sound, which last came at heard.
	slowest, silence time.Duration
	// resumed is when the last resume was answered.
	heard, resumed time.Time
	problem        error
}

const phoneOffer = `v=0
o=- 1 %d IN IP4 0.0.0.0
s=-
t=0 0
a=group:BUNDLE 0 1
a=ice-ufrag:phone%d
a=ice-pwd:0123456789012345678901
a=fingerprint:sha-256 %s
a=setup:actpass
m=application 9 UDP/DTLS/SCTP webrtc-datachannel
c=IN IP4 0.0.0.0
a=mid:0
a=sctp-port:5000
m=audio 9 UDP/TLS/RTP/SAVPF 111
c=IN IP4 0.0.0.0
a=mid:1
a=rtcp-mux
a=rtpmap:111 opus/48000/2
%s
`

// A phone sends Opus frames of frameLength on phoneSSRC.
const frameLength, phoneSSRC = 60 * time.Millisecond, 7

func (p *phone) fail(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.problem == nil && p.ctx.Err() == nil {
		p.problem = fmt.Errorf(p.identity+": "+format, args...)
	}
}

func (p *phone) say(m *livekitpb.FromClient) {
	_ = p.socket.Write(p.ctx, websocket.MessageBinary, session.Encode(m)) // The next read fails too.
}

func (p *phone) offer() {
	p.offers++
	direction := "a=recvonly"
	if p.talks {
		direction = fmt.Sprintf("a=sendonly\na=msid:- voice\na=ssrc:%d cname:phone", phoneSSRC)
	}
	text := fmt.Sprintf(phoneOffer, p.offers, p.resumes, strings.ReplaceAll(fmt.Sprintf("% X", p.dtls.Fingerprint), " ", ":"), direction)
	offer := &livekitpb.Description{Type: "offer", Id: p.offers, Sdp: strings.ReplaceAll(text, "\n", "\r\n")}
	p.say(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Offer{Offer: offer}})
}

// dial joins, or resumes once there is a sid.
func (p *phone) dial() (err error) {
	hello := &livekitpb.Hello{Client: &livekitpb.Hello_Client{Sdk: 1}, Settings: &livekitpb.Hello_Settings{AutoSubscribe: true}, Resume: p.sid != "", ParticipantSid: p.sid}
	packed := base64.URLEncoding.EncodeToString(session.Encode(&livekitpb.PackedHello{Hello: session.Encode(hello)}))
	address := p.gateway() + "/rtc/v1?" + url.Values{"access_token": {p.token}, "join_request": {packed}}.Encode()
	p.socket, _, err = websocket.Dial(p.ctx, address, nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		return err
	}
	socket, ping := p.socket, session.Encode(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Ping{Ping: &livekitpb.Ping{}}})
	go func() {
		for time.Sleep(2 * time.Second); socket.Write(p.ctx, websocket.MessageBinary, ping) == nil; {
			time.Sleep(2 * time.Second)
		}
	}()
	return nil
}

// listen returns the next answer, or nil once the socket has ended.
func (p *phone) listen() *livekitpb.Description {
	for {
		m := new(livekitpb.ToClient)
		_, encoded, err := p.socket.Read(p.ctx)
		if err != nil || proto.Unmarshal(encoded, m) != nil {
			return nil
		}
		switch kind := m.Kind.(type) {
		case *livekitpb.ToClient_Joined:
			p.sid = kind.Joined.GetSelf().GetSid()
			if p.talks {
				p.say(&livekitpb.FromClient{Kind: &livekitpb.FromClient_AddTrack{AddTrack: &livekitpb.AddTrack{Cid: "voice", Source: livekitpb.TrackSource_MICROPHONE}}})
			}
			p.offer()
		case *livekitpb.ToClient_SectionsWanted:
			p.offer()
		case *livekitpb.ToClient_Resumed:
			p.say(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Sync{Sync: p.noteResume()}})
			p.resumes++
			p.offer()
		case *livekitpb.ToClient_Token:
			p.token = kind.Token
		case *livekitpb.ToClient_Answer:
			return kind.Answer
		case *livekitpb.ToClient_Participants:
			for _, who := range kind.Participants.Changed {
				if who.State == livekitpb.ParticipantInfo_DISCONNECTED {
					p.fail("%s has left", who.Identity)
				}
			}
		case *livekitpb.ToClient_Leave:
			if kind.Leave.Next != livekitpb.Leave_NEXT_RESUME {
				p.fail("it is told %v", kind.Leave)
			}
			return nil
		}
	}
}

func (p *phone) noteResume() *livekitpb.Sync {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.resumed = time.Now()
	sync := new(livekitpb.Sync)
	for _, number := range p.numbers {
		sync.Received = append(sync.Received, &livekitpb.Sync_Received{Sequence: number})
	}
	return sync
}

// join returns once the data channel is open.
func (p *phone) join() error {
	if err := p.dial(); err != nil {
		return err
	}
	answer := p.listen().GetSdp()
	go func() {
		for p.ctx.Err() == nil {
			for answer := p.listen(); answer != nil; {
				answer = p.listen()
			}
			_ = p.socket.CloseNow()
			time.Sleep(rand.N(500 * time.Millisecond))
			if err := p.dial(); err != nil {
				p.fail("%v", err)
				return
			}
		}
	}()
	conn, err := p.connect(answer)
	if err != nil {
		return err
	}
	quiet := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	// These are the timeouts of Chromium's SCTP.
	association, err := sctp.ClientContext(p.ctx, sctp.WithNetConn(conn), sctp.WithLoggerFactory(quiet), sctp.WithRTOMin(400), sctp.WithRTOMax(3000))
	if err != nil {
		return err
	}
	p.channel, err = pion.Dial(association, 0, &pion.Config{Label: "_reliable", LoggerFactory: quiet})
	if err == nil {
		go p.receive()
	}
	return err
}

// secured is a DTLS connection.
type secured struct {
	net.Conn
	mu      sync.Mutex
	records *datachannel.Records
	inbound chan []byte
}

func (s *secured) Write(packet []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(s.records.Seal(packet))
	return len(packet), err
}

func (s *secured) Read(packet []byte) (int, error) {
	for datagram := range s.inbound {
		s.mu.Lock()
		data, _ := s.records.Open(datagram)
		s.mu.Unlock()
		if data != nil {
			return copy(packet, data[0]), nil
		}
	}
	return 0, net.ErrClosed
}

var (
	candidateLine = regexp.MustCompile(`udp \d+ (\S+) (\d+) typ`)
	passwordLine  = regexp.MustCompile(`ice-pwd:(\S+)`)
)

// connect does ICE and DTLS.
func (p *phone) connect(answer string) (net.Conn, error) {
	server, err := sdp.ParseOffer(strings.ReplaceAll(answer, "a=ice-lite\r\n", ""))
	if err != nil {
		return nil, err
	}
	at := candidateLine.FindStringSubmatch(answer)
	conn, err := net.Dial("udp", net.JoinHostPort(at[1], at[2]))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(p.ctx, func() { _ = conn.Close() })
	var reached atomic.Bool
	go func() {
		for p.ctx.Err() == nil {
			check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(server.Ufrag+":phone0"), stun.RawAttribute{Type: stun.AttrUseCandidate},
				stun.RawAttribute{Type: stun.AttrICEControlling, Value: make([]byte, 8)}, stun.NewShortTermIntegrity(passwordLine.FindStringSubmatch(answer)[1]), stun.Fingerprint)
			_, _ = conn.Write(check.Raw)
			time.Sleep(map[bool]time.Duration{false: 100 * time.Millisecond, true: 2500 * time.Millisecond}[reached.Load()])
		}
	}()
	s, ended := &secured{Conn: conn, inbound: make(chan []byte, 64)}, make(chan error, 1)
	var keys handshake.RecordKeys
	var material []byte
	shaking := p.dtls.Start(handshake.Client{
		Fingerprint: server.Transport().Fingerprint, Passive: true, Send: func(datagram []byte) { _, _ = conn.Write(datagram) },
		Lasting: func(agreed handshake.RecordKeys) { keys = agreed }, Failed: func(err error) { ended <- err },
		Agreed: func(agreed index.Material, _ [][]byte) {
			material = agreed.Bytes()
			ended <- nil
		},
	})
	go s.sort(shaking, &reached, p.hear)
	if err := <-ended; err != nil {
		return nil, err
	}
	// The material has each side's key, and then each side's salt. Ours are the second.
	protection, err := srtp.CreateContext(material[16:32], material[44:], srtp.ProtectionProfileAeadAes128Gcm)
	if err != nil {
		return nil, err
	}
	go p.play(conn, protection)
	s.records, err = datachannel.NewRecords(&livekitpb.Records{WriteKey: keys.Write, ReadKey: keys.Read, Next: keys.Next})
	return s, err
}

// sort tells datagrams apart by their first byte (RFC 7983).
func (s *secured) sort(shaking handshake.Session, reached *atomic.Bool, hear func()) {
	const applicationData = 23
	defer close(s.inbound)
	for buffer := make([]byte, 1500); ; {
		switch n, err := s.Conn.Read(buffer); {
		case err != nil:
			return
		case buffer[0] < 2:
			reached.Store(true)
		case buffer[0] < applicationData:
			shaking.Receive(buffer[:n])
		case buffer[0] >= 128 && buffer[1]&0x7f == 111:
			hear()
		case buffer[0] == applicationData:
			s.inbound <- append([]byte(nil), buffer[:n]...)
		}
	}
}

func (p *phone) hear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.heard.IsZero() {
		p.silence = max(p.silence, time.Since(p.heard))
	}
	p.heard = time.Now()
}

// play sends a talker's frames, and about once a second anybody's report.
func (p *phone) play(conn net.Conn, protection *srtp.Context) {
	const samples, framesPerReport, sixtyMs = 2880, 16, 0x18
	began := time.Now()
	for frame := uint32(0); p.ctx.Err() == nil; frame++ {
		time.Sleep(time.Until(began.Add(time.Duration(frame) * frameLength)))
		var report rtcp.Packet = &rtcp.ReceiverReport{SSRC: phoneSSRC}
		if p.talks {
			header := rtp.Header{Version: 2, PayloadType: 111, SequenceNumber: uint16(frame), Timestamp: frame * samples, SSRC: phoneSSRC}
			plain, _ := (&rtp.Packet{Header: header, Payload: bytes.Repeat([]byte{sixtyMs}, 60)}).Marshal()
			sealed, _ := protection.EncryptRTP(nil, plain, nil)
			_, _ = conn.Write(sealed) // What is not sent is seen not to arrive.
			report = &rtcp.SenderReport{SSRC: phoneSSRC, NTPTime: uint64(frame) * (1 << 32 * 60 / 1000), RTPTime: frame * samples, PacketCount: frame + 1}
		} else {
			frame += framesPerReport - 1
		}
		if frame%framesPerReport == framesPerReport-1 {
			plain, _ := report.Marshal()
			sealed, _ := protection.EncryptRTCP(nil, plain, nil)
			_, _ = conn.Write(sealed)
		}
	}
}

// send sends the room a count, and the time.
func (p *phone) send() {
	payload := fmt.Appendln(nil, p.sequence, time.Now().UnixMicro())
	p.sequence++
	if _, err := p.channel.Write(session.Encode(&livekitpb.DataPacket{Sequence: p.sequence, User: &livekitpb.UserPacket{Payload: payload}})); err != nil {
		p.fail("%v", err)
	}
}

func (p *phone) receive() {
	for buffer := make([]byte, 1500); ; {
		n, err := p.channel.Read(buffer)
		packet := new(livekitpb.DataPacket)
		if err != nil || proto.Unmarshal(buffer[:n], packet) != nil {
			p.fail("its channel has ended: %v", err)
			return
		}
		if got, want := p.take(packet); got != want {
			p.fail("packet %d of %s has come in the place of %d", got, packet.ParticipantIdentity, want)
		}
	}
}

// take drops a copy by its number, as the SDKs do.
func (p *phone) take(packet *livekitpb.DataPacket) (got, want int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	from, sentUs := packet.ParticipantSid, int64(0)
	if packet.Sequence <= p.numbers[from] {
		return 0, 0
	}
	_, _ = fmt.Sscan(string(packet.GetUser().GetPayload()), &got, &sentUs) // What cannot be read is out of order.
	want, p.numbers[from], p.slowest = p.counts[from], packet.Sequence, max(p.slowest, time.Since(time.UnixMicro(sentUs)))
	p.counts[from]++
	return got, want
}
