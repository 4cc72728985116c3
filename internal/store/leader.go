package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// commitEvery spaces commits, since etcd's cost follows their number. A
	// takeover does not wait for it.
	commitEvery = 5 * time.Millisecond
	// Each commit also costs a system call for every writer that it answers, so
	// hundreds of them wait up to twice as long.
	restPerWriter        = 40 * time.Microsecond
	leaderHeartbeatEvery = 100 * time.Millisecond
	// handOverEvery spaces attempts to pass the lead to another node.
	handOverEvery = time.Second
)

// leader is a replica during one term.
type leader struct {
	*replica
	term                *lead.Term
	number              uint64
	suspicionReport     *suspicionReport
	nextLeaderHeartbeat time.Time
	// alarmed means that a link has closed since the last round.
	alarmed bool
	// writes are taken from the queue, and wait for a batch with space.
	writes []request
	parser lead.AppendParser
	// ahead means that the next batch has writes already.
	ahead bool
	// forgot means that a peer has heard of a commit that this log lacks.
	forgot bool

	// backgroundTasks are the etcd calls that must not hold up commits. One runs at a time.
	backgroundTasks sync.WaitGroup
	taskRunning     atomic.Bool
}

// lead serves one term, which ends when the member stops leading or a commit
// fails. It returns an error only if the stored log cannot be used.
func (r *replica) lead(ctx context.Context) error {
	ctx, depose := context.WithCancel(ctx)
	l := &leader{replica: r, suspicionReport: watchSuspicionReport(ctx, r.server)}
	defer l.suspicionReport.close()
	defer l.backgroundTasks.Wait()
	defer depose()
	l.backgroundTasks.Go(func() {
		r.awaitDeposition(ctx)
		depose()
	})

	if err := l.fence(ctx); err != nil || l.term == nil {
		return err
	}
	l.backgroundTasks.Go(func() { l.term.Bulk.Run(ctx) })
	r.links.setLeading(true)
	defer r.links.setLeading(false)
	leadingNow.Set(1)
	defer recordAbdication()

	for {
		began := time.Now()
		batch := l.prepare(began)
		if l.forgot {
			return l.startEra(ctx)
		}
		if batch != nil {
			if err := l.commitAndWorkAhead(ctx, batch); err != nil {
				slog.Warn("a commit failed, which ends the term", "term", l.number, "leading", r.leading(), "error", err)
				return nil
			}
			if err := l.finish(began, batch); err != nil {
				return err
			}
			l.await(ctx, began.Add(l.spacing()), nil)
		}
		l.runBackgroundTasks(ctx)
		if !l.busy() {
			l.await(ctx, began.Add(min(l.term.Rest(), l.nextLeaderHeartbeat.Sub(began))), r.links.work)
		}
		if ctx.Err() != nil {
			slog.Info("no longer leading", "term", l.number)
			return nil
		}
	}
}

// awaitDeposition returns when the member has stopped leading. etcd would let
// a commit wait for seconds after that.
func (r *replica) awaitDeposition(ctx context.Context) {
	changed := r.server.LeaderChangedNotify()
	for r.leading() {
		select {
		case <-time.After(placement.RestEvery): // A leader that steps down has no successor to announce.
		case <-changed:
			return
		case <-ctx.Done():
			return
		}
	}
}

// fence commits an empty batch after every earlier one, so that no batch of an
// earlier term can commit any more, and starts the term if it succeeds.
func (l *leader) fence(ctx context.Context) error {
	began := time.Now()
	for {
		if _, err := l.catchUp(ctx); err != nil {
			return err
		}
		now := time.Now()
		l.clock.consult(now)
		previous := l.table.Header().Time
		batch := roomlog.Fence(l.table, max(l.member.Era(), l.table.Header().Era), l.clock.at(now))
		switch err := l.commit(ctx, batch); {
		case errors.Is(err, batchlog.ErrFenced):
			continue
		case err != nil:
			slog.Warn("cannot commit a fence", "error", err)
			return nil
		}
		if err := l.apply(batch); err != nil {
			return err
		}
		cfg := lead.Config{Quorum: len(l.cfg.Member.Peers)/2 + 1, Retention: l.cfg.retention, Describe: l.describe}
		now = time.Now()
		if l.table.Len() > 0 {
			cfg.Outage = now.Sub(l.clock.when(previous))
		}
		l.term = lead.New(now, l.table, cfg)
		l.number = l.progress()
		terms.Inc()
		slog.Info("leading", "term", l.number, "era", l.table.Header().Era, "rooms", l.table.Len(), "since_last_commit", cfg.Outage, "took", time.Since(began))
		return nil
	}
}

// await waits until a time or for work. News of a lost worker cuts it short.
func (l *leader) await(ctx context.Context, until time.Time, work <-chan struct{}) {
	select {
	case <-time.After(time.Until(until)):
	case <-work:
	case <-ctx.Done():
	case <-l.observer.alarm:
		l.alarmed = true
	case response := <-l.suspicionReport.stream.Chan():
		l.suspicionReport.add(response)
	}
}

