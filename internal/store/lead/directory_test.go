package lead

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	gatewayside "github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// follower is a gateway's real directory, and a count of the bytes that it is sent.
type follower struct {
	recorder
	*gatewayside.Shard
	peer  *Peer
	bytes int
	// wait is how long the last update may take.
	wait time.Duration
}

func (f *follower) SendWithin(m proto.Message, wait time.Duration) {
	f.wait = wait
	f.Send(m)
}

func (f *follower) Send(sent proto.Message) {
	encoded, err := proto.Marshal(sent)
	m := &clusterpb.FromStore{}
	if err = errors.Join(err, proto.Unmarshal(encoded, m)); err != nil {
		f.Fatal(err)
	}
	f.bytes += len(encoded)
	if m.GetDirectory() != nil && f.Apply(m.GetDirectory()).Gap {
		f.Fatalf("a gap before %v", m)
	}
}

func (s *service) follower() *follower {
	f := &follower{recorder: recorder{service: s}, Shard: gatewayside.New()}
	f.peer = &Peer{Link: f, Hello: &clusterpb.Hello{Gateway: "g"}}
	return f
}

func (f *follower) ask() {
	f.bytes = 0
	f.term.Subscribe(f.peer, f.Sync(), f.now, f.now.UnixMicro())
}

func (f *follower) expectWhole(rooms int) {
	f.Helper()
	for i := range rooms {
		var want gatewayside.Owner
		if room := f.table.Room(fmt.Sprint("room-", i)); room != nil {
			want = gatewayside.Owner{Epoch: room.Claim.GetEpoch(), Worker: room.Claim.GetOwner().GetId()}
		}
		if got := f.Owner(fmt.Sprint("room-", i)); got != want || !f.Complete() {
			f.Fatalf("room %d is listed with %v, not %v", i, got, want)
		}
	}
}

// withFleet returns a service whose workers have 50 rooms each.
func withFleet(t testing.TB, rooms int) *service {
	s := newService(t)
	batch := roomlog.NewPendingBatch(s.table)
	batch.Begin(s.now.UnixMicro())
	for i := range rooms {
		if i%50 == 0 {
			s.worker()
		}
		batch.Claim(fmt.Sprint("room-", i), s.view[i/50].Hello.GetWorker(), 0)
	}
	if err := s.table.Apply(batch.Batch()); err != nil {
		t.Fatal(err)
	}
	s.now = s.now.Add(time.Second)
	s.elect()
	return s
}

func (s *service) sendBulk() {
	for waiting := true; waiting; {
		_, waiting = s.term.Bulk.SendNext()
	}
}

func (s *service) end(name string) {
	claim := s.table.Room(name).Claim
	owner := &Peer{Link: s.follower(), Hello: &clusterpb.Hello{Worker: claim.GetOwner()}}
	s.term.Handle(owner, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{
		Room: name, Epoch: claim.GetEpoch(), Reason: clusterpb.Release_REASON_ENDED,
	}}})
}

func TestANewLeaderSendsAGatewayOnlyWhatItMissed(t *testing.T) {
	const rooms = 13_000
	s := withFleet(t, rooms)
	early, late := s.follower(), s.follower()
	early.ask()
	late.ask()
	s.commit()
	s.sendBulk()
	late.expectWhole(rooms)
	whole := late.bytes

	s.elect()
	s.view[0].Closed = true
	s.end("room-100")
	early.ask()
	s.commit()
	late.ask() // It is answered with no commit.
	for _, g := range []*follower{early, late} {
		g.expectWhole(rooms)
		if g.bytes > 50*40 {
			t.Errorf("one worker's rooms took %d bytes, and the whole directory %d", g.bytes, whole)
		}
		if listed := g.Sync().GetSync().GetDirectory().GetWorkers(); len(listed) != len(s.view)-1 {
			t.Errorf("%d workers are listed", len(listed))
		}
	}
}

func TestOnlyMovesReachEveryGatewayAtOnce(t *testing.T) {
	s := withFleet(t, 150)
	asker, g := s.follower(), s.follower()
	g.ask()
	s.commit()
	s.sendBulk()

	s.locate(asker.peer, true)
	s.commit()
	if g.Owner("r").Worker == 0 || g.wait == 0 {
		t.Errorf("a new room is with %v, and was sent within %v", g.Owner("r"), g.wait)
	}
	s.view[0].Closed = true
	s.commit()
	if g.Owner("room-0").Worker == 1 || g.wait != 0 {
		t.Errorf("a failed worker's room is with %v, and was sent within %v", g.Owner("room-0"), g.wait)
	}
}

func TestClaimsOvertakeACopyAndAreNotUndoneByIt(t *testing.T) {
	const rooms = 13_000
	s := withFleet(t, rooms)
	g := s.follower()
	g.ask()
	s.commit()
	s.term.Bulk.SendNext()
	g.ask() // The first copy is abandoned, with the same revision.
	s.commit()
	s.term.Bulk.SendNext()

	s.view[0].Closed = true
	s.end("room-100")
	s.commit()
	if owner := g.Owner("room-0").Worker; owner <= 1 || g.Complete() {
		t.Errorf("during the copy, the failed worker's room is listed with worker %d", owner)
	}
	s.sendBulk()
	g.expectWhole(rooms)
}

// BenchmarkNewLeader is what the commit goroutine does from its fence until every
// gateway is up to date, with all of the busiest hour's rooms in one shard.
func BenchmarkNewLeader(b *testing.B) {
	const rooms, gateways = 40_000, 80
	s := withFleet(b, rooms)
	var followers []*follower
	for range gateways {
		followers = append(followers, s.follower())
	}
	sync := func() (bytes int) {
		for _, f := range followers {
			f.ask()
		}
		s.commit()
		s.sendBulk()
		for _, f := range followers {
			bytes += f.bytes
		}
		return bytes
	}
	sync()
	b.ReportAllocs()
	for b.Loop() {
		s.elect()
		b.ReportMetric(float64(sync()), "sent-B/op")
	}
	followers[0].expectWhole(rooms)
}
