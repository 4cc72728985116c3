package worker

import (
	"bytes"
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// simWorker is a production worker, and what Run would put around it.
type simWorker struct {
	process
	*worker
	w      *world
	self   *logpb.Worker
	shards *simShards
	actors []*simOwner
	// awake says which loops are polling, and ballast how full each is made to look.
	loops   []*plane.Loop
	awake   []bool
	ballast [2]int

	heart    heart
	lastBeat *clusterpb.Heartbeat
	// firewalled drops all that clients send.
	firewalled bool
	// hurt is when a fault on it last ended, or will.
	hurt time.Duration
	// dialled has its ends of links to other workers, and late how long the next holds up what it sends.
	dialled []*simConn
	late    time.Duration
	// left holds the transports that had moved on when it woke from a stall.
	left map[*simTransport]uint64
}

type simOwner struct {
	*owner
	// stepAt is the earliest step that is scheduled, or 0.
	stepAt time.Duration
	last   phase
}

// plainKeys only turns the bytes round, but binds the context as the real thing does.
type plainKeys struct{}

func reversed(b []byte) []byte {
	b = slices.Clone(b)
	slices.Reverse(b)
	return b
}

func (plainKeys) Seal(plain, context []byte) []byte { return slices.Concat(context, reversed(plain)) }

func (plainKeys) Open(sealed, context []byte) ([]byte, error) {
	if plain, ok := bytes.CutPrefix(sealed, context); ok {
		return reversed(plain), nil
	}
	return nil, fmt.Errorf("sealed for another context than %q", context)
}

func (w *world) addWorker() {
	number := len(w.workers) + 1
	self := &logpb.Worker{Id: uint64(number), Name: fmt.Sprint("w", number), SharesLinks: number%5 != 0}
	inner, err := newWorker(self.Name, plainKeys{})
	if err != nil {
		panic(err)
	}
	sw := &simWorker{worker: inner, w: w, self: self, heart: heart{worker: inner, capacity: 1000}, hurt: -time.Hour}
	born := w.now - w.upTo(time.Hour)
	sw.now = func() time.Duration { return w.now - born }
	sw.wall = w.clock
	sw.plane = plane.New(sw.now, simHandshaker{})
	sw.launch = func(o *owner) { sw.actors = append(sw.actors, &simOwner{owner: o}) }
	sw.admissionQueue = newAdmissionQueue(1)
	sw.dialWorker, sw.viaGateway = sw.dial, sw.askGateway
	sw.background = func(task func()) { w.after(w.upTo(4*ms), &sw.process, task) }
	if number%2 == 0 {
		sw.smallPrecopy = 0 // As for a room with heavy media.
	}
	sw.settle = sw.schedule
	for port := range uint16(2) {
		socket := &simSocket{of: sw, address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(number)}), 1+port)}
		w.sockets[socket.address] = socket
		sw.loops, sw.awake = append(sw.loops, sw.plane.AddLoop(socket, []string{socket.address.String()})), append(sw.awake, false)
	}
	hello := &clusterpb.Hello{Worker: self, Version: room.Version, Shards: 1}
	sw.shards = w.store.connect(&simShards{in: &sw.process, hello: hello, onLeader: sw.sync, onMessage: func(shard int, m *clusterpb.FromStore) {
		if m.GetStanding() != nil {
			sw.heart.fromStore(shard, m)
		} else {
			sw.fromStore(shard, m)
		}
	}})
	sw.store = sw.shards
	w.store.observer.Opened(w.clock(), hello)
	w.every(heartbeatInterval, &sw.process, sw.beatOnce)
	w.workers = append(w.workers, sw)
}

func (w *world) workerOf(who *logpb.Worker) *simWorker { return w.workers[who.GetId()-1] }

func (sw *simWorker) healthy() bool { return !sw.dead && !sw.paused && !sw.shards.isolated }

func (sw *simWorker) beatOnce() {
	w := sw.w
	beat, drained := sw.heart.next()
	if drained {
		w.tell("%s has drained", sw.name)
		sw.exit()
		return
	}
	beat.Participants, beat.Load = 0, 0
	sw.lastBeat = beat
	sw.expire()
	sw.admissionQueue.beat(0)
	if !sw.shards.isolated {
		w.store.observer.Heard(w.clock(), sw.self.Id, beat)
	}
}

func (sw *simWorker) exit() {
	sw.dead = true
	for _, c := range sw.conns {
		c.Close()
	}
	if !sw.shards.isolated {
		sw.w.store.observer.Closed(sw.w.clock(), sw.self.Id)
	}
}

// schedule plays the Go scheduler: whoever has mail or is due runs soon.
func (sw *simWorker) schedule() {
	w := sw.w
	for _, o := range sw.actors {
		at := w.now + max(o.due-o.clock(), 1)
		if len(o.inbox.Filled) > 0 {
			<-o.inbox.Filled
			at = w.now + 1 + w.upTo(pick(w, ms/10, ms/10, ms, 8*ms))
		}
		if o.stepAt == 0 || at < o.stepAt && o.stepAt > w.now {
			o.stepAt = at
			w.after(at-w.now, &sw.process, func() { sw.step(o, at) })
		}
	}
	for i, l := range sw.loops {
		if !sw.awake[i] && len(l.Woken()) > 0 {
			sw.awake[i] = true
			w.after(w.upTo(ms), &sw.process, func() { sw.pass(i) })
		}
	}
}

