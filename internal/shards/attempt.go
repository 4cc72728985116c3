package shards

import (
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// firstLifetime is how long a copy of a call may take to reach the leader. It is less than
// it takes to find a shard unavailable, and doubles for as long as a call's copies come too late.
const firstLifetime = 500 * time.Millisecond

// route is one link to a leader, in one term.
type route struct {
	sender, number, term uint64
	// clock reads the shard's, in microseconds.
	clock func() int64
}

// mark returns a copy of a call to send now. TCP may deliver it long after its sender has
// had an answer by another route, or has given up, so one that changes something says when it lapses.
func (r *route) mark(c *call) *clusterpb.ToStore {
	if !changesSomething(c.request) {
		return c.request
	}
	attempt := &clusterpb.Attempt{Sender: r.sender, Route: r.number, Term: r.term, ExpiresUs: r.clock() + c.lifetime.Microseconds()}
	return &clusterpb.ToStore{Call: c.request.GetCall(), Kind: c.request.GetKind(), Clearance: c.request.GetClearance(), Attempt: attempt}
}

func changesSomething(m *clusterpb.ToStore) bool {
	switch m.GetKind().(type) {
	case *clusterpb.ToStore_Drain, *clusterpb.ToStore_FinishUpgrade, *clusterpb.ToStore_SealShard, *clusterpb.ToStore_StartList, *clusterpb.ToStore_RestoreRooms:
		return true
	}
	return m.GetLocate().GetCreate()
}
