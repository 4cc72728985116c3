package seeded

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"

	gatewaysession "github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	entriesSent = "directory entries sent"
	// clientTimeout is the silence after which a real gateway closes a client's connection.
	clientTimeout = 15 * time.Second
)

// Gateway runs the production directory and session machine. Its links, its sockets and
// its verdict on the store are models.
type Gateway struct {
	process
	w         *World
	shards    *simShards
	directory *directory.Shard
	links     map[*Worker]*simConn
	rooms     []*simLocalRoom
	// channels is by the numbers of their subscriptions and sessions.
	channels map[uint64]*simChannel
	calls    map[uint64]func(*clusterpb.Reply)
	number   uint64
	// timeout is how long it takes to judge a store to be down, once it has lost it.
	timeout time.Duration
	// An undated gateway does not say when a join was asked for, as an older build.
	undated bool
	// strained is when it last was slow or cut off, or will be.
	strained time.Duration
	// era is the last that the store has told it of.
	era uint32
	// only is the one worker that it can reach, if it is set.
	only *Worker
}

func (w *World) addGateway() {
	g := &Gateway{
		w: w, directory: directory.New(), links: map[*Worker]*simConn{},
		channels: map[uint64]*simChannel{}, calls: map[uint64]func(*clusterpb.Reply){},
		// Every other gateway is slow to judge, so that workers have to refuse as well.
		number: uint64(len(w.Gateways)) << 32, timeout: time.Duration(len(w.Gateways)%2) * 1500 * ms,
	}
	g.shards = w.Store.connect(&simShards{
		in: &g.process, hello: &clusterpb.Hello{Gateway: fmt.Sprint("g", len(w.Gateways)+1), Shards: 1},
		onLeader: func(int) { g.shards.Send(0, g.directory.Sync()) },
		onMessage: func(_ int, m *clusterpb.FromStore) {
			g.answer(m.GetReply().GetCall(), m.GetReply())
			g.receive(m.GetDirectory())
		},
	})
	w.every(100*ms, &g.process, g.report)
	w.Gateways = append(w.Gateways, g)
}

func (g *Gateway) next() uint64 {
	g.number++
	return g.number
}

func (g *Gateway) answer(call uint64, reply *clusterpb.Reply) {
	if waiting := g.calls[call]; waiting != nil {
		delete(g.calls, call)
		g.era = cmp.Or(reply.GetEra(), g.era)
		waiting(reply)
	}
}

func (g *Gateway) receive(m *clusterpb.Directory) {
	if m == nil {
		return
	}
	g.w.Seen[entriesSent] += len(m.Rooms) + len(m.Workers) + len(m.WorkersGone)
	update := g.directory.Apply(m)
	g.w.Require(!update.Gap, "P6", "a gateway's directory misses the changes before revision %d", m.After)
	g.era = cmp.Or(g.directory.Era(), g.era)
	// A copy lists rooms in no fixed order, and a seed must replay exactly.
	slices.SortStableFunc(update.Rooms, func(a, b *clusterpb.Ownership) int { return cmp.Compare(a.Room, b.Room) })
	for _, o := range update.Rooms {
		for _, r := range g.rooms {
			switch {
			case r.name != o.Room:
			case o.Worker == 0:
				r.do(func(now time.Time) { r.Deleted(now, o.Epoch) })
			default:
				r.do(func(now time.Time) { r.Follow(now, claimOf(directory.Owner{Epoch: o.Epoch, Worker: o.Worker})) })
			}
		}
	}
	for _, r := range g.rooms {
		if update.Replaced && g.directory.Owner(r.name) == (directory.Owner{}) {
			r.do(r.Locate)
		}
	}
}

func claimOf(o directory.Owner) *logpb.Claim {
	return &logpb.Claim{Epoch: o.Epoch, Owner: &logpb.Worker{Id: o.Worker}}
}

func (g *Gateway) report() {
	g.shards.Send(0, &clusterpb.ToStore{})
	for _, sw := range g.w.Workers {
		if (sw.dead || sw.paused) && slices.ContainsFunc(g.w.Rooms, func(r *Room) bool { return r.Claim.GetOwner().GetId() == sw.self.Id }) {
			g.shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{Worker: sw.self.Id, LinkLost: true}}})
		}
	}
}

