package plane

import "sync/atomic"

// bytesPrecision spares most packets a write to the owner's memory.
const bytesPrecision = 4096

// byteCount is what a loop has counted in one direction, and has yet to tell the owner.
type byteCount uint32

func (c *byteCount) add(bytes int, told *atomic.Uint64) {
	*c += byteCount(bytes)
	if *c >= bytesPrecision {
		c.tell(told)
	}
}

func (c *byteCount) tell(told *atomic.Uint64) {
	told.Add(uint64(*c))
	*c = 0
}

// TakeBytes returns how much authentic SRTP and SRTCP has come from the client, and how much it has been sent, since the last call.
func (h *Peer) TakeBytes() (received, sent uint64) {
	return h.receivedBytes.Swap(0), h.sentBytes.Swap(0)
}
