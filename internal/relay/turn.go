package relay

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"
)

// maxAllocations bounds those of one participant. A browser makes one for each network and each ICE restart.
const maxAllocations = 32

// TURN describes a relay's TURN server (RFC 8656), for networks that pass only TLS.
// An allocation has no socket. It leads into the relay's own table, as an ICE-TCP connection does.
type TURN struct {
	Listen string
	TLS    *tls.Config
	// Secret is the one with which gateways make credentials.
	Secret []byte
	// Peers are the relay's addresses as clients are told them, and all that an allocation can reach.
	Peers []netip.AddrPort
}

// allocator is a turn.RelayAddressGenerator.
type allocator struct {
	relay *relay
	ctx   context.Context

	mu     sync.Mutex
	byUser map[string]int
}

// serveTURN returns once it serves, which it does until the door closes.
func (r *relay) serveTURN(ctx context.Context, d *door) error {
	silent := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled} // Any stranger could fill the log.
	_, err := turn.NewServer(turn.ServerConfig{
		Realm:         "lantern",
		LoggerFactory: silent,
		AuthHandler:   turn.LongTermTURNRESTAuthHandler(string(r.TURN.Secret), silent.NewLogger("turn")),
		EventHandler: turn.EventHandler{
			OnAllocationCreated: func(client, _ net.Addr, _, _, _ string, _ net.Addr, _ int) { d.prove(client) },
		},
		ListenerConfigs: []turn.ListenerConfig{{
			Listener:              tls.NewListener(d, r.TURN.TLS),
			RelayAddressGenerator: &allocator{relay: r, ctx: ctx, byUser: map[string]int{}},
			PermissionHandler: func(_ net.Addr, peer net.IP) bool {
				return slices.ContainsFunc(r.TURN.Peers, func(own netip.AddrPort) bool { return peer.Equal(own.Addr().AsSlice()) })
			},
		}},
	})
	return err
}

var errNoTCP = errors.New("only UDP is relayed")

func (*allocator) Validate() error { return nil }

func (*allocator) AllocateListener(turn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errNoTCP
}

func (*allocator) AllocateConn(turn.AllocateConnConfig) (net.Conn, error) { return nil, errNoTCP }

func (a *allocator) AllocatePacketConn(wanted turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	peers := a.relay.TURN.Peers
	i := slices.IndexFunc(peers, func(own netip.AddrPort) bool { return own.Addr().Is6() == (wanted.Network == "udp6") })
	if i < 0 {
		return nil, nil, errors.New("the relay has no address of that IP version")
	}
	if !a.count(wanted.UserID, 1) {
		return nil, nil, errors.New("too many allocations")
	}
	// The allocation is known to workers by a random address from the prefix that is never routed (RFC 6666).
	name := [16]byte{0x01}
	rand.Read(name[8:])
	s := a.relay.openStream(a.ctx, netip.AddrPortFrom(netip.AddrFrom16(name), discardPort))
	context.AfterFunc(s.ctx, func() { a.count(wanted.UserID, -1) })
	conn := &allocation{stream: s, peer: peers[i], port: 1<<15 | binary.BigEndian.Uint16(name[8:])}
	return conn, conn.LocalAddr(), nil
}

const discardPort = 9

// count changes a user's number of allocations, unless that would be too many.
func (a *allocator) count(user string, by int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byUser[user]+by > maxAllocations {
		return false
	}
	if a.byUser[user] += by; a.byUser[user] == 0 {
		delete(a.byUser, user)
	}
	return true
}

// allocation is the net.PacketConn that stands for an allocation's socket. Its one peer is the relay.
type allocation struct {
	stream *stream
	peer   netip.AddrPort
	// port only tells a client's allocations apart.
	port uint16
	// unread is what is left of frames.
	frames, unread []byte
}

func (a *allocation) ReadFrom(packet []byte) (int, net.Addr, error) {
	if len(a.unread) == 0 {
		if a.frames = a.stream.next(a.frames); a.frames == nil {
			return 0, nil, net.ErrClosed
		}
		a.unread = a.frames
	}
	end := 2 + int(binary.BigEndian.Uint16(a.unread))
	size := copy(packet, a.unread[2:end])
	a.unread = a.unread[end:]
	return size, net.UDPAddrFromAddrPort(a.peer), nil
}

func (a *allocation) WriteTo(packet []byte, to net.Addr) (int, error) {
	if peer, ok := to.(*net.UDPAddr); ok && peer.Port == int(a.peer.Port()) && peer.IP.Equal(a.peer.Addr().AsSlice()) {
		a.stream.receive(packet)
	}
	return len(packet), nil
}

func (a *allocation) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(netip.AddrPortFrom(a.peer.Addr(), a.port))
}

func (a *allocation) Close() error {
	a.stream.Close()
	return nil
}

func (*allocation) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*allocation) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*allocation) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
