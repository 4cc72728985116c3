package gateway_test

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// timeout bounds every wait for something that must happen.
	timeout = 20 * time.Second
	// firstEpoch is the first of era 1.
	firstEpoch = 1 << 32
)

// network is memory in the tests, and sockets in the benchmarks.
type network interface {
	link.Dialer
	Listen() net.Listener
}

// peer is what the fake store and the fake worker share: links, and a beat on each.
type peer struct {
	address string
	// silent stops the beat.
	silent atomic.Bool
	kill   context.CancelFunc
}

func (p *peer) serve(t testing.TB, listener net.Listener, config *tls.Config, beat, read func(*link.Conn)) {
	ctx, kill := context.WithCancel(t.Context())
	p.address, p.kill = listener.Addr().String(), kill
	go link.Serve(ctx, listener, config, func(conn *link.Conn) {
		go read(conn)
		for {
			if !p.silent.Load() {
				beat(conn)
			}
			select {
			case <-conn.Done():
				return
			case <-time.After(25 * time.Millisecond):
			}
		}
	})
}

func take[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(timeout):
		t.Fatalf("no %T came", *new(T))
		panic("unreachable")
	}
}

// fakeStore is a one-node shard that puts new rooms on its first worker.
type fakeStore struct {
	// delay is how long it takes to answer.
	delay atomic.Int64

	peer
	reachReports chan *clusterpb.ReachReport
	locates      atomic.Int32
	id           uint64
	// expected is the size in the last question.
	expected atomic.Uint32
	// lost is the epoch that the last question said was lost.
	lost atomic.Uint64
	// version is the cluster version that it has committed, or 0 for the previous release's.
	version atomic.Uint32
	// list is the list of shards that it has committed.
	list atomic.Pointer[logpb.ShardList]
	// full makes it refuse new rooms, though it has workers.
	full atomic.Bool
	// keepsList makes it refuse any other, and say that it has a quorum.
	keepsList atomic.Bool
	// refusesJoin is as in the last question.
	refusesJoin atomic.Bool
	// history is the one that it is in, and founded is its era, if that began on empty disks.
	history atomic.Uint64
	founded atomic.Uint32
	// skewUs is added to its clock.
	skewUs atomic.Int64
	// read is its answer to reads. Without one it gives none.
	read atomic.Pointer[clusterpb.Reply]

	mu      sync.Mutex
	era     uint32
	next    uint64
	workers []*logpb.Worker
	rooms   map[string]*logpb.Claim
	conns   []*link.Conn
	// quarantine is when the rooms get their next owners, if they are held back.
	quarantine time.Time
	// refusal, if set, is what the store says of a new link's list of shards.
	refusal string
	// greeted has the names under which gateways have introduced themselves.
	greeted []string
	// saved has the names of its saved rooms, by page. Each answer lists one page.
	saved [][]string
	// lag is how long its answers about rooms are on their way.
	lag time.Duration
}

func startStore(t testing.TB, listener net.Listener, set *credentials.Set, workers []*logpb.Worker) *fakeStore {
	s := &fakeStore{reachReports: make(chan *clusterpb.ReachReport, 10000), era: 1, next: firstEpoch, workers: workers, rooms: map[string]*logpb.Claim{}}
	s.id = rand.Uint64()
	s.history.Store(1)
	s.list.Store(&logpb.ShardList{Version: 1, Shards: []*logpb.ShardList_Shard{{Store: s.id, Addresses: []string{listener.Addr().String()}}}})
	leaderHeartbeat := func(conn *link.Conn) {
		if s.keepsList.Load() {
			conn.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{HasQuorum: true}})
		}
		list := s.list.Load()
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_ShardList{ShardList: list}})
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: 1, Progress: 1, Store: s.id, ClusterVersion: s.version.Load(), ListVersion: list.GetVersion(), Lineage: s.history.Load(), Era: s.founded.Load(), Founded: s.founded.Load() != 0, TimeUs: time.Now().UnixMicro() + s.skewUs.Load()}}})
	}
	s.serve(t, listener, set.ServerTLS(), leaderHeartbeat, func(conn *link.Conn) {
		for m := new(clusterpb.ToStore); conn.Receive(m) == nil; m = new(clusterpb.ToStore) {
			s.handle(conn, m)
		}
	})
	return s
}

