package client

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	self      = 7
	audioSSRC = 100
	videoSSRC = 200
)

var testKeys = Keys{
	ClientKey: bytes.Repeat([]byte{1}, 16), ClientSalt: bytes.Repeat([]byte{2}, 12),
	WorkerKey: bytes.Repeat([]byte{3}, 16), WorkerSalt: bytes.Repeat([]byte{4}, 12),
}

// rig plays gateways and workers to one client, in virtual time.
type rig struct {
	*Client
	t *testing.T

	mu        sync.Mutex
	conns     []*pipe
	receiver  Receiver
	datagrams []sentDatagram
	given     []string // what the application got
	pings     int
	mute      bool // the gateways answer no ping
	hangs     int  // how many more dials get no answer
	dials     int
	sockets   int // opened so far

	toClient, fromClient *srtp.Context
	timestamp            uint32
	tag                  media.Tag
	transportSequence    uint16
	payloadType          uint8
}

type sentDatagram struct {
	data   []byte
	to     netip.AddrPort
	socket int
}

// inRig runs test on a client whose Join has just reached a gateway.
func inRig(t *testing.T, test func(r *rig), options ...func(*Config)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, toClient: newContext(testKeys.WorkerKey, testKeys.WorkerSalt), fromClient: newContext(testKeys.ClientKey, testKeys.ClientSalt)}
		cfg := Config{
			Gateways: []string{"http://g1", "http://g2"}, Token: "token", VideoSlots: 1, Dial: r.dial, Listen: r.listen,
			OnEvent: func(e *signalpb.Event) { r.note("event %d", e.Position) },
			OnFrame: func(f *Frame) { r.note("epoch %d frame %s", f.Epoch, f.Data[1:]) },
		}
		for _, apply := range options {
			apply(&cfg)
		}
		var err error
		r.Client, err = New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		go func() { _ = r.Join(t.Context()) }()
		synctest.Wait()
		test(r)
	})
}

// inCall runs test on a client that is attached and keyed under epoch 1.
func inCall(t *testing.T, test func(r *rig), options ...func(*Config)) {
	t.Helper()
	inRig(t, func(r *rig) {
		r.step(func(time.Duration) { r.transport.certificate = nil })
		r.attach(1, false)
		r.answerCheck(1)
		r.transport.finishHandshake(testKeys)
		r.answerCheck(1)
		r.conn().take()
		test(r)
	}, options...)
}

func (r *rig) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.given = append(r.given, fmt.Sprintf(format, args...))
}

// wantGiven checks what the application has got since the last call.
func (r *rig) wantGiven(want ...string) {
	r.t.Helper()
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.given, want) {
		r.t.Errorf("the application got %q, want %q", r.given, want)
	}
	r.given = nil
}

// set changes how the gateways behave.
func (r *rig) set(mute bool, hangs int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mute, r.hangs = mute, hangs
}

type rigSocket struct {
	r      *rig
	number int
}

func (r *rig) listen(receive Receiver) (Socket, error) {
	r.receiver, r.sockets = receive, r.sockets+1
	return rigSocket{r, r.sockets}, nil
}

func (s rigSocket) Close() error { return nil }

func (s rigSocket) Send(datagrams [][]byte, to netip.AddrPort) {
	s.r.mu.Lock()
	defer s.r.mu.Unlock()
	for _, d := range datagrams {
		s.r.datagrams = append(s.r.datagrams, sentDatagram{slices.Clone(d), to, s.number})
	}
}

// takeDatagrams removes and returns those of one kind.
func (r *rig) takeDatagrams(kind func(d []byte) bool) (taken []sentDatagram) {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.datagrams = slices.DeleteFunc(r.datagrams, func(d sentDatagram) bool {
		if kind(d.data) {
			taken = append(taken, d)
		}
		return kind(d.data)
	})
	return taken
}

func isRTCP(d []byte) bool { return d[0]>>6 == 2 && d[1] >= 192 && d[1] < 224 }
func isRTP(d []byte) bool  { return d[0]>>6 == 2 && !isRTCP(d) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// takeRTCP returns the packets of type T among the RTCP sent since the last call.
func takeRTCP[T rtcp.Packet](r *rig) (found []T) {
	for _, d := range r.takeDatagrams(isRTCP) {
		for _, p := range must(rtcp.Unmarshal(must(r.fromClient.DecryptRTCP(nil, d.data, nil)))) {
			if p, ok := p.(T); ok {
				found = append(found, p)
			}
		}
	}
	return found
}

func (r *rig) takeRTP() (packets []*rtp.Packet) {
	for _, d := range r.takeDatagrams(isRTP) {
		if len(d.data) > 1200 {
			r.t.Errorf("a datagram has %d bytes", len(d.data))
		}
		p := new(rtp.Packet)
		if err := p.Unmarshal(must(r.fromClient.DecryptRTP(nil, d.data, nil))); err != nil {
			r.t.Fatal(err)
		}
		packets = append(packets, p)
	}
	return packets
}

func (r *rig) sendRTCP(p rtcp.Packet) {
	r.receiver(must(r.toClient.EncryptRTCP(nil, must(p.Marshal()), nil)), workerOf(1))
}

func workerOf(epoch uint64) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(5000+epoch))
}

func routeOf(epoch uint64) *signalpb.Route {
	return &signalpb.Route{
		Addresses: []string{workerOf(epoch).String()}, IceUfrag: fmt.Sprint("ufrag", epoch), IcePassword: "password",
		Keyed: epoch > 1, Ssrcs: []uint32{audioSSRC, audioSSRC + 2, audioSSRC + 4, videoSSRC},
	}
}

