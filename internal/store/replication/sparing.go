package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// sparing picks out the messages that a leader need not send while entries flow, which
// are about half of Raft's. The next entry or heartbeat tells the follower the same.
type sparing struct {
	// acknowledging means that Raft is reacting to an acknowledgement.
	acknowledging bool
	// sent has the followers that were sent entries in this tick, and acknowledged those of them that have answered.
	sent, acknowledged []uint64
	// flowing is what acknowledged had at the end of the last tick.
	flowing []uint64
}

func (s *sparing) hear(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		s.acknowledging = true
		if slices.Contains(s.sent, m.GetFrom()) && !slices.Contains(s.acknowledged, m.GetFrom()) {
			s.acknowledged = append(s.acknowledged, m.GetFrom())
		}
	}
}

func (s *sparing) tick() { s.flowing, s.sent, s.acknowledged = s.acknowledged, s.sent[:0], nil }

func (s *sparing) needless(m *raftpb.Message) bool {
	switch {
	case m.GetType() == raftpb.MsgHeartbeat:
		return slices.Contains(s.flowing, m.GetTo())
	case m.GetType() != raftpb.MsgApp:
	case len(m.GetEntries()) == 0:
		return s.acknowledging // It would only carry the commit index.
	case !slices.Contains(s.sent, m.GetTo()):
		s.sent = append(s.sent, m.GetTo())
	}
	return false
}
