package load

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

// segmentMeter adds up the TCP segments of some connections, both ways, as the kernel counts them.
type segmentMeter struct {
	mu     sync.Mutex
	open   map[*poll.Stream]struct{}
	closed uint64
}

func (r *room) segments() *segmentMeter { return &r.g.segments[r.plan.Group] }

func (m *segmentMeter) watch(stream *poll.Stream) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open == nil {
		m.open = map[*poll.Stream]struct{}{}
	}
	m.open[stream] = struct{}{}
}

// close takes a stream's last count, and closes it.
func (m *segmentMeter) close(stream *poll.Stream) {
	m.mu.Lock()
	m.closed += stream.Segments()
	delete(m.open, stream)
	m.mu.Unlock()
	_ = stream.Close()
}

func (m *segmentMeter) total() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.closed
	for stream := range m.open {
		total += stream.Segments()
	}
	return total
}

// countSegments records each group's segments in measured time.
func (g *generator) countSegments() {
	measured, before := g.record.Measured(), make([]uint64, len(g.segments))
	time.Sleep(measured.From - g.now())
	for i := range g.segments {
		before[i] = g.segments[i].total()
	}
	time.Sleep(measured.To - g.now())
	for i := range g.segments {
		g.record.Signalled(i, g.segments[i].total()-before[i])
	}
}
