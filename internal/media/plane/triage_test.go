package plane

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	opusType, levelID = 111, 1
	// A meeting's tracks. Each of its viewers has a large tile and a small one.
	voice, largeTile, smallTile = 1, 2, 3
	frameTime                   = 40 * ms
	// The loop is slow, so that few people fill it: it can send 25,000 datagrams a second.
	sendTime, receiveTime = 40 * time.Microsecond, 10 * time.Microsecond
	kernelQueue           = 512
)

// slowLoop is one loop in virtual time, with meetings in which one person talks and films.
type slowLoop struct {
	stubSocket
	plane     *Plane
	loop      *Loop
	now       time.Duration
	overflows uint32
	meetings  []*meeting
	byPort    []*meeting
	// junk is how many datagrams each host sends a second, besides her media.
	junk int
	// buffers is how many kernelQueues the input may take.
	buffers int
	// viewersReport has viewers send SRTCP with each frame. Otherwise they count as heard from, at no cost.
	viewersReport bool
}

type meeting struct {
	*Room
	host    netip.AddrPort
	seal    *srtp.Context
	viewers int
	// reports make the next datagram of each viewer.
	reports []func() udp.Datagram
	// packets is how many each frame of the large tile has.
	packets   int
	due       time.Duration
	sequences [smallTile + 1]uint16
	// Since the run began: the frames of each track, and those that reached viewers within 400 ms.
	frames int
	usable [smallTile + 1]int
}

func newSlowLoop() *slowLoop {
	s := &slowLoop{now: time.Hour, byPort: []*meeting{nil}, buffers: 1}
	s.plane = New(func() time.Duration { return s.now }, nil, testKeys{})
	s.loop = addLoop(s.plane, s)
	return s
}

// open adds meetings that each cost 25 x viewers x (packets + 2) datagrams a second.
func (s *slowLoop) open(count, viewers, packets int, inherited bool) (opened []*meeting) {
	for range count {
		room, part := bareRoom(s.plane)
		m := &meeting{Room: room, viewers: viewers, packets: packets, due: s.now + time.Duration(len(s.meetings))*ms}
		room.Publish(&signalpb.Track{Id: voice, Codec: signalpb.Codec_CODEC_OPUS, Mid: "a", Layers: []*signalpb.Layer{{Ssrc: voice}}})
		for _, id := range []uint32{largeTile, smallTile} {
			room.Publish(&signalpb.Track{Id: id, Codec: signalpb.Codec_CODEC_VP8, Mid: string(rune('a' + id)), Layers: []*signalpb.Layer{{Ssrc: id, Width: 10 - id, Height: 1}}})
		}
		for id := range 1 + viewers {
			s.join(m, uint32(id))
		}
		part.inherited = inherited
		room.Start()
		opened = append(opened, m)
		s.meetings = append(s.meetings, m)
	}
	return opened
}

func (s *slowLoop) join(m *meeting, id uint32) {
	p, keys := peerOf(m.Connect(id, "", newTransport())), &index.Keys{}
	address := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(len(s.byPort)))
	logged := &logpb.Member{
		Participant: &signalpb.Participant{Id: id}, Progress: &logpb.Progress{KeyedAt: 1, Slots: index.Initial(m.config.Settings(), 2, 0)},
		Credentials: &logpb.Credentials{Grants: &signalpb.Grants{Subscribe: true}, Transport: &signalpb.Transport{
			VideoSlots: 2, Vp8PayloadType: vp8Type, OpusPayloadType: opusType, AudioLevelExtension: levelID,
		}},
	}
	if id == 0 {
		m.host, m.seal = address, orPanic(srtp.CreateContext(keys[:16], keys[32:44], srtp.ProtectionProfileAeadAes128Gcm))
	} else {
		logged.Subscriptions = []*signalpb.Subscription{{Slot: 0, Track: largeTile}, {Slot: 1, Track: smallTile}}
		seal := orPanic(srtp.CreateContext(keys[:16], keys[32:44], srtp.ProtectionProfileAeadAes128Gcm))
		m.reports = append(m.reports, func() udp.Datagram {
			return udp.Datagram{Data: orPanic(seal.EncryptRTCP(nil, []byte{0x80, 201, 0, 1, 0, 0, 0, 9}, nil)), From: address}
		})
	}
	p.passed(udp.Path{Remote: address}, true)
	s.byPort = append(s.byPort, m)
	p.begin(begin{logged: logged, keys: keys, agreed: s.now})
}