func (s *fakeStore) handle(conn *link.Conn, m *clusterpb.ToStore) {
	if m.GetSync() != nil || m.GetLocate() != nil {
		time.Sleep(time.Duration(s.delay.Load()))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case m.GetReachReport() != nil:
		select {
		case s.reachReports <- m.GetReachReport():
		default:
		}
	case m.GetHello() != nil && s.refusal != "":
		conn.Send(&clusterpb.FromStore{RefusesProcess: true, Kind: &clusterpb.FromStore_Refusal{Refusal: s.refusal}})
	case m.GetHello() != nil:
		s.greeted = append(s.greeted, m.GetHello().GetGateway())
	case s.silent.Load():
	case m.GetStartList() != nil && !s.keepsList.Load():
		s.list.Store(m.GetStartList().GetList())
	case m.GetYield() != nil:
		delete(s.rooms, m.GetYield().GetRoom())
	case m.GetInspect() != nil && s.saved != nil:
		page := int(m.GetInspect().GetSavedFrom())
		part := &clusterpb.Shard{SavedNext: uint32((page + 1) % len(s.saved))}
		for _, name := range s.saved[page] {
			part.Saved = append(part.Saved, &clusterpb.SavedRoom{Room: name, Saved: &logpb.Saved{Metadata: s.address}})
		}
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: &clusterpb.Reply{Call: m.GetCall(), Shard: part}}})
	case m.GetSync() != nil:
		s.conns = append(s.conns, conn)
		s.publishCopy()
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Synced{Synced: &clusterpb.Synced{}}})
	case m.GetRead() != nil && s.read.Load() != nil:
		reply := &clusterpb.Reply{Call: m.GetCall(), Failure: s.read.Load().GetFailure(), Log: s.read.Load().GetLog()}
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: reply}})
	case m.GetLocate() != nil:
		s.locates.Add(1)
		s.expected.Store(m.GetLocate().GetExpectedSize())
		s.lost.Store(m.GetLocate().GetKnownEpoch())
		s.refusesJoin.Store(m.GetLocate().GetRefusesJoin())
		name, reply := m.GetLocate().GetRoom(), &clusterpb.Reply{Call: m.GetCall(), End: 1}
		switch {
		case s.rooms[name] != nil:
		case !m.GetLocate().GetCreate():
			reply.Failure, reply.Era = clusterpb.Reply_FAILURE_NOT_FOUND, s.era
		case len(s.workers) == 0 || s.full.Load():
			reply.Failure = clusterpb.Reply_FAILURE_FULL
		default:
			s.publish(&clusterpb.Directory{Rooms: []*clusterpb.Ownership{s.claim(name, s.workers[0])}})
		}
		reply.Claim, reply.QuarantineMs = s.rooms[name], uint32(max(time.Until(s.quarantine), 0).Milliseconds())
		if answer := (&clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: reply}}); s.lag == 0 {
			conn.Send(answer)
		} else {
			time.AfterFunc(s.lag, func() { conn.Send(answer) })
		}
	}
}

// publishCopy sends the whole list of rooms, in one page.
func (s *fakeStore) publishCopy() {
	s.publish(&clusterpb.Directory{Answer: true, CopyFollows: true, Workers: s.workers})
	d := &clusterpb.Directory{Page: true, LastPage: true}
	for name, claim := range s.rooms {
		d.Rooms = append(d.Rooms, &clusterpb.Ownership{Room: name, Epoch: claim.GetEpoch(), Worker: claim.GetOwner().GetId()})
	}
	s.publish(d)
}

func (s *fakeStore) claim(name string, owner *logpb.Worker) *clusterpb.Ownership {
	s.rooms[name] = &logpb.Claim{Epoch: s.next, Owner: owner, Lineage: s.history.Load()}
	s.next++
	return &clusterpb.Ownership{Room: name, Epoch: s.rooms[name].GetEpoch(), Worker: owner.GetId()}
}

func (s *fakeStore) publish(d *clusterpb.Directory) {
	d.Era = s.era
	for _, conn := range s.conns {
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Directory{Directory: d}})
	}
}

// move deals rooms out to workers in one commit.
func (s *fakeStore) move(names []string, to ...*fakeWorker) {
	s.mu.Lock()
	defer s.mu.Unlock()
	news := new(clusterpb.Directory)
	for i, name := range names {
		news.Rooms = append(news.Rooms, s.claim(name, to[i%len(to)].who))
	}
	s.publish(news)
}

func (s *fakeStore) delete(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publish(&clusterpb.Directory{Rooms: []*clusterpb.Ownership{{Room: name, Epoch: s.rooms[name].GetEpoch()}}})
	delete(s.rooms, name)
}

func (s *fakeStore) newEra() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.era++
	s.history.Add(1)
	s.next = uint64(s.era) << 32
	clear(s.rooms)
	s.publishCopy()
}

