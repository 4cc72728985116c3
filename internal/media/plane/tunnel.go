package plane

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/relay/announce"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
)

// seekLimit is how long a successor waits for a relay to say where a client is.
const seekLimit = 100 * time.Millisecond

// tunnelEnd is what a peer has if its client comes through a relay. Its path is then that relay's.
type tunnelEnd struct {
	flow *announce.Flow
	// announced is when the flow began.
	announced time.Duration
	// header goes before all that the client is sent.
	header tunnel.Header
	// kept has what was sent since keptSince, before any relay had answered.
	kept      [][]byte
	keptSince time.Duration
	// left is the connection that the client had when a check showed an ICE restart, at leftAt.
	left   tunnel.Client
	leftAt time.Duration
}

// overtaken reports that what comes from a connection may have been sent before the client left it.
func (t *tunnelEnd) overtaken(from tunnel.Client, now time.Duration) bool {
	return t.leftAt != 0 && from == t.left && now-t.leftAt < nominationQuiet
}

// UseRelays comes before Listen.
func (p *Plane) UseRelays(cfg announce.Config) {
	if len(cfg.Pools) > 0 {
		p.relays = announce.New(cfg)
	}
}

// Direct reports whether clients may send to the worker itself.
func (p *Plane) Direct() bool { return p.relays == nil || !p.relays.Only }

// announceFlow is the command for a transport that is new under this owner.
type announceFlow struct{}

func (announceFlow) apply(p *peer) { p.announce(false) }

// announce has the relays bring the client here, and shut its earlier owners out.
func (p *peer) announce(inherited bool) {
	part, h := p.partition, p.handle
	if !h.Transport.Relayed || p.tunnel != nil {
		return
	}
	p.tunnel = &tunnelEnd{flow: part.plane.relays.NewFlow(h.Transport.ID, h.passwords, part.Epoch, inherited, part.Owner.InTouch), announced: part.now()}
	if p.member != nil {
		p.tunnel.flow.Recall(p.member.RelayedFrom())
	}
	part.plane.directory.addFlow(p.tunnel.flow.ID, p)
	p.tunnel.flow.Start()
}

func (p *peer) closeTunnel() {
	if p.tunnel != nil {
		p.tunnel.flow.Close()
		p.partition.plane.directory.removeFlow(p.tunnel.flow.ID)
	}
}

// receiveTunnelled takes a datagram with the peer's flow id, which only relays know.
func (p *peer) receiveTunnelled(d *udp.Datagram) {
	switch header, packet, _ := tunnel.Parse(d.Data); {
	case header.Superseded():
		p.tunnel.flow.Close() // What is still on its way here is taken, for the sake of a drain.
	case p.inDoubt && !p.handle.Transport.Unsignalled:
	case len(packet) == 0:
		if !p.handle.Reached() {
			p.follow(header, d.Path())
			p.consent(true)
		} else if p.tunnel.flow.Takes(d.From, header) {
			p.follow(header, d.Path())
		}
	case len(packet) == tunnel.StubSize:
		if p.member != nil && forward.IsRTP(packet) {
			p.member.NoteCutShort(packet)
		}
	case isSTUN(packet):
		p.checkedThrough(header, d.Path(), packet)
	case p.receive(packet):
		if now := p.partition.now(); !p.tunnel.overtaken(header.Client, now) {
			p.follow(header, d.Path())
			p.mediaAt = now
		}
	case p.movesByDTLS(packet):
		p.follow(header, d.Path())
	}
}

// checkedThrough answers a check as ICE-lite. A check can be replayed, so once
// the client has sent fresh SRTP or SRTCP, only that moves it to another address.
func (p *peer) checkedThrough(header tunnel.Header, relay udp.Path, packet []byte) {
	m := &p.partition.loop.message
	if !m.Parse(packet) || !m.IsCheck() || m.ID != p.handle.Transport.ID || !m.Verify(p.handle.passwords...) {
		return
	}
	if m.Controlled() && m.Confirmation() == nil { // A browser behind a relay uses the suffix for nothing else.
		return
	}
	// Only a fresh check can name the SSRCs that are awaited, and a browser sends it by restarting ICE from new sockets.
	if p.confirmByCheck(m) {
		p.keying.restarted = p.partition.now()
		if t := p.tunnel; header.Client != t.header.Client {
			t.left, t.leftAt = t.header.Client, p.keying.restarted
		}
	}
	nominated, silent := m.Contains(stun.AttrUseCandidate), p.rank == 0 && p.mediaAt == 0 //mutant:fresh-address
	// The answer goes first, since a client takes nothing before it.
	p.queue(relay, append(header.Append(p.Buffer()), m.Answer(header.Client.Address)...))
	sought := p.rank > 0 && p.partition.now()-p.tunnel.announced < seekLimit
	if unplaced := !p.handle.Reached() && !sought; unplaced || header.Client == p.tunnel.header.Client || nominated && (silent || p.restarting()) {
		p.follow(header, relay)
		p.consent(nominated)
	}
}

// follow sends to a client by way of a relay from now on.
func (p *peer) follow(header tunnel.Header, relay udp.Path) {
	t := p.tunnel
	t.flow.Heard()
	if relay != p.path || header != t.header {
		p.path, t.header = relay, header
		t.flow.Reached(relay.Remote, header)
		p.logAddress()
	}
	if !p.handle.Reached() {
		p.reach(relay)
		p.endPathSwitch() // Nothing that the old owner sends gets through any more.
		p.sendKept()
	}
}

func (p *peer) logAddress() {
	if p.member != nil && p.tunnel != nil && p.tunnel.header.Client.Address.IsValid() {
		p.member.NoteRelayedFrom(p.tunnel.header.Client.Append(nil))
	}
}

// wrap puts the header before a datagram, in place. One that is then too large is dropped by the socket.
func (t *tunnelEnd) wrap(datagram []byte) []byte {
	wrapped := append(datagram, make([]byte, tunnel.HeaderSize)...) //nolint:gocritic // The result shares the buffer.
	copy(wrapped[tunnel.HeaderSize:], datagram)
	t.header.Append(wrapped[:0])
	return wrapped
}

// keep takes a datagram of a drain's successor that has no path yet, and reports whether it has kept that.
// If no relay answers in time, the client may be one that the old owner served directly.
func (p *peer) keep(datagram []byte) bool {
	t, now := p.tunnel, p.partition.now()
	if t == nil {
		return false
	}
	if t.keptSince == 0 {
		t.keptSince = now
	}
	if now-t.keptSince < seekLimit { //mutant:keep-for-relay
		t.kept = append(t.kept, bytes.Clone(datagram))
		return true
	}
	for _, earlier := range t.kept {
		p.partition.toPrevious.add(p.id, earlier)
	}
	t.kept = nil
	return false
}

func (p *peer) sendKept() {
	for _, datagram := range p.tunnel.kept {
		p.sendCopy(datagram)
	}
	p.tunnel.kept = nil
}

// address returns the client's own.
func (p *peer) address() netip.AddrPort {
	if p.tunnel != nil {
		return p.tunnel.header.Client.Address
	}
	return p.path.Remote
}
