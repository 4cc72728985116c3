package seeded

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/internal/worker"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Worker is a production worker, and what Run would put around it.
type Worker struct {
	process
	*worker.Worker
	w      *World
	self   *logpb.Worker
	shards *simShards
	actors []*simOwner
	// awake says which loops are polling.
	loops []*plane.Loop
	awake []bool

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
	// stopDeadline is what it reports as the time left until it is killed, or 0.
	stopDeadline time.Duration
}

type simOwner struct {
	*owner.Owner
	// stepAt is the earliest step that is scheduled, or 0.
	stepAt time.Duration
	last   owner.Phase
}

// plainKeys only turns the bytes round, but binds the context as the real thing does.
type plainKeys struct{}

func reversed(b []byte) []byte {
	b = slices.Clone(b)
	slices.Reverse(b)
	return b
}

func (plainKeys) Seal(plain, context []byte) []byte {
	return slices.Concat(padded(context), reversed(plain))
}

// padded makes a proof of succession as long as a real one, which a page's check relies on.
func padded(context []byte) []byte {
	if bytes.HasPrefix(context, []byte("succession")) {
		return append(make([]byte, 32), context...)
	}
	return context
}

func (plainKeys) MACs(message []byte) [][sha256.Size]byte {
	return [][sha256.Size]byte{sha256.Sum256(message)}
}

func (plainKeys) Open(sealed, context []byte) ([]byte, error) {
	if plain, ok := bytes.CutPrefix(sealed, padded(context)); ok {
		return reversed(plain), nil
	}
	return nil, fmt.Errorf("sealed for another context than %q", context)
}

func (w *World) addWorker() {
	number := len(w.Workers) + 1
	self := &logpb.Worker{Id: uint64(number), Name: fmt.Sprint("w", number)}
	sw := &Worker{Worker: worker.New(self.Name, plainKeys{}, 1), w: w, self: self, hurt: -time.Hour}
	born := w.Now - w.upTo(time.Hour)
	sw.Now = func() time.Duration { return w.Now - born }
	sw.ID, sw.Fingerprint = self.Id, make([]byte, 32)
	sw.Wall = func() time.Time { return w.wall(&sw.process) }
	sw.Plane = plane.New(sw.Now, simHandshaker{}, plainKeys{})
	sw.Launch = func(o *owner.Owner) { sw.actors = append(sw.actors, &simOwner{Owner: o}) }
	sw.Handoffs.Dial, sw.Handoffs.ViaGateway, sw.Invite = sw.dial, sw.askGateway, sw.invite
	sw.Readings.Send = sw.sendReadings
	sw.Background = func(task func()) { w.after(w.upTo(4*ms), &sw.process, task) }
	if number%2 == 0 {
		sw.Handoffs.SmallPrecopy = 0 // As for a room with heavy media.
	}
	sw.settle = sw.schedule
	socket := &simSocket{of: sw, address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(number)}), 1)}
	w.sockets[socket.address] = socket
	sw.Plane.Serve([]string{socket.address.String()}, socket)
	for range 2 {
		sw.loops, sw.awake = append(sw.loops, sw.Plane.AddLoop(socket)), append(sw.awake, false)
	}
	hello := &clusterpb.Hello{Worker: self, MediaAddresses: sw.Plane.Addresses(), Version: room.Version, Shards: 1}
	sw.shards = w.Store.connect(&simShards{in: &sw.process, hello: hello, onLeader: sw.Sync, onMessage: sw.FromStore})
	sw.Store = sw.shards
	w.Store.observer.Opened(w.clock(), hello)
	w.every(worker.HeartbeatInterval, &sw.process, sw.beatOnce)
	w.Workers = append(w.Workers, sw)
}

func (w *World) workerOf(who *logpb.Worker) *Worker { return w.Workers[who.GetId()-1] }

func (sw *Worker) healthy() bool { return !sw.dead && !sw.paused && !sw.shards.isolated }

func (sw *Worker) beatOnce() {
	w := sw.w
	beat, drained := sw.NextHeartbeat()
	if drained {
		w.tell("%s has drained", sw.Name)
		sw.exit()
		return
	}
	beat.Capacity, beat.StopWithinMs = 1000, uint32(sw.stopDeadline.Milliseconds())
	beat.TimeUs, sw.lastBeat = sw.shards.Time(0).Microseconds(), beat
	sw.Expire()
	sw.ReadMeters()
	sw.AdmitJoins(0)
	if !sw.shards.isolated {
		w.Store.observer.Heard(w.clock(), sw.self.Id, beat)
	}
}

func (sw *Worker) exit() {
	sw.dead = true
	for _, c := range sw.conns {
		c.Close()
	}
	if !sw.shards.isolated {
		sw.w.Store.observer.Closed(sw.w.clock(), sw.self.Id)
	}
}

// schedule plays the Go scheduler: whoever has mail or is due runs soon.
func (sw *Worker) schedule() {
	w := sw.w
	for _, o := range sw.actors {
		at := w.Now + max(o.UntilDue(), 1)
		if len(o.Woken()) > 0 {
			<-o.Woken()
			at = w.Now + 1 + w.upTo(pick(w, ms/10, ms/10, ms, 8*ms))
		}
		if o.stepAt == 0 || at < o.stepAt && o.stepAt > w.Now {
			o.stepAt = at
			w.after(at-w.Now, &sw.process, func() { sw.step(o, at) })
		}
	}
	for i, l := range sw.loops {
		if !sw.awake[i] && len(l.Woken()) > 0 {
			sw.awake[i] = true
			w.after(w.upTo(ms), &sw.process, func() { sw.pass(i) })
		}
	}
}

