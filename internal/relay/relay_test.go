package relay

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/turn/v5"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
)

const turnSecret = "the gateways' secret"

func (p *pool) withTURN(t testing.TB) *pool {
	site := httptest.NewTLSServer(nil)
	defer site.Close()
	p.configs[0].TURN = &TURN{
		Listen: ports(t, 1)[0].String(), TLS: &tls.Config{Certificates: site.TLS.Certificates}, Secret: []byte(turnSecret),
	}
	return p
}

func (p *pool) allocate(t testing.TB, secret string, lifetime time.Duration) (net.PacketConn, error) {
	return p.dialTURN(t, secret, lifetime).Allocate()
}

func (p *pool) dialTURN(t testing.TB, secret string, lifetime time.Duration) *turn.Client {
	address := p.configs[0].TURN.Listen
	conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		t.Fatal(err)
	}
	user, credential, _ := turn.GenerateLongTermTURNRESTCredentials(secret, "somebody", lifetime)
	client, err := turn.NewClient(&turn.ClientConfig{TURNServerAddr: address, Conn: turn.NewSTUNConn(conn), Username: user, Password: credential})
	if err == nil {
		err = client.Listen()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		client.Close()
		_ = conn.Close()
	})
	return client
}

func (p *pool) turn(t testing.TB) *caller {
	conn, err := p.allocate(t, turnSecret, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return overPackets(conn, p.media)
}

// eachWay runs a test for each way to a relay.
func eachWay(t *testing.T, test func(t *testing.T, p *pool, dial func(testing.TB) *caller)) {
	t.Parallel()
	for name, dial := range map[string]func(*pool, testing.TB) *caller{"udp": (*pool).udp, "tcp": (*pool).tcp, "turn": (*pool).turn} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPool(t, 1).withTURN(t)
			p.start(t, 0)
			test(t, p, func(t testing.TB) *caller { return dial(p, t) })
		})
	}
}

func TestTheLargestPacketPassesBothWays(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pool, dial func(testing.TB) *caller) {
		c, o := dial(t), p.owner(t, 1)
		connect(t, c, o)
		deliver(t, c.send, &o.inbox, bytes.Repeat([]byte{0x80}, 1472))
		deliver(t, o.send, &c.inbox, bytes.Repeat([]byte{0x81}, 1472))
	})
}

func TestWhatFollowsAFirstCheckIsNotLost(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pool, dial func(testing.TB) *caller) {
		c, o := dial(t), p.owner(t, 1)
		connect(t, dial(t), o)
		c.send(check(transport, password))
		c.send(media(1, 1))
		eventually(t, "it has arrived", func() bool { return o.has(media(1, 1)) })
	})
}

func TestNothingOfAStrangerReachesAWorker(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pool, dial func(testing.TB) *caller) {
		c, o := dial(t), p.owner(t, 1)
		connect(t, c, o)
		attempts := [][]byte{media(9, 9), check(transport, "a guess"), check(ice.ID{2}, password)}
		for _, packet := range attempts {
			dropped, stranger := testutil.ToFloat64(dropsNoFlow), dial(t)
			stranger.send(packet)
			stranger.send(attempts[0])
			eventually(t, "the relay has dropped it", func() bool { return testutil.ToFloat64(dropsNoFlow) > dropped })
		}
		deliver(t, c.send, &o.inbox, media(1, 1))
		for i, packet := range attempts {
			if o.has(packet) {
				t.Errorf("packet %d reached the worker", i)
			}
		}
	})
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// repeat calls f with rising numbers, until the function that it returns is called. That gives their count.
func repeat(t testing.TB, every time.Duration, f func(n int)) (stop func() int) {
	var done atomic.Bool
	count := make(chan int)
	go func() {
		n := 0
		for ; !done.Load(); time.Sleep(every) {
			n++
			f(n)
		}
		count <- n
	}()
	stop = sync.OnceValue(func() int {
		done.Store(true)
		return <-count
	})
	t.Cleanup(func() { stop() })
	return stop
}

