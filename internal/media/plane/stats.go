package plane

import (
	"cmp"
	"slices"
	"time"
)

// StatsInterval is how often a room's owner is sent Stats.
const StatsInterval = 2 * time.Second

func (part *partition) reportStats() {
	var stats Stats
	for _, p := range part.peers {
		if p.member == nil {
			continue
		}
		if q := p.member.Quality(); q.Sent+q.Received != p.counted {
			p.counted, stats.Peers = q.Sent+q.Received, append(stats.Peers, PeerStats{p.handle, q, p.address(), p.tunnel != nil && p.tunnel.header.Client.Stream})
		}
	}
	if len(stats.Peers) > 0 {
		slices.SortFunc(stats.Peers, func(a, b PeerStats) int { return cmp.Compare(a.Peer.ID, b.Peer.ID) })
		part.Owner.Notify(stats)
	}
}

type lastStats struct{}

func (lastStats) apply(p *peer) {
	if p.member != nil {
		p.partition.Owner.Notify(LastStats{p.handle, p.member.LastQuality(p.partition.now())})
	}
}