func (sw *Worker) step(o *simOwner, at time.Duration) {
	if o.stepAt != at {
		return
	}
	o.stepAt = 0
	if !o.Step() {
		o.stepAt, sw.actors = -1, slice.Without(sw.actors, o)
		return
	}
	if o.last != o.Phase() {
		o.last = o.Phase()
		sw.w.entered(o.Owner)
	}
}

func (sw *Worker) pass(i int) {
	l := sw.loops[i]
	select {
	case <-l.Woken():
	default:
	}
	rest, idle := l.Pass()
	sw.awake[i] = !idle
	if sw.awake[i] {
		sw.w.after(rest+sw.w.upTo(6*ms), &sw.process, func() { sw.pass(i) })
	}
}

// crowd with 0 makes every partition look full, so that rooms spread over two, and with 1 ends that.
func (sw *Worker) crowd(full int) { sw.Plane.PartitionSize = 1 + full<<10 }

// dial is Link.Dial and Hub.Serve over a simulated link.
func (sw *Worker) dial(l *handoff.Link) {
	w, old := sw.w, sw.w.workerOf(l.Peer)
	w.Seen["links between workers"]++
	near, far := w.linkServers(&sw.process, &old.process, 2*ms)
	sw.dialled = append(sw.dialled, near)
	sw.holdUpIfLate(near)
	tap := &handoffTap{simConn: near, rooms: map[uint32]string{}}
	near.closed = l.Lost
	listen(near, func(m *clusterpb.Handoff) {
		l.Receive(m)
		if m.GetHandoffState() != nil {
			w.reach(handoffStateArrived, tap.rooms[m.Stream])
		} else if m.GetPrecopy() != nil {
			w.reach(precopyArrived, tap.rooms[m.Stream])
		}
	})
	w.after(0, &old.process, func() {
		served := old.Handoffs.Accept(far)
		far.closed = served.Lost
		listen(far, func(request *clusterpb.HandoffRequest) {
			served.Serve(0, request)
			listen(far, served.Receive)
		})
	})
	w.after(0, &sw.process, func() { l.Connected(tap) })
}

// sendReadings stands for the UDP between workers.
func (sw *Worker) sendReadings(to *logpb.Worker, datagram []byte) {
	if peer := sw.w.workerOf(to); !peer.dead && peer.far == sw.far && !sw.w.losesReadings {
		peer.Readings.Receive(datagram)
	}
}

// askGateway stands for the gateway that passes evictions on. One that has lost the store is taken to have lost this worker too.
func (sw *Worker) askGateway(m *clusterpb.Evictions) {
	w := sw.w
	g := w.Gateways[int(w.Now/ms)%len(w.Gateways)]
	old := w.workerOf(m.Of)
	if g.shards.isolated || g.far != sw.far {
		return
	}
	near, far := w.linkServers(&g.process, &old.process, ms)
	old.serve(far)
	sw.holdUpIfLate(near)
	w.after(5*ms, &g.process, func() { near.Send(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Evictions{Evictions: m}}) })
	w.after(3*time.Second, &g.process, near.Close)
}

// invite stands for the gateway that puts one room's question to another, and brings the answer back.
func (sw *Worker) invite(m *clusterpb.Invite) {
	g, command := sw.w.Gateways[0], &clusterpb.Command{Room: m.To, Invite: proto.CloneOf(m)}
	call := g.next()
	g.calls[call] = func(located *clusterpb.Reply) {
		g.tell(located.GetClaim(), command, func(reply *clusterpb.FromWorker) {
			if answer := reply.GetInvited(); answer != nil {
				g.tell(claimOf(g.directory.Owner(m.From)), &clusterpb.Command{Room: m.From, Invited: answer}, func(*clusterpb.FromWorker) {})
			}
		})
	}
	g.shards.Send(0, &clusterpb.ToStore{Call: call, Kind: &clusterpb.ToStore_Locate{Locate: room.Question(command)}})
}

// handoffTap notes the requests on a successor's end of a link.
type handoffTap struct {
	*simConn
	rooms map[uint32]string
}

func (c *handoffTap) Send(m proto.Message) {
	request, _ := m.(*clusterpb.HandoffRequest)
	later, _ := m.(*clusterpb.Handoff)
	request = cmp.Or(request, later.GetRequest())
	if request == nil {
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

// serve is serveGateway over a simulated link. One that times out loses its sessions, as a real one does.
// What it has held up still arrives, as if on a new link, so that copies of joins and commands can be later than that.
func (sw *Worker) serve(c *simConn) {
	g := owner.NewGateway(c)
	c.closed = func() { g.Drop() }
	c.idleTimeout, c.timedOut = worker.GatewayTimeout, func() {
		g.Drop()
		g = owner.NewGateway(c)
	}
	listen(c, func(m *clusterpb.ToWorker) { sw.FromGateway(g, m) })
}

type simSocket struct {
	of      *Worker
	address netip.AddrPort
	input   []udp.Datagram
	buffer  [udp.MaxDatagram]byte
}

func (s *simSocket) arrive(d udp.Datagram) {
	if !s.of.dead && !s.of.firewalled && len(s.input) < 512 {
		s.input = append(s.input, d)
	}
	if sw := s.of; !sw.awake[0] && len(s.input) == 1 {
		// A worker without rooms looks at its port now and then, since it may be a standby.
		sw.w.after(100*ms, &sw.process, func() {
			if !sw.awake[0] {
				sw.pass(0)
			}
		})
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
func (s *simSocket) DiscardInput()         { s.input = nil }
func (s *simSocket) DiscardOutput()        {}
func (s *simSocket) Flush()                {}
func (s *simSocket) TakeOverflows() uint32 { return 0 }
func (s *simSocket) TakeDropped() uint64   { return 0 }
