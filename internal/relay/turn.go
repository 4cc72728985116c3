package relay

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"
)

const (
	// maxAllocations bounds those of one identity in a room. A browser makes one for each network and each ICE restart.
	maxAllocations = 32
	// maxGrants bounds an allocation's permissions and channels, which each take memory. A browser needs two for each address that it tries.
	maxGrants = 128
	// An allocation has checkTimeout to pass an ICE check. Credentials outlast a stay, and a flow does not.
	checkTimeout = time.Minute
)

// TURN describes a relay's TURN server (RFC 8656), for networks that pass only TLS.
// An allocation has no socket. It leads into the relay's own table, as an ICE-TCP connection does,
// whatever peer the client names. So it can reach no other host, and needs no list of those that are permitted.
type TURN struct {
	Listen string
	TLS    *tls.Config
	// Secret is the one with which gateways make credentials.
	Secret []byte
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
	grant := func(client net.Addr, by int32) (allowed bool) {
		v := d.find(client)
		return v != nil && v.grants.Add(by) < maxGrants
	}
	_, err := turn.NewServer(turn.ServerConfig{
		Realm:               "lantern",
		LoggerFactory:       silent,
		StrictAddressFamily: true,
		AuthHandler:         d.lasting(turn.LongTermTURNRESTAuthHandler(string(r.TURN.Secret), silent.NewLogger("turn"))),
		EventHandler: turn.EventHandler{
			OnAllocationCreated: func(client, _ net.Addr, _, _, _ string, _ net.Addr, _ int) { d.prove(client) },
			OnAllocationDeleted: func(client, _ net.Addr, _, _, _ string) { d.dismiss(client) },
			OnPermissionCreated: func(client, _ net.Addr, _, _, _ string, _ net.Addr, _ net.IP) { grant(client, 1) },
			OnPermissionDeleted: func(client, _ net.Addr, _, _, _ string, _ net.Addr, _ net.IP) { grant(client, -1) },
			OnChannelCreated:    func(client, _ net.Addr, _, _, _ string, _, _ net.Addr, _ uint16) { grant(client, 1) },
			OnChannelDeleted:    func(client, _ net.Addr, _, _, _ string, _, _ net.Addr, _ uint16) { grant(client, -1) },
		},
		ListenerConfigs: []turn.ListenerConfig{{
			Listener:              tls.NewListener(d, r.TURN.TLS),
			PermissionHandler:     func(client net.Addr, _ net.IP) bool { return grant(client, 0) },
			RelayAddressGenerator: &allocator{relay: r, ctx: ctx, byUser: map[string]int{}},
		}},
	})
	return err
}

// login is the credentials with which a connection last kept its allocation going.
type login struct {
	username, realm, user string
	key                   []byte
}

// lasting has an allocation's credentials stay good after their expiry. A WHIP or WHEP client can be given no others.
func (d *door) lasting(lookUp turn.AuthHandler) turn.AuthHandler {
	return func(request *turn.RequestAttributes) (user string, key []byte, ok bool) {
		user, key, ok = lookUp(request)
		v := d.find(request.SrcAddr)
		switch {
		case v == nil || request.Method == stun.MethodAllocate:
		case ok:
			v.login = login{request.Username, request.Realm, user, key}
		case v.login.key != nil && v.login.username == request.Username && v.login.realm == request.Realm:
			return v.login.user, v.login.key, true
		}
		return user, key, ok
	}
}

var errNoTCP = errors.New("only UDP is relayed")

func (*allocator) Validate() error { return nil }

func (*allocator) AllocateListener(turn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errNoTCP
}

func (*allocator) AllocateConn(turn.AllocateConnConfig) (net.Conn, error) { return nil, errNoTCP }

func (a *allocator) AllocatePacketConn(wanted turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	if !a.count(wanted.UserID, 1) {
		return nil, nil, errors.New("too many allocations")
	}
	s := a.relay.openStream(a.ctx, unroutedAddress(wanted.Network == "udp6"))
	conn := &allocation{stream: s, unchecked: time.AfterFunc(checkTimeout, s.Close)}
	context.AfterFunc(s.ctx, func() {
		conn.unchecked.Stop()
		a.count(wanted.UserID, -1)
	})
	return conn, conn.LocalAddr(), nil
}

// unroutedAddress draws an allocation's address from the ranges for benchmarks (RFC 2544 and 5180). Nothing is sent there. Workers must know
// the client by the same, or their answers would show it a peer-reflexive candidate, which it ranks above ICE-TCP.
func unroutedAddress(ipv6 bool) netip.AddrPort {
	n := rand.Uint32()
	ip := netip.AddrFrom4([4]byte{198, 18 | byte(n>>31), byte(n >> 23), byte(n >> 15)})
	if ipv6 {
		ip = netip.AddrFrom16([16]byte{0x20, 0x01, 0, 2, 13: byte(n >> 31), byte(n >> 23), byte(n >> 15)})
	}
	return netip.AddrPortFrom(ip, 1<<15|uint16(n))
}

// count changes a user's number of allocations, unless that would be too many.
func (a *allocator) count(user string, by int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byUser[user]+by > maxAllocations {
		return false
	}
	a.byUser[user] += by
	if a.byUser[user] == 0 {
		delete(a.byUser, user)
	}
	return true
}

// allocation is the net.PacketConn that stands for an allocation's socket. Its one peer is the relay.
type allocation struct {
	stream *stream
	// unchecked ends the stream, unless a check passes first.
	unchecked *time.Timer
	// deleted says that the TURN server has closed it.
	deleted atomic.Bool
	// peer is what the client called the relay in its first authentic check.
	peer atomic.Pointer[net.UDPAddr]
	// unread is what is left of frames.
	frames, unread []byte
}

func (a *allocation) ReadFrom(packet []byte) (int, net.Addr, error) {
	if len(a.unread) == 0 {
		a.frames = a.stream.next(a.frames)
		if a.frames == nil {
			if a.deleted.Load() {
				// pion's reader answers an error by deleting the connection's allocation, which may by now be a new one.
				runtime.Goexit()
			}
			return 0, nil, net.ErrClosed
		}
		a.unread = a.frames
	}
	end := 2 + int(binary.BigEndian.Uint16(a.unread))
	size := copy(packet, a.unread[2:end])
	a.unread = a.unread[end:]
	return size, a.peer.Load(), nil
}

func (a *allocation) WriteTo(packet []byte, to net.Addr) (int, error) {
	peer := to.(*net.UDPAddr).AddrPort()
	if !a.stream.admitted {
		a.peer.Store(net.UDPAddrFromAddrPort(peer))
		a.stream.receive(packet)
		if a.stream.admitted {
			a.unchecked.Stop()
		}
	} else if peer == a.peer.Load().AddrPort() {
		a.stream.receive(packet)
	}
	return len(packet), nil
}

func (a *allocation) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(a.stream.from.Address)
}

func (a *allocation) Close() error {
	a.deleted.Store(true)
	a.stream.Close()
	return nil
}

func (*allocation) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*allocation) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*allocation) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