func (g *Gateway) linkTo(sw *Worker) *simConn {
	if !g.links[sw].open() && !sw.dead {
		near, far := g.w.linkServers(&g.process, &sw.process, ms)
		g.links[sw] = near
		sw.serve(far)
		listen(near, g.hear)
		near.closed = func() {
			for _, r := range g.rooms {
				for _, c := range slices.Clone(r.channels) {
					if c.conn == near {
						r.do(func(now time.Time) { r.LinkLost(now, c) })
					}
				}
			}
		}
	}
	return g.links[sw]
}

// tell makes one attempt to give a command to its room's owner.
func (g *Gateway) tell(owner *logpb.Claim, m *clusterpb.Command, answered func(*clusterpb.FromWorker)) {
	if owner.GetOwner().GetId() == 0 {
		return
	}
	sw := g.w.workerOf(owner.Owner)
	near, far := g.w.linkServers(&g.process, &sw.process, ms)
	sw.serve(far)
	listen(near, func(reply *clusterpb.FromWorker) {
		near.Close()
		answered(reply)
	})
	m.Epoch = owner.Epoch
	near.Send(&clusterpb.ToWorker{Session: g.next(), Kind: &clusterpb.ToWorker_Command{Command: m}})
}

func (g *Gateway) hear(m *clusterpb.FromWorker) {
	for number := range gatewaysession.Numbers(m) {
		if c := g.channels[number]; c != nil {
			epoch := cmp.Or(m.GetMessage().GetEpoch(), m.GetWelcomes().GetEpoch(), c.epoch)
			g.w.Require(epoch == c.epoch, "P3", "a message of epoch %d is labelled %d", uint32(c.epoch), uint32(epoch))
			c.room.do(func(now time.Time) { c.room.Hear(now, m) })
			return
		}
	}
}

// standAside makes the gateway treat new clients as another would, with links of their own.
func (g *Gateway) standAside() {
	clear(g.links)
	for _, r := range g.rooms {
		r.closed = true
	}
}

func (g *Gateway) room(name string) *simLocalRoom {
	i := slices.IndexFunc(g.rooms, func(r *simLocalRoom) bool { return r.name == name && !r.closed })
	if i < 0 {
		r := &simLocalRoom{g: g, name: name}
		r.Room = gatewaysession.NewRoom(name, simHost{r})
		i, g.rooms = len(g.rooms), append(g.rooms, r)
	}
	return g.rooms[i]
}

// accept serves a client's connection.
func (g *Gateway) accept(c *simConn, name, identity string) {
	var s *gatewaysession.Session
	accepted := g.w.clock()
	r, client := g.room(name), &simClientConn{conn: c}
	c.closed = func() {
		if s != nil {
			r.do(func(time.Time) { s.End(nil) })
		}
	}
	listen(c, func(m *signalpb.ClientMessage) {
		r.do(func(now time.Time) {
			if s != nil {
				s.Receive(m)
				return
			}
			r.Follow(now, claimOf(g.directory.Owner(name)))
			hello := helloOf(m, identity, accepted)
			if g.undated {
				hello.Asked = now
			}
			if !g.checkToken(&hello, now) {
				client.End(gatewaysession.Goodbye(joining.TokenExpired()))
				c.receive = func([]byte) {}
				return
			}
			s = r.Enter(now, client, hello)
			client.ping()
			// The first message has no timeout, so that a copy of a join can be as late as a schedule likes.
			c.idleTimeout, c.timedOut = clientTimeout, c.Close
		})
	})
}

// checkToken reports false for a join whose token has expired, unless it is a repeat. Only the owner can decide that one.
func (g *Gateway) checkToken(hello *gatewaysession.Hello, now time.Time) bool {
	expires := hello.Admission.GetExpiresUs()
	hello.Expired = expires != 0 && now.Add(g.w.shardLag).UnixMicro() >= expires
	for _, v := range g.w.Store.venues {
		if join := v.asked[joinKey(joining.HashSecret(hello.Secret))]; join != nil && hello.Admission != nil && !hello.Expired {
			join.timely = true
		}
	}
	return !hello.Expired || hello.Admission.Retry
}

