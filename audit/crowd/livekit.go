package crowd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/phone"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	phonesInACall = 3
	// Each phone sends a packet at this interval, and has lastPackets at the end to get everybody's.
	packetInterval, lastPackets = 200 * time.Millisecond, 15 * time.Second
	soundInterval, soundSize    = 20 * time.Millisecond, 60
)

// packetSizes has one that fits a datagram, one that does not, and one above a first congestion window.
var packetSizes = []int{30, 30, 2000, 30, 15_000}

// Call is a room of clients of LiveKit's protocol. The first one talks, and all send each other numbered reliable packets.
// They note a rejoin, a leave, and any packet that is lost, changed, repeated or out of order.
type Call struct {
	Room  string
	crowd *Crowd

	mu    sync.Mutex
	heard []record.Heard
	// sent counts each phone's packets, and got those that each has had of each.
	sent [phonesInACall]int
	got  [phonesInACall][phonesInACall]int
	sids [phonesInACall]string
	// broken says that a breach was noted, which makes the rest of the call meaningless.
	broken bool
}

// StartCall begins one that sends packets until busy ends, and lasts until they have come.
func (c *Crowd) StartCall(busy context.Context, room string) *Call {
	call := &Call{Room: room, crowd: c}
	c.people.Go(func() {
		ctx, hangUp := context.WithCancel(context.WithoutCancel(busy))
		defer hangUp()
		var phones []*phone.Phone
		for seat := range phonesInACall {
			p, err := call.enter(seat)
			if err != nil {
				call.breach("phone%d did not start: %v", seat, err)
				return
			}
			defer p.Close()
			phones = append(phones, p)
		}
		go call.talk(ctx, phones[0])
		if call.await(func() bool { return !slices.Contains(call.sids[:], "") }, "not everybody has joined") {
			call.chat(busy, phones)
			call.await(call.delivered, "some packets never came")
		}
	})
	return call
}

// TakeHeard returns what the second phone has been sent of the first one's sound since the last call.
func (call *Call) TakeHeard() (heard []record.Heard) {
	call.mu.Lock()
	defer call.mu.Unlock()
	heard, call.heard = call.heard, nil
	return heard
}

func (call *Call) breach(format string, args ...any) {
	call.mu.Lock()
	first := !call.broken
	call.broken = true
	call.mu.Unlock()
	if first {
		recorder := call.crowd.Recorder
		breach := record.Incident{Span: record.Span{From: recorder.Now()}, Text: call.Room + ": " + fmt.Sprintf(format, args...)}
		recorder.Update(func(r *record.Record) { r.CallBreaches = append(r.CallBreaches, breach) })
	}
}

func (call *Call) await(done func() bool, otherwise string) bool {
	locked := func() bool {
		call.mu.Lock()
		defer call.mu.Unlock()
		return call.broken || done()
	}
	if Await(context.Background(), lastPackets, locked) {
		return true
	}
	call.mu.Lock()
	sent, got := call.sent, call.got
	call.mu.Unlock()
	call.breach("%s: %v were sent, and each has had %v", otherwise, sent, got)
	return false
}

func (call *Call) delivered() bool {
	for seat, got := range call.got {
		got[seat] = call.sent[seat]
		if got != call.sent {
			return false
		}
	}
	return true
}

func (call *Call) enter(seat int) (*phone.Phone, error) {
	c, identity := call.crowd, fmt.Sprint("phone", seat)
	signed, err := phone.Token(c.Key, call.Room, identity, time.Hour)
	if err != nil {
		return nil, err
	}
	p, err := phone.New(phone.Config{
		Token: signed, Dial: c.dialAny, Listen: c.listenForGood, Now: c.Recorder.Now,
		AfterFunc: func(wait time.Duration, f func()) client.Timer { return time.AfterFunc(wait, f) },
		OnAttached: func(_ client.Conn, sid string) {
			call.mu.Lock()
			defer call.mu.Unlock()
			call.sids[seat] = sid
		},
		OnKeys: func(_, _ []byte) {}, OnSubscribed: func(string) {},
		OnParticipant: func(who *livekitpb.ParticipantInfo) {
			if who.State == livekitpb.ParticipantInfo_DISCONNECTED {
				call.breach("%s saw %s leave", identity, who.Identity)
			}
		},
		OnPacket: func(packet phone.Packet) { call.hear(seat, packet.Payload) },
		OnData:   func(packet *livekitpb.DataPacket) { call.read(seat, packet) },
		OnClose: func(why error) {
			if !errors.Is(why, phone.ErrClosed) {
				call.breach("%s would have to join again: %v", identity, why)
			}
		},
	})
	if err == nil {
		p.Join()
	}
	return p, err
}