func (sw *simWorker) step(o *simOwner, at time.Duration) {
	if o.stepAt != at {
		return
	}
	if o.stepAt = 0; !o.step() {
		o.stepAt, sw.actors = -1, slice.Without(sw.actors, o)
		return
	}
	if o.last != o.phase {
		o.last = o.phase
		sw.w.entered(o.owner)
	}
}

func (sw *simWorker) pass(i int) {
	l := sw.loops[i]
	select {
	case <-l.Woken():
	default:
	}
	rest, idle := l.Pass()
	if sw.awake[i] = !idle; sw.awake[i] {
		sw.w.after(rest+sw.w.upTo(6*ms), &sw.process, func() { sw.pass(i) })
	}
}

// crowd makes one loop look full, so that rooms spread over both.
func (sw *simWorker) crowd(full int) {
	for i, l := range sw.loops {
		ballast := 0
		if i == full {
			ballast = 1 << 10
		}
		l.Reserve(ballast - sw.ballast[i])
		sw.ballast[i] = ballast
	}
}

// dial is handoffLink.dial and serveSuccessor over a simulated link.
func (sw *simWorker) dial(l *handoffLink) {
	w, old := sw.w, sw.w.workerOf(l.peer)
	w.seen["links between workers"]++
	near, far := w.link(&sw.process, &old.process, 2*ms)
	sw.dialled = append(sw.dialled, near)
	sw.holdUpIfLate(near)
	tap := &handoffTap{simConn: near, rooms: map[uint32]string{}}
	near.closed = l.lost
	listen(near, func(m *clusterpb.Handoff) {
		if l.receive(m); m.GetHandoffState() != nil {
			w.reach(handoffStateArrived, tap.rooms[m.Stream])
		} else if m.GetPrecopy() != nil {
			w.reach(precopyArrived, tap.rooms[m.Stream])
		}
	})
	w.after(0, &old.process, func() {
		served := old.acceptHandoffLink(far)
		far.closed = served.lost
		listen(far, func(request *clusterpb.HandoffRequest) {
			served.serve(0, request)
			listen(far, served.receive)
		})
	})
	w.after(0, &sw.process, func() { l.connected(tap) })
}

// askGateway stands for the gateway that passes evictions on. One that has lost the store is taken to have lost this worker too.
func (sw *simWorker) askGateway(m *clusterpb.Evictions) {
	w := sw.w
	g := w.gateways[int(w.now/ms)%len(w.gateways)]
	old := w.workerOf(m.Of)
	if g.shards.isolated || g.far != sw.far {
		return
	}
	near, far := w.link(&g.process, &old.process, ms)
	old.serve(far)
	sw.holdUpIfLate(near)
	w.after(5*ms, &g.process, func() { near.Send(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Evictions{Evictions: m}}) })
	w.after(3*time.Second, &g.process, near.Close)
}

// handoffTap notes the requests on a successor's end of a link.
type handoffTap struct {
	*simConn
	rooms map[uint32]string
}

func (c *handoffTap) Send(m proto.Message) {
	request, _ := m.(*clusterpb.HandoffRequest)
	later, _ := m.(*clusterpb.Handoff)
	if request = cmp.Or(request, later.GetRequest()); request == nil {
		c.simConn.Send(m)
		return
	}
	if slices.ContainsFunc(c.w.traps, func(t *trap) bool { return t.room == request.Room && t.step == ownerReplaced }) {
		c.stall(20 * ms) // That step is skipped if the request outruns the store's Revoke.
	}
	c.simConn.Send(m)
	c.rooms[later.GetStream()] = request.Room
	// The link is locked, and a trap may close it.
	c.w.after(0, nil, func() { c.w.reach(handoffStateAsked, request.Room) })
}

// serve is serveGateway over a simulated link.
func (sw *simWorker) serve(c *simConn) {
	g := &gateway{conn: c, sessions: map[uint64]*session{}}
	c.closed = g.drop
	listen(c, func(m *clusterpb.ToWorker) { sw.fromGateway(g, m) })
}

type simSocket struct {
	of      *simWorker
	address netip.AddrPort
	input   []udp.Datagram
	buffer  [udp.MaxDatagram]byte
}

func (s *simSocket) arrive(d udp.Datagram) {
	if !s.of.dead && !s.of.firewalled && len(s.input) < 512 {
		s.input = append(s.input, d)
	}
}

func (s *simSocket) Receive() []udp.Datagram {
	n := min(len(s.input), udp.Batch)
	batch := s.input[:n:n]
	s.input = s.input[n:]
	return batch
}

func (s *simSocket) Queue(to udp.Path, datagram []byte) {
	s.of.w.transports[to.Remote].wire(s, bytes.Clone(datagram))
}

func (s *simSocket) Buffer() []byte        { return s.buffer[:0] }
func (s *simSocket) Discard()              { s.input = nil }
func (s *simSocket) Flush()                {}
func (s *simSocket) TakeOverflows() uint32 { return 0 }
func (s *simSocket) TakeDropped() uint64   { return 0 }
