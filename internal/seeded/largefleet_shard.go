package seeded

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// LargeShard is the leader of one of a LargeFleet's shards.
type LargeShard struct {
	f        *LargeFleet
	position int
	table    *roomlog.Table
	term     *lead.Term
	observer *health.Observer
	// inbox waits for the next round, which is due at nextRound if nothing comes.
	inbox                    []func()
	nextRound, nextHeartbeat time.Duration

	workers  []*workerLink
	gateways []*gatewayLink
	// directory stands for every gateway's, as all are sent the same.
	directory *directory.Shard
	listed    map[uint64]bool

	Tally
}

// Tally is what a leader has done since it was last reset.
type Tally struct {
	// Messages and Bytes count both directions, by kind.
	Messages, Bytes map[string]int
	Claims, Failed  int
	// Guarded counts the rounds in which verdicts had to wait for the gateways.
	Guarded int
	// Busy and Longest are real time: in all, and in the longest piece.
	Busy, Longest time.Duration
}

// count files a message under its kind, or under another name if it has none or is encoded already.
func (t *Tally) count(m proto.Message, otherwise string) {
	fields := m.ProtoReflect()
	if kind := fields.WhichOneof(fields.Descriptor().Oneofs().ByName("kind")); kind != nil {
		otherwise = string(kind.Name())
	}
	t.Messages[otherwise]++
	t.Bytes[otherwise] += proto.Size(m)
}

func (t *Tally) work(do func()) {
	began := time.Now()
	do()
	t.Busy, t.Longest = t.Busy+time.Since(began), max(t.Longest, time.Since(began))
}

func newLargeShard(f *LargeFleet, position int) *LargeShard {
	return &LargeShard{
		f: f, position: position, table: roomlog.NewTable(), observer: health.NewObserver(f.clock()),
		directory: directory.New(), listed: map[uint64]bool{},
	}
}

func (s *LargeShard) start() {
	f := s.f
	s.commit(fence(s.table, 1, f.micros(), 0))
	founding := roomlog.NewPendingBatch(s.table)
	founding.Begin(f.micros())
	founding.Header.Upgrade()
	founding.Header.Shard, founding.Header.Shards = uint32(s.position), uint32(len(f.Shards))
	s.commit(founding.Batch())
	s.elect(0)
	f.every(5*ms, nil, s.round)
	f.every(health.ProbeEvery/2, nil, s.chooseObservers)
	s.probe()
}

func (s *LargeShard) commit(batch []byte) {
	err := s.table.Apply(batch)
	s.f.Require(err == nil, "P1", "a committed batch does not apply: %v", err)
}

func (s *LargeShard) elect(outage time.Duration) {
	f := s.f
	s.work(func() {
		s.commit(fence(s.table, 1, f.micros(), 0))
		s.term = lead.New(f.clock(), s.table, lead.Config{Outage: outage, Retention: time.Hour})
	})
	for _, w := range s.workers {
		f.after(f.upTo(20*ms), w.process, w.sync)
	}
	cursor := s.directory.Sync()
	for _, g := range s.gateways {
		f.after(f.upTo(20*ms), g.process, func() { g.greet(cursor) })
	}
}

// ChangeLeader ends the term, and starts the next after an election.
func (s *LargeShard) ChangeLeader() {
	const election = 300 * ms
	s.term, s.inbox = nil, nil
	s.f.after(election, nil, func() { s.elect(election) })
}

// round commits at once. The followers vote as the leader does.
func (s *LargeShard) round() {
	f := s.f
	heartbeat := f.Now >= s.nextHeartbeat
	if s.term == nil || len(s.inbox) == 0 && f.Now < s.nextRound && !heartbeat {
		return
	}
	s.work(func() {
		s.term.Begin(f.clock(), f.micros())
		for _, handle := range s.inbox {
			handle()
		}
		s.inbox = nil
		view := s.observer.Tick(f.clock())
		s.term.Placer.Health.Testify(f.clock(), "follower", health.Lost(view))
		if batch := s.term.Seal(view, 2, heartbeat); batch != nil {
			s.term.Acknowledge()
			s.commit(batch)
			report := s.term.Conclude(f.micros())
			s.Claims, s.Failed = s.Claims+len(report.Claims), s.Failed+len(report.Verdicts)
			s.term.Bulk.SendNext()
		}
		if s.term.Placer.Health.Guarded() {
			s.Guarded++
		}
		s.nextRound = f.Now + s.term.Rest()
		if heartbeat {
			s.nextHeartbeat = f.Now + 100*ms
			s.term.TellStandings()
		}
	})
}

