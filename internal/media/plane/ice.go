package plane

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	maxAddresses = 8
	// A nomination moves a peer only if its present address has been this quiet.
	// Firefox nominates every pair that it checks.
	nominationQuiet = 500 * time.Millisecond

	// successionAttribute holds a proof that the room has a successor, in a Binding
	// indication. A client can have the owner look at one every noticeSpacing.
	successionAttribute stun.AttrType = 0xc0e5
	noticeSpacing                     = 50 * time.Millisecond
)

var bindingIndication = stun.NewType(stun.MethodBinding, stun.ClassIndication)

// decodeCheck reads a Binding request or indication into l.request, and returns the fragment that it names, or nil.
func (l *Loop) decodeCheck(datagram []byte) (ufrag []byte) {
	request := &l.request
	if request.Raw = datagram; request.Decode() != nil || request.Type != stun.BindingRequest && request.Type != bindingIndication {
		return nil
	}
	username, _ := request.Get(stun.AttrUsername)
	ufrag, _, _ = bytes.Cut(username, []byte(":"))
	return ufrag
}

// receiveCheck is all of an ICE-lite agent (RFC 8445 section 7.3): it answers
// an authentic Binding request. An indication may bring news of a successor.
func (part *partition) receiveCheck(d *udp.Datagram) {
	l := part.loop
	request, response := &l.request, &l.response
	p := part.byUfrag[string(l.decodeCheck(d.Data))]
	if p == nil {
		return
	}
	integrity := stun.NewShortTermIntegrity(p.handle.password)
	if integrity.Check(request) != nil {
		return
	}
	if request.Type == bindingIndication {
		p.receiveNotice(request)
		return
	}
	mapped := stun.XORMappedAddress{IP: d.From.Addr().AsSlice(), Port: int(d.From.Port())}
	if response.Build(request, stun.BindingSuccess, &mapped, integrity, stun.Fingerprint) != nil {
		return
	}
	if !p.path.Remote.IsValid() && p.partition.toPrevious.link != nil {
		p.startPathSwitch()
	}
	p.queue(d.Path(), append(p.Buffer(), response.Raw...))
	if p.passed(d.Path(), request.Contains(stun.AttrUseCandidate)) {
		l.plane.pace.expectMore(l.now)
	}
}

// receiveNotice takes an authentic indication of a client's.
func (p *peer) receiveNotice(notice *stun.Message) {
	if now := p.partition.now(); now-p.noticed >= noticeSpacing {
		p.noticed = now
		proof, _ := notice.Get(successionAttribute)
		p.partition.Owner.Notify(Notice{p.handle, bytes.Clone(proof)})
	}
}

// passed takes the path of an authentic check, and reports whether the client's
// address is new.
func (p *peer) passed(path udp.Path, nominated bool) bool {
	part, now, from := p.partition, p.partition.now(), path.Remote
	fresh := part.plane.directory.addAddress(from, p)
	if fresh {
		if p.checked = slice.Without(p.checked, from); len(p.checked) == maxAddresses {
			oldest := p.checked[slices.IndexFunc(p.checked, func(a netip.AddrPort) bool { return a != p.path.Remote })]
			p.forget(oldest)
			p.checked = slice.Without(p.checked, oldest)
		}
		p.checked = append(p.checked, from)
	}
	switch {
	case !p.path.Remote.IsValid():
		// Sending starts here, and not at the nomination, which Chromium sends much later.
		p.path, p.roundTrip = path, now-time.Duration(p.handle.told.Load())
		p.handle.reached.Store(int64(now))
		if p.member != nil {
			p.member.GuessRoundTrip(p.roundTrip)
			resumeSeconds.Observe(p.roundTrip.Seconds())
		}
	case nominated && now-p.mediaAt > nominationQuiet:
		p.path = path
	}
	if p.handle.checked.Store(int64(now)); p.member != nil && !part.cut {
		p.member.Checked(nominated, now)
	}
	return fresh
}

// heardMedia follows a client to wherever its authentic packets now come from.
func (p *peer) heardMedia(path udp.Path) { p.path, p.mediaAt = path, p.partition.now() }

func (p *peer) forget(address netip.AddrPort) { p.partition.plane.directory.removeAddress(address, p) }
