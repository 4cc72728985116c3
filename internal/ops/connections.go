package ops

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// maxConnections is far above what probes and scrapers need, and far below any limit on open files.
	maxConnections = 32
	// idleTimeout outlasts the usual interval between scrapes.
	idleTimeout = 2 * time.Minute
)

// connections bounds those of a server by closing the least recently used. To stop
// accepting instead would let idle ones keep health checks out.
type connections struct {
	mu   sync.Mutex
	open []net.Conn
}

func (c *connections) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = slices.DeleteFunc(c.open, func(other net.Conn) bool { return other == conn })
	if state != http.StateClosed {
		c.open = append(c.open, conn)
	}
	if len(c.open) > maxConnections {
		_ = c.open[0].Close()
		c.open = slices.Delete(c.open, 0, 1)
	}
}
