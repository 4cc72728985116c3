package lead

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A largeShard holds every room of a fleet in three zones. Each worker has 133 rooms and 2,000 people, and is half busy.
type largeShard struct {
	*service
	peers []*Peer
	work
}

const roomsEach, loadEach = 133, 0.45 / 2000

// work is what a leader has done.
type work struct {
	messages, bytes, claims, toStandbys, standbys int
	// These two are real time.
	busy, longestRound time.Duration
}

// counter is a link that only counts what it is sent.
type counter struct{ *work }

func (counter) Done() <-chan struct{}                         { return nil }
func (counter) Backlog() int                                  { return 0 }
func (c counter) SendWithin(m proto.Message, _ time.Duration) { c.Send(m) }
func (c counter) Send(m proto.Message)                        { c.messages, c.bytes = c.messages+1, c.bytes+proto.Size(m) }

func newLargeShard(t testing.TB, workers int) *largeShard {
	s := &largeShard{service: newService(t)}
	s.term.pendingBatch.Header.Upgrade()
	for i := range workers {
		hello := &clusterpb.Hello{
			Worker: &logpb.Worker{Id: uint64(i + 1), Name: fmt.Sprint("w", i), Address: fmt.Sprint("w", i, ":7100")},
			Host:   fmt.Sprint("host-", i/6, "-", i%3), Zone: fmt.Sprint("zone-", i%3),
		}
		beat := &clusterpb.Heartbeat{Capacity: 5000, HeavyCapacity: 1500}
		s.view = append(s.view, health.Observation{ID: uint64(i + 1), Hello: hello, Heartbeat: beat})
		s.peers = append(s.peers, &Peer{Link: counter{&s.work}, Hello: hello})
		s.sync(s.peers[i])
	}
	s.round(func() {})
	return s
}

// round has the leader handle some messages, and commits.
func (s *largeShard) round(handle func()) {
	began := time.Now()
	handle()
	if batch := s.term.Seal(s.view, 1, false); batch != nil {
		for _, move := range s.term.inFlight[0].Moves {
			if room := s.table.Room(move.Room); room != nil && room.Standby.GetId() == move.To.GetId() {
				s.toStandbys++
			}
		}
		s.term.Acknowledge()
		if err := s.table.Apply(batch); err != nil {
			s.Fatal(err)
		}
		for _, news := range s.term.inFlight[0].standbys {
			if id := s.table.Room(news.room).Standby.GetId(); id != 0 && id != news.former[0] {
				s.standbys++
			}
		}
		s.claims += len(s.term.Conclude(s.now.UnixMicro()).Claims)
	}
	s.term.TellStandings()
	s.now = s.now.Add(s.term.Rest())
	s.term.Begin(s.now, s.now.UnixMicro())
	s.busy, s.longestRound = s.busy+time.Since(began), max(s.longestRound, time.Since(began))
}

// run lets time pass, with no load reports: the leader divides each worker's load by heads, which is as much work.
func (s *largeShard) run(d time.Duration, handle func()) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.round(handle)
	}
}

func (s *largeShard) open() {
	gateway := &Peer{Link: counter{&s.work}, Hello: &clusterpb.Hello{Gateway: "g"}}
	for first := 0; first < len(s.peers)*roomsEach; first += roomsEach {
		s.round(func() {
			for i := range roomsEach {
				locate := &clusterpb.Locate{Room: fmt.Sprint("room-", first+i), Create: true}
				s.term.Handle(gateway, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: locate}})
			}
		})
		for i := range roomsEach {
			room := s.table.Room(fmt.Sprint("room-", first+i))
			if room == nil {
				s.Fatal("a room was refused")
			}
			m, owner := appending(1, 2, make([]byte, 1000)), room.Claim.GetOwner().GetId()-1
			m.GetAppend().Room, m.GetAppend().Participants = room.Name, []uint32{2, 2, 3, 4, 5, 8, 16, 80}[(first+i)%8]
			s.term.Handle(s.peers[owner], m)
			s.view[owner].Heartbeat.Participants += m.GetAppend().Participants
			s.view[owner].Heartbeat.Load += loadEach * float32(m.GetAppend().Participants)
		}
	}
	s.run(10*time.Second, func() {})
}

