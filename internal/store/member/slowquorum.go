package member

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// vouchEvery is a fifth of the time in which a leader must hear from a quorum.
	vouchEvery = heartbeatMs * electionTicks * time.Millisecond / 5
	// slowestCommit is how long a leader may commit nothing, and still count as making progress.
	slowestCommit = 2 * time.Second
)

// keepSlowQuorum stops this node, when it leads, from taking slow followers for
// absent ones. etcd answers no heartbeat while it syncs its log, and a leader that
// hears from no quorum for an election timeout steps down. So while commits are
// late it asks each follower directly, and tells Raft of those that still follow it.
//
// That cannot harm safety: nothing here reads under a lease, and the message
// acknowledges no entry.
func (m *Member) keepSlowQuorum(r *run) {
	ctx, cancel := context.WithCancel(context.Background())
	var peers sync.WaitGroup
	for _, name := range m.names {
		if name != m.cfg.Name {
			peers.Go(func() { m.vouchFor(ctx, r, name) })
		}
	}
	<-r.etcd.StoppingNotify()
	cancel()
	peers.Wait()
}

func (m *Member) vouchFor(ctx context.Context, r *run, name string) {
	own := uint64(r.etcd.MemberID())
	var committed uint64
	for progressed := time.Now(); pause(ctx, vouchEvery); {
		if now := r.etcd.CommittedIndex(); now != committed || r.etcd.Lead() != own {
			committed, progressed = now, time.Now()
			continue
		}
		if time.Since(progressed) > slowestCommit {
			continue
		}
		if peer, err := m.peers.ask(ctx, answerTimeout, name, statusPath, nil); err == nil && peer.Follows == own {
			_ = r.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &peer.ID, To: &own}) // Another follows.
		}
	}
}
