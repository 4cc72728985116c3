package lead

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// service runs terms in virtual time, and writes down what each peer is sent.
type service struct {
	testing.TB
	now        time.Time
	step       time.Duration
	table      *roomlog.Table
	term       *Term
	view       []health.Observation
	transcript []string
	// refreshes has the routine Prepares, which wait for no commit.
	refreshes []string
	// inFlight has the batches that are sealed and not yet committed.
	inFlight [][]byte
	// gateways has their links, which outlast a term.
	gateways []*Peer
}

type recorder struct {
	*service
	name string
}

func (r recorder) Done() <-chan struct{} { return nil }

func (r recorder) Backlog() int { return 0 }

func (r recorder) SendWithin(m proto.Message, _ time.Duration) { r.Send(m) }

func (r recorder) Send(sent proto.Message) {
	encoded, err := proto.Marshal(sent)
	m := &clusterpb.FromStore{}
	if err = errors.Join(err, proto.Unmarshal(encoded, m)); err != nil {
		r.Fatal(err)
	}
	if answer := m.GetDirectory(); answer.GetCopyFollows() { // The transcript has the answer together with its pages.
		for _, room := range r.term.directory.list() {
			answer.Rooms = append(answer.Rooms, ownership(room))
		}
	}
	if m.GetPrepare().GetRoutine() {
		r.refreshes = append(r.refreshes, r.name+": "+describe(m))
		return
	}
	r.transcript = append(r.transcript, r.name+": "+describe(m))
}

func describe(m *clusterpb.FromStore) (text string) {
	claim := func(c *logpb.Claim) string {
		if c == nil {
			return "nobody"
		}
		return fmt.Sprintf("%s/%d", c.GetOwner().GetName(), c.GetEpoch())
	}
	switch kind := m.GetKind().(type) {
	case *clusterpb.FromStore_Assign:
		log := kind.Assign.GetLog()
		if prepared := kind.Assign.GetPrepared(); prepared != 0 {
			text = fmt.Sprint(" after ", prepared)
		}
		if from := kind.Assign.GetHistoryFrom(); from != 0 {
			text = fmt.Sprint(", history from ", from)
		}
		return fmt.Sprintf("assign %s %s %v, %d records%s", log.GetRoom(), claim(log.GetClaim()), log.GetClaim().GetCause(), len(log.GetRecords()), text)
	case *clusterpb.FromStore_Prepare:
		log := kind.Prepare.GetLog()
		return fmt.Sprintf("prepare %s %s, %d records", log.GetRoom(), claim(log.GetClaim()), len(log.GetRecords()))
	case *clusterpb.FromStore_Standbys:
		text = "standbys"
		if kind.Standbys.GetComplete() {
			text = "all standbys"
		}
		for _, s := range kind.Standbys.GetRooms() {
			text += fmt.Sprintf(" %s %s/%d>%s", s.GetRoom(), s.GetOwner().GetName(), s.GetEpoch(), s.GetStandby().GetName())
		}
		return text
	case *clusterpb.FromStore_History:
		for _, r := range kind.History.GetRecords() {
			text += fmt.Sprintf(" %.1s", r.GetEntry())
		}
		return fmt.Sprintf("history from %d:%s, oldest %v", kind.History.GetFirst(), text, kind.History.GetOldest())
	case *clusterpb.FromStore_Revoke:
		return fmt.Sprintf("revoke %s/%d for %s", kind.Revoke.GetRoom(), kind.Revoke.GetEpoch(), claim(kind.Revoke.GetClaim()))
	case *clusterpb.FromStore_Acks:
		for _, ack := range kind.Acks.GetAcks() {
			text += fmt.Sprintf(" %s@%d", ack.GetRoom(), ack.GetPosition())
		}
		return "ack" + text
	case *clusterpb.FromStore_Directory:
		for _, w := range kind.Directory.GetWorkers() {
			text += " +" + w.GetName()
		}
		for _, id := range kind.Directory.GetWorkersGone() {
			text += fmt.Sprint(" -w", id)
		}
		for _, o := range kind.Directory.GetRooms() {
			text += fmt.Sprintf(" %s=w%d/%d", o.GetRoom(), o.GetWorker(), o.GetEpoch())
		}
		return "directory" + text
	case *clusterpb.FromStore_Reply:
		if failure := kind.Reply.GetFailure(); failure != 0 {
			return failure.String()
		}
		return "reply " + claim(kind.Reply.GetClaim())
	}
	return "synced"
}

