package shards

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Testimony is how far a server knows a shard's log to have gone. It shows that to each new leader, who
// can then tell whether commits are lost. Its zero value is ready, and it is not safe for concurrent use.
//
// Only a leader that has served it counts. The heartbeats of one that fell in its roll call would otherwise erase the evidence.
type Testimony struct {
	// present is the last heartbeat of the present leader, brought up to date, and served that of the last one which served.
	present, served *clusterpb.LeaderHeartbeat
	serves          bool
}

// Follow takes the first heartbeat of a new term or link.
func (t *Testimony) Follow(beat *clusterpb.LeaderHeartbeat) { t.present, t.serves = beat, false }

// Hear takes any later message from that leader.
func (t *Testimony) Hear(m *clusterpb.FromStore) {
	// An Assign tells of a commit that heartbeats may lack for a while yet. No other shows that a new room's log is lost.
	progress := max(t.present.GetProgress(), m.GetAssign().GetProgress())
	t.present = cmp.Or(m.GetLeaderHeartbeat(), t.present)
	if progress > t.present.GetProgress() {
		t.present = proto.CloneOf(t.present)
		t.present.Progress = progress
	}
	acknowledges := m.GetAcks() != nil // Those of a round come before its answer to a Sync.
	t.serves = t.serves || m.GetSynced() != nil || acknowledges
	if t.serves {
		t.served = t.present
	}
}

// Served returns the heartbeat to show, which is empty if no leader has served. The caller must not change it.
func (t *Testimony) Served() *clusterpb.LeaderHeartbeat {
	return cmp.Or(t.served, &clusterpb.LeaderHeartbeat{})
}
