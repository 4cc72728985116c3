package shards

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// rareEvery spaces a watched worker's heartbeats to a follower. The follower learns of
	// a failure from the worker's observers or the leader, and then asks for itself.
	rareEvery = 900 * time.Millisecond
	// rareWithin adds the wait for the worker's next heartbeat after that.
	rareWithin = rareEvery + health.WatchedHeartbeatEvery + health.HeartbeatEvery
)

// heartbeats decides which of a worker's heartbeats a node is sent.
type heartbeats struct {
	mu sync.Mutex
	// last went on conn at a time.
	last *clusterpb.Heartbeat
	conn *link.Conn
	at   time.Time
	// pinged means that the node waits for the next.
	pinged bool
}

func (h *heartbeats) ping() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pinged = true
}

// send passes any message on, except for the heartbeats that a follower can do without.
func (h *heartbeats) send(conn *link.Conn, m *clusterpb.ToStore, follower bool) {
	beat := m.GetHeartbeat()
	if beat == nil {
		send(conn, m)
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if follower && beat.GetObservers() > 0 {
		if !h.pinged && conn == h.conn && time.Since(h.at) < rareEvery && !altersVerdicts(h.last, beat) {
			return
		}
		m = proto.CloneOf(m)
		m.GetHeartbeat().NextMs = uint32(rareWithin.Milliseconds())
	}
	// A node that was not told to wait longer must be told before any is left out.
	h.last, h.conn, h.at = m.GetHeartbeat(), conn, time.Now()
	if h.last.GetNextMs() == 0 {
		h.at = time.Time{}
	}
	conn.Send(m)
	if h.pinged {
		h.pinged = false
		conn.Hurry()
	}
}

func altersVerdicts(last, beat *clusterpb.Heartbeat) bool {
	return beat.GetObservers() != last.GetObservers() || beat.GetStopping() != last.GetStopping() || beat.GetTimeoutMs() > last.GetTimeoutMs()
}