func newService(t testing.TB) *service {
	s := &service{TB: t, now: time.Unix(1e9, 0), step: time.Second, table: roomlog.NewTable()}
	s.elect()
	return s
}

func (s *service) elect() {
	s.term = New(s.now, s.table, Config{Retention: time.Minute, Gateways: s.gateways})
	s.term.Begin(s.now, s.now.UnixMicro())
}

// seal ends the round, but commits nothing.
func (s *service) seal() {
	s.Helper()
	if batch := s.term.Seal(s.view, 1, false); batch != nil {
		s.inFlight = append(s.inFlight, batch)
	}
	if len(s.transcript) > 0 {
		s.Fatalf("sent before the commit: %q", s.transcript)
	}
}

// overtake begins the next round while this one is in flight.
func (s *service) overtake() {
	s.Helper()
	s.seal()
	s.term.Begin(s.now, s.now.UnixMicro())
}

// commit ends the round, commits all that is in flight, and checks what was sent.
func (s *service) commit(want ...string) {
	s.Helper()
	s.conclude()
	s.sent(want...)
	s.beginNext()
}

func (s *service) conclude() {
	s.Helper()
	for s.seal(); len(s.inFlight) > 0; s.inFlight = s.inFlight[1:] {
		s.term.Acknowledge()
		if err := s.table.Apply(s.inFlight[0]); err != nil {
			s.Fatal(err)
		}
		s.term.Conclude(s.now.UnixMicro())
	}
}

func (s *service) beginNext() {
	s.now = s.now.Add(s.step)
	s.term.Begin(s.now, s.now.UnixMicro())
}

func (s *service) worker() *Peer {
	id := uint64(len(s.view) + 1)
	hello := &clusterpb.Hello{Worker: &logpb.Worker{Id: id, Name: fmt.Sprint("w", id)}}
	s.view = append(s.view, health.Observation{ID: id, Hello: hello, Heartbeat: &clusterpb.Heartbeat{Capacity: 100}})
	return &Peer{Link: recorder{s, hello.GetWorker().GetName()}, Hello: hello}
}

func (s *service) gateway(name string) *Peer {
	s.gateways = append(s.gateways, &Peer{Link: recorder{s, name}, Hello: &clusterpb.Hello{Gateway: name}})
	return s.gateways[len(s.gateways)-1]
}

func (s *service) sync(from *Peer, holdings ...*clusterpb.Holding) {
	s.term.Subscribe(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{Holdings: holdings}}}, s.now, s.now.UnixMicro())
}

// sent checks what was sent since the last check.
func (s *service) sent(want ...string) {
	s.Helper()
	if got, want := strings.Join(s.transcript, "\n"), strings.Join(want, "\n"); got != want {
		s.Fatalf("sent:\n%s\nwant:\n%s", got, want)
	}
	s.transcript = nil
}

func (s *service) locate(from *Peer, create bool) {
	s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: "r", Create: create}}})
}

func (s *service) append(from *Peer, epoch, position uint64, entry []byte) {
	s.term.Handle(from, appending(epoch, position, entry))
}

func appending(epoch, position uint64, entry []byte) *clusterpb.ToStore {
	m := &clusterpb.Append{Room: "r", Epoch: epoch, Position: position, Entries: [][]byte{entry}}
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: m}}
}

func (s *service) release(from *Peer, epoch uint64, reason clusterpb.Release_Reason) {
	s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{Room: "r", Epoch: epoch, Reason: reason}}})
}

