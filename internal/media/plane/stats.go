package plane

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"
	"time"
)

// StatsInterval is how often a room's owner is sent Stats.
const StatsInterval = 2 * time.Second

func (part *partition) reportStats(final bool, peers iter.Seq[*peer]) {
	stats := Stats{Final: final}
	for p := range peers {
		if p.member == nil {
			continue
		}
		if q := p.member.Quality(); final || q.Sent+q.Received != p.counted {
			p.counted, stats.Peers = q.Sent+q.Received, append(stats.Peers, PeerStats{p.handle, q, p.path.Remote})
		}
	}
	if len(stats.Peers) > 0 {
		slices.SortFunc(stats.Peers, func(a, b PeerStats) int { return cmp.Compare(a.Peer.ID, b.Peer.ID) })
		part.Owner.Notify(stats)
	}
}

// traffic counts a loop's bytes, with their IP and UDP headers.
type traffic struct {
	sent, received int
	// Any goroutine may read the totals, which follow every loadWindow.
	totalSent, totalReceived atomic.Uint64
}

func (t *traffic) publish() {
	t.totalSent.Add(uint64(t.sent))
	t.totalReceived.Add(uint64(t.received))
	mediaBytes.WithLabelValues("out").Add(float64(t.sent))
	mediaBytes.WithLabelValues("in").Add(float64(t.received))
	t.sent, t.received = 0, 0
}
