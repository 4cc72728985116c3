package seeded

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Each worker of a LargeFleet has 133 rooms, whose sizes go round this list, and so 2,000 people. They make it half busy.
const roomsEach, loadEach = 133, 0.45 / 2000

var roomSizes = []uint32{2, 2, 3, 4, 5, 8, 16, 80}

// LargeFleet is a fleet in three zones, with every room in one shard. A World runs each person's client, and cannot
// have millions. Here the leader, its table, its observer and one gateway's directory are the production code. Workers
// and gateways are models of what they say to the store, and people are head counts who make no changes.
type LargeFleet struct {
	*World
	table    *roomlog.Table
	term     *lead.Term
	observer *health.Observer
	// inbox waits for the next round, which is due at nextRound if nothing comes.
	inbox                    []func()
	nextRound, nextHeartbeat time.Duration

	workers  []*modelWorker
	byID     map[uint64]*modelWorker
	gateways []*modelGateway
	// directory stands for every gateway's, as all are sent the same.
	directory *directory.Shard
	listed    map[uint64]bool
	sizes     map[string]uint32

	Tally
}

// Tally is what a leader has done since it was last reset.
type Tally struct {
	// Messages and Bytes count both directions, by kind.
	Messages, Bytes map[string]int
	Claims, Failed  int
	// Busy and Longest are real time: in all, and in the longest piece.
	Busy, Longest time.Duration
}

