package client

import (
	"net/netip"
	"slices"
	"time"
)

// A client that cannot reach its worker, and has no relay to turn to, takes a detour: the room's standby passes its datagrams on.
// Each routine check also tries the direct path, and the client returns when that answers.

func (i *ice) direct(to netip.AddrPort) bool { return slices.Contains(i.candidates, to) }

func (i *ice) detoured() bool { return i.selected.IsValid() && !i.direct(i.selected) }

// detours returns the standbys' addresses to which the next check goes.
func (i *ice) detours(now time.Duration) (addresses []netip.AddrPort) {
	t, c := i.t, i.t.c
	if i.detoured() {
		addresses = append(addresses, i.selected)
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
	for _, to := range t.standbys.firstPaired() {
		if to != i.selected && !i.direct(to) {
			addresses = append(addresses, to)
		}
	}
	return addresses
}
