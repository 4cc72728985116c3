package seeded

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Store is a shard: the production leader over a model of etcd, which is a
// list of batches. When a leader falls, the first few of its batches in flight may yet commit.
type Store struct {
	process
	w        *World
	table    *roomlog.Table
	batches  []simBatch
	observer *health.Observer
	clients  []*simShards
	venues   []*venue
	// wronged is a worker that is suspected however well it is heard, or 0.
	wronged uint64
	// overdue is one that has left its probes unanswered for long enough to be failed early, or 0.
	overdue uint64

	// lastFull is when it last refused to make a room, or may have in a round that it never concluded.
	lastFull time.Duration

	// slowness is the most that a commit takes beyond the usual.
	slowness time.Duration
	// lineage rises when the nodes have compared logs. Nothing is lost by that here, but no worker can know it.
	// It is 0 under a leader of an older build.
	lineage uint64
	// fenced is the history of the last term.
	fenced uint64
	// kept is the progress of the last batch from before that history.
	kept uint64
	// skipsRoll stops leaders taking rooms back from their owners, which plays owners that answer too late.
	skipsRoll bool
	// restore puts old batches in place before the next term, which then begins a new era.
	restore func()

	// term is nil while there is no leader, as there has been none since fell.
	term   *lead.Term
	number uint64
	fell   time.Duration
	inbox  []func()
	// trusting stops the wrong suspicions that come by themselves.
	trusting bool
	// pipeline has the batches that commit in order. The last is inFlight, and is due at lastDue.
	inFlight            []byte
	pipeline            [][]byte
	lastDue             time.Duration
	nextLeaderHeartbeat time.Duration
}

type simBatch struct {
	time int64
	data []byte
}

func newStore(w *World) *Store {
	s := &Store{w: w, table: roomlog.NewTable(), observer: health.NewObserver(w.clock()), lineage: 1, fenced: 1}
	s.commit(fence(s.table, 1, s.micros(), 0))
	w.every(health.RestEvery, nil, func() { s.view() })
	w.every(1700*ms, nil, func() {
		if s.trusting {
			return
		}
		s.wronged = 1 + uint64(w.Now/time.Second)%uint64(len(w.Workers))
		w.after(20*ms, nil, func() { s.wronged = 0 })
	})
	return s
}

func (s *Store) micros() int64 { return s.w.clock().UnixMicro() }

// progress stands for a revision, which also goes back with the disks.
func (s *Store) progress() uint64 { return uint64(s.table.Header().Time) }

// progressInEra is what a leader tells others.
func (s *Store) progressInEra() uint64 { return uint64(s.table.Header().Era)<<32 + s.progress() }

func (s *Store) view() []health.Observation {
	s.observer.Expect(s.w.clock(), s.table.Owners())
	view := s.observer.Tick(s.w.clock())
	for i, o := range view {
		// This stands for other workers' reports, which are sometimes wrong.
		view[i].Suspected = o.Silence > 3*health.SuspectAfter || o.ID == s.wronged || o.ID == s.overdue
		view[i].Overdue = o.ID == s.overdue
	}
	return view
}

func (s *Store) commit(batch []byte) {
	err := s.table.Apply(batch)
	s.w.Require(err == nil, "P1", "a committed batch does not apply: %v", err)
	s.batches = append(s.batches, simBatch{s.table.Header().Time, batch})
	for _, r := range s.w.Rooms {
		r.follow(s.table.Room(r.name))
	}
	for _, v := range s.venues {
		v.follow()
	}
}

// load reads the batches since the last trim, which are all that a node has.
func (s *Store) load() {
	s.table = roomlog.NewTable()
	for _, batch := range s.batches {
		err := s.table.Apply(batch.data)
		s.w.Require(err == nil, "P1", "a stored batch does not apply: %v", err)
	}
}