// Reset starts a new Tally.
func (f *LargeFleet) Reset() {
	f.Tally = Tally{Messages: map[string]int{}, Bytes: map[string]int{}}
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

// NewLargeFleet returns a fleet with no rooms, and the brief's 35 gateways for each 100 workers.
func NewLargeFleet(seed uint64, workers int) *LargeFleet {
	f := &LargeFleet{
		World: emptyWorld(seed), table: roomlog.NewTable(), directory: directory.New(),
		byID: map[uint64]*modelWorker{}, listed: map[uint64]bool{}, sizes: map[string]uint32{},
	}
	f.Reset()
	f.observer = health.NewObserver(f.clock())
	for number := range workers {
		f.addModelWorker(number)
	}
	for number := range workers * 35 / 100 {
		f.addModelGateway(number)
	}
	f.commit(fence(f.table, 1, f.micros(), 0))
	upgrade := roomlog.NewPendingBatch(f.table)
	upgrade.Begin(f.micros())
	upgrade.Header.Upgrade()
	f.commit(upgrade.Batch())
	f.elect(0)
	f.every(5*ms, nil, f.round)
	f.every(health.ProbeEvery/2, nil, f.chooseObservers)
	f.probe()
	f.Run(3 * time.Second)
	return f
}

func (f *LargeFleet) micros() int64 { return f.clock().UnixMicro() }

func (f *LargeFleet) commit(batch []byte) {
	err := f.table.Apply(batch)
	f.Require(err == nil, "P1", "a committed batch does not apply: %v", err)
}

func (f *LargeFleet) elect(outage time.Duration) {
	f.work(func() {
		f.commit(fence(f.table, 1, f.micros(), 0))
		f.term = lead.New(f.clock(), f.table, lead.Config{Outage: outage, Retention: time.Hour})
	})
	for _, w := range f.workers {
		f.after(f.upTo(20*ms), &w.process, w.sync)
	}
	cursor := f.directory.Sync()
	for _, g := range f.gateways {
		f.after(f.upTo(20*ms), &g.process, func() { g.greet(cursor) })
	}
}

// round commits at once. The followers vote as the leader does.
func (f *LargeFleet) round() {
	heartbeat := f.Now >= f.nextHeartbeat
	if f.term == nil || len(f.inbox) == 0 && f.Now < f.nextRound && !heartbeat {
		return
	}
	f.work(func() {
		f.term.Begin(f.clock(), f.micros())
		for _, handle := range f.inbox {
			handle()
		}
		f.inbox = nil
		view := f.observer.Tick(f.clock())
		f.term.Placer.Health.Testify(f.clock(), "follower", health.Lost(view))
		if batch := f.term.Seal(view, 2, heartbeat); batch != nil {
			f.term.Acknowledge()
			f.commit(batch)
			report := f.term.Conclude(f.micros())
			f.Claims, f.Failed = f.Claims+len(report.Claims), f.Failed+len(report.Verdicts)
			f.term.Bulk.SendNext()
		}
		f.nextRound = f.Now + f.term.Rest()
		if heartbeat {
			f.nextHeartbeat = f.Now + 100*ms
			f.term.TellStandings()
		}
	})
}

func (f *LargeFleet) probe() {
	var probes health.Probes
	f.work(func() { probes = f.observer.Probe(f.clock()) })
	f.Messages["probe"] += len(probes.UDP) + len(probes.Ping)
	for _, target := range probes.UDP {
		if !f.byID[target.Worker].dead {
			f.observer.Answered(target.Worker, f.clock())
		}
	}
	if probes.Alarm {
		f.nextRound = f.Now
	}
	f.after(probes.Rest, nil, f.probe)
}

func (f *LargeFleet) chooseObservers() {
	f.work(func() {
		for id, observers := range f.observer.Watches(f.clock()) {
			f.byID[id].observers = observers
			f.Messages["watch"]++
		}
	})
}

// Open has every room begin, within 5 s.
func (f *LargeFleet) Open() {
	for number := range len(f.workers) * roomsEach {
		locate := &clusterpb.Locate{Room: fmt.Sprintf("room-%06d", number), Create: true}
		f.sizes[locate.Room] = roomSizes[number%len(roomSizes)]
		pick(f.World, f.gateways...).tell(&clusterpb.ToStore{Call: 1, Kind: &clusterpb.ToStore_Locate{Locate: locate}})
		f.Run(5 * time.Second / time.Duration(len(f.workers)*roomsEach))
	}
	f.Run(5 * time.Second)
	f.Require(f.table.Len() == len(f.sizes), "P6", "only %d of %d rooms were made", f.table.Len(), len(f.sizes))
}

// ChangeLeader ends the term, and starts the next after an election.
func (f *LargeFleet) ChangeLeader() {
	const election = 300 * ms
	f.term, f.inbox = nil, nil
	f.after(election, nil, func() { f.elect(election) })
}

// LoseZone silences a third of the workers and gateways.
func (f *LargeFleet) LoseZone() {
	var lost []*modelWorker
	for i := 0; i < len(f.workers); i += 3 {
		f.workers[i].fallSilent()
		lost = append(lost, f.workers[i])
	}
	for i, g := range f.gateways {
		g.dead = i%3 == 0
		f.after(250*ms+f.upTo(150*ms), &g.process, func() { g.lose(lost) })
	}
}

// Orphans counts the rooms that no live worker runs, or that gateways would look for elsewhere.
func (f *LargeFleet) Orphans() int {
	orphans := len(f.sizes)
	for _, w := range f.workers {
		for name, held := range w.rooms {
			if !w.dead && f.directory.Owner(name) == (directory.Owner{Epoch: held.Epoch, Worker: w.id()}) {
				orphans--
			}
		}
	}
	return orphans
}

// modelLink is a model's link to the leader, and the leader's end of it.
type modelLink struct {
	process
	f       *LargeFleet
	hello   *clusterpb.Hello
	receive func(*clusterpb.FromStore)
	// encoded is the kind of message that the leader encodes by hand for this role.
	encoded string
	// The leader of term knows it as peer.
	term *lead.Term
	peer *lead.Peer
}

func (*modelLink) Done() <-chan struct{}                         { return nil }
func (*modelLink) Backlog() int                                  { return 0 }
func (l *modelLink) SendWithin(m proto.Message, _ time.Duration) { l.Send(m) }

func (l *modelLink) Send(m proto.Message) {
	l.f.count(m, l.encoded)
	l.f.after(ms, &l.process, func() { l.receive(m.(*clusterpb.FromStore)) })
}

func (l *modelLink) greet(sync *clusterpb.ToStore) {
	f := l.f
	l.term, l.peer = f.term, &lead.Peer{Link: l, Hello: l.hello}
	if cursor := sync.GetSync().GetDirectory(); cursor != nil {
		f.Bytes["directory"] += proto.Size(cursor)
	} else {
		f.count(sync, "")
	}
	f.work(func() { f.term.Subscribe(l.peer, sync, f.clock(), f.micros()) })
}

func (l *modelLink) tell(m *clusterpb.ToStore) {
	if f := l.f; f.term == l.term {
		f.count(m, "heartbeat")
		f.inbox = append(f.inbox, func() { f.term.Handle(l.peer, m) })
	}
}

func sortedValues[V any](m map[string]V) (values []V) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

func addressOf(number int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1+number))
}