func (r *rig) answerCheck(epoch uint64) {
	checks := r.takeDatagrams(stun.IsMessage)
	request := &stun.Message{Raw: checks[len(checks)-1].data}
	if err := request.Decode(); err != nil {
		r.t.Fatal(err)
	}
	// A socket may keep its datagrams end to end.
	answer, next := stun.MustBuild(request, stun.BindingSuccess, stun.NewShortTermIntegrity("password")).Raw, make([]byte, 32)
	buffer := slices.Concat(answer, next)
	r.receiver(buffer[:len(answer)], workerOf(epoch))
	if !slices.Equal(buffer[len(answer):], next) {
		r.t.Error("the client wrote past the end of a datagram")
	}
}

// protect returns a worker's packet, with the next transport-wide number.
func (r *rig) protect(epoch uint64, ssrc uint32, index uint64, marker bool, payload []byte) []byte {
	r.transportSequence++
	p := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: ssrc, SequenceNumber: uint16(index), Marker: marker, PayloadType: r.payloadType, CSRC: []uint32{uint32(epoch), 1}}, Payload: payload}
	p.Timestamp = r.timestamp
	if r.tag != 0 {
		p.CSRC = append(p.CSRC, uint32(r.tag))
	}
	if err := p.SetExtension(sequenceExtension, []byte{byte(r.transportSequence >> 8), byte(r.transportSequence)}); err != nil {
		r.t.Fatal(err)
	}
	r.toClient.SetROC(ssrc, uint32(index>>16))
	return must(r.toClient.EncryptRTP(nil, must(p.Marshal()), nil))
}

func (r *rig) audio(epoch, index uint64) []byte {
	return r.protect(epoch, audioSSRC, index, false, fmt.Append([]byte{0}, index))
}

func (r *rig) arrive(datagrams ...[]byte) {
	for _, d := range datagrams {
		r.receiver(slices.Clone(d), workerOf(1))
	}
}

// pipe is a signalling connection.
type pipe struct {
	r          *rig
	url        string
	in         chan []byte
	closed     chan struct{}
	once       sync.Once
	messages   []*signalpb.ClientMessage
	checks     []*signalpb.Checks
	attachment uint32
}

func (r *rig) dial(ctx context.Context, url string) (Conn, error) {
	r.mu.Lock()
	r.dials++
	if r.hangs > 0 {
		r.hangs--
		r.mu.Unlock()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	defer r.mu.Unlock()
	p := &pipe{r: r, url: url, in: make(chan []byte, 8), closed: make(chan struct{})}
	r.conns = append(r.conns, p)
	return p, nil
}

func (r *rig) conn() *pipe {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conns[len(r.conns)-1]
}

func (p *pipe) Read() ([]byte, error) {
	select {
	case data := <-p.in:
		return data, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipe) Write(data []byte) error {
	m := new(signalpb.ClientMessage)
	err := proto.Unmarshal(data, m)
	p.r.mu.Lock()
	defer p.r.mu.Unlock()
	if checks := m.GetReport().GetChecks(); checks != nil {
		p.checks = append(p.checks, checks)
	} else if ping := m.GetPing(); ping == nil {
		p.messages = append(p.messages, m)
	} else {
		p.r.pings++
		if !p.r.mute {
			p.in <- must(proto.Marshal(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Pong{Pong: ping}}))
		}
	}
	return err
}

func (p *pipe) Close() error {
	p.once.Do(func() { close(p.closed) })
	return nil
}

// take returns what the client has said since the last call, but for pings and reports of checks.
func (p *pipe) take() (messages []*signalpb.ClientMessage) {
	synctest.Wait()
	p.r.mu.Lock()
	defer p.r.mu.Unlock()
	messages, p.messages = p.messages, nil
	return messages
}

// one returns the one message that the client has sent since the last take.
func (r *rig) one() *signalpb.ClientMessage {
	r.t.Helper()
	messages := r.conn().take()
	if len(messages) != 1 {
		r.t.Fatalf("the client sent %v, want one message", messages)
	}
	return messages[0]
}

func (p *pipe) isClosed() bool {
	synctest.Wait()
	select {
	case <-p.closed:
		return true
	default:
		return false
	}
}

func (r *rig) say(m *signalpb.ServerMessage) { r.conn().say(m) }

func (p *pipe) say(m *signalpb.ServerMessage) {
	p.in <- must(proto.Marshal(m))
	synctest.Wait()
}

func (r *rig) attach(epoch uint64, seamless bool) { r.attachWith(epoch, routeOf(epoch), seamless) }

func (r *rig) attachWith(epoch uint64, route *signalpb.Route, seamless bool) {
	conn := r.conn()
	conn.attachment++
	r.say(&signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Attached{Attached: &signalpb.Attached{
		Attachment: conn.attachment, Room: "room", Participant: self, Roster: &signalpb.Roster{Position: 10}, Route: route, Seamless: seamless,
	}}})
}

func (r *rig) feed(epoch, first, last uint64, events ...*signalpb.Event) {
	r.say(&signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Feed{Feed: &signalpb.Feed{First: first, Last: last, Events: events}}})
}

func (r *rig) closeWith(code signalpb.Error_Code, retryAfter time.Duration) {
	r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: code, RetryAfterMs: uint32(retryAfter.Milliseconds())}}})
}

func (r *rig) refuse(counter uint64) {
	r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: &signalpb.Refusal{
		Counter: counter, Error: &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE},
	}}})
}