// helloOf takes a token for the text of an Admission. Without one, the client is of this build and may do all that a speaker may.
func helloOf(m *signalpb.ClientMessage, identity string, accepted time.Time) gatewaysession.Hello {
	if join := cmp.Or(m.GetJoin(), m.GetWithdrawal()); join != nil {
		admission := &clusterpb.Admission{}
		if err := prototext.Unmarshal([]byte(cmp.Or(join.Token, "grants {publish: true subscribe: true} takes_missed: true")), admission); err != nil {
			panic(err)
		}
		admission.Participant, admission.Transport, admission.Retry = &signalpb.Participant{Identity: identity}, join.Transport, join.Retry
		admission.TakesMissed, admission.Previous = admission.TakesMissed || join.AgeMs != nil, join.Previous
		age := gatewaysession.AgeOf(join)
		return gatewaysession.Hello{Secret: join.Secret, MeetingID: join.Life, Asked: accepted.Add(-age), Admission: admission, CannotRejoin: !admission.TakesMissed, Withdrawn: m.GetJoin() == nil}
	}
	resume, ticket := m.GetResume(), &logpb.Claim{}
	mustUnmarshal(resume.Ticket, ticket)
	return gatewaysession.Hello{
		Secret: resume.Secret, MeetingID: resume.Life, Participant: resume.Participant, Position: resume.Position,
		SSRCs: resume.Ssrcs, Sequence: resume.TransportSequence, Ticket: ticket, CannotRejoin: resume.Life == 0 && m.Position == 0,
	}
}

// simLocalRoom gives a room's sessions their time.
type simLocalRoom struct {
	*gatewaysession.Room
	g        *Gateway
	name     string
	channels []*simChannel
	// closed keeps new clients out, and due is when the last tick was scheduled for.
	closed bool
	due    time.Time
}

func (r *simLocalRoom) do(action func(now time.Time)) {
	w := r.g.w
	action(w.clock())
	if due := r.Due(); !due.IsZero() && due != r.due {
		r.due = due
		w.after(max(due.Sub(w.clock()), 0), &r.g.process, func() { r.do(r.Tick) })
	}
}

type simHost struct{ r *simLocalRoom }

func (h simHost) Store() gatewaysession.Store {
	g := h.r.g
	store := gatewaysession.Store{Expected: g.shards.Available(0), Clock: g.shards.Time(0), EraStart: uint64(epochs.FirstEpoch(g.era))}
	store.Lineage = g.shards.Lineage(0)
	if g.w.Store.term == nil && !store.Expected && g.w.Now-g.shards.heardLeader >= 750*ms+g.timeout {
		store.Outage = gatewaysession.Failure(signalpb.Error_CODE_UNAVAILABLE, "the store has no quorum")
	}
	return store
}

func (simHost) ReadState() { panic("no simulated worker is of the first version") }

func (h simHost) Locate(question *clusterpb.Locate) {
	g, call := h.r.g, h.r.g.next()
	g.calls[call] = func(reply *clusterpb.Reply) { h.r.do(func(now time.Time) { h.r.Located(now, reply) }) }
	g.shards.Send(0, &clusterpb.ToStore{Call: call, Kind: &clusterpb.ToStore_Locate{Locate: question}})
	g.w.after(100*ms, &g.process, func() { g.answer(call, nil) })
}

func (h simHost) Subscribe(owner *logpb.Worker) gatewaysession.Channel {
	g := h.r.g
	conn := g.linkTo(g.w.workerOf(owner))
	if !conn.open() || g.only != nil && g.only.self.Id != owner.Id {
		return nil
	}
	c := &simChannel{room: h.r, conn: conn}
	c.id, h.r.channels = c.Open(), append(h.r.channels, c)
	return c
}

func (h simHost) Lost(owner *logpb.Worker) bool {
	sw := h.r.g.w.workerOf(owner)
	return sw.dead || sw.paused
}

