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

func (r *refusals) add(name string, at, now int64) {
	if r.recent == nil || now-r.turned > joining.JoinMemory.Microseconds() {
		r.recent, r.earlier, r.turned = map[string]int64{}, r.recent, now
	}
	r.recent[name] = max(r.recent[name], at)
}

func (r *refusals) latest(name string) int64 {
	return max(r.earlier[name], r.recent[name], r.inherited)
}

func (t *Term) noteRefusal(name string) { t.noteRefusalAt(name, t.pendingBatch.Header.Time) }

func (t *Term) noteRefusalAt(name string, at int64) {
	header := &t.pendingBatch.Header
	header.Refused = max(header.Refused, at)
	t.refusals.add(name, at, header.Time)
}
