package plane

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	maxAddresses = 8
	// A nomination moves a peer only if its present address has been this quiet.
	// Firefox nominates every pair that it checks.
	nominationQuiet = 500 * time.Millisecond

	// A client can have the owner look at one proof of succession every noticeSpacing.
	noticeSpacing = 50 * time.Millisecond
)

// dispatchSTUN passes a message to the partition that serves its transport, or else to the standby.
// known is the recipient of the sender's other datagrams, if it has one. It reports whether the message was for anybody.
func (in *inlet) dispatchSTUN(l *Loop, d *udp.Datagram, known recipient) bool {
	p, m := l.plane, &l.message
	if !m.Parse(d.Data) {
		return false
	}
	if m.IsAnswer() {
		awaited := p.standby.answered(l, m, d.Path())
		if !awaited && known.partition != nil {
			known.partition.accept(l, known.peer, d)
		}
		return awaited || known.partition != nil || l.passOn(d.From, d.Data)
	}
	if epoch := m.Detour(); epoch != 0 {
		if part := p.directory.partition(m.ID); part == nil || part.Epoch != epoch {
			replaced := part != nil && part.Epoch > epoch // A later owner nominates instead.
			return !replaced && m.Verify(ice.Passwords(p.keys, m.Ufrag())...) && l.takeDetour(m.ID, epoch, d.Path(), d.Data)
		}
	}
	if part := p.directory.partition(m.ID); part != nil && m.Epoch <= part.Epoch {
		part.accept(l, nil, d)
		if known.partition == nil {
			in.noteCaller(d.From, m.ID)
		}
		return true
	}
	authentic := m.IsCheck() && m.Controlled() && m.Verify(ice.Passwords(p.keys, m.Ufrag())...)
	if authentic {
		p.standby.checked(l, m, d.Path())
	}
	if authentic && m.AsksDetour() {
		l.takeDetour(m.ID, m.Epoch, d.Path(), m.PassedOn(d.From))
	}
	return authentic || !m.IsCheck() && l.passOn(d.From, d.Data)
}

// receiveCheck takes a Binding request, or an indication that may bring news of a successor.
func (part *partition) receiveCheck(d *udp.Datagram) {
	m := &part.loop.message
	if !m.Parse(d.Data) {
		return
	}
	switch p := part.byID[m.ID]; {
	case p == nil || p.handle.Transport.Relayed || !p.verify(m):
	case !m.IsCheck():
		p.receiveNotice(m)
	case m.Controlled():
		p.checkedAsControlling(m, d.Path())
		p.confirmByCheck(m)
	default:
		p.checkedAsLite(m, d.Path())
		p.confirmByCheck(m)
	}
}

// confirmByCheck takes the word of a client with no signalling that it is ready for its newest SSRCs. It reports whether that was news.
func (p *peer) confirmByCheck(m *ice.Message) bool {
	c := m.Confirmation()
	if c == nil || p.member == nil || p.partition.cut {
		return false
	}
	ssrcs, awaited := p.member.SSRCs()
	news := awaited && c.Digest == ice.Digest(ssrcs)
	if news {
		p.confirmUnsignalled(ssrcs, c.Sequence) //mutant:confirm-by-check
	}
	return news
}

func (p *peer) confirmUnsignalled(ssrcs []uint32, announced uint32) {
	p.member.ConfirmUnsignalled(ssrcs, announced)
	p.partition.Owner.Notify(p.ssrcsChanged())
}

func (p *peer) verify(m *ice.Message) bool {
	// A browser goes on checking its earlier owners, and this worker may have been one. That must not choose the path.
	// Nor can an earlier owner's client be moved here without its keys. It must make another transport, unless its gateway has the handshake.
	goesOn := m.Controlled() && p.member != nil || p.handle.Transport.GatewayDTLS && p.member == nil
	if m.Epoch != 0 && m.Epoch != p.partition.Epoch && !goesOn && !p.handle.Reached() {
		return false
	}
	return m.Ufrag() == p.handle.ufrag && m.Verify(p.handle.passwords...) || m.Verify(ice.Passwords(p.partition.plane.keys, m.Ufrag())...)
}

// checkedAsLite is all of an ICE-lite agent (RFC 8445 section 7.3).
func (p *peer) checkedAsLite(m *ice.Message, path udp.Path) {
	p.agent = nil
	p.passed(path, m.Contains(stun.AttrUseCandidate))
	p.queue(path, append(p.Buffer(), m.Answer(path.Remote)...))
}

// receiveNotice takes an authentic indication of a client's.
func (p *peer) receiveNotice(notice *ice.Message) {
	if now := p.partition.now(); now-p.noticed >= noticeSpacing {
		p.noticed = now
		p.partition.Owner.Notify(Notice{p.handle, notice.Succession()})
	}
}

// passed takes the path of an authentic check from a client that chooses its path itself.
func (p *peer) passed(path udp.Path, nominated bool) {
	p.admit(path.Remote)
	switch {
	case !p.handle.Reached():
		// Sending starts here, and not at the nomination, which Chromium sends much later.
		p.reach(path)
	case nominated && p.quiet():
		p.path = path
	}
	p.consent(nominated)
}

// quiet reports that the present path has brought no media for a while.
func (p *peer) quiet() bool { return p.partition.now()-p.mediaAt > nominationQuiet }

// admit lets in the datagrams from an address that has passed STUN.
func (p *peer) admit(from netip.AddrPort) {
	part := p.partition
	if !part.plane.directory.addAddress(from, p) {
		return
	}
	p.checked = slice.Without(p.checked, from)
	if len(p.checked) == maxAddresses {
		oldest := p.checked[slices.IndexFunc(p.checked, func(a netip.AddrPort) bool { return a != p.path.Remote })]
		p.forget(oldest)
		p.checked = slice.Without(p.checked, oldest)
	}
	p.checked = append(p.checked, from)
	part.plane.pace.expectMore(part.clock)
}

// reach takes the first sign that the client has found this owner.
func (p *peer) reach(path udp.Path) {
	part, now := p.partition, p.partition.now()
	leavesRelay := part.toPrevious.link != nil
	if leavesRelay {
		p.startPathSwitch()
	}
	p.path = path
	p.handle.reached.Store(int64(now))
	if told := time.Duration(p.handle.told.Load()); p.agent != nil {
		p.roundTrip = p.agent.RoundTrip()
	} else if told != 0 && (p.tunnel == nil || p.member == nil) { // A relay answers for a client that it has already.
		p.roundTrip = now - told
	}
	if p.member != nil && !part.cut {
		p.member.Arrive(now)
		if leavesRelay {
			p.member.ReportIfIdle(now)
		}
	}
	if p.member != nil && p.roundTrip != 0 {
		p.member.GuessRoundTrip(p.roundTrip)
		resumeSeconds.Observe(p.roundTrip.Seconds())
	}
}

// consent takes an authentic check, or the answer to a nomination.
func (p *peer) consent(nominated bool) {
	p.callPassiveClient()
	now := p.partition.now()
	p.handle.checked.Store(int64(now))
	if p.member != nil && !p.partition.cut {
		p.member.Checked(nominated, now)
	}
}

// heardMedia follows a client to wherever its authentic packets now come from.
func (p *peer) heardMedia(path udp.Path) {
	if p.agent == nil || path == p.path {
		p.path, p.mediaAt = path, p.partition.now()
	} else {
		p.agent.Follow(icePath(path), p.quiet(), p.partition.clock, p.sendSTUN)
		p.obeyAgent()
	}
}

func (p *peer) forget(address netip.AddrPort) { p.partition.plane.directory.removeAddress(address, p) }