// capture sends a frame of each track. Every picture is a keyframe, so any whole one is usable.
func (s *slowLoop) capture(m *meeting) {
	for track, packets := range []int{voice: 1, largeTile: m.packets, smallTile: 1} {
		for i := range packets {
			m.sequences[track]++
			packet := rtp.Packet{Payload: []byte{0, 0}, Header: rtp.Header{
				Version: 2, PayloadType: vp8Type, SSRC: uint32(track), SequenceNumber: m.sequences[track], Timestamp: uint32(m.due / ms * 90), Marker: i == packets-1,
			}}
			if i == 0 {
				packet.Payload[0] = 0x10
			}
			if track == voice {
				packet.PayloadType, packet.Timestamp = opusType, uint32(m.due/ms*48)
				_ = packet.SetExtension(levelID, []byte{20})
			}
			if len(s.input) >= s.buffers*kernelQueue {
				s.overflows++
				continue
			}
			s.input = append(s.input, udp.Datagram{Data: orPanic(m.seal.EncryptRTP(nil, orPanic(packet.Marshal()), nil)), From: m.host})
		}
	}
	for range time.Duration(s.junk) * frameTime / time.Second {
		s.input = append(s.input, udp.Datagram{Data: []byte{0xff}, From: m.host})
	}
	m.frames++
}

func (s *slowLoop) Receive() []udp.Datagram {
	batch := s.stubSocket.Receive()
	s.now += time.Duration(len(batch)) * receiveTime
	return batch
}

func (s *slowLoop) TakeOverflows() (n uint32) {
	n, s.overflows = s.overflows, 0
	return n
}

func (s *slowLoop) Queue(to udp.Path, datagram []byte) {
	s.now += sendTime
	s.countUsable(to, datagram)
}

func (s *slowLoop) countUsable(to udp.Path, datagram []byte) {
	rate := map[byte]int64{0x80 | vp8Type: 90, 0x80 | opusType: 48}[datagram[1]]
	if age := int32(uint32(s.now.Milliseconds()*rate) - binary.BigEndian.Uint32(datagram[4:])); rate != 0 && int64(age) < 400*rate {
		s.byPort[to.Remote.Port()].usable[binary.BigEndian.Uint32(datagram[16:])]++
	}
}

func (s *slowLoop) resetCounts() {
	for _, m := range s.meetings {
		m.frames, m.usable = 0, [len(m.usable)]int{}
	}
}

// act does what is due of the clients and the owners.
func (s *slowLoop) act() {
	for _, m := range s.meetings {
		for ; m.due <= s.now; m.due += frameTime {
			s.capture(m)
			s.report(m)
		}
		for _, e := range m.config.Owner.(bareOwner).events.Take() {
			if c, ok := e.(Checkpoint); ok {
				m.Commit(c)
			}
		}
	}
}

func (s *slowLoop) report(m *meeting) {
	if s.viewersReport {
		for _, report := range m.reports {
			s.input = append(s.input, report())
		}
		return
	}
	m.each(inTurn(func(part *partition) {
		for member := range part.media.Members() {
			member.Hear(part.now())
		}
	}))
}

func (s *slowLoop) run(length time.Duration) {
	s.resetCounts()
	for end := s.now + length; s.now < end; {
		s.act()
		rest, _ := s.loop.Pass()
		s.now += max(rest, time.Microsecond)
	}
}

// expect checks the usable share of some meetings' audio, large tiles and small tiles.
func expect(t *testing.T, who string, meetings []*meeting, least ...float64) {
	t.Helper()
	for i, name := range []string{"audio", "large tiles", "small tiles"} {
		usable, due := 0, 0
		for _, m := range meetings {
			usable, due = usable+m.usable[voice+i], due+m.frames*m.viewers
		}
		share := float64(usable) / float64(due)
		t.Logf("%s: %.1f%% of %s", who, 100*share, name)
		if share < least[i] {
			t.Errorf("want %.0f%%", 100*least[i])
		}
	}
}

// A lost worker's rooms arrive, and together they need 1.3 times what the loop can send.
func TestAfterATakeoverAudioAndMainTilesGoLast(t *testing.T) {
	t.Parallel()
	s := newSlowLoop()
	all := s.open(30, 7, 1, true)
	s.run(time.Second)
	all = append(all, s.open(28, 7, 1, true)...)
	s.run(20 * time.Second)
	expect(t, "everybody", all, 0.995, 0.95, 0)
	// The few rooms that there is time for have all their video back.
	s.run(time.Second)
	shedding := 0
	for _, m := range all {
		if m.usable[smallTile] == 0 && m.Layers() == 1 {
			shedding++
		}
	}
	if shedding < len(all)*9/10 {
		t.Errorf("only %d rooms of %d ask their publishers for one layer", shedding, len(all))
	}
}

