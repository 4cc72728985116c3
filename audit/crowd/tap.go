package crowd

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// tap sits on both sides of one client library, and writes to its tape.
type tap struct {
	crowd       *Crowd
	person      *record.Person
	mu          sync.Mutex
	closed      bool
	connections atomic.Uint32
	// straggles says that some of the client's RTP packets are held up, each way.
	straggles atomic.Bool
	// keys are the newest that the client reported.
	keys []byte
	// path is a distant person's.
	path longPath
}

// direct ignores any proxy in the environment.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (t *tap) note(kind record.Kind, channel uint32, data []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.person.Tape.Append(record.Entry{At: t.crowd.Recorder.Now(), Kind: kind, Channel: channel, Data: data})
	}
}

// close ends the tape, once the packets that are held up are on it.
func (t *tap) close() {
	if t.straggles.Swap(false) {
		time.Sleep(record.LongestHold + record.DistantTrip)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
}

func (t *tap) install(cfg *client.Config) {
	t.person.IgnoresStandbys = t.person.Number%4 == 3
	cfg.Dial, cfg.Listen = t.dial, t.listen
	cfg.UDPOnly = true // The tape would miss what went by TCP.
	cfg.OnEvent = func(e *signalpb.Event) {
		data, _ := proto.Marshal(e) // It has just been decoded.
		t.note(record.GotEvent, 0, data)
	}
	cfg.OnPacket = func(p *client.Packet) {
		t.note(record.GotPacket, 0, delivery(p.Origin, uint32(uint16(p.Index)), p.Timestamp))
	}
	cfg.OnFrame = func(f *client.Frame) {
		var stamp [record.StampSize]byte
		copy(stamp[:], f.Data)
		t.note(record.GotFrame, 0, append(delivery(f.Origin, crc32.ChecksumIEEE(f.Data), f.Timestamp), stamp[:]...))
	}
	cfg.Trace.Keys = func(k client.Keys) {
		// A new socket reports the same keys again.
		if keys := slices.Concat(k.ClientKey, k.ClientSalt, k.WorkerKey, k.WorkerSalt); !slices.Equal(keys, t.keys) {
			t.keys = keys
			t.note(record.Keys, 0, keys)
		}
	}
	cfg.Trace.Admitted = func(m *signalpb.ServerMessage) {
		t.note(record.GotControl, 0, binary.BigEndian.AppendUint64(nil, m.Epoch))
	}
	cfg.Trace.Received = func(m *signalpb.ServerMessage) {
		if a := m.GetAttached(); a != nil {
			t.crowd.attached(t.person.Room, owner{m.Epoch, a.Worker})
		}
		if standby := cmp.Or(m.GetRoute(), m.GetAttached().GetRoute()).GetStandbyAddresses(); len(standby) > 0 {
			t.crowd.standbys.Store(t.person.Room, standby[0])
		}
	}
}

func delivery(o client.Origin, check, timestamp uint32) []byte {
	d := record.Delivery{Epoch: o.Epoch, SSRC: o.SSRC, Track: o.Track, Check: check, Slot: uint8(o.Slot), Timestamp: timestamp}
	return d.Append(make([]byte, 0, record.DeliverySize+record.StampSize))
}

type tappedConn struct {
	client.Conn
	tap    *tap
	number uint32
}

func (t *tap) dial(ctx context.Context, url string) (client.Conn, error) {
	conn, err := client.DialWebSocket(ctx, url, direct)
	if err != nil {
		return nil, err
	}
	return tappedConn{conn, t, t.connections.Add(1)}, nil
}

func (c tappedConn) Read() ([]byte, error) {
	message, err := c.Conn.Read()
	if err != nil {
		c.tap.note(record.Hangup, c.number, []byte(err.Error()))
		return nil, err
	}
	c.tap.note(record.MessageIn, c.number, message)
	return message, nil
}

func (c tappedConn) Write(message []byte) error {
	c.tap.note(record.MessageOut, c.number, message)
	return c.Conn.Write(message)
}

// tappedSocket stays open when the client has left it, so that the record has what a zombie still sends there.
type tappedSocket struct {
	*net.UDPConn
	tap  *tap
	left atomic.Bool
}

func (s *tappedSocket) Close() error {
	s.left.Store(true)
	return nil
}

func (t *tap) listen(receive client.Receiver) (client.Socket, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(t.crowd.Local, 0)))
	if err != nil {
		return nil, err
	}
	s := &tappedSocket{UDPConn: conn, tap: t}
	t.crowd.sockets.Store(conn, nil)
	var oneAtATime sync.Mutex
	go func() {
		buffer := make([]byte, 4096)
		for {
			n, from, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			t.pass(buffer[:n], func(d []byte) {
				oneAtATime.Lock()
				defer oneAtATime.Unlock()
				t.note(record.DatagramIn, 0, d)
				if !s.left.Load() {
					receive(d, from)
				}
			})
		}
	}()
	return s, conn.SetReadBuffer(4 << 20)
}

func (s *tappedSocket) Send(datagrams [][]byte, to netip.AddrPort) {
	for _, d := range datagrams {
		if s.tap.person.IgnoresStandbys && isStandbyCheck(d) {
			continue
		}
		s.tap.pass(d, func(d []byte) {
			s.tap.note(record.DatagramOut, 0, d)
			_, _ = s.WriteToUDPAddrPort(d, to) // What cannot be sent is lost, as on any network.
		})
	}
}

// pass holds up one packet in 50 of a straggler. To the protocol that is a loss, which calls
// for a repair, and then a packet that may be of an old epoch. The record misses nothing.
func (t *tap) pass(datagram []byte, arrive func([]byte)) {
	deliver := arrive
	if t.person.Distant {
		deliver = func(d []byte) { t.path.carry(d, arrive) }
	}
	rtp := len(datagram) > 1 && datagram[0]>>6 == 2 && (datagram[1] < 192 || datagram[1] > 223)
	if !t.straggles.Load() || !rtp || rand.IntN(50) > 0 {
		deliver(datagram)
		return
	}
	held := slices.Clone(datagram)
	time.AfterFunc(rand.N(record.LongestHold), func() { deliver(held) })
}
