package plane

import (
	"slices"
	"time"
)

const (
	// balanceInterval is about two frames.
	balanceInterval = 60 * time.Millisecond
	// A loop gives partitions away above pollingShare, and the last one gives up all if the others would stay under emptyShare.
	emptyShare = 0.55
)

// balancer moves partitions between loops, by the time that each has lately taken.
type balancer struct{ last time.Duration }

// enqueue puts each partition in its own loop's queue.
func (p *Plane) enqueue(now time.Duration, partitions ...*partition) {
	for _, part := range partitions {
		home := p.loops[part.home.Load()]
		home.queue.push(now, part)
		home.unpark()
	}
}

func (b *balancer) balance(p *Plane, partitions []*partition, now time.Duration) {
	span := now - b.last
	if span < balanceInterval {
		return
	}
	b.last = now
	loads, total := make([]float64, len(p.loops)), 0.0
	for _, part := range partitions {
		part.burden.cost += (float64(part.worked.Swap(0))/float64(span) - part.burden.cost) / 2
		loads[part.home.Load()] += part.burden.cost
		total += part.burden.cost
	}
	used := max(1+int(p.pace.helpers.Load()), min(1+int(total/pollingShare), len(p.loops)))
	if used > 1 && !p.pace.settling(now) && total < emptyShare*float64(used-1) {
		used--
	}
	for _, part := range partitions {
		from, to, cost := int(part.home.Load()), slices.Index(loads, slices.Min(loads[:used])), part.burden.cost
		if from >= used || loads[from] > pollingShare && loads[to]+cost < loads[from] {
			part.home.Store(int32(to))
			loads[from], loads[to] = loads[from]-cost, loads[to]+cost
		}
	}
	p.staff((float64(used) - 0.5) * pollingShare)
}
