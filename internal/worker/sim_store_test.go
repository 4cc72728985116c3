package worker

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// simStore is a shard: the production leader over a model of etcd, which is a
// list of batches. A batch in flight when its leader falls may commit or not.
type simStore struct {
	process
	w        *world
	table    *roomlog.Table
	batches  []simBatch
	observer *placement.Observer
	clients  []*simShards

	// term is nil while there is no leader, as there has been none since fell.
	term                *lead.Term
	number              uint64
	fell                time.Duration
	inbox               []func()
	inFlight            []byte
	nextLeaderHeartbeat time.Duration
}

type simBatch struct {
	time int64
	data []byte
}

func newStore(w *world) *simStore {
	s := &simStore{w: w, table: roomlog.NewTable(), observer: placement.NewObserver(w.clock())}
	s.commit(roomlog.Fence(s.table, 1, s.micros()))
	w.every(placement.RestEvery, nil, func() { s.view() })
	return s
}

func (s *simStore) micros() int64 { return s.w.clock().UnixMicro() }

func (s *simStore) view() []placement.Observation {
	s.observer.Expect(s.w.clock(), s.table.Owners())
	return s.observer.Tick(s.w.clock())
}

func (s *simStore) commit(batch []byte) {
	err := s.table.Apply(batch)
	s.w.require(err == nil, "P1", "a committed batch does not apply: %v", err)
	s.batches = append(s.batches, simBatch{s.table.Header().Time, batch})
	for _, r := range s.w.rooms {
		r.follow(s.table.Room(r.name))
	}
}

// elect starts a term on a node that has only the batches since the last trim.
func (s *simStore) elect() {
	s.table = roomlog.NewTable()
	for _, batch := range s.batches {
		err := s.table.Apply(batch.data)
		s.w.require(err == nil, "P1", "a stored batch does not apply: %v", err)
	}
	for _, r := range s.w.rooms {
		r.compare(s.table.Room(r.name))
	}
	s.commit(roomlog.Fence(s.table, 1, s.micros()))
	s.number++
	s.term = lead.New(s.w.clock(), s.table, lead.Config{Quorum: 1, Outage: s.w.now - s.fell, Retention: 5 * time.Second})
	s.w.tell("the store has a leader")
	s.w.upset(0)
	for _, c := range s.clients {
		c.dial()
	}
	s.round(s.term)
}

// depose ends the term. The next begins after an outage.
func (s *simStore) depose(outage time.Duration) {
	if s.term == nil {
		return
	}
	s.w.tell("the store loses its leader for %v", outage)
	s.w.upset(0)
	s.term, s.inbox, s.fell = nil, nil, s.w.now
	for _, c := range s.clients {
		c.served.Close()
	}
	if batch := s.inFlight; batch != nil && s.w.chance(0.5) {
		s.w.seen["commits that nobody heard of"]++
		s.w.after(s.w.upTo(outage-1), nil, func() { s.commit(batch) })
	}
	s.inFlight = nil
	s.w.after(outage, nil, s.elect)
}

func (s *simStore) round(term *lead.Term) {
	if s.term != term {
		return
	}
	w, again := s.w, func() { s.round(term) }
	term.Begin(w.clock(), s.micros())
	for _, handle := range s.inbox {
		handle()
	}
	s.inbox = nil
	batch, wanted := term.Seal(s.view())
	leaderHeartbeat := w.now >= s.nextLeaderHeartbeat
	if !wanted && !leaderHeartbeat {
		w.after(placement.TickEvery, nil, again)
		return
	}
	s.inFlight = batch
	w.after(ms+w.upTo(6*ms), nil, func() {
		if s.term != term {
			return
		}
		s.inFlight = nil
		if s.commit(batch); s.term == term { // A trap may have ended it.
			s.finish(leaderHeartbeat)
			w.after(2*ms, nil, again)
		}
	})
}

func (s *simStore) finish(leaderHeartbeat bool) {
	s.term.Acknowledge()
	s.term.Conclude(s.micros())
	s.sendBulk(s.term)
	s.batches = slices.DeleteFunc(s.batches, func(b simBatch) bool { return b.time < s.term.Horizon() })
	if !leaderHeartbeat {
		return
	}
	s.nextLeaderHeartbeat = s.w.now + 100*ms
	for _, c := range s.clients {
		c.served.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: s.number, TimeUs: s.micros()}}})
	}
}

// sendBulk sends the large answers late, so that later commits overtake them.
func (s *simStore) sendBulk(term *lead.Term) {
	s.w.after(10*ms, nil, func() {
		if s.term == term {
			term.Bulk.SendNext()
		}
	})
}

// roomyLink is a link whose network takes everything at once.
type roomyLink struct{ *simConn }

func (roomyLink) Backlog() int { return 0 }

// simShards stands in for shards.Set.
type simShards struct {
	store     *simStore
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
}

func (s *simStore) connect(c *simShards) *simShards {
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
	near, far := s.w.link(c.in, &s.process, ms)
	term, peer := s.term, &lead.Peer{Link: roomyLink{far}, Hello: c.hello}
	c.served, s.nextLeaderHeartbeat = far, 0
	listen(far, func(m *clusterpb.ToStore) { s.inbox = append(s.inbox, func() { term.Handle(peer, m) }) })
	listen(near, func(m *clusterpb.FromStore) {
		switch {
		case m.GetLeaderHeartbeat() != nil:
			c.clock.Observe(m.GetLeaderHeartbeat().TimeUs, s.w.now)
			if c.heardLeader = s.w.now; c.leader != near {
				c.leader = near
				c.onLeader(0)
			}
		case c.leader == near:
			c.onMessage(0, m)
		}
	})
}

func (c *simShards) Time(int) time.Duration           { return c.clock.At(c.store.w.now) }
func (c *simShards) For(string) int                   { return 0 }
func (c *simShards) Send(_ int, m *clusterpb.ToStore) { c.leader.Send(m) }
func (c *simShards) Available(int) bool {
	return c.leader != nil && c.store.w.now-c.heardLeader < 750*ms
}