// Every owner goes on sending and announcing, as a zombie would. The client says nothing after its one check.
func TestASilentClientFollowsItsOwnersAndNeverHearsAnOldOneAgain(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pool, dial func(testing.TB) *caller) {
		c := dial(t)
		for epoch := byte(1); epoch <= 6; epoch++ {
			o := p.owner(t, uint64(epoch))
			if epoch == 1 {
				connect(t, c, o)
			}
			eventually(t, "the relay has answered the owner", o.reached)
			repeat(t, time.Millisecond, func(int) { o.send(media(epoch, 0)) })
			eventually(t, "the client hears the owner", func() bool { return c.has(media(epoch, 0)) })
		}
		heard := len(c.all())
		eventually(t, "the old owners have announced again", func() bool { return len(c.all()) > heard+int(tunnel.Interval/time.Millisecond) })
		newest := byte(0)
		for _, packet := range c.all() {
			if packet[1] < newest {
				t.Fatalf("a packet of epoch %d came after one of epoch %d", packet[1], newest)
			}
			newest = packet[1]
		}
	})
}

// numbered counts the different packets of epoch 1.
func numbered(in *inbox) int {
	seen := map[uint32]bool{}
	for _, packet := range in.all() {
		if len(packet) == 6 && packet[1] == 1 {
			seen[binary.BigEndian.Uint32(packet[2:])] = true
		}
	}
	return len(seen)
}

// The client's socket is connected, as ffmpeg's is, so it would be told of a closed port. It sends no check after its first.
func TestAnUpgradeLosesNoPacketAndNeverClosesThePort(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a socket that has yielded go on sending")
	}
	for name, bound := range map[string]string{"one address": "127.0.0.1", "every IPv4 address": "0.0.0.0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPool(t, 2)
			for i := range p.configs {
				p.configs[i].Media = netip.AddrPortFrom(netip.MustParseAddr(bound), p.media.Port())
			}
			stopOld, o := p.start(t, 0), p.owner(t, 1)
			conn, err := net.Dial("udp", p.media.String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			c := &caller{send: func(packet []byte) {
				if _, err := conn.Write(packet); err != nil {
					t.Error(err)
				}
			}}
			go func() {
				buffer := make([]byte, 2000)
				for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
					c.add(buffer[:n])
				}
			}()
			connect(t, c, o)

			// A viewer says little, so its owner goes on sending through the old relay for a while.
			viewer, viewed := p.udp(t), p.ownerWith(t, key, ice.ID{2}, 1)
			deliver(t, viewer.send, &viewed.inbox, check(ice.ID{2}, password))
			repeat(t, 1500*time.Millisecond, func(n int) { viewer.send(media(1, n)) })

			stop := repeat(t, 5*time.Millisecond, func(n int) {
				viewed.send(media(1, n))
				c.send(media(1, n))
				o.send(media(1, n))
			})
			p.start(t, 1)
			stopOld()
			before := numbered(&c.inbox)
			eventually(t, "the new relay carries the stream", func() bool { return numbered(&c.inbox) > before+10 })
			sent := stop()
			eventually(t, "every packet has arrived", func() bool {
				return numbered(&c.inbox) == sent && numbered(&o.inbox) == sent && numbered(&viewer.inbox) == sent
			})
		})
	}
}

func TestAWorkerWithAnotherSecretGetsNoClient(t *testing.T) {
	t.Parallel()
	p, next := newPool(t, 1), tunnel.NewKey([]byte("the next secret"))
	p.configs[0].Keys = []tunnel.Key{next, key}
	p.start(t, 0)
	c, o := p.udp(t), p.owner(t, 1)
	connect(t, c, o)

	refused := testutil.ToFloat64(dropsUnsealed)
	foreign := p.ownerWith(t, tunnel.NewKey([]byte("another cluster's")), transport, 9)
	eventually(t, "the relay has refused it", func() bool { return testutil.ToFloat64(dropsUnsealed) > refused })
	deliver(t, c.send, &o.inbox, media(1, 1))
	if foreign.reached() {
		t.Error("the relay sent to it")
	}
	deliver(t, c.send, &p.ownerWith(t, next, transport, 2).inbox, media(2, 1))
}

