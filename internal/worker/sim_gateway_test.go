package worker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const entriesSent = "directory entries sent"

// simGateway runs the production directory, and a model of the sessions. It refuses nothing
// itself, so that every refusal is a worker's.
type simGateway struct {
	process
	w           *world
	shards      *simShards
	directory   *directory.Shard
	claims      map[string]*logpb.Claim
	links       map[*simWorker]*simConn
	talkerSlots []*simSession
	session     uint64
}

type simSession struct {
	g      *simGateway
	client *simConn
	attach *clusterpb.Attach

	link       *simConn
	session    uint64
	live       bool
	attachment uint32
	transport  uint64
	// served is the claim of the last Attached, and tried that of the last session.
	served, tried *logpb.Claim
}

func (w *world) addGateway() {
	g := &simGateway{w: w, directory: directory.New(), claims: map[string]*logpb.Claim{}, links: map[*simWorker]*simConn{}}
	g.session = uint64(len(w.gateways)) << 32
	g.shards = w.store.connect(&simShards{
		in: &g.process, hello: &clusterpb.Hello{Gateway: fmt.Sprint("g", len(w.gateways)+1), Shards: 1},
		onLeader:  func(int) { g.sync() },
		onMessage: func(_ int, m *clusterpb.FromStore) { g.receive(m.GetDirectory()) },
	})
	w.every(25*ms, &g.process, g.retry)
	w.every(100*ms, &g.process, g.report)
	w.gateways = append(w.gateways, g)
}

func (g *simGateway) sync() { g.shards.Send(0, g.directory.Sync()) }

func (g *simGateway) receive(m *clusterpb.Directory) {
	if m == nil {
		return
	}
	g.w.seen[entriesSent] += len(m.Rooms) + len(m.Workers) + len(m.WorkersGone)
	update := g.directory.Apply(m)
	g.w.require(!update.Gap, "P6", "a gateway's directory misses the changes before revision %d", m.After)
	// A copy lists rooms in no fixed order, and a seed must replay exactly.
	slices.SortStableFunc(update.Rooms, func(a, b *clusterpb.Ownership) int { return cmp.Compare(a.Room, b.Room) })
	for _, o := range update.Rooms {
		if o.Worker != 0 {
			g.follow(o.Room, &logpb.Claim{Epoch: o.Epoch, Owner: &logpb.Worker{Id: o.Worker}})
		}
	}
}

func (g *simGateway) follow(room string, claim *logpb.Claim) {
	if claim.GetEpoch() <= g.claims[room].GetEpoch() {
		return
	}
	g.claims[room] = claim
	for _, s := range g.talkerSlots {
		if s.attach.Room == room {
			s.connect()
		}
	}
}

func (g *simGateway) retry() {
	for _, s := range g.talkerSlots {
		if !s.link.open() || !g.storeDown() && s.tried != g.claims[s.attach.Room] {
			s.connect()
		}
	}
}

func (g *simGateway) storeDown() bool { return g.w.store.term == nil && !g.shards.Available(0) }

func (g *simGateway) report() {
	g.shards.Send(0, &clusterpb.ToStore{})
	for _, r := range g.w.rooms {
		if g.claims[r.name] == nil {
			g.shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: r.name, Create: true}}})
		}
	}
	for _, sw := range g.w.workers {
		if (sw.dead || sw.paused) && slices.ContainsFunc(g.w.rooms, func(r *simRoom) bool { return r.claim.GetOwner().GetId() == sw.self.Id }) {
			g.shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{Worker: sw.self.Id, LinkLost: true}}})
		}
	}
}

func (g *simGateway) linkTo(sw *simWorker) *simConn {
	if !g.links[sw].open() && !sw.dead {
		near, far := g.w.link(&g.process, &sw.process, ms)
		g.links[sw] = near
		sw.serve(far)
		listen(near, func(m *clusterpb.FromWorker) {
			for _, s := range slices.Clone(g.talkerSlots) {
				if slices.Contains(m.Sessions, s.session) {
					s.hear(m)
				}
			}
		})
	}
	return g.links[sw]
}

