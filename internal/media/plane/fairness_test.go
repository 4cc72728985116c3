package plane

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// sharedLoop is one loop in virtual time, on which each datagram sent takes 3 µs. It has a
// large room of silent viewers, and a room of two in which one talks and films.
type sharedLoop struct {
	stubSocket
	loop         *Loop
	now          time.Duration
	large, small *Room
	peers        []*peer
	seals        map[*peer]*srtp.Context
	sequences    map[uint32]uint16

	// got counts the RTP packets that each peer was sent.
	got []int
	// The small room's next frame, since when one has waited, and the longest wait.
	frameDue, waitingSince, longestWait time.Duration
}

const vp8Type = 96

const presenter, talker, listener, firstViewer = 0, 1, 2, 3

func newSharedLoop(viewers int) *sharedLoop {
	s := &sharedLoop{now: time.Hour, frameDue: time.Hour, seals: map[*peer]*srtp.Context{}, sequences: map[uint32]uint16{}}
	plane := New(func() time.Duration { return s.now }, nil, testKeys{})
	s.loop = addLoop(plane, s)
	s.large, _ = bareRoom(plane)
	s.small, _ = bareRoom(plane)
	s.publish(s.large, presenter)
	s.publish(s.small, talker)
	s.join(s.small, 1+talker)
	for range viewers {
		s.join(s.large, 1+presenter)
	}
	s.large.Start()
	s.small.Start()
	return s
}

// publish has the next peer join, with a camera.
func (s *sharedLoop) publish(room *Room, who int) {
	room.Publish(&signalpb.Track{
		Id: uint32(1 + who), Participant: uint32(who), Codec: signalpb.Codec_CODEC_VP8, Mid: "v", Layers: []*signalpb.Layer{{Ssrc: uint32(1 + who)}},
	})
	s.join(room, 0)
}

func (s *sharedLoop) join(room *Room, watched uint32) {
	id, settings := uint32(len(s.peers)), index.DefaultSettings()
	p, keys := peerOf(room.Connect(id, "", newTransport())), &index.Keys{}
	logged := &logpb.Member{
		Participant: &signalpb.Participant{Id: id}, Subscriptions: []*signalpb.Subscription{{Track: watched}},
		Credentials: &logpb.Credentials{Transport: &signalpb.Transport{VideoSlots: 1, Vp8PayloadType: vp8Type}},
		Progress:    &logpb.Progress{KeyedAt: 1, Slots: index.Initial(settings, 1, s.now.Microseconds())},
	}
	p.passed(udp.Path{Remote: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+id))}, true)
	p.begin(begin{logged: logged, keys: keys, agreed: s.now})
	s.seals[p] = orPanic(srtp.CreateContext(keys[:16], keys[32:44], srtp.ProtectionProfileAeadAes128Gcm))
	s.peers, s.got = append(s.peers, p), append(s.got, 0)
}

func (s *sharedLoop) film(who, packets int, key bool) {
	p, ssrc := s.peers[who], uint32(1+who)
	for i := range packets {
		payload := []byte{0, 1}
		if i == 0 {
			payload[0] = 0x10
		}
		if key {
			payload[1] = 0
		}
		s.sequences[ssrc]++
		packet := rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, PayloadType: vp8Type, SSRC: ssrc, SequenceNumber: s.sequences[ssrc], Timestamp: uint32(s.now / ms * 90), Marker: i == packets-1,
		}}
		s.input = append(s.input, udp.Datagram{Data: orPanic(s.seals[p].EncryptRTP(nil, orPanic(packet.Marshal()), nil)), From: p.path.Remote})
	}
}

func (s *sharedLoop) Queue(to udp.Path, datagram []byte) {
	const padded = 0x20
	s.now += 3 * time.Microsecond
	if who := to.Remote.Port() - 1; datagram[1]&0x7f == vp8Type && datagram[0]&padded == 0 {
		s.got[who]++
		if who == listener && s.waitingSince != 0 {
			s.longestWait, s.waitingSince = max(s.longestWait, s.now-s.waitingSince), 0
		}
	}
}

// run plays the small room for a while, and calls each with its every frame.
func (s *sharedLoop) run(length time.Duration, each func()) {
	for end := s.now + length; s.now < end; {
		for ; s.frameDue <= s.now; s.frameDue += 20 * ms {
			s.film(talker, 1, true)
			if s.waitingSince == 0 {
				s.waitingSince = s.frameDue
			}
			each()
		}
		rest, _ := s.loop.Pass()
		s.now += max(rest, time.Microsecond)
	}
}

