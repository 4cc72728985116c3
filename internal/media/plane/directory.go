package plane

import (
	"net/netip"
	"sync"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/announce"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
)

// recipient is who gets the datagrams from an address. Naming the partition
// spares the loop that reads them a look at the peer, which another core may be writing.
type recipient struct {
	partition *partition
	peer      *peer
}

// directory says whom a datagram is for. Any goroutine may use it.
type directory struct {
	mu        sync.RWMutex
	byID      map[ice.ID]*partition
	byAddress map[netip.AddrPort]recipient
	byFlow    map[uint64]recipient
}

func newDirectory() directory {
	return directory{byID: map[ice.ID]*partition{}, byAddress: map[netip.AddrPort]recipient{}, byFlow: map[uint64]recipient{}}
}

// addTransport leads a transport's checks to a partition, unless one of a later epoch has them.
func (d *directory) addTransport(id ice.ID, part *partition) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if other := d.byID[id]; other == nil || other.Epoch <= part.Epoch {
		d.byID[id] = part
	}
}

// removeTransport leaves a transport that has passed to another partition.
func (d *directory) removeTransport(id ice.ID, part *partition) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byID[id] == part {
		delete(d.byID, id)
	}
}

func (d *directory) partition(id ice.ID) *partition {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.byID[id]
}

func (d *directory) empty() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.byID) == 0
}

// addAddress gives a peer an address that has passed STUN, and reports whether that is news.
func (d *directory) addAddress(from netip.AddrPort, p *peer) (fresh bool) {
	d.mu.RLock()
	fresh = d.byAddress[from].peer != p
	d.mu.RUnlock()
	if fresh {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.byAddress[from] = recipient{p.partition, p}
	}
	return fresh
}

// removeAddress leaves an address that has passed to another peer.
func (d *directory) removeAddress(from netip.AddrPort, p *peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byAddress[from].peer == p {
		delete(d.byAddress, from)
	}
}

func (d *directory) addFlow(id uint64, p *peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byFlow[id] = recipient{p.partition, p}
}

func (d *directory) removeFlow(id uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.byFlow, id)
}

// recipients looks up a batch.
func (d *directory) recipients(datagrams []udp.Datagram, found []recipient) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for i := range datagrams {
		if header, _, tunnelled := tunnel.Parse(datagrams[i].Data); tunnelled {
			found[i] = d.byFlow[announce.FlowID(header)]
		} else {
			found[i] = d.byAddress[datagrams[i].From]
		}
	}
}