// withRoom returns a service in which w1 owns room r under epoch 1.
func withRoom(t *testing.T) (s *service, w1, w2, g *Peer) {
	s = newService(t)
	w1, w2, g = s.worker(), s.worker(), s.gateway("g")
	s.sync(w1)
	s.sync(w2)
	s.sync(g)
	s.commit("w1: all standbys", "w1: synced", "w2: all standbys", "w2: synced", "g: directory +w1 +w2", "g: synced")
	s.term.Bulk.Cancel(g.Link, copyCall) // The transcript has had its pages.
	s.locate(g, true)
	s.locate(g, true)
	s.commit("g: directory r=w1/1", "w1: assign r w1/1 CAUSE_CREATED, 1 records", "w1: standbys r w1/1>w2", "w2: standbys r w1/1>w2", "g: reply w1/1", "g: reply w1/1")
	return s, w1, w2, g
}

func TestCallsWithNoWorker(t *testing.T) {
	s := newService(t)
	g := s.gateway("g")
	s.locate(g, true)
	s.locate(g, false)
	s.commit("g: FAILURE_FULL", "g: FAILURE_NOT_FOUND")
}

func TestTakeoverKeepsTheLastWritesAndFencesTheRest(t *testing.T) {
	s, w1, w2, _ := withRoom(t)
	s.append(w1, 1, 2, nil)
	s.append(w1, 1, 4, nil)
	s.view[0].Silence = time.Second
	s.commit("w1: ack r@2", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 3 records", "w2: standbys r w2/2>")

	s.append(w1, 1, 3, nil)
	s.release(w1, 1, clusterpb.Release_REASON_ENDED)
	s.append(w2, 2, 4, nil)
	s.commit("w2: ack r@4", "w1: revoke r/1 for w2/2", "w1: revoke r/1 for w2/2")
}

func TestEndedRoomComesBackAboveItsEpochs(t *testing.T) {
	s, w1, _, g := withRoom(t)
	s.release(w1, 1, clusterpb.Release_REASON_RECLAIM)
	s.release(w1, 1, clusterpb.Release_REASON_RECLAIM)
	s.commit("g: directory r=w1/2", "w1: revoke r/1 for w1/2", "w1: assign r w1/2 CAUSE_RELEASED, 2 records", "w1: standbys r w1/2>w2", "w2: standbys r w1/2>w2")
	s.release(w1, 2, clusterpb.Release_REASON_ENDED)
	s.locate(g, true)
	s.commit("w1: revoke r/2 for w1/3", "g: directory r=w0/2 r=w1/3", "w1: assign r w1/3 CAUSE_CREATED, 1 records", "w1: standbys r w1/3>w2", "w2: standbys r w1/3>w2", "g: reply w1/3")
}

func TestSyncRepairsWhatAnOldLeaderNeverSaid(t *testing.T) {
	s, w1, w2, g := withRoom(t)
	s.term.Handle(g, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Drain{Drain: &clusterpb.Drain{Worker: 1}}})
	s.commit("g: reply nobody")

	// The next leader knows of the drain, and acts before anybody has found it, once gateways have had time to report.
	s.elect()
	s.commit()
	s.commit()
	s.sync(w1, &clusterpb.Holding{Room: "r", Epoch: 1}, &clusterpb.Holding{Room: "gone", Epoch: 1})
	s.sync(w2)
	s.sync(g)
	s.sent("w2: assign r w2/2 CAUSE_DRAINED, 2 records")
	s.commit("w1: revoke r/1 for w2/2", "w1: revoke gone/1 for nobody", "w1: all standbys", "w1: synced", "w2: all standbys", "w2: synced", "g: directory +w1 +w2 r=w2/2", "g: synced")
	s.sync(w2, &clusterpb.Holding{Room: "r", Epoch: 2})
	s.commit("w2: all standbys", "w2: synced")
}

