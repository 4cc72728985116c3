package lead

import "github.com/lanternwork/lantern/internal/room"

// refusals remembers when rooms could not be made in this term. A client that was told so may have an earlier
// copy of its join on the way, which the room's log must turn away. Times are on the shard's clock.
type refusals struct {
	// recent has the refusals since turned, and earlier those of at least room.JoinMemory before.
	recent, earlier map[string]int64
	turned          int64
}

func (r *refusals) add(name string, now int64) {
	if r.recent == nil || now-r.turned > room.JoinMemory.Microseconds() {
		r.recent, r.earlier, r.turned = map[string]int64{}, r.recent, now
	}
	r.recent[name] = now
}

func (r *refusals) latest(name string) int64 {
	return max(r.earlier[name], r.recent[name])
}
