package announce

import (
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/relay/tunnel"
)

// A client's packets show which relay has it, but a player may send none for seconds. So the worker pings
// the relay of a silent client. If that has stopped answering, another on the same machine stands in for it.
// One elsewhere must not: it may be cut off together with this worker, while a successor serves the client.
const (
	pingInterval = 100 * time.Millisecond
	// After so many intervals without a word from a flow's relay, that is pinged, and then its machine's others too.
	pingAfter, searchAfter = 1, 4
)

// ping is a datagram with no packet, for one relay.
type ping struct {
	to  netip.AddrPort
	via tunnel.Header
}

// Heard notes a datagram from the relay that the worker sends through.
func (f *Flow) Heard() {
	if !f.heard.Load() {
		f.heard.Store(true)
	}
}

// Takes reports whether the worker may send through a relay that has answered a ping.
func (f *Flow) Takes(relay netip.AddrPort, via tunnel.Header) bool {
	f.announcer.mu.Lock()
	defer f.announcer.mu.Unlock()
	return via == f.via && (relay == f.relay || f.mayStandIn(relay))
}

func (f *Flow) mayStandIn(relay netip.AddrPort) bool {
	return f.silence >= searchAfter && relay != f.relay && relay.Addr() == f.relay.Addr()
}

// takePings ends an interval, and returns the pings that are due.
func (a *Announcer) takePings() (due []ping) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for f := range a.flows {
		f.silence++
		if f.heard.Swap(false) {
			f.silence = 0
		}
		// A connection ends with its relay, so none can stand in.
		if f.silence < pingAfter || !f.relay.IsValid() || f.via.Client.Stream {
			continue
		}
		due = append(due, ping{f.relay, f.via})
		if pool := int(f.via.Flow % MaxPools); pool < len(a.Pools) {
			for _, relay := range a.relays(pool) {
				if f.mayStandIn(relay) {
					due = append(due, ping{relay, f.via})
				}
			}
		}
	}
	return due
}
