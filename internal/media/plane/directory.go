package plane

import (
	"net/netip"

	"github.com/puzpuzpuz/xsync/v4"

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

// directory says whom a datagram is for. Any goroutine may use it. Its maps are read without
// a lock, since a takeover adds thousands of entries at once, and each would stop every loop.
type directory struct {
	byID      *xsync.Map[ice.ID, *partition]
	byAddress *xsync.Map[netip.AddrPort, recipient]
	byFlow    *xsync.Map[uint64, recipient]
}

func newDirectory() directory {
	return directory{xsync.NewMap[ice.ID, *partition](), xsync.NewMap[netip.AddrPort, recipient](), xsync.NewMap[uint64, recipient]()}
}

// addTransport leads a transport's checks to a partition, unless one of a later epoch has them.
func (d *directory) addTransport(id ice.ID, part *partition) {
	d.byID.Compute(id, func(other *partition, found bool) (*partition, xsync.ComputeOp) {
		if found && other.Epoch > part.Epoch {
			return nil, xsync.CancelOp
		}
		return part, xsync.UpdateOp
	})
}

// removeTransport leaves a transport that has passed to another partition.
func (d *directory) removeTransport(id ice.ID, part *partition) { deleteIf(d.byID, id, part) }

func deleteIf[K, V comparable](m *xsync.Map[K, V], key K, value V) {
	m.Compute(key, func(present V, _ bool) (V, xsync.ComputeOp) {
		if present != value {
			return present, xsync.CancelOp
		}
		return present, xsync.DeleteOp
	})
}

func (d *directory) partition(id ice.ID) *partition {
	part, _ := d.byID.Load(id)
	return part
}

func (d *directory) empty() bool { return d.byID.Size() == 0 }

// addAddress gives a peer an address that has passed STUN, and reports whether that is news.
func (d *directory) addAddress(from netip.AddrPort, p *peer) (fresh bool) {
	fresh = d.peerAt(from, p.partition) != p
	if fresh {
		d.byAddress.Store(from, recipient{p.partition, p})
	}
	return fresh
}

// peerAt returns the peer of a partition for which an address has passed STUN, or nil.
func (d *directory) peerAt(from netip.AddrPort, part *partition) *peer {
	if to, _ := d.byAddress.Load(from); to.partition == part {
		return to.peer
	}
	return nil
}

// removeAddress leaves an address that has passed to another peer.
func (d *directory) removeAddress(from netip.AddrPort, p *peer) {
	deleteIf(d.byAddress, from, recipient{p.partition, p})
}

func (d *directory) addFlow(id uint64, p *peer) { d.byFlow.Store(id, recipient{p.partition, p}) }

func (d *directory) removeFlow(id uint64) { d.byFlow.Delete(id) }

// recipients looks up a batch.
func (d *directory) recipients(datagrams []udp.Datagram, found []recipient) {
	for i := range datagrams {
		if header, _, tunnelled := tunnel.Parse(datagrams[i].Data); tunnelled {
			found[i], _ = d.byFlow.Load(announce.FlowID(header))
		} else {
			found[i], _ = d.byAddress.Load(datagrams[i].From)
		}
	}
}
