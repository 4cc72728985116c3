package plane

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/srtp/v3"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// studio is a room of two partitions, whose presenter is in the first.
type studio struct {
	*sharedLoop
	second *Loop
	// waited is how long the keys of viewers take to commit.
	waited time.Duration
	// events is called with what the owner is told.
	events func(Event)
}

func newStudio(source signalpb.Source, audience int) *studio {
	s := &studio{sharedLoop: &sharedLoop{now: time.Hour}, events: func(Event) {}}
	s.seals, s.sequences = map[*peer]*srtp.Context{}, map[uint32]uint16{}
	plane := New(func() time.Duration { return s.now }, nil, testKeys{})
	s.loop, s.second = addLoop(plane, s.sharedLoop), plane.AddLoop(s.sharedLoop)
	s.large, _ = bareRoom(plane)
	s.large.Publish(&signalpb.Track{Id: 1, Source: source, Codec: signalpb.Codec_CODEC_VP8, Mid: "v", Layers: []*signalpb.Layer{{Ssrc: 1}}})
	for range 1 + audience {
		s.join(s.large, 0)
	}
	s.large.Start()
	plane.PartitionSize = 1 + audience
	return s
}

// watch adds a viewer in the second partition, who shows the presenter in some tiles.
func (s *studio) watch(tiles uint32) *peer {
	id := uint32(len(s.peers))
	h := s.large.Connect(id, "", newTransport())
	logged := &logpb.Member{
		Participant: &signalpb.Participant{Id: id},
		Credentials: &logpb.Credentials{Transport: &signalpb.Transport{VideoSlots: tiles, Vp8PayloadType: vp8Type, Vp8RtxPayloadType: vp8Type + 1}},
		Progress:    &logpb.Progress{KeyedAt: 1, Slots: index.Initial(index.DefaultSettings(), tiles, s.now.Microseconds())},
	}
	for slot := range tiles {
		logged.Subscriptions = append(logged.Subscriptions, &signalpb.Subscription{Slot: slot, Track: 1})
	}
	h.at.do(inTurn(func(*partition) {
		peerOf(h).passed(udp.Path{Remote: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+id))}, true)
	}))
	h.Begin(Handshaken{Keys: &index.Keys{}, at: s.now - s.waited}, logged)
	s.got = append(s.got, 0)
	s.second.Pass()
	s.peers = append(s.peers, peerOf(h))
	return peerOf(h)
}

// play has the presenter send a frame of some packets every 40 ms. Checkpoints commit at once.
func (s *studio) play(length time.Duration, packets int) {
	for end := s.now + length; s.now < end; s.now += ms {
		if s.now >= s.frameDue {
			s.film(presenter, packets, s.sequences[1] == 0 || packets > 1)
			s.frameDue = max(s.frameDue, s.now-ms) + 40*ms
		}
		s.loop.Pass()
		s.second.Pass()
		for _, event := range s.large.config.Owner.(bareOwner).events.Take() {
			if c, ok := event.(Checkpoint); ok {
				s.large.Commit(c)
			}
			s.events(event)
		}
	}
}

func TestARecorderThatIsAloneInAPartitionIsWithinItsRoomsCap(t *testing.T) {
	for audience, capped := range map[int]bool{11: false, 0: true} {
		s := newStudio(signalpb.Source_SOURCE_CAMERA, audience)
		recorder := s.watch(32)
		s.play(3*time.Second, 8)
		if recorder.partition.first || (recorder.partition.steps.Load() > 0) != capped {
			t.Errorf("with an audience of %d it sheds %d steps", audience, recorder.partition.steps.Load())
		}
		if s.loop.plane.Load().Busy == 1 {
			t.Error("a room's own cap makes the worker full")
		}
	}
}

func TestALateViewerInAnotherPartitionSeesAStillScreen(t *testing.T) {
	s := newStudio(signalpb.Source_SOURCE_SCREEN, 0)
	s.play(400*ms, 1)
	s.play(5*time.Second, 0)
	viewer := s.watch(1)
	s.play(2*time.Second, 0)
	if viewer.partition.first || s.got[viewer.id] != int(s.sequences[1]) {
		t.Errorf("it has %d packets of %d", s.got[viewer.id], s.sequences[1])
	}
}

