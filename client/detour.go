package client

import (
	"net/netip"
	"slices"
	"time"
)

// A client that cannot reach its worker, and has no relay to turn to, takes a detour: one of the room's standbys passes its datagrams on.
// Each routine check also tries the better ways, and the client moves when one of those answers.

func (i *ice) direct(to netip.AddrPort) bool { return slices.Contains(i.candidates, to) }

func (i *ice) detoured() bool { return i.selected.IsValid() && !i.direct(i.selected) }

// detours returns the standbys' addresses to which the next check goes.
func (i *ice) detours(now time.Duration) (addresses []netip.AddrPort) {
	t, c := i.t, i.t.c
	if i.detoured() {
		addresses = append(i.betterDetours(), i.selected)
	}
	// A turn to a relay is a new transport, which needs a gateway and the store.
	hasRelay := !c.cfg.UDPOnly && len(c.session.route.GetRelayAddresses()) > 0 && c.signal.served()
	ownNetworkWorks := c.signal.conn == nil || i.overtaken()
	// A worker that has lost all of its clients is replaced before that, and detours would only be in the way.
	lost := now-i.asking >= probeAfter && t.fallback.pathLost(i, now)
	if hasRelay || !ownNetworkWorks || !lost {
		return addresses
	}
	if t.cipher == nil && !t.standbys.wantedForDetour {
		t.standbys.wantedForDetour = true
		t.standbys.restart(now)
	}
	others := slices.DeleteFunc(t.standbys.paired(), func(candidates []netip.AddrPort) bool { return slices.Contains(candidates, i.selected) })
	// Each standby that is asked spends one of its detours, so the first gets some time alone.
	if len(others) > 1 && now-i.asking < 2*probeAfter {
		others = others[:1]
	}
	for _, to := range slices.Concat(others...) {
		if !i.direct(to) && !slices.Contains(addresses, to) {
			addresses = append(addresses, to)
		}
	}
	return addresses
}

// rank orders the ways to the owner: the direct one is 0, and the standbys follow. One that is about to stop is put second, or dismissed.
func (i *ice) rank(way netip.AddrPort) int {
	if i.direct(way) {
		return 0
	}
	named := i.t.standbys.named
	for place, p := range named {
		if slices.Contains(p.candidates, way) {
			return 1 + place
		}
	}
	return 1 + len(named)
}

// betterDetours returns the addresses of the standbys that have a pair, and rank before the present way.
func (i *ice) betterDetours() []netip.AddrPort {
	paired := slices.Concat(i.t.standbys.paired()...)
	return slices.DeleteFunc(paired, func(to netip.AddrPort) bool { return i.direct(to) || i.rank(to) >= i.rank(i.selected) })
}

// reviewDetour follows any change of the standbys, or of their pairs.
func (i *ice) reviewDetour(now time.Duration) {
	if i.detoured() && i.asking == 0 && len(i.betterDetours()) > 0 {
		i.t.c.alarm.setBy(&i.checkAt, now)
	}
}