// As after a takeover, when every viewer starts on a keyframe at once.
func TestALargeRoomsKeyframeHoldsUpNoOtherRoom(t *testing.T) {
	const viewers, packets = 320, 150
	s := newSharedLoop(viewers)
	s.run(100*ms, func() {})
	s.film(presenter, packets, true)
	s.run(time.Second, func() {})
	if s.longestWait > 10*ms {
		t.Errorf("the other room's frame waited %v", s.longestWait)
	}
	for viewer, got := range s.got[firstViewer:] {
		if got != packets {
			t.Fatalf("viewer %d got %d packets of %d", viewer, got, packets)
		}
	}
}

// As in a drain, when a relay has brought the large room's datagrams in a heap.
func TestALargeRoomsTasksHoldUpNoOtherRoom(t *testing.T) {
	s := newSharedLoop(1)
	s.run(100*ms, func() {})
	done := 0
	for i := range 100 {
		s.large.each(inTurn(func(*partition) {
			s.now += ms
			if done == i {
				done++
			}
		}))
	}
	s.run(200*ms, func() {})
	if s.longestWait > 10*ms || done != 100 {
		t.Errorf("the other room's frame waited %v, and %d tasks of 100 ran in order", s.longestWait, done)
	}
}

// The presenter stays within its limits, but its viewers need 1.3 times what the loop can send.
func TestARoomThatOverloadsItsLoopIsTheOneToShed(t *testing.T) {
	s := newSharedLoop(320)
	frames, paused := 0, 0
	s.run(9*time.Second, func() {
		s.film(presenter, 28, frames%25 == 0)
		frames++
		if s.loop.plane.triage.shedding.Load() && len(s.peers[firstViewer].member.Paused()) > 0 {
			paused++
		}
	})
	if s.longestWait > 10*ms || s.got[listener] < frames-1 {
		t.Errorf("the other room got %d frames of %d, and one waited %v", s.got[listener], frames, s.longestWait)
	}
	if paused < frames/2 {
		t.Errorf("the large room's tile was paused, and the loop said that it is full, for %d frames of %d", paused, frames)
	}
}

// slowExport calls a function at each step of an export.
type slowExport func()

func (slow slowExport) begin(part *partition) answering {
	step := export{}.begin(part)
	return func(a *answer) bool { slow(); return step(a) }
}

func TestALargeRoomIsHandedOverInSteps(t *testing.T) {
	const viewers = 320
	s := newSharedLoop(viewers)
	s.film(presenter, 100, true)
	s.run(10*ms, func() {})
	s.large.each(inTurn(func(part *partition) { part.cut = true }))
	parts, steps := &clusterpb.Parts{Encoded: [][]byte{nil}}, 0
	s.large.partitions().ask(slowExport(func() { s.now, steps = s.now+ms, steps+1 }), func(all []answer) { parts = joinParts(all) })
	s.run(400*ms, func() {})
	state := &clusterpb.HandoffState{}
	if err := proto.Unmarshal(parts.Encoded[0], state); err != nil || len(state.Members) != 1+viewers || len(state.Layers) != 1 || len(state.TalkerSlots) != 3 {
		t.Errorf("%d members, %d layers and %d talker slots: %v", len(state.Members), len(state.Layers), len(state.TalkerSlots), err)
	}
	if last := s.got[len(s.got)-1]; s.longestWait > 10*ms || last != 100 {
		t.Errorf("the other room's frame waited %v for %d steps, and the last viewer got %d packets", s.longestWait, steps, last)
	}
}

func TestALoopReportsOnlyTheDelaysThatAreNotOfItsOwnMaking(t *testing.T) {
	const burst = 200 * ms
	for name, c := range map[string]struct {
		// work is what each of the small room's frames brings, and inherited how long ago a room was taken over.
		work, inherited time.Duration
		reported        bool
	}{
		"with time to spare": {0, time.Minute, true},
		"overloaded":         {19 * ms, time.Minute, false},
		"in a takeover":      {0, 0, false},
	} {
		s := newSharedLoop(1)
		s.run(2*time.Second, func() { s.large.each(inTurn(func(*partition) { s.now += c.work })) })
		s.loop.plane.pace.eagerUntil.set(s.now - c.inherited)
		s.loop.plane.TakeDelay()
		s.now += burst
		s.run(100*ms, func() {})
		if got := s.loop.plane.TakeDelay(); (got >= burst) != c.reported || s.loop.plane.TakeDelay() != 0 {
			t.Errorf("%s, it reported %v", name, got)
		}
	}
}

