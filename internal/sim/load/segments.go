package load

import (
	"net"
	"sync"
	"time"
)

// segmentMeter adds up the TCP segments of some connections, both ways, as the kernel counts them.
type segmentMeter struct {
	mu     sync.Mutex
	open   map[*net.TCPConn]struct{}
	closed uint64
}

type meteredConn struct {
	*net.TCPConn
	meter *segmentMeter
}

func (m *segmentMeter) watch(conn *net.TCPConn) net.Conn {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open == nil {
		m.open = map[*net.TCPConn]struct{}{}
	}
	m.open[conn] = struct{}{}
	return meteredConn{conn, m}
}

func (c meteredConn) Close() error {
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	c.meter.closed += segmentsOf(c.TCPConn)
	delete(c.meter.open, c.TCPConn)
	return c.TCPConn.Close()
}

func (m *segmentMeter) total() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.closed
	for conn := range m.open {
		total += segmentsOf(conn)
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