// accept serves a client's connection.
func (g *simGateway) accept(c *simConn, room, identity string) {
	s := &simSession{g: g, client: c, attach: &clusterpb.Attach{Room: room}}
	c.closed = func() {
		s.link.Send(&clusterpb.ToWorker{Session: s.session, Kind: &clusterpb.ToWorker_Detach{Detach: &clusterpb.Detach{}}})
		g.talkerSlots = slice.Without(g.talkerSlots, s)
	}
	listen(c, func(m *signalpb.ClientMessage) {
		a := s.attach
		switch kind := m.Kind.(type) {
		case *signalpb.ClientMessage_Join:
			a.Secret, a.Admission = kind.Join.Secret, &clusterpb.Admission{
				Participant: &signalpb.Participant{Identity: identity}, Grants: &signalpb.Grants{Publish: true, Subscribe: true},
				Transport: kind.Join.Transport, Retry: kind.Join.Retry,
			}
		case *signalpb.ClientMessage_Resume:
			a.Secret, a.Participant, a.Position, a.Ssrcs = kind.Resume.Secret, kind.Resume.Participant, kind.Resume.Position, kind.Resume.Ssrcs
			a.TransportSequence = kind.Resume.TransportSequence
			ticket := &logpb.Claim{}
			mustUnmarshal(kind.Resume.Ticket, ticket)
			g.follow(room, ticket)
			s.served = ticket
		case *signalpb.ClientMessage_Request:
			if s.live && kind.Request.Attachment == s.attachment {
				s.link.Send(&clusterpb.ToWorker{Session: s.session, Kind: &clusterpb.ToWorker_Request{Request: kind.Request}, StoreAvailable: g.shards.Available(0)})
			}
			return
		default:
			if s.live {
				s.link.Send(&clusterpb.ToWorker{Session: s.session, Kind: &clusterpb.ToWorker_Confirm{Confirm: m.GetConfirm()}})
			}
			return
		}
		g.talkerSlots = append(g.talkerSlots, s)
		s.connect()
	})
}

// connect starts a new session with the newest owner that the gateway knows. In an
// outage it alternates between that one and the last that served the seat.
func (s *simSession) connect() {
	s.link, s.session, s.live = nil, 0, false
	claim := s.g.claims[s.attach.Room]
	if claim == nil {
		return
	}
	if s.g.storeDown() && s.tried == claim && s.served != nil && s.served.Epoch < claim.Epoch {
		claim = s.served
	}
	s.tried = claim
	if s.link = s.g.linkTo(s.g.w.workerOf(claim.Owner)); !s.link.open() {
		return
	}
	s.g.session++
	s.session, s.attach.Epoch = s.g.session, claim.Epoch
	s.link.Send(&clusterpb.ToWorker{Session: s.session, Kind: &clusterpb.ToWorker_Attach{Attach: s.attach}, StoreAvailable: s.g.shards.Available(0)})
	if s.attach.Admission != nil {
		s.attach.Admission.Retry = true
	}
}

func (s *simSession) hear(m *clusterpb.FromWorker) {
	a := s.attach
	switch kind := m.Kind.(type) {
	case *clusterpb.FromWorker_Detach:
		s.link, s.session, s.live = nil, 0, false
		s.g.follow(a.Room, kind.Detach.Successor)
	case *clusterpb.FromWorker_Delivery:
		if kind.Delivery.Position <= a.Position {
			return
		}
		feed := &signalpb.Feed{First: a.Position + 1, Last: kind.Delivery.Position}
		if a.Position = feed.Last; len(kind.Delivery.Event) > 0 {
			feed.Events = []*signalpb.Event{{}}
			mustUnmarshal(kind.Delivery.Event, feed.Events[0])
		}
		s.client.Send(&signalpb.ServerMessage{Epoch: a.Epoch, Kind: &signalpb.ServerMessage_Feed{Feed: feed}})
	case *clusterpb.FromWorker_Message:
		s.g.w.require(kind.Message.Epoch == a.Epoch, "P3", "a message of epoch %d is labelled %d", uint32(a.Epoch), uint32(kind.Message.Epoch))
		s.pass(kind.Message)
	}
}

func (s *simSession) pass(m *signalpb.ServerMessage) {
	a, route := s.attach, m.GetRoute()
	if attached := m.GetAttached(); attached != nil {
		if a.Admission != nil {
			a.Admission, a.Participant, a.Position = nil, attached.Participant, attached.Roster.Position
		}
		s.attachment++
		s.live, s.served, route = true, s.tried, attached.Route
		attached.Attachment, attached.Ticket = s.attachment, mustMarshal(s.served)
	}
	if route != nil {
		if s.transport != 0 && s.transport != route.Transport+1 || len(a.Ssrcs) != len(route.Ssrcs) {
			a.Ssrcs = make([]uint32, len(route.Ssrcs))
		}
		s.transport, a.TransportSequence = route.Transport+1, route.TransportSequence
		for i, ssrc := range route.Ssrcs {
			a.Ssrcs[i] = max(a.Ssrcs[i], ssrc)
		}
	}
	if m.GetClosed() != nil {
		s.g.talkerSlots = slice.Without(s.g.talkerSlots, s)
	}
	s.client.Send(m)
}
