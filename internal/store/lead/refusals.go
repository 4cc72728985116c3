package lead

import "github.com/lanternwork/lantern/internal/room/joining"

// refusals remembers when joins were refused for rooms that had no log. Such a client may have an earlier
// copy of its join on the way, which the room's log must turn away. Times are on the shard's clock.
type refusals struct {
	// recent has the refusals since turned, and earlier those of at least joining.JoinMemory before.
	recent, earlier map[string]int64
	turned          int64
	// inherited is the last refusal by an earlier leader, which may have been of any room.
	inherited int64
}

func (r *refusals) add(name string, now int64) {
	if r.recent == nil || now-r.turned > joining.JoinMemory.Microseconds() {
		r.recent, r.earlier, r.turned = map[string]int64{}, r.recent, now
	}
	r.recent[name] = now
}

func (r *refusals) latest(name string) int64 {
	return max(r.earlier[name], r.recent[name], r.inherited)
}

func (t *Term) noteRefusal(name string) {
	header := &t.pendingBatch.Header
	header.Refused = header.Time
	t.refusals.add(name, header.Time)
}
