package roomlog

// Lower gives a room a snapshot of the end of its committed log, and the version that this needs.
// It reports false if the room has changes that the table lacks.
func (d *PendingBatch) Lower(room string, version uint32, state []byte, keepFrom uint64) bool {
	h := d.head(room)
	if h.claim == nil || h.changed {
		return false
	}
	h.traits.Version = version
	d.putSnapshot(room, h, h.end, keepFrom, content{bytes: state})
	return true
}
