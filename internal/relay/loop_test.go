package relay

import (
	"bufio"
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// stepped is a relay with one loop and one client, whose test runs the passes and the clock.
type stepped struct {
	*relay
	t      *testing.T
	clock  time.Duration
	worker *net.UDPConn
	client tunnel.Client
	caller *caller
}

func newStepped(t *testing.T) *stepped {
	p := newPool(t, 1)
	p.configs[0].Loops = 1
	s, conn := &stepped{relay: newRelay(p.configs[0]), t: t, clock: time.Hour, worker: listen(t)}, listen(t)
	s.now = func() time.Duration { return s.clock }
	s.client, s.caller = tunnel.Client{Address: netip.MustParseAddrPort(conn.LocalAddr().String())}, overPackets(conn, p.media)
	t.Cleanup(s.closeSockets)
	if err := s.listenToWorkers(); err != nil {
		t.Fatal(err)
	}
	if err := s.listenToUDP(); err != nil {
		t.Fatal(err)
	}
	s.announce(1)
	s.caller.send(media(1, 0))
	udp.Await(timeout, s.loops[0].clients.Load())
	s.loops[0].pass()
	_ = s.worker.SetReadDeadline(time.Now().Add(timeout))
	if _, err := s.worker.Read(make([]byte, udp.MaxDatagram)); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *stepped) announce(epoch uint64) {
	flow := &clusterpb.Flow{Transport: transport[:], Epoch: epoch, Id: epoch, Client: s.client.Append(nil), Seeking: epoch > 1}
	s.take(flow)
}

func (s *stepped) take(flow *clusterpb.Flow) {
	sealed := key.Seal(&clusterpb.Announcement{Flows: []*clusterpb.Flow{flow}})
	s.keeper.announce(udp.Datagram{Data: sealed, From: netip.MustParseAddrPort(s.worker.LocalAddr().String())})
}

// send leaves a packet of an owner's in the relay's socket.
func (s *stepped) send(epoch byte, number int) {
	header := tunnel.Header{Flow: uint64(epoch), Client: s.client}
	_, _ = s.worker.WriteToUDPAddrPort(append(header.Append(nil), media(epoch, number)...), s.Listen)
	udp.Await(timeout, s.loops[0].workers)
}

// expect runs a pass, and checks all that the client has had.
func (s *stepped) expect(packets ...[]byte) {
	s.t.Helper()
	s.loops[0].pass()
	eventually(s.t, "the last packet has arrived", func() bool { return s.caller.has(packets[len(packets)-1]) })
	if got := s.caller.all(); !bytes.Equal(bytes.Join(got, nil), bytes.Join(packets, nil)) {
		s.t.Errorf("the client got %x, want %x", got, packets)
	}
}

func TestADrainedOwnersLastPacketsGoOutBeforeTheSwitch(t *testing.T) {
	s := newStepped(t)
	s.send(1, 1)
	s.announce(2)
	s.send(2, 2)
	s.expect(media(1, 1), media(2, 2))
}

// The client has moved to another relay, which may be held up with the old owner's packets in its socket.
func TestOnlyTheRelayThatTheOldOwnerUsedAnswersItsSuccessor(t *testing.T) {
	s := newStepped(t)
	for i, port := range []uint16{s.Listen.Port() + 1, s.Listen.Port()} {
		epoch := uint64(i + 1)
		s.take(&clusterpb.Flow{Transport: transport[:], Epoch: epoch, Sequence: 1, Id: epoch, Client: s.client.Append(nil), RelayPort: uint32(port)})
		s.announce(epoch + 1)
	}
	answer := make([]byte, tunnel.HeaderSize)
	_, err := s.worker.Read(answer)
	if header, _, _ := tunnel.Parse(answer); header != (tunnel.Header{Flow: 3, Client: s.client}) {
		t.Errorf("the first answer is %v, %v", header, err)
	}
}

func TestARelayThatHasStalledListensBeforeItSends(t *testing.T) {
	s := newStepped(t)
	s.send(1, 1)
	s.clock += 2 * stallTimeout
	for range 5 {
		s.loops[0].pass()
		s.send(1, 2)
		s.loops[0].pass()
		s.clock += settleTime / 5
	}
	s.send(1, 3)
	s.expect(media(1, 3))
}

// The relay hears the zombie first, as it may when each owner announces in its own rhythm.
func TestANewRelayHearsEveryOwnerBeforeItSends(t *testing.T) {
	p := newPool(t, 1)
	conn, zombie := listen(t), listen(t)
	client, c := tunnel.Client{Address: netip.MustParseAddrPort(conn.LocalAddr().String())}, overPackets(conn, p.media)
	repeat(t, time.Millisecond, func(n int) {
		flow := &clusterpb.Flow{Transport: transport[:], Epoch: 1, Sequence: uint64(n), Id: 1, Client: client.Append(nil)}
		_, _ = zombie.WriteToUDPAddrPort(key.Seal(&clusterpb.Announcement{Flows: []*clusterpb.Flow{flow}}), p.configs[0].Listen)
		_, _ = zombie.WriteToUDPAddrPort(append(tunnel.Header{Flow: 1, Client: client}.Append(nil), media(1, 0)...), p.configs[0].Listen)
		c.send(media(1, 0))
	})
	began := time.Now()
	p.start(t, 0)
	eventually(t, "the only owner is let through", func() bool { return c.has(media(1, 0)) })
	if took := time.Since(began); took < 2*tunnel.Interval {
		t.Errorf("it sent after %v, before a later owner would have been heard twice", took)
	}
}

type pipeListener struct {
	net.Listener
	port int
}

type pipe struct {
	net.Conn
	port   int
	closed chan struct{}
}

func (l *pipeListener) Close() error { return nil }

func (l *pipeListener) Accept() (net.Conn, error) {
	l.port++
	return &pipe{port: l.port, closed: make(chan struct{}, 2)}, nil
}

func (p *pipe) RemoteAddr() net.Addr { return &net.TCPAddr{Port: p.port} }

func (p *pipe) Close() error {
	p.closed <- struct{}{}
	return nil
}

func TestIdleStrangersMakeWayAndClientsStay(t *testing.T) {
	d := newDoor(t.Context(), new(pipeListener))
	var conns []*pipe
	for range maxUnproven + 2 {
		conn, _ := d.Accept()
		conns = append(conns, conn.(*visitor).Conn.(*pipe))
		if len(conns) == 1 {
			d.prove(conn.RemoteAddr())
		}
	}
	for i, conn := range conns[:3] {
		if got := closed(conn.closed); got != (i == 1) {
			t.Errorf("connection %d is closed: %v", i, got)
		}
	}
	d.dismiss(conns[0].RemoteAddr())
	eventually(t, "a client that was dismissed is gone", func() bool { return closed(conns[0].closed) })
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append(framed(check(transport, password)), framed(media(1, 1))...))
	f.Add([]byte{0xff, 0xff, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		var got inbox
		for frames, more := bufio.NewReader(bytes.NewReader(input)), true; more; {
			more = readFrame(frames, got.add)
		}
		var again []byte
		for _, packet := range got.all() {
			again = append(again, framed(packet)...)
		}
		if !bytes.HasPrefix(input, again) {
			t.Errorf("read %x", again)
		}
	})
}

// While the relay stood still, its client moved to another relay, and was served there by a successor.
func TestWhatWaitedOutAShortPauseIsNotSentAfterALaterEpoch(t *testing.T) {
	for _, served := range []bool{true, false} {
		s := newStepped(t)
		s.send(1, 1)
		flow := &clusterpb.Flow{Transport: transport[:], Epoch: 2, Id: 2, Client: s.client.Append(nil), Seeking: !served}
		_, _ = s.worker.WriteToUDPAddrPort(key.Seal(&clusterpb.Announcement{Flows: []*clusterpb.Flow{flow}}), s.Listen)
		s.clock += stallTimeout / 2
		s.loops[0].pass()
		s.keeper.announce(<-s.keeper.announcements)
		s.send(2, 2)
		if served {
			s.expect(media(2, 2))
		} else {
			s.expect(media(1, 1), media(2, 2))
		}
	}
}
