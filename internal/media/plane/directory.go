package plane

import (
	"net/netip"
	"sync"

	"github.com/lanternwork/lantern/internal/udp"
)

// endpoint takes the STUN messages that name its username fragment. They are not yet authenticated.
type endpoint interface {
	// deliver is called by whichever loop has read the datagram, and by several at once. The data is only lent.
	deliver(l *Loop, d *udp.Datagram)
}

// recipient is who gets the datagrams from an address. Naming the partition
// spares the loop that reads them a look at the peer, which another core may be writing.
type recipient struct {
	partition *partition
	peer      *peer
}

// directory says whom a datagram is for. Any goroutine may use it.
type directory struct {
	mu        sync.RWMutex
	byUfrag   map[string]endpoint
	byAddress map[netip.AddrPort]recipient
}

func newDirectory() directory {
	return directory{byUfrag: map[string]endpoint{}, byAddress: map[netip.AddrPort]recipient{}}
}

func (d *directory) addUfrag(ufrag string, e endpoint) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byUfrag[ufrag] = e
}

// removeUfrag leaves a fragment that has passed to another endpoint.
func (d *directory) removeUfrag(ufrag string, e endpoint) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byUfrag[ufrag] == e {
		delete(d.byUfrag, ufrag)
	}
}

func (d *directory) endpoint(ufrag []byte) endpoint {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.byUfrag[string(ufrag)]
}

func (d *directory) empty() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.byUfrag) == 0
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

// recipients looks up a batch.
func (d *directory) recipients(datagrams []udp.Datagram, found []recipient) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for i := range datagrams {
		found[i] = d.byAddress[datagrams[i].From]
	}
}
