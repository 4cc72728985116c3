package relay

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/announce"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
)

const (
	timeout  = 20 * time.Second
	password = "the transport's password"
)

var (
	key       = tunnel.NewKey([]byte("a secret of the tests"))
	transport = ice.ID{1}
)

func ports(t testing.TB, n int) []netip.AddrPort {
	run, release, err := cluster.ReservePorts(n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return run
}

// pool plans some relays that share an address.
type pool struct {
	media   netip.AddrPort
	configs []Config
	// unreachable is a relay that the pool's owners know of, and that hears none of their announcements.
	unreachable netip.AddrPort
}

func newPool(t testing.TB, size int) *pool {
	free := ports(t, 1+2*size)
	p := &pool{media: free[0]}
	for i := range size {
		p.configs = append(p.configs, Config{Media: p.media, Listen: free[1+2*i], Ops: free[2+2*i].String(), Keys: []tunnel.Key{key}, Loops: 2})
	}
	return p
}

// start runs a relay until it is ready, and returns the function that stops it and waits for that.
func (p *pool) start(t testing.TB, i int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, p.configs[i]) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	eventually(t, "the relay is ready", func() bool {
		response, err := http.Get("http://" + p.configs[i].Ops + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return stop
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for until := time.Now().Add(timeout); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func listen(t testing.TB) *net.UDPConn {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.SetReadBuffer(4 << 20)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// inbox keeps the packets that somebody has received.
type inbox struct {
	mu      sync.Mutex
	packets [][]byte
}

func (in *inbox) add(packet []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.packets = append(in.packets, bytes.Clone(packet))
}

func (in *inbox) all() [][]byte {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.packets
}

func (in *inbox) has(packet []byte) bool {
	for _, got := range in.all() {
		if bytes.Equal(got, packet) {
			return true
		}
	}
	return false
}

// owner stands for a worker with one transport. It sends to wherever its last packet came from.
type owner struct {
	inbox
	conn *net.UDPConn
	flow *announce.Flow

	path   sync.Mutex
	header tunnel.Header
	relay  netip.AddrPort
}

func (p *pool) owner(t testing.TB, epoch uint64) *owner { return p.ownerWith(t, key, transport, epoch) }

func (p *pool) ownerWith(t testing.TB, key tunnel.Key, transport ice.ID, epoch uint64) *owner {
	relays := announce.Pool{Public: []netip.AddrPort{p.media}}
	for _, cfg := range p.configs {
		relays.Relays = append(relays.Relays, cfg.Listen.String())
	}
	announcer := announce.New(announce.Config{Pools: []announce.Pool{relays}, Key: key})
	o := &owner{conn: listen(t), flow: announcer.NewFlow(transport, []string{"an older one", password}, epoch, epoch > 1, func() bool { return false })}
	go announcer.Run(t.Context(), func(to netip.AddrPort, datagram []byte) {
		if to != p.unreachable {
			_, _ = o.conn.WriteToUDPAddrPort(datagram, to)
		}
	})
	go o.read()
	o.flow.Start()
	return o
}

func (o *owner) read() {
	for buffer := make([]byte, 2000); ; {
		n, from, err := o.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if header, packet, ok := tunnel.Parse(buffer[:n]); ok && announce.FlowID(header) == o.flow.ID {
			o.path.Lock()
			o.header, o.relay = header, from
			o.path.Unlock()
			o.flow.Reached(from, header)
			o.add(packet)
		}
	}
}

func (o *owner) way() (tunnel.Header, netip.AddrPort) {
	o.path.Lock()
	defer o.path.Unlock()
	return o.header, o.relay
}

func (o *owner) reached() bool { return len(o.all()) > 0 }

func (o *owner) send(packet []byte) {
	header, relay := o.way()
	_, _ = o.conn.WriteToUDPAddrPort(append(header.Append(nil), packet...), relay)
}

// caller stands for a client.
type caller struct {
	inbox
	send func(packet []byte)
}

func overPackets(conn net.PacketConn, to netip.AddrPort) *caller {
	c := &caller{send: func(packet []byte) { _, _ = conn.WriteTo(packet, net.UDPAddrFromAddrPort(to)) }}
	go func() {
		for buffer := make([]byte, 2000); ; {
			n, from, err := conn.ReadFrom(buffer)
			if err != nil {
				return
			}
			if from.String() == to.String() {
				c.add(buffer[:n])
			}
		}
	}()
	return c
}

func (p *pool) udp(t testing.TB) *caller { return overPackets(listen(t), p.media) }

func (p *pool) tcp(t testing.TB) *caller {
	conn, err := net.Dial("tcp", p.media.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	c := &caller{send: func(packet []byte) { _, _ = conn.Write(framed(packet)) }}
	go func() {
		for frames, more := bufio.NewReader(conn), true; more; {
			more = readFrame(frames, c.add)
		}
	}()
	return c
}

func framed(packet []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...)
}

func check(transport ice.ID, password string) []byte {
	return stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(transport.Ufrag(0)+":client"),
		stun.NewShortTermIntegrity(password), stun.Fingerprint).Raw
}

// media makes a packet that has a number and an epoch.
func media(epoch byte, number int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0x80, epoch}, uint32(number))
}

// deliver sends a packet until it has arrived.
func deliver(t testing.TB, send func([]byte), to *inbox, packet []byte) {
	t.Helper()
	eventually(t, "a packet has arrived", func() bool {
		arrived := to.has(packet)
		if !arrived {
			send(packet)
		}
		return arrived
	})
}

// connect has a caller pass a check, and hear the owner.
func connect(t testing.TB, c *caller, o *owner) {
	t.Helper()
	deliver(t, c.send, &o.inbox, check(transport, password))
	deliver(t, o.send, &c.inbox, media(0, 0))
}