func TestTheTransportSequenceNeverOutrunsWhatASuccessorWouldSkip(t *testing.T) {
	s := newStudio(signalpb.Source_SOURCE_CAMERA, 11)
	recorder := s.watch(32)
	var logged, announced uint32
	s.events = func(event Event) {
		switch e := event.(type) {
		case Sequenced:
			announced = e.Sequence
		case Checkpoint:
			for _, progress := range e.Entry.Progress {
				if progress.Participant == recorder.id {
					logged = progress.TransportSequence
				}
			}
		}
	}
	for range 300 {
		s.play(10*ms, 18)
		if uint32(s.got[recorder.id])-min(logged, announced) >= index.TransportJump {
			t.Fatalf("%d packets are sent; the log knows of %d, and the client of %d", s.got[recorder.id], logged, announced)
		}
	}
	if s.got[recorder.id] < 40_000 {
		t.Errorf("only %d packets were sent", s.got[recorder.id])
	}
}

func TestAClientWhoseKeysCommitLateIsSentNothingUntilItAnswers(t *testing.T) {
	s := newStudio(signalpb.Source_SOURCE_CAMERA, 0)
	s.waited = 3 * time.Second
	viewer := s.watch(1)
	s.play(time.Second, 2)
	if s.got[viewer.id] > 0 {
		t.Errorf("%d packets went out under keys that it may have given up", s.got[viewer.id])
	}
	viewer.passed(viewer.path, false)
	s.play(time.Second, 2)
	if s.got[viewer.id] == 0 {
		t.Error("it is sent nothing after a check")
	}
}

// Four are equally loud, so whoever comes first in a partition keeps a slot there.
func TestEveryPartitionComesToPlayTheTalkersThatAreAnnounced(t *testing.T) {
	s := newStudio(signalpb.Source_SOURCE_CAMERA, 0)
	first, second := s.peers[presenter].partition, s.watch(1).partition
	for id := uint32(2); id <= 5; id++ {
		s.large.Publish(&signalpb.Track{Id: id, Participant: 99, Codec: signalpb.Codec_CODEC_OPUS, Layers: []*signalpb.Layer{{}}})
	}
	s.play(10*ms, 0)
	for frame := range uint32(100) {
		for part, order := range map[*partition][]uint32{first: {2, 3, 4, 5}, second: {5, 4, 3, 2}} {
			for _, id := range order {
				part.media.Mirror(&forward.Packet{Track: id, Index: uint64(1 + frame), Timestamp: 960 * frame, Captured: part.now(), Level: 30, Payload: []byte{0xf8}}, part.now())
			}
		}
		s.play(20*ms, 0)
	}
	// The two that were not in dispute have stayed in their slots.
	if announced, played := first.media.Talkers(), second.media.Talkers(); announced != [3]uint32{2, 3, 4} || played != [3]uint32{2, 4, 3} {
		t.Errorf("%v are announced, and the second partition plays %v", announced, played)
	}
}

// A room's partitions start one by one, and the first may at once have something to tell the others.
func TestNoLoopTakesAPartitionThatItsOwnerStillHas(t *testing.T) {
	plane := New(func() time.Duration { return time.Hour }, nil, testKeys{})
	loop := addLoop(plane, &stubSocket{})
	room, _ := bareRoom(plane)
	second, turns := room.spread().partition, 0
	second.postRoutine(inTurn(func(*partition) { turns++ }))
	loop.Pass()
	if turns > 0 {
		t.Fatal("it had a turn before it started")
	}
	second.postRoutine(inTurn(func(*partition) { turns++ }))
	room.Start()
	if plane.queue.settled.len() != 2 {
		t.Fatalf("two partitions have %d places in the queue", plane.queue.settled.len())
	}
	loop.Pass()
	if turns != 2 {
		t.Errorf("%d of the 2 commands that waited for it were carried out", turns)
	}
}
