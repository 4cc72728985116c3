package plane

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// maxDetours bounds the traffic that a worker carries for others, which placement has not planned for.
	maxDetours = 256
	// A detour ends when either side has been silent for detourIdle. Both speak at least every few seconds.
	detourIdle   = 10 * time.Second
	detourBuffer = 1 << 20
	// An owner sends something every second on the path that it has chosen, so a detour with no media for detourUnused has been left.
	detourUnused = 1500 * time.Millisecond
)

// detour passes datagrams between a client and an owner that it cannot reach, as a NAT would.
// This worker is the room's standby, and reads none of them.
type detour struct {
	id     ice.ID
	epoch  uint64
	client udp.Path
	owner  *net.UDPConn
	// heard is when the client last sent anything.
	heard instant
}

// takeDetour takes an authentic check that asks to be passed to the owner of an epoch, and reports whether it was.
func (l *Loop) takeDetour(id ice.ID, epoch uint64, from udp.Path, check []byte) bool {
	p := l.plane
	if p.sendNow == nil {
		return false
	}
	if old, found := p.detours.Load(from.Remote); !found || old.epoch < epoch || old.id != id {
		p.openDetour(&detour{id: id, epoch: epoch, client: from})
	}
	return l.passOn(from.Remote, check)
}

func (p *Plane) openDetour(fresh *detour) {
	owner, known := nearest(p.standby.owner(fresh), fresh.client.Remote.Addr())
	if !known || p.detours.Size() >= maxDetours || p.triage.shedding.Load() {
		return
	}
	var err error
	if fresh.owner, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(owner)); err != nil {
		return // The client asks again.
	}
	_ = fresh.owner.SetReadBuffer(detourBuffer)
	fresh.heard.set(p.now())
	if old, found := p.detours.LoadAndStore(fresh.client.Remote, fresh); found {
		_ = old.owner.Close()
	}
	p.passing.Go(func() { p.passBack(fresh) })
}

// nearest prefers an address of the client's IP version, which this worker evidently has.
func nearest(addresses []netip.AddrPort, client netip.Addr) (_ netip.AddrPort, found bool) {
	if len(addresses) == 0 {
		return netip.AddrPort{}, false
	}
	same := slices.IndexFunc(addresses, func(a netip.AddrPort) bool { return a.Addr().Is4() == client.Unmap().Is4() })
	return addresses[max(same, 0)], true
}

// passOn reports whether a datagram's sender has a detour.
func (l *Loop) passOn(from netip.AddrPort, datagram []byte) bool {
	way, found := l.plane.detours.Load(from)
	if found {
		way.heard.set(l.now)
		l.plane.pace.hear(l.now)
		l.plane.pace.stayAwake(l.now + awakeAfterMedia)
		l.traffic.sent(len(datagram))
		_, _ = way.owner.Write(datagram) // It is lost, as on any network.
	}
	return found
}

// passBack runs until the detour has ended.
func (p *Plane) passBack(way *detour) {
	detoursOpen.Inc()
	defer detoursOpen.Dec()
	defer deleteIf(p.detours, way.client.Remote, way)
	defer func() { _ = way.owner.Close() }()
	for buffer := make([]byte, 2048); ; {
		_ = way.owner.SetReadDeadline(time.Now().Add(detourIdle))
		size, err := way.owner.Read(buffer)
		part := p.directory.partition(way.id)
		if replaced := part != nil && part.Epoch > way.epoch; replaced || p.now()-way.heard.get() > detourIdle {
			return
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			continue
		}
		if err != nil {
			return
		}
		var moved Traffic
		moved.received(size)
		moved.sent(size)
		p.meter.traffic.add(moved)
		p.sendNow(way.client, buffer[:size])
		if !stun.IsMessage(buffer[:size]) {
			p.detoursUsedUntil.set(p.now() + detourUnused)
		}
	}
}

// CarriesDetours reports that somebody's media still goes through this worker.
func (p *Plane) CarriesDetours() bool { return p.now() < p.detoursUsedUntil.get() }

func (p *Plane) closeDetours() {
	for _, way := range p.detours.All() {
		_ = way.owner.Close()
	}
	p.passing.Wait()
}