// fakeWorker hands the test all that it is sent, bar keepalives.
type fakeWorker struct {
	peer
	t     testing.TB
	who   *logpb.Worker
	inbox chan session
	// shardHints says that the worker hears the store.
	shardHints atomic.Bool
	// owesAnswer has the links on which it was asked for a keepalive while it was silent.
	owesAnswer sync.Map
	keepalives atomic.Int64
	// stuck is a link on which no more keepalives get through.
	stuck atomic.Pointer[link.Conn]
	// keepsBatches has the inbox get Resumes whole, and not as one Attach for each.
	keepsBatches atomic.Bool
	// While deaf is full, the worker reads nothing.
	deaf chan struct{}
}

// session is a gateway's message, and the means to answer it.
type session struct {
	*clusterpb.ToWorker
	conn *link.Conn
}

func startWorker(t testing.TB, listener net.Listener, set *credentials.Set, id uint64) *fakeWorker {
	w := &fakeWorker{t: t, inbox: make(chan session, 10000), deaf: make(chan struct{}, 1)}
	w.shardHints.Store(true)
	// It sends keepalives as worker.proto says: once asked, only in answer or with news.
	var told sync.Map
	keepalive := func(conn *link.Conn, answer bool) {
		if conn == w.stuck.Load() {
			return
		}
		m, hint := &clusterpb.FromWorker{Worker: id}, w.shardHints.Load()
		if hint {
			m.ShardsAvailable = []uint32{0}
		}
		last, asked := told.Load(conn)
		if answer || asked {
			told.Store(conn, hint)
		}
		if answer || !asked || last != hint {
			w.keepalives.Add(1)
			conn.Send(m)
		}
	}
	beat := func(conn *link.Conn) {
		_, owed := w.owesAnswer.LoadAndDelete(conn)
		keepalive(conn, owed)
	}
	w.serve(t, listener, set.ServerTLS(), beat, func(conn *link.Conn) {
		for m := new(clusterpb.ToWorker); conn.Receive(m) == nil; m = new(clusterpb.ToWorker) {
			w.deaf <- struct{}{}
			<-w.deaf
			switch {
			case m.GetResumes() != nil && !w.keepsBatches.Load():
				for _, item := range m.GetResumes().GetItems() {
					attach := &clusterpb.Attach{
						Room: m.GetResumes().GetRoom(), Epoch: m.GetResumes().GetEpoch(), Secret: item.Secret, MeetingId: item.MeetingId, Participant: item.Participant,
						Position: item.Position, Served: item.Served, Fallback: item.Fallback, Ssrcs: item.Ssrcs, TransportSequence: item.TransportSequence,
					}
					w.inbox <- session{&clusterpb.ToWorker{Session: item.Session, Kind: &clusterpb.ToWorker_Attach{Attach: attach}, StoreAvailable: m.StoreAvailable}, conn}
				}
			case m.GetKeepalive() == nil:
				w.inbox <- session{m, conn}
			case w.silent.Load():
				w.owesAnswer.Store(conn, true)
			case m.GetKeepalive().GetAsk():
				keepalive(conn, true)
			}
		}
	})
	w.who = &logpb.Worker{Id: id, Name: "fake", Address: w.address}
	return w
}

func (w *fakeWorker) next() session {
	w.t.Helper()
	return take(w.t, w.inbox)
}

func (s session) send(m *clusterpb.FromWorker, others ...session) {
	m.Sessions = []uint64{s.GetSession()}
	for _, other := range others {
		m.Sessions = append(m.Sessions, other.GetSession())
	}
	s.conn.Send(m)
}

func (s session) tell(m *signalpb.ServerMessage) {
	m.Epoch = s.GetAttach().GetEpoch()
	s.send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Message{Message: m}})
}

// accept answers an Attach. A join finds the log at position 10.
func (s session) accept(participant uint32, ssrcs ...uint32) {
	attached := &signalpb.Attached{Room: s.GetAttach().GetRoom(), Participant: participant, Route: &signalpb.Route{Ssrcs: ssrcs}}
	if s.GetAttach().GetAdmission() != nil {
		attached.Roster = &signalpb.Roster{Position: 10}
	}
	s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{Attached: attached}})
}

func (s session) deliver(position uint64, text string, others ...session) {
	event := marshal(&signalpb.Event{Position: position, Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: text}}})
	s.send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Position: position, Event: event}}}, others...)
}

func (s session) detach() {
	s.send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Detach{Detach: &clusterpb.Detach{}}})
}