func (s *largeShard) changeLeader() {
	s.round(s.elect)
	s.round(func() {
		for _, w := range s.peers {
			var held []*clusterpb.Holding
			for _, name := range s.table.RoomsOf(w.worker()) {
				held = append(held, &clusterpb.Holding{Room: name, Epoch: s.table.Room(name).Claim.GetEpoch()})
			}
			s.sync(w, held...)
		}
	})
	s.run(5*time.Second, func() {})
}

// loseZone goes on until every room has a live standby again, and returns how long that took.
func (s *largeShard) loseZone() time.Duration {
	gateway := &Peer{Link: counter{&s.work}, Hello: &clusterpb.Hello{Gateway: "g"}}
	for i := 0; i < len(s.view); i += 3 {
		s.view[i].Silence = time.Second
	}
	lost := func(w *logpb.Worker) bool { return w == nil || w.GetId()%3 == 1 }
	mended := func(r *roomlog.Room) bool { return !lost(r.Claim.GetOwner()) && !lost(r.Standby) }
	s.round(func() {
		for i := 0; i < len(s.view); i += 3 {
			report := &clusterpb.ReachReport{Worker: s.view[i].ID, LinkLost: true}
			s.term.Handle(gateway, &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: report}})
		}
	})
	began := s.now
	for room := range s.table.Rooms() {
		for !mended(s.table.Room(room.Name)) {
			s.run(time.Second, func() {})
			if s.now.Sub(began) > time.Minute {
				s.Fatalf("%s has the owner %v and the standby %v", room.Name, room.Claim.GetOwner(), room.Standby)
			}
		}
	}
	return s.now.Sub(began)
}

// phases plays the whole story, and returns the work of each part.
func (s *largeShard) phases() map[string]work {
	phases := map[string]work{}
	phase := func(name string, play func()) {
		s.work = work{}
		play()
		phases[name] = s.work
		s.Logf("%d workers, %s: %d messages, %d KiB, %d claims (%d to standbys), %d standbys named; busy for %v, and %v at most in one round",
			len(s.peers), name, s.messages, s.bytes>>10, s.claims, s.toStandbys, s.standbys, s.busy.Round(time.Millisecond), s.longestRound.Round(time.Millisecond))
	}
	phase("opening", s.open)
	phase("10 s of calm", func() { s.run(10*time.Second, func() {}) })
	phase("a new leader", s.changeLeader)
	phase("a lost zone", func() { s.Log("every room had a standby again after", s.loseZone()) })
	return phases
}

func TestALeadersMessagesGrowNoFasterThanTheFleet(t *testing.T) {
	small, large := newLargeShard(t, 60).phases(), newLargeShard(t, 180).phases()
	for name, w := range large {
		if 10*w.bytes > 33*small[name].bytes || w.messages > 5*180*roomsEach {
			t.Errorf("%s takes %+v with 180 workers, and %+v with 60", name, w, small[name])
		}
	}
	if w := large["a new leader"]; w.claims+w.standbys > 0 {
		t.Errorf("a new leader did %+v", w)
	}
	if w := large["a lost zone"]; 100*w.toStandbys < 98*w.claims {
		t.Errorf("only %d of a lost zone's %d rooms went to their standbys", w.toStandbys, w.claims)
	}
}

// BenchmarkALargeFleet logs a leader's work at the brief's size, and at over three times that.
func BenchmarkALargeFleet(b *testing.B) {
	for _, workers := range []int{300, 1000} {
		b.Run(fmt.Sprint(workers), func(b *testing.B) {
			for b.Loop() {
				newLargeShard(b, workers).phases()
			}
		})
	}
}