func (s *LargeShard) probe() {
	f := s.f
	var probes health.Probes
	s.work(func() { probes = s.observer.Probe(f.clock()) })
	s.Messages["probe"] += len(probes.UDP) + len(probes.Ping)
	for _, target := range probes.UDP {
		if w := f.byID[target.Worker]; !w.dead && !w.paused {
			s.observer.Answered(target.Worker, f.clock())
		}
	}
	if probes.Alarm {
		s.nextRound = f.Now
	}
	f.after(probes.Rest, nil, s.probe)
}

func (s *LargeShard) chooseObservers() {
	s.work(func() {
		for id, observers := range s.observer.Watches(s.f.clock()) {
			s.f.byID[id].observers = observers
			s.Messages["watch"]++
		}
	})
}

// follow takes what one of the gateways is sent.
func (s *LargeShard) follow(sent *clusterpb.FromStore) {
	m := decoded(sent)
	if m.GetDirectory() == nil {
		return
	}
	update := s.directory.Apply(m.GetDirectory())
	s.f.Require(!update.Gap, "P6", "the directory misses the changes before revision %d", m.GetDirectory().After)
	for _, id := range update.Unlisted {
		delete(s.listed, id)
	}
	for _, w := range update.Listed {
		s.listed[w.Id] = true
	}
}

// RoomsAway counts the shard's rooms on the workers of other cells.
func (s *LargeShard) RoomsAway() (away int) {
	for _, w := range s.workers {
		if !w.dead && w.cell.Home(len(s.f.Shards)) != s.position {
			away += len(w.rooms)
		}
	}
	return away
}

// modelLink is a model's link to the leader, and the leader's end of it.
type modelLink struct {
	*process
	s       *LargeShard
	hello   *clusterpb.Hello
	receive func(*clusterpb.FromStore)
	// tap is given all that is sent, and may be nil.
	tap func(*clusterpb.FromStore)
	// encoded is the kind of message that the leader encodes by hand for this role.
	encoded string
	// The leader of term knows it as peer.
	term *lead.Term
	peer *lead.Peer
}

func (s *LargeShard) link(from *process, hello *clusterpb.Hello, encoded string, receive func(*clusterpb.FromStore)) modelLink {
	hello = proto.CloneOf(hello)
	hello.Shard, hello.Shards = uint32(s.position), uint32(len(s.f.Shards))
	return modelLink{process: from, s: s, hello: hello, encoded: encoded, receive: receive}
}

func (*modelLink) Done() <-chan struct{}                         { return nil }
func (*modelLink) Backlog() int                                  { return 0 }
func (l *modelLink) SendWithin(m proto.Message, _ time.Duration) { l.Send(m) }

func (l *modelLink) Send(m proto.Message) {
	l.s.count(m, l.encoded)
	l.s.f.after(ms, l.process, func() { l.receive(m.(*clusterpb.FromStore)) })
	if l.tap != nil {
		l.s.f.after(ms, nil, func() { l.tap(m.(*clusterpb.FromStore)) })
	}
}

func (l *modelLink) greet(sync *clusterpb.ToStore) {
	s := l.s
	l.term, l.peer = s.term, &lead.Peer{Link: l, Hello: l.hello}
	if cursor := sync.GetSync().GetDirectory(); cursor != nil {
		s.Bytes["directory"] += proto.Size(cursor)
	} else {
		s.count(sync, "")
	}
	s.work(func() { s.term.Subscribe(l.peer, sync, s.f.clock(), s.f.micros()) })
}

func (l *modelLink) tell(m *clusterpb.ToStore) {
	if s := l.s; s.term == l.term {
		s.count(m, "heartbeat")
		s.inbox = append(s.inbox, func() { s.term.Handle(l.peer, m) })
	}
}