func (simHost) Ticket(claim *logpb.Claim) []byte { return mustMarshal(claim) }
func (simHost) TransferToken(transferToken *logpb.TransferToken) []byte {
	return mustMarshal(transferToken)
}
func (simHost) Relays(string) []*signalpb.IceServer { return nil }
func (h simHost) EraStart(uint64) uint64            { return h.Store().EraStart }

func (simHost) RedialSpreadMs() uint32 { return 0 }

func (h simHost) Jitter(limit time.Duration) time.Duration { return h.r.g.w.upTo(limit) }

type simChannel struct {
	room      *simLocalRoom
	conn      *simConn
	id, epoch uint64
}

func (c *simChannel) ID() uint64               { return c.id }
func (c *simChannel) Full() bool               { return c.conn.Full(c.room.name) }
func (c *simChannel) Forget(number uint64)     { delete(c.room.g.channels, number) }
func (*simChannel) Reach(uint64, uint32, bool) {}

func (c *simChannel) Send(m *clusterpb.ToWorker) {
	if m.GetResumes() != nil {
		c.conn.w.Seen["batches of resumes"]++
	}
	if admission := m.GetAttach().GetAdmission(); admission != nil && c.room.g.undated {
		admission.AskedUs = 0
	}
	if admission := cmp.Or(m.GetAttach().GetAdmission(), m.GetAttach().GetExpired()); admission != nil && c.room.g.shards.Time(0) != 0 {
		admission.ClockSkewUs += c.conn.w.skewOf(c.room.g) // The session has reckoned it from the true time.
	}
	c.epoch = cmp.Or(m.GetAttach().GetEpoch(), m.GetResumes().GetEpoch(), c.epoch)
	c.conn.SendFor(c.room.name, m, 0)
}

func (c *simChannel) Open() uint64 {
	number := c.room.g.next()
	c.room.g.channels[number] = c
	return number
}

func (c *simChannel) Close() {
	c.Forget(c.id)
	c.room.channels = slices.DeleteFunc(c.room.channels, func(other *simChannel) bool { return other == c })
}

// simClientConn is the gateway's end of a client's connection.
type simClientConn struct {
	conn   *simConn
	queued []*signalpb.ServerMessage
}

// ping stands for the client's pings, whose answers take along whatever is queued.
func (c *simClientConn) ping() {
	c.Flush()
	if c.conn.open() {
		c.conn.w.after(time.Second, c.conn.in, c.ping)
	}
}

func (c *simClientConn) Queue(head []byte, tail ...[]byte) {
	m := &signalpb.ServerMessage{}
	mustUnmarshal(slices.Concat(head, slices.Concat(tail...)), m)
	c.queued = append(c.queued, m)
}

func (c *simClientConn) Restamp(epoch uint64) {
	for _, m := range c.queued {
		if m.GetFeed() != nil {
			m.Epoch = epoch
		}
	}
}

func (c *simClientConn) Account(epoch, first, last uint64, events feed.Selection) {
	m := &signalpb.Feed{First: first, Last: last}
	for event := range events.All() {
		decoded := &signalpb.Event{}
		mustUnmarshal(event.Encoded, decoded)
		m.Events = append(m.Events, decoded)
	}
	c.queued = append(c.queued, &signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Feed{Feed: m}})
}

func (c *simClientConn) Flush() {
	for _, m := range c.queued {
		c.conn.Send(m)
	}
	c.queued = nil
}

func (c *simClientConn) Refuse(refusal *signalpb.Refusal) {
	c.conn.w.Seen["refusals by gateways"]++
	c.Flush()
	c.conn.Send(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: refusal}})
}

// End leaves the closing to the client, as a simulated close loses what is in flight.
func (c *simClientConn) End(last *signalpb.ServerMessage) {
	c.Flush()
	if last != nil {
		c.conn.Send(last)
	}
}

func (c *simClientConn) Offer(encoded []byte)             { c.Queue(encoded, nil) }
func (c *simClientConn) Replace(_ uint32, encoded []byte) { c.Queue(encoded, nil) }
func (c *simClientConn) FlushUrgent()                     { c.Flush() }
func (c *simClientConn) FlushBulk()                       { c.Flush() }
func (*simClientConn) Attached(uint32, time.Duration)     {}
