package lead

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// service runs terms in virtual time, and writes down what each peer is sent.
type service struct {
	*testing.T
	now        time.Time
	table      *roomlog.Table
	term       *Term
	view       []placement.Observation
	transcript []string
	// meanwhile runs while the next batch commits.
	meanwhile func()
}

type recorder struct {
	*service
	name string
}

func (r recorder) Done() <-chan struct{} { return nil }

func (r recorder) Backlog() int { return 0 }

func (r recorder) Send(sent proto.Message) {
	encoded, err := proto.Marshal(sent)
	m := &clusterpb.FromStore{}
	if err = errors.Join(err, proto.Unmarshal(encoded, m)); err != nil {
		r.Fatal(err)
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
		return fmt.Sprintf("assign %s %s %v, %d records", log.GetRoom(), claim(log.GetClaim()), log.GetClaim().GetCause(), len(log.GetRecords()))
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

func newService(t *testing.T) *service {
	s := &service{T: t, now: time.Unix(1e9, 0), table: roomlog.NewTable()}
	s.elect()
	return s
}

func (s *service) elect() {
	s.term = New(s.now, s.table, Config{Quorum: 1, Retention: time.Minute})
	s.term.Begin(s.now, s.now.UnixMicro())
}

// commit ends the round, and checks what was sent.
func (s *service) commit(want ...string) {
	s.Helper()
	batch, wanted := s.term.Seal(s.view)
	if len(s.transcript) > 0 {
		s.Fatalf("sent before the commit: %q", s.transcript)
	}
	if s.meanwhile != nil {
		s.meanwhile()
		s.meanwhile = nil
	}
	if wanted {
		s.term.Acknowledge()
		if err := s.table.Apply(batch); err != nil {
			s.Fatal(err)
		}
		s.term.Conclude(s.now.UnixMicro())
	}
	if got, want := strings.Join(s.transcript, "\n"), strings.Join(want, "\n"); got != want {
		s.Fatalf("sent:\n%s\nwant:\n%s", got, want)
	}
	s.now, s.transcript = s.now.Add(time.Second), nil
	s.term.Begin(s.now, s.now.UnixMicro())
}

func (s *service) worker() *Peer {
	id := uint64(len(s.view) + 1)
	hello := &clusterpb.Hello{Worker: &logpb.Worker{Id: id, Name: fmt.Sprint("w", id)}}
	s.view = append(s.view, placement.Observation{ID: id, Hello: hello, Heartbeat: &clusterpb.Heartbeat{Capacity: 100}})
	return &Peer{Link: recorder{s, hello.GetWorker().GetName()}, Hello: hello}
}

func (s *service) gateway(name string) *Peer {
	return &Peer{Link: recorder{s, name}, Hello: &clusterpb.Hello{Gateway: name}}
}

func (s *service) sync(from *Peer, holdings ...*clusterpb.Holding) {
	s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{Holdings: holdings}}})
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
	s.commit("w1: synced", "w2: synced", "g: directory +w1 +w2", "g: synced")
	s.locate(g, true)
	s.locate(g, true)
	s.commit("g: directory r=w1/1", "w1: assign r w1/1 CAUSE_CREATED, 1 records", "g: reply w1/1", "g: reply w1/1")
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
	s.commit("w1: ack r@2", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 3 records")

	s.append(w1, 1, 3, nil)
	s.release(w1, 1, clusterpb.Release_REASON_ENDED)
	s.append(w2, 2, 4, nil)
	s.commit("w2: ack r@4", "w1: revoke r/1 for w2/2", "w1: revoke r/1 for w2/2")
}

func TestEndedRoomComesBackAboveItsEpochs(t *testing.T) {
	s, w1, _, g := withRoom(t)
	s.release(w1, 1, clusterpb.Release_REASON_RECLAIM)
	s.release(w1, 1, clusterpb.Release_REASON_RECLAIM)
	s.commit("g: directory r=w1/2", "w1: revoke r/1 for w1/2", "w1: assign r w1/2 CAUSE_RELEASED, 2 records")
	s.release(w1, 2, clusterpb.Release_REASON_ENDED)
	s.locate(g, true)
	s.commit("w1: revoke r/2 for w1/3", "g: directory r=w0/2 r=w1/3", "w1: assign r w1/3 CAUSE_CREATED, 1 records", "g: reply w1/3")
}

func TestSyncRepairsWhatAnOldLeaderNeverSaid(t *testing.T) {
	s, w1, w2, g := withRoom(t)
	s.term.Handle(g, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Drain{Drain: &clusterpb.Drain{Worker: 1}}})
	s.commit("g: reply nobody")

	// The next leader knows of the drain, and acts before anybody has found it.
	s.elect()
	s.commit()
	s.sync(w1, &clusterpb.Holding{Room: "r", Epoch: 1}, &clusterpb.Holding{Room: "gone", Epoch: 1})
	s.sync(w2)
	s.sync(g)
	s.commit("w1: revoke r/1 for w2/2", "w1: revoke gone/1 for nobody", "w1: synced",
		"w2: assign r w2/2 CAUSE_DRAINED, 2 records", "w2: synced", "g: directory +w1 +w2 r=w2/2", "g: synced")
	s.sync(w2, &clusterpb.Holding{Room: "r", Epoch: 2})
	s.commit("w2: synced")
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
		batch, _ := s.term.Seal(s.view)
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
			fmt.Sprintf("w1: assign r w1/%d CAUSE_RELEASED, %[1]d records", epoch+1))
	}
	if s.term.Placer.Quarantined("r") {
		t.Error("it is quarantined")
	}
}

func TestIdleRoomDoesNotHoldTheHorizon(t *testing.T) {
	s, _, _, _ := withRoom(t)
	for range 300 {
		s.commit()
	}
	if behind := s.now.Sub(time.UnixMicro(s.term.Horizon())); behind > 65*time.Second {
		t.Errorf("the horizon is %v behind", behind)
	}
}

func TestARoomThatNoWorkerCanRunGivesUpItsName(t *testing.T) {
	s, w1, _, g := withRoom(t)
	s.view[0].Hello.Version = 2
	m := &clusterpb.Append{Room: "r", Epoch: 1, Position: 2, Entries: [][]byte{[]byte("new")}, Version: 2}
	s.term.Handle(w1, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: m}})
	s.commit("w1: ack r@2")
	s.view[0].Closed = true
	for range 120 {
		s.commit()
	}
	s.commit("g: directory r=w0/1")
	s.locate(g, true)
	s.commit("g: directory -w1 r=w2/2", "w2: assign r w2/2 CAUSE_CREATED, 1 records", "g: reply w2/2")
}

func TestWritesHandledAheadFollowTheBatchAndWaitForTheirOwn(t *testing.T) {
	s, w1, _, _ := withRoom(t)
	s.append(w1, 1, 2, nil)
	s.meanwhile = func() { s.term.HandleAhead(w1, appending(1, 3, nil)) }
	s.commit("w1: ack r@2")
	if end := s.table.Room("r").End; end != 2 {
		t.Fatalf("the log ends at %d", end)
	}

	s.view[0].Silence = time.Second
	s.meanwhile = func() {
		s.term.HandleAhead(w1, appending(1, 4, nil))
		if s.term.HandleAhead(w1, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{}}}) {
			t.Error("a release was handled ahead")
		}
	}
	s.commit("w1: ack r@3", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: assign r w2/2 CAUSE_FAILED, 4 records")
	s.commit("w1: revoke r/1 for w2/2")
}
