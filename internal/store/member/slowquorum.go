package member

import (
	"context"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	tick            = heartbeatMs * time.Millisecond
	electionTimeout = electionTicks * tick
	// askEvery is a fifth of the time in which a leader must hear from a quorum.
	askEvery = electionTimeout / 5
	// slowestCommit is how long a leader may commit nothing, and still count as making progress.
	slowestCommit = 2 * time.Second
	// Each stretchAfter that a quorum spends electing nobody adds one election timeout, up to maxStretch.
	stretchAfter = 2 * electionTimeout
	maxStretch   = 10
)

// slowQuorum keeps a store going whose quorum needs a node with a slow disk. etcd
// answers nothing while it syncs its log, so with syncs that outlast the election
// timeout, Raft takes that node for absent: leaders step down, and every vote comes
// too late. A node's status does not wait for its disk, and tells the two apart.
//
// None of this bears on safety, since nothing here reads under a lease.
type slowQuorum struct {
	*Member
	etcd *etcdserver.EtcdServer
	// electing counts the peers that, when last asked, were running and had no leader either.
	electing atomic.Int32
}

// run returns when etcd stops.
func (q *slowQuorum) run() {
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, name := range q.names {
		if name != q.cfg.Name {
			all.Go(func() { q.watchPeer(ctx, name) })
		}
	}
	all.Go(func() { q.stretchElections(ctx) })
	<-q.etcd.StoppingNotify()
	cancel()
	all.Wait()
}

// watchPeer asks only while this node has no leader, or leads and its commits are late.
func (q *slowQuorum) watchPeer(ctx context.Context, name string) {
	own := uint64(q.etcd.MemberID())
	var committed uint64
	var counted int32
	for progressed := time.Now(); pause(ctx, askEvery); {
		leader, now := q.etcd.Lead(), q.etcd.CommittedIndex()
		late := leader == own && now == committed
		if !late {
			committed, progressed = now, time.Now()
		}
		var peer status
		if leader == 0 || late && time.Since(progressed) < slowestCommit {
			peer, _ = q.peers.ask(ctx, electionTimeout, name, statusPath, nil) // Silence is an answer too.
		}
		if peer.Follows == own {
			// This says that the follower is there, and acknowledges no entry. If it is lost, another follows.
			_ = q.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &peer.ID, To: &own})
		}
		var counts int32
		if peer.Follows == 0 && peer.Seats.votes(own) {
			counts = 1
		}
		q.electing.Add(counts - counted)
		counted = counts
	}
}

// stretchElections slows Raft's clock for as long as a quorum is in touch and yet elects nobody.
func (q *slowQuorum) stretchElections(ctx context.Context) {
	// etcd has no setting that can change while it runs. TestSlowQuorumElectsALeader guards this.
	clock := (*time.Ticker)(reflect.ValueOf(q.etcd).Elem().FieldByName("r").FieldByName("ticker").UnsafePointer())
	period := tick
	for since := time.Now(); pause(ctx, tick); {
		if q.etcd.Lead() != 0 || int(q.electing.Load())+1 < majority(len(q.names)) {
			since = time.Now()
		}
		if wanted := tick * time.Duration(min(1+int(time.Since(since)/stretchAfter), maxStretch)); wanted != period {
			period = wanted
			clock.Reset(period)
		}
	}
}