// elect starts a term.
func (s *Store) elect() {
	era := s.table.Header().Era
	if restore := s.restore; restore != nil {
		s.restore, era = nil, max(era, epochs.GenerationAt(s.w.clock()))+1 // Real nodes wait for the next second.
		restore()
	}
	s.load()
	for _, r := range s.w.Rooms {
		r.compare(s.table.Room(r.name))
	}
	if s.lineage == s.fenced {
		s.commit(fence(s.table, era, s.micros(), 0))
	} else {
		s.kept = s.progress()
		s.commit(fence(s.table, era, s.micros(), s.lineage))
	}
	s.fenced = s.lineage
	s.number++
	cfg := lead.Config{Outage: s.w.Now - s.fell, Retention: 5 * time.Second, Lineage: s.lineage, KeptOf: func(uint64) uint64 { return s.kept }, Progress: s.progressInEra}
	cfg.RollCall = !s.skipsRoll && s.table.Header().RollCallOwed
	s.term = lead.New(s.w.clock(), s.table, cfg)
	s.w.tell("the store has a leader")
	s.w.upset(0)
	for _, c := range s.clients {
		c.dial()
	}
	s.round(s.term)
}

// Depose ends the term. The next begins after an outage.
func (s *Store) Depose(outage time.Duration) {
	if s.term == nil {
		return
	}
	s.w.tell("the store loses its leader for %v", outage)
	s.w.upset(0)
	s.term, s.inbox, s.fell, s.lastFull = nil, nil, s.w.Now, s.w.Now
	for _, c := range s.clients {
		c.served.Close()
	}
	var late [][]byte
	for len(late) < len(s.pipeline) && s.w.chance(0.5) {
		s.w.Seen["commits that nobody heard of"]++
		late = s.pipeline[:len(late)+1]
	}
	s.w.after(s.w.upTo(outage-1), nil, func() {
		for _, batch := range late {
			s.commit(batch)
		}
	})
	s.pipeline, s.inFlight = nil, nil
	s.w.after(outage, nil, s.elect)
}

// round starts rounds, up to three in flight, for as long as a term lasts.
func (s *Store) round(term *lead.Term) {
	if s.term != term {
		return
	}
	w, rest := s.w, 2*ms+s.w.upTo(4*ms)
	defer func() { w.after(rest, nil, func() { s.round(term) }) }()
	if n := len(s.pipeline); n == 3 || n > 0 && term.AwaitsEmptyPipeline() {
		return
	}
	term.Begin(w.clock(), s.micros())
	for _, handle := range s.inbox {
		handle()
	}
	s.inbox = nil
	leaderHeartbeat := w.Now >= s.nextLeaderHeartbeat
	if leaderHeartbeat {
		s.nextLeaderHeartbeat = w.Now + 100*ms
	}
	batch := term.Seal(s.view(), 1, leaderHeartbeat)
	if batch == nil {
		rest = placement.TickEvery
		return
	}
	s.pipeline, s.inFlight = append(s.pipeline, batch), batch
	if len(s.pipeline) > 1 {
		w.Seen["commits behind another in flight"]++
	}
	s.lastDue = max(s.lastDue+1, w.Now+ms+w.upTo(6*ms+s.slowness))
	w.after(s.lastDue-w.Now, nil, func() {
		if s.term != term {
			return
		}
		s.pipeline = s.pipeline[1:]
		if len(s.pipeline) == 0 {
			s.inFlight = nil
		}
		s.commit(batch)
		if s.term == term { // A trap may have ended it.
			s.finish(leaderHeartbeat)
		}
	})
}

func (s *Store) finish(leaderHeartbeat bool) {
	s.term.Acknowledge()
	report := s.term.Conclude(s.micros())
	if report.RoomsFull > 0 {
		s.lastFull = s.w.Now
	}
	s.w.Seen["standbys sent"] += report.StandbysSent
	s.w.Seen["standbys used"] += report.StandbysUsed
	s.sendBulk(s.term)
	s.batches = slices.DeleteFunc(s.batches, func(b simBatch) bool { return b.time < s.term.Horizon() })
	if !leaderHeartbeat {
		return
	}
	for _, c := range s.clients {
		header := s.table.Header()
		beat := &clusterpb.LeaderHeartbeat{
			Term: s.number, Progress: s.progressInEra(), Era: header.Era, Generation: header.Generation(),
			Lineage: s.lineage, TimeUs: s.micros(), ClusterVersion: header.Version(),
		}
		c.served.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: beat}})
	}
}