// spacing returns how long after a commit began the next should. A leader that is behind does not wait.
func (l *leader) spacing() time.Duration {
	if len(l.writes) > 0 || l.term.Full() {
		return 0
	}
	return min(max(commitEvery, restPerWriter*time.Duration(l.term.Writers())), 2*commitEvery)
}

// busy reports whether there is work that nothing will signal again.
func (l *leader) busy() bool {
	return len(l.writes) > 0 || l.ahead || l.alarmed || len(l.suspicionReport.unheard) > 0
}

// prepare runs a round up to its commit, and returns nil if it needs none.
func (l *leader) prepare(now time.Time) []byte {
	l.chores(now)
	l.alarmed, l.ahead = false, false
	l.term.Begin(now, l.clock.at(now))
	l.suspicionReport.deliver(func(observer string, t *clusterpb.SuspicionReport) {
		if observer != l.cfg.Member.Name {
			l.term.Placer.Testify(l.clock.when(t.GetTimeUs()), observer, t.GetLost())
		}
	})
	if l.handleWrites() {
		l.writes = l.links.writes.take()
		l.handleWrites()
	}
	for _, call := range l.links.calls.take() {
		if heard := call.message.GetLastLeaderHeartbeat(); heard != nil {
			l.forgot = l.forgot || l.lacks(heard)
		} else {
			l.term.Handle(call.from, call.message)
		}
	}
	if l.links.newcomer.Swap(false) {
		l.nextLeaderHeartbeat = now
	}
	if batch, wanted := l.term.Seal(l.observer.view()); wanted || !now.Before(l.nextLeaderHeartbeat) {
		return batch
	}
	return nil
}

// handleWrites fills the batch, and reports whether every write found space in it.
func (l *leader) handleWrites() bool {
	for ; len(l.writes) > 0 && !l.term.Full(); l.writes = l.writes[1:] {
		l.term.Handle(l.writes[0].from, l.writes[0].parse(&l.parser))
	}
	return len(l.writes) == 0
}

// commitAndWorkAhead checks writes for the next batch while etcd commits this
// one. The two take about as long, so a leader that is behind catches up far sooner.
func (l *leader) commitAndWorkAhead(ctx context.Context, batch []byte) error {
	var working sync.WaitGroup
	var over atomic.Bool
	defer working.Wait()
	defer over.Store(true)
	working.Go(func() {
		for ; !over.Load() && !l.term.Full(); l.writes = l.writes[1:] {
			if len(l.writes) == 0 {
				l.writes = l.links.writes.take()
			}
			if len(l.writes) == 0 || !l.term.HandleAhead(l.writes[0].from, l.writes[0].parse(&l.parser)) {
				return
			}
			l.ahead = true
		}
	})
	return l.commit(ctx, batch)
}

// finish completes a round whose batch is committed.
func (l *leader) finish(began time.Time, batch []byte) error {
	var acknowledging sync.WaitGroup
	acknowledging.Go(l.term.Acknowledge)
	err := l.apply(batch)
	acknowledging.Wait()
	if err != nil {
		return err
	}
	committed := time.Now()
	report := l.term.Conclude(l.clock.at(committed))
	if !began.Before(l.nextLeaderHeartbeat) {
		l.nextLeaderHeartbeat = began.Add(leaderHeartbeatEvery)
		l.links.pin(l.table) // A heartbeat accepts its receiver's layout.
		l.links.peers.heartbeat(&clusterpb.LeaderHeartbeat{
			Term: l.number, Progress: l.progress(), TimeUs: l.clock.at(committed), Shards: l.table.Header().Shards,
		})
		recordCensus(l.term.Placer.Census())
	}
	recordRound(&report, len(batch), committed.Sub(began), time.Since(committed))
	return nil
}

func (l *leader) runBackgroundTasks(ctx context.Context) {
	var backgroundTask func()
	switch {
	case l.taskRunning.Load():
		return
	case len(l.milestones) > 0 && l.milestones[0].time < l.term.Horizon():
		revision := l.milestones[0].revision
		l.milestones = l.milestones[1:]
		backgroundTask = func() { l.trim(ctx, revision) }
	case l.term.Placer.Isolated():
		backgroundTask = func() { l.handOver(ctx) }
	default:
		return
	}
	l.taskRunning.Store(true)
	l.backgroundTasks.Go(func() {
		defer l.taskRunning.Store(false)
		backgroundTask()
	})
}

func (l *leader) trim(ctx context.Context, revision int64) {
	trims.Inc()
	if err := l.batchlog.Trim(ctx, revision); err != nil && ctx.Err() == nil {
		slog.Warn("cannot trim the ledger", "error", err)
	}
}

// handOver passes the lead to another voter, because the workers cannot reach this one.
func (l *leader) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverEvery)
	defer cancel()
	slog.Warn("most workers cannot reach this leader, so it hands over")
	l.member.HandOver(ctx)
	<-ctx.Done()
}

func (l *leader) describe() *clusterpb.Shard {
	shard := &clusterpb.Shard{Leader: l.cfg.Member.Name, Term: l.number}
	for _, node := range l.member.Nodes() {
		shard.Nodes = append(shard.Nodes, &clusterpb.NodeStatus{Name: node.Name, Voting: node.Voting, Reachable: node.Reachable})
	}
	return shard
}
