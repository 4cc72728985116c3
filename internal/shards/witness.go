package shards

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// rememberedHistories is how many of a shard's histories a witness keeps a commit of.
const rememberedHistories = 16

// witness tells each leader of the commits that it knows of, so that a store whose disks have
// gone back finds out. No commit of one history replaces another's: a leader may fall before it has listened.
type witness struct {
	mu sync.Mutex
	// heard came from the store, and shown in clients' tickets.
	heard, shown commits
	// leader has been told of both, and greeted is the heartbeat that it began with.
	leader  *link.Conn
	greeted *clusterpb.LeaderHeartbeat
}

// commits has the furthest of each history.
type commits map[uint64]*clusterpb.LeaderHeartbeat

// add reports whether a commit is news.
func (c *commits) add(commit *clusterpb.LeaderHeartbeat) bool {
	if commit.GetProgress() <= (*c)[commit.GetHistory()].GetProgress() {
		return false
	}
	if *c == nil {
		*c = commits{}
	}
	if _, known := (*c)[commit.GetHistory()]; !known && len(*c) == rememberedHistories {
		oldest := slices.MinFunc(slices.Collect(maps.Values(*c)), func(a, b *clusterpb.LeaderHeartbeat) int {
			return cmp.Compare(a.GetProgress(), b.GetProgress())
		})
		delete(*c, oldest.GetHistory())
	}
	(*c)[commit.GetHistory()] = commit
	return true
}

func (w *witness) hear(commit *clusterpb.LeaderHeartbeat) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heard.add(commit)
}

// greet takes the first heartbeat of a term or link. Clock is the shard's, as this process reckons it.
func (w *witness) greet(leader *link.Conn, beat *clusterpb.LeaderHeartbeat, clock int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.leader, w.greeted = leader, beat
	for _, commit := range w.heard {
		w.tell(commit, clock)
	}
	for _, commit := range w.shown {
		w.tellShown(commit)
	}
	w.heard.add(beat)
}

func (w *witness) tell(commit *clusterpb.LeaderHeartbeat, clock int64) {
	w.leader.Send(&clusterpb.ToStore{TimeUs: clock, Kind: &clusterpb.ToStore_LastLeaderHeartbeat{LastLeaderHeartbeat: commit}})
}

// foreign leaves out another store's commits, or a client could carry tickets between two that share keys.
func (w *witness) foreign(commit *clusterpb.LeaderHeartbeat) bool {
	return commit.GetStore() == w.greeted.GetStore() && commit.GetHistory() != w.greeted.GetHistory()
}

func (w *witness) tellShown(commit *clusterpb.LeaderHeartbeat) {
	if w.foreign(commit) {
		w.tell(commit, 0)
		w.leader.Hurry()
	} else if store := w.greeted.GetStore(); store != 0 && store != commit.GetStore() {
		w.tell(&clusterpb.LeaderHeartbeat{Store: commit.GetStore()}, 0) // That starts no era, but shows that a founding was not the first.
	}
}

// furthest returns the last commit heard of in the leader's history, or nil.
func (w *witness) furthest() *clusterpb.LeaderHeartbeat {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.heard[w.greeted.GetHistory()]
}

// Furthest returns the last commit that a shard's leader has told of, or nil.
func (s *Set) Furthest(shard int) *clusterpb.LeaderHeartbeat {
	return s.shards[shard].witness.furthest()
}

// History names the history that a shard's leader is in, or is 0 if no leader has been heard.
func (s *Set) History(shard int) uint64 {
	w := &s.shards[shard].witness
	w.mu.Lock()
	defer w.mu.Unlock()
	return HistoryOf(w.greeted)
}

// HistoryOf names a heartbeat's history. A leader of an older build names none, and any of its terms may follow
// a comparison of logs, so each counts as one. A log that names a term has that term's fence, so no later term has the same number.
func HistoryOf(beat *clusterpb.LeaderHeartbeat) uint64 {
	return cmp.Or(beat.GetHistory(), beat.GetTerm())
}

// Testify takes what another process's Furthest returned, and holds this and every later leader to it.
// It reports whether that is of another history. Any later Call is then answered only by a log that has it, or in a new era.
func (s *Set) Testify(shard int, commit *clusterpb.LeaderHeartbeat) (foreign bool) {
	w := &s.shards[shard].witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if commit.GetHistory() != 0 && w.shown.add(commit) {
		w.tellShown(commit)
	}
	return w.foreign(commit)
}
