package announce

import (
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/relay/tunnel"
)

// A client's packets show which relay has it, but a player may send none for seconds. So the worker pings
// the relay of a silent client. If that has stopped answering, another on the same machine stands in for it.
// If none does, the worker searches at the pool's public address. A relay there may be cut off together with this worker,
// while a successor serves the client. So only a worker that has heard the store since the silence began searches.
const (
	pingInterval = 100 * time.Millisecond
	// After so many intervals without a word from a flow's relay, that is pinged, then its machine's others too, and then the search begins.
	pingAfter, standInAfter, searchAfter = 1, 4, 6
	// eagerSearches is for how many intervals of silence it searches in each.
	eagerSearches = 50
)

// ping is a datagram with no packet, or a search.
type ping struct {
	to       netip.AddrPort
	datagram []byte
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
	return via == f.via && (relay == f.relay || f.mayStandIn(relay) || f.searches())
}

func (f *Flow) mayStandIn(relay netip.AddrPort) bool {
	return f.silence >= standInAfter && relay != f.relay && relay.Addr() == f.relay.Addr()
}

func (f *Flow) searches() bool {
	return f.silence >= searchAfter && (f.seeking() || f.relay.IsValid()) && f.inTouch() //mutant:search-in-touch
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
		if !f.via.Client.Stream {
			due = f.appendSearches(f.appendPings(due))
		}
	}
	return due
}

func (f *Flow) appendPings(due []ping) []ping {
	if f.silence < pingAfter || !f.relay.IsValid() {
		return due
	}
	datagram := f.via.Append(nil)
	due = append(due, ping{f.relay, datagram})
	if pool := int(f.via.Flow % MaxPools); pool < len(f.announcer.Pools) {
		for _, relay := range f.announcer.relays(pool) {
			if f.mayStandIn(relay) {
				due = append(due, ping{relay, datagram})
			}
		}
	}
	return due
}

func (f *Flow) appendSearches(due []ping) []ping {
	// A client that has gone for good is sought until its place is given up, so the search slows down.
	if !f.searches() || f.silence > eagerSearches && f.silence%searchAfter != 0 {
		return due
	}
	for number, pool := range f.announcer.Pools {
		for _, address := range pool.Public {
			if f.concerns(number) && (f.seeking() || address.Addr().Is4() == f.via.Client.Address.Addr().Is4()) {
				due = append(due, ping{address, tunnel.NewSearch(f.transport, f.ID+uint64(number)).Append(nil)})
			}
		}
	}
	return due
}
