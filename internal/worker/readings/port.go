package readings

import (
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
)

// resolveEvery is how often a worker's address is looked up while it is in use. One that is not is forgotten.
const resolveEvery = 10 * time.Second

// Port sends datagrams to where other workers take heartbeats.
type Port struct {
	// socket is nil once the port is closed. An owner may outlast that.
	socket  *udp.Socket
	closing sync.RWMutex

	mu        sync.Mutex
	addresses map[string]*address
}

// address is invalid until its first look-up has ended.
type address struct {
	netip.AddrPort
	asked time.Time
}

// OpenPort binds a free port at an address of this machine.
func OpenPort(at netip.Addr) (*Port, error) {
	socket, err := udp.Listen(netip.AddrPortFrom(at, 0))
	return &Port{socket: socket, addresses: map[string]*address{}}, err
}

// Close has any later Send dropped.
func (p *Port) Close() {
	p.closing.Lock()
	defer p.closing.Unlock()
	_ = p.socket.Close()
	p.socket = nil
}

// Send drops what cannot go at once, since the next reading replaces it.
func (p *Port) Send(to *logpb.Worker, datagram []byte) {
	p.closing.RLock()
	defer p.closing.RUnlock()
	if remote := p.resolve(to.GetAddress()); remote.IsValid() && p.socket != nil {
		_ = p.socket.SendNow(udp.Path{Remote: remote}, datagram)
	}
}

// resolve never waits for a name server.
func (p *Port) resolve(name string) netip.AddrPort {
	if literal, err := netip.ParseAddrPort(name); err == nil {
		return literal
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.addresses[name]
	if a == nil {
		maps.DeleteFunc(p.addresses, func(_ string, old *address) bool { return time.Since(old.asked) > 2*resolveEvery })
		a = &address{}
		p.addresses[name] = a
	}
	if time.Since(a.asked) > resolveEvery {
		a.asked = time.Now()
		go p.lookUp(name, a)
	}
	return a.AddrPort
}

func (p *Port) lookUp(name string, a *address) {
	if found, err := net.ResolveUDPAddr("udp", name); err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		a.AddrPort = netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
	}
}