func TestDeadGatewaysCannotBlockAVerdict(t *testing.T) {
	s, _, _, g := withRoom(t)
	s.sync(s.gateway("dead1"))
	s.sync(s.gateway("dead2"))
	s.commit("dead1: directory +w1 +w2 r=w1/1", "dead1: synced", "dead2: directory +w1 +w2 r=w1/1", "dead2: synced")
	s.worker()
	s.view[0].Silence, s.view[2].Silence = time.Second, time.Second
	for _, want := range []string{"w1", "w2"} {
		s.term.Handle(g, &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{Worker: 1, LinkLost: true}}})
		batch := s.term.Seal(s.view, 1, true)
		if err := s.table.Apply(batch); err != nil || s.table.Room("r").Claim.GetOwner().GetName() != want {
			t.Fatalf("the room is with %v, not %s (%v)", s.table.Room("r").Claim, want, err)
		}
		s.now = s.now.Add(gatewayQuiet)
		s.term.Begin(s.now, s.now.UnixMicro())
	}
}

func TestFullLogIsClaimedAgainAndIsNoPanic(t *testing.T) {
	s, w1, _, _ := withRoom(t)
	tooMuch := make([]byte, 2*roomlog.MaxRoomSize)
	for epoch := uint64(1); epoch < 6; epoch++ {
		s.append(w1, epoch, epoch+1, tooMuch)
		s.commit()
		s.commit(fmt.Sprint("g: directory r=w1/", epoch+1), fmt.Sprintf("w1: revoke r/%d for w1/%d", epoch, epoch+1),
			fmt.Sprintf("w1: assign r w1/%d CAUSE_RELEASED, %[1]d records", epoch+1),
			fmt.Sprintf("w1: standbys r w1/%d>w2", epoch+1), fmt.Sprintf("w2: standbys r w1/%d>w2", epoch+1))
	}
	if s.term.Placer.Quarantined("r") {
		t.Error("it is quarantined")
	}
}

func TestIdleRoomDoesNotHoldTheHorizon(t *testing.T) {
	s, _, _, _ := withRoom(t)
	var sent []string
	for range 300 {
		s.conclude()
		sent, s.transcript = append(sent, s.transcript...), nil
		s.beginNext()
	}
	s.transcript = sent
	s.sent()
	if behind := s.now.Sub(time.UnixMicro(s.term.Horizon())); behind > 65*time.Second {
		t.Errorf("the horizon is %v behind", behind)
	}
}

func TestRoundsInFlightBuildOnEachOtherAndAnswerInOrder(t *testing.T) {
	s, w1, _, g := withRoom(t)
	s.append(w1, 1, 2, nil)
	s.locate(g, false)
	s.overtake()
	s.append(w1, 1, 3, nil)
	s.view[0].Silence = time.Second
	s.overtake()
	s.append(w1, 1, 4, nil)
	s.commit("w1: ack r@2", "g: reply w1/1",
		"w1: ack r@3", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 3 records after 1",
		"w2: standbys r w2/2>", "w1: revoke r/1 for w2/2")
}

func TestAnswersComeFromTheTableWhileThePlacerIsAhead(t *testing.T) {
	s, w1, _, g := withRoom(t)
	s.term.cfg.Describe = func() *clusterpb.Shard { return &clusterpb.Shard{} }
	s.sync(w1)
	s.sent("w1: assign r w1/1 CAUSE_CREATED, 1 records")
	s.locate(g, false)
	s.term.Handle(g, &clusterpb.ToStore{Call: 1, Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{WithRooms: true}}})
	s.overtake()
	s.release(w1, 1, clusterpb.Release_REASON_ENDED)
	s.commit("w1: all standbys r w1/1>w2", "w1: synced", "g: reply w1/1", "w1: revoke r/1 for nobody", "g: directory r=w0/1", "w2: standbys r /0>")
}

// A worker that leaves a tunnel for the direct link has sent a Sync on each, and the tunnel's has the longer way.
func TestAWorkerIsToldOnWhicheverLinkItKeeps(t *testing.T) {
	s, _, w2, _ := withRoom(t)
	tunnel := closable{recorder{s, "tunnel"}, make(chan struct{})}
	s.sync(&Peer{Link: tunnel, Hello: w2.Hello})
	s.commit("tunnel: all standbys r w1/1>w2", "tunnel: synced")
	close(tunnel.done)
	s.view[0].Silence = time.Second
	s.commit("g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 1 records after 1", "w2: standbys r w2/2>")
}

type closable struct {
	recorder
	done chan struct{}
}

func (c closable) Done() <-chan struct{} { return c.done }