// inherit adds a room as a crash brings it, in which the peer that it returns films for the others.
func (s *sharedLoop) inherit(viewers int) (who int) {
	room, _ := bareRoom(s.loop.plane)
	who = len(s.peers)
	s.publish(room, who)
	for range viewers {
		s.join(room, uint32(1+who))
	}
	room.Restore([]Keyed{{Peer: &Peer{}}}, false)
	room.Start()
	return who
}

// Each of the rooms keeps to its share of a pass, but together their keyframes are 300 ms of work.
func TestATakeoverOfManyRoomsHoldsUpNoBystander(t *testing.T) {
	const rooms, viewers, packets = 150, 19, 35
	s := newSharedLoop(viewers)
	s.run(100*ms, func() {})
	filming := []int{}
	for range rooms {
		filming = append(filming, s.inherit(viewers))
	}
	s.run(20*ms, func() {})
	for _, who := range append(filming, presenter) {
		s.film(who, packets, true)
	}
	began := s.now
	for s.got[firstViewer+viewers-1] < packets && s.now-began < time.Second {
		s.run(ms, func() {})
	}
	if took := s.now - began; took > 100*ms || s.longestWait > 25*ms {
		t.Errorf("a bystander's keyframe took %v, and another's frame waited %v", took, s.longestWait)
	}
	s.run(400*ms, func() {})
	for _, who := range filming {
		if got := s.got[who+viewers]; got != packets {
			t.Fatalf("a room's last viewer got %d packets", got)
		}
	}
}

func TestARecoveringRoomIsHeldBackOnlyForBystandersWhoAreBehind(t *testing.T) {
	for behind, want := range map[bool]int{false: roundPackets / 8, true: minPackets} {
		var q runQueue
		for range 8 {
			recovering := &partition{}
			recovering.weight.Store(1)
			recovering.recovering.Store(true)
			q.admit(0, recovering)
		}
		// Another loop has read the port since the round began.
		end, bystander := q.roundEnd(), &partition{}
		bystander.weight.Store(500)
		bystander.unfinished.Store(behind)
		q.push(0, bystander)
		if batch, _, _ := q.take(nil, end, 1); len(batch) != 8 || batch[0].packets != want {
			t.Errorf("bystanders are behind: %v; %d rooms may send %d packets each", behind, len(batch), batch[0].packets)
		}
	}
}

// A room's first turn nominates and probes all of its people, which no share of video bounds.
func TestTheFirstFlightsOfManyRoomsHoldUpNoBystander(t *testing.T) {
	const rooms = 150
	s, done := newSharedLoop(1), 0
	s.run(100*ms, func() {})
	for range rooms {
		s.peers[s.inherit(19)].handle.room.each(inTurn(func(*partition) { s.now, done = s.now+ms, done+1 }))
	}
	s.run((rooms+20)*ms, func() {})
	if s.longestWait > 25*ms || done != rooms {
		t.Errorf("a bystander's frame waited %v, and %d rooms of %d have had their turn", s.longestWait, done, rooms)
	}
}

// dearInput is a socket that always has a full batch, each of which takes some time to deal with.
type dearInput struct {
	stubSocket
	took func()
}

func (d *dearInput) Receive() []udp.Datagram {
	d.took()
	return make([]udp.Datagram, udp.Batch)
}

// As when thousands of clients check a new standby.
func TestDearInputDoesNotKeepALoopFromItsRooms(t *testing.T) {
	s := newSharedLoop(1)
	s.loop.plane.inlets[0].socket = &dearInput{took: func() { s.now += 4 * ms }}
	began := s.now
	s.loop.Pass()
	if s.now-began < 4*ms || s.now-began > 20*ms {
		t.Errorf("a pass took %v", s.now-began)
	}
}

// flushWatcher calls a function at each flush that has something to send.
type flushWatcher struct {
	stubSocket
	queued   bool
	flushing func()
}

func (w *flushWatcher) Queue(udp.Path, []byte) { w.queued = true }

func (w *flushWatcher) Flush() {
	if w.queued {
		w.queued = false
		w.flushing()
	}
}

func TestAPartitionsPacketsLeaveBeforeAnotherLoopCanTakeIt(t *testing.T) {
	s, flushes := newSharedLoop(0), 0
	s.loop.socket = &flushWatcher{flushing: func() {
		flushes++
		if s.peers[listener].partition.loop == nil {
			t.Error("packets left after their partition's turn")
		}
	}}
	s.film(talker, 1, true)
	s.loop.Pass()
	if flushes == 0 {
		t.Error("nothing was sent")
	}
}