// sendBulk sends the large answers late, so that later commits overtake them.
func (s *Store) sendBulk(term *lead.Term) {
	s.w.after(10*ms, nil, func() {
		if s.term == term {
			term.Bulk.SendNext()
		}
	})
}

// simShards stands in for shards.Set.
type simShards struct {
	store     *Store
	in        *process
	hello     *clusterpb.Hello
	onLeader  func(int)
	onMessage func(int, *clusterpb.FromStore)

	isolated bool
	// served is the store's end of the newest link, and leader this end of the
	// last one that brought a LeaderHeartbeat.
	served, leader *simConn
	heardLeader    time.Duration
	clock          shards.Clock
	lastBeat       *clusterpb.LeaderHeartbeat
	testimony      shards.Testimony
}

func (s *Store) connect(c *simShards) *simShards {
	c.store, s.clients = s, append(s.clients, c)
	c.dial()
	return c
}

// dial replaces the link, and loses what was on it.
func (c *simShards) dial() {
	s := c.store
	c.served.Close()
	if s.term == nil || c.isolated || c.in.dead {
		return
	}
	near, far := s.w.linkServers(c.in, &s.process, ms)
	term, peer := s.term, &lead.Peer{Link: far, Hello: c.hello}
	c.served, s.nextLeaderHeartbeat = far, 0
	listen(far, func(m *clusterpb.ToStore) {
		if m.GetSync() != nil && s.term == term {
			term.Greet(peer, c.testimony.Served())
			term.Subscribe(peer, m, s.w.clock(), s.micros())
		} else {
			s.inbox = append(s.inbox, func() { term.Handle(peer, m) })
		}
	})
	listen(near, func(m *clusterpb.FromStore) {
		switch {
		case m.GetLeaderHeartbeat() != nil:
			c.clock.Observe(m.GetLeaderHeartbeat().TimeUs, s.w.Now)
			c.lastBeat, c.heardLeader = m.GetLeaderHeartbeat(), s.w.Now
			if c.leader != near {
				c.leader = near
				c.testimony.Follow(m.GetLeaderHeartbeat())
				c.onLeader(0)
			} else {
				c.testimony.Hear(m)
			}
		case c.leader == near:
			c.testimony.Hear(m)
			c.onMessage(0, m)
		}
	})
}

func (c *simShards) LastHeartbeat(int) *clusterpb.LeaderHeartbeat { return c.lastBeat }

func (c *simShards) Lineage(int) uint64               { return c.lastBeat.GetLineage() }
func (c *simShards) Time(int) time.Duration           { return c.clock.At(c.store.w.Now) }
func (*simShards) Count() int                         { return 1 }
func (c *simShards) Version(int) uint32               { return max(c.lastBeat.GetClusterVersion(), version.Previous) }
func (c *simShards) Home() int                        { return 0 }
func (c *simShards) Linked(int) bool                  { return true }
func (c *simShards) Chain(string) []int               { return []int{0} }
func (c *simShards) Send(_ int, m *clusterpb.ToStore) { c.leader.Send(m) }
func (c *simShards) InDoubt(int) bool                 { return c.store.w.Now-c.heardLeader >= 450*ms }
func (c *simShards) Available(int) bool {
	return c.leader != nil && c.store.w.Now-c.heardLeader < 750*ms
}

// fence returns the first batch of a term. History is 0 unless the term begins one.
func fence(table *roomlog.Table, era uint32, timeUs int64, lineage uint64) []byte {
	if table.Header().Time == 0 {
		return roomlog.FirstFence(table, era, timeUs, lineage, shardlist.Place{}, version.Current)
	}
	return roomlog.FenceLineage(table, era, timeUs, lineage)
}