func TestTURNNeedsCredentialsAndReachesOnlyTheRelay(t *testing.T) {
	t.Parallel()
	p := newPool(t, 1).withTURN(t)
	p.start(t, 0)
	if _, err := p.allocate(t, "another secret", time.Hour); err == nil {
		t.Error("an allocation was made with the wrong secret")
	}
	if _, err := p.allocate(t, turnSecret, -time.Minute); err == nil {
		t.Error("an allocation was made with credentials that had expired")
	}
	conn, err := p.allocate(t, turnSecret, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	o, neighbour, stray := p.owner(t, 1), listen(t), check(transport, password)
	c := overPackets(conn, p.media)
	connect(t, c, o)
	if header, _ := o.way(); header.Client.Address.String() != conn.LocalAddr().String() {
		t.Errorf("the worker knows the allocation %v as %v", conn.LocalAddr(), header.Client.Address)
	}
	if _, err := conn.WriteTo(stray, neighbour.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	deliver(t, c.send, &o.inbox, media(1, 1))
	_ = neighbour.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := neighbour.Read(make([]byte, 2000)); err == nil || o.has(stray) {
		t.Error("a packet for another port was passed on")
	}
	for made := 1; ; made++ {
		if _, err := p.allocate(t, turnSecret, time.Hour); (err != nil) != (made == maxAllocations) {
			t.Fatalf("after %d allocations, the next gave %v", made, err)
		} else if err != nil {
			return
		}
	}
}

func TestAClientThatStopsReadingHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	p := newPool(t, 1)
	p.start(t, 0)
	c, o, slowOwner := p.udp(t), p.owner(t, 1), p.ownerWith(t, key, ice.ID{2}, 1)
	slow, err := net.Dial("tcp", p.media.String())
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Close()
	deliver(t, func(packet []byte) { _, _ = slow.Write(framed(packet)) }, &slowOwner.inbox, check(ice.ID{2}, password))
	dropped := testutil.ToFloat64(dropsSlowStream)
	eventually(t, "the slow client's backlog is full", func() bool {
		for range 100 {
			slowOwner.send(make([]byte, 1400))
		}
		return testutil.ToFloat64(dropsSlowStream) > dropped
	})
	connect(t, c, o)
}

func TestTwoRelaysCannotShareThePortForWorkers(t *testing.T) {
	t.Parallel()
	p := newPool(t, 2)
	p.start(t, 0)
	p.configs[1].Listen = p.configs[0].Listen
	if err := Run(t.Context(), p.configs[1]); err == nil || !strings.Contains(err.Error(), "--listen") {
		t.Errorf("the second relay ended with %v", err)
	}
}

func TestAnOwnerHearsOfPacketsThatAreTooLargeForTheTunnel(t *testing.T) {
	t.Parallel()
	p := newPool(t, 1)
	p.start(t, 0)
	o := p.owner(t, 1)
	for way, c := range []*caller{p.udp(t), p.tcp(t)} {
		connect(t, c, o)
		for _, size := range []int{maxPacket + 1, 2000} {
			packet := append(media(byte(way), size), make([]byte, size-6)...)
			deliver(t, func([]byte) { c.send(packet) }, &o.inbox, packet[:12])
		}
	}
}

func TestARelayHearsOfASuccessorFromAnotherRelay(t *testing.T) {
	t.Parallel()
	first, second := newPool(t, 1), newPool(t, 1)
	first.start(t, 0)
	second.start(t, 0)
	zombie, moved := second.owner(t, 1), second.udp(t)
	connect(t, moved, zombie)
	both := &pool{media: first.media, configs: append(first.configs, second.configs...), unreachable: second.configs[0].Listen}
	connect(t, first.udp(t), both.owner(t, 2))
	eventually(t, "the second relay has shut the old owner out", func() bool {
		header, _ := zombie.way()
		return header.Superseded()
	})
}