func TestNewMeetingsShedBeforeThoseInProgress(t *testing.T) {
	t.Parallel()
	s := newSlowLoop()
	early := s.open(20, 7, 1, true)
	s.run(time.Second)
	late := s.open(32, 7, 1, false)
	s.run(30 * time.Second)
	expect(t, "early", early, 0.995, 0.98, 0.98)
	expect(t, "late", late, 0.995, 0.95, 0)
}

// Each offender is within its caps, and so small that its own video never waits.
func TestOffendersShedBeforeOrdinaryRooms(t *testing.T) {
	t.Parallel()
	s := newSlowLoop()
	ordinary, offenders := s.open(20, 7, 1, true), s.open(4, 4, 50, true)
	s.run(20 * time.Second)
	expect(t, "ordinary", ordinary, 0.995, 0.98, 0.98)
	expect(t, "offenders", offenders, 0.99, 0, 0)
}

func TestOneSendersFloodDoesNotPutHerRoomOverItsCap(t *testing.T) {
	s := newSlowLoop()
	m := s.open(1, 2, 3, false)
	s.run(time.Second)
	s.junk = 4 * maxRoomRate
	s.run(5 * time.Second)
	expect(t, "her room", m, 0.99, 0.99, 0.99)
}

// Each room has more video than its share of a pass, so none of them is to blame.
func TestHeavyRoomsThatOverloadALoopTogetherShedTogether(t *testing.T) {
	t.Parallel()
	s := newSlowLoop()
	all := s.open(8, 7, 7, true)
	s.run(time.Second)
	all = append(all, s.open(9, 7, 7, true)...)
	s.run(20 * time.Second)
	expect(t, "everybody", all, 0.99, 0.75, 0)
}

func TestInputThatALoopCannotCatchUpWithIsDropped(t *testing.T) {
	for _, c := range []struct{ waiting, read int }{{20_000, 20_000}, {200_000, 42_000}} {
		s := newSlowLoop()
		s.open(1, 1, 1, true)
		s.input = make([]udp.Datagram, c.waiting)
		for began := s.now; len(s.input) > 0; s.loop.Pass() {
			if s.now-began > time.Duration(c.read)*receiveTime {
				t.Fatalf("%d of %d datagrams still wait after %v", len(s.input), c.waiting, s.now-began)
			}
		}
		if read := int((s.now - time.Hour) / receiveTime); read < c.read*9/10 {
			t.Errorf("only %d of %d datagrams were read", read, c.waiting)
		}
	}
}

// Each change costs a room's viewers a keyframe.
func TestUnderASteadyOverloadRoomsSeldomChangeQuality(t *testing.T) {
	for name, c := range map[string]struct{ rooms, viewers, packets int }{
		"many rooms": {20, 7, 7}, "one that is too much": {1, 40, 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSlowLoop()
			all := s.open(c.rooms, c.viewers, c.packets, true)
			s.run(6 * time.Second)
			changes, steps := make([]int, len(all)), make([]int32, len(all))
			for window := range 40 * time.Second / loadWindow {
				s.run(loadWindow)
				for i, m := range all {
					if now := m.placements[0].partition.steps.Load(); now != steps[i] {
						steps[i] = now
						if window > 0 {
							changes[i]++
						}
					}
				}
			}
			if most := slices.Max(changes); most > 6 {
				t.Errorf("a room changed %d times in 40 s", most)
			}
		})
	}
}

// The rooms are sent two thirds of what they ask for, in fits and starts.
func TestWhatRoomsHaveShedIsKnownHoweverLittleTheyWereSent(t *testing.T) {
	t.Parallel()
	s := newSlowLoop()
	s.buffers = 8
	part := s.open(1, 7, 10, true)[0].placements[0].partition
	s.run(2 * time.Second)
	s.open(17, 7, 10, true)
	s.run(2 * time.Second)
	for range 10 {
		// Seven viewers each want 25 frames a second of 11 packets.
		if got := part.burden.demand.After[0] - part.burden.demand.After[forward.MaxShed]; got < 1925*0.85 || got > 1925*1.15 {
			t.Errorf("its video is thought to be %.0f packets a second, want 1925", got)
		}
		s.run(loadWindow)
	}
}

func TestVideoIsBackWithinASecondWheneverAnOverloadEnds(t *testing.T) {
	for overload := 950 * ms; overload < 6*time.Second; overload += 2 * time.Second {
		t.Run(overload.String(), func(t *testing.T) {
			t.Parallel()
			s := newSlowLoop()
			s.buffers = 4
			staying, leaving := s.open(7, 7, 10, false), s.open(11, 7, 10, false)
			s.run(overload)
			for _, m := range leaving {
				m.Close()
			}
			s.meetings = staying
			s.run(time.Second)
			s.run(2 * time.Second)
			expect(t, "those who stayed", staying, 0.98, 0.98, 0.98)
		})
	}
}