// dialAny stands for a balancer that knows which gateways are ready.
func (c *Crowd) dialAny(ctx context.Context, path string) (conn client.Conn, err error) {
	const healthCheck = time.Second
	for _, i := range rand.Perm(len(c.Gateways)) {
		base, _, _ := strings.Cut(c.Gateways[i], "/v1/")
		attempt, cancel := context.WithTimeout(ctx, healthCheck)
		conn, err = client.DialWebSocket(attempt, base+path, direct)
		cancel()
		if err == nil {
			break
		}
	}
	return conn, err
}

// listenForGood opens a socket that stays bound until the end.
func (c *Crowd) listenForGood(receive client.Receiver) (client.Socket, error) {
	socket, err := client.ListenUDP(receive)
	if err == nil {
		c.sockets.Store(socket, nil)
	}
	return keptSocket{socket}, err
}

type keptSocket struct{ client.Socket }

func (keptSocket) Close() error { return nil }

func (call *Call) talk(ctx context.Context, p *phone.Phone) {
	track := p.Publish(client.TrackConfig{
		Source: signalpb.Source_SOURCE_MICROPHONE, Layers: []client.Layer{{}}, OnLive: func() {}, OnDemand: func(uint32) {}, OnKeyframeRequest: func(int) {},
	})
	began := time.Now()
	for number := uint32(1); sleep(ctx, time.Until(began.Add(time.Duration(number)*soundInterval))); number++ {
		frame := record.Stamp{Number: number, Captured: call.crowd.Recorder.Now()}.Frame(soundSize)
		_ = track.Write(client.Sample{Data: frame, Time: time.Duration(number) * soundInterval, Level: 20}) // OnClose reports an end.
	}
}

func (call *Call) hear(seat int, frame []byte) {
	if !record.Intact(frame) {
		call.breach("phone%d was sent sound that nobody made", seat)
	} else if seat == 1 {
		call.mu.Lock()
		defer call.mu.Unlock()
		call.heard = append(call.heard, record.Heard{At: call.crowd.Recorder.Now(), Number: record.ParseStamp(frame).Number})
	}
}

func numberedPacket(seat, number int) []byte {
	return record.Stamp{Person: uint32(seat), Number: uint32(number)}.Frame(record.StampSize + packetSizes[number%len(packetSizes)])
}

func (call *Call) chat(busy context.Context, phones []*phone.Phone) {
	number := 0
	for ; sleep(busy, packetInterval); number++ {
		for seat, p := range phones {
			p.Send("count", numberedPacket(seat, number))
		}
	}
	call.crowd.Recorder.Update(func(r *record.Record) { r.CallPackets += number * len(phones) })
	call.mu.Lock()
	defer call.mu.Unlock()
	for seat := range call.sent {
		call.sent[seat] = number
	}
}

func (call *Call) read(seat int, packet *livekitpb.DataPacket) {
	call.mu.Lock()
	from, due := slices.Index(call.sids[:], packet.ParticipantSid), 0
	if from >= 0 {
		due = call.got[seat][from]
		call.got[seat][from]++
	}
	call.mu.Unlock()
	if data := packet.GetUser().GetPayload(); from < 0 || from == seat || !record.Intact(data) {
		call.breach("phone%d got a packet that nobody else has sent", seat)
	} else if !bytes.Equal(data, numberedPacket(from, due)) {
		call.breach("phone%d got packet %d of phone%d in the place of %d", seat, record.ParseStamp(data).Number, from, due)
	}
}
