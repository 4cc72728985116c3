package relay

import (
	"maps"
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// peerMemory is how long a relay is told of successions after a worker last named it.
const peerMemory = 10 * time.Second

// peers are the pool's relays, with when each was last named.
type peers struct {
	named map[netip.AddrPort]time.Duration
	// key is one that workers use, and that the others therefore have.
	key tunnel.Key
}

func (p *peers) meet(addresses []string, key tunnel.Key, now time.Duration) {
	for _, text := range addresses {
		if address, err := netip.ParseAddrPort(text); err == nil {
			p.named[address], p.key = now, key
		}
	}
}

// tellPeers passes on word of the successors that this relay has served.
func (k *keeper) tellPeers() {
	k.mu.Lock()
	defer k.mu.Unlock()
	r, now := k.relay, k.relay.now()
	maps.DeleteFunc(k.peers.named, func(_ netip.AddrPort, at time.Duration) bool { return now-at > peerMemory })
	if len(k.peers.named) < 2 {
		return
	}
	for some := range tunnel.Pack(r.table.Successions(now)) {
		sealed := k.peers.key.Seal(&clusterpb.Announcement{Succeeded: some})
		for address := range k.peers.named {
			_ = r.loops[0].workers.SendNow(udp.Path{Remote: address}, sealed) // It is repeated anyway.
		}
	}
}
