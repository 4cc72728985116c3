package plane

import (
	"sync/atomic"
	"time"
)

const (
	// A loop keeps back up to a keptShare-th of a transport's bytes, and at most maxKept. That spares most packets a write to the owner's memory.
	keptShare, maxKept = 1024, 4096
	// streamingFor is how long after its last RTP a room counts as streaming. It covers retransmissions and what pacers hold.
	streamingFor = 2 * time.Second
)

// byteCount is what a loop has counted in one direction.
type byteCount struct {
	// kept is what it has yet to tell the owner. told stops rising once it allows maxKept.
	kept, told uint32
}

// add reports whether the owner is to be told. It does not take the total, since even the check of that pointer for nil misses the cache.
func (c *byteCount) add(bytes int) (due bool) {
	c.kept += uint32(bytes)
	return c.kept >= c.told/keptShare
}

func (c *byteCount) tell(total *atomic.Uint64) {
	total.Add(uint64(c.kept))
	c.kept, c.told = 0, min(c.told+c.kept, keptShare*maxKept)
}

// tellBytes tells the owner all that was kept back.
func (p *peer) tellBytes() {
	p.receivedBytes.tell(&p.handle.receivedBytes)
	p.sentBytes.tell(&p.handle.sentBytes)
}

// TakeBytes returns how much authentic SRTP and SRTCP has come from the client, and how much it has been sent, since the last call.
func (h *Peer) TakeBytes() (received, sent uint64) {
	return h.receivedBytes.Swap(0), h.sentBytes.Swap(0)
}

// Streaming reports whether anybody in the room has lately sent RTP. Any goroutine may call it.
func (r *Room) Streaming() bool { return r.now()-time.Duration(r.heardRTP.Load()) < streamingFor }

func (r *Room) hearRTP(now time.Duration) {
	if last := time.Duration(r.heardRTP.Swap(int64(now))); now-last >= streamingFor {
		r.plane.streamStarts.Add(1)
	}
}

// StreamStarts counts the times that a room has begun streaming. Any goroutine may call it.
func (p *Plane) StreamStarts() uint64 { return p.streamStarts.Load() }
