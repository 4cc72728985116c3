package check_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	ms = time.Millisecond
	// start is when measured time begins on a stage's clock.
	start = 10 * time.Second
	// latency is how long a stage's frames take.
	latency = 2 * ms

	// The ids that a stage's room gives out.
	ann, bob, camera = 1, 2, 3
	videoSSRC        = 1000
)

var (
	origin     = time.Unix(1_800_000_000, 0)
	cadence    = check.Cadence{Period: time.Second / 30}
	masterKey  = bytes.Repeat([]byte{7}, 16)
	masterSalt = bytes.Repeat([]byte{9}, 12)
)

// stage is a correct cluster and its clients, in virtual time, whose steps a
// test can replace with wrong ones. Ann sends a camera, and Bob watches it.
type stage struct {
	// firstReportAfter is the time from a new owner's STUN answer to its first SRTCP.
	firstReportAfter time.Duration

	t        *testing.T
	scenario *scenario.Scenario
	run      *check.Run
	room     *check.Room
	people   map[uint32]*check.Participant
	source   *check.Source
	timeline check.Timeline

	now   time.Duration
	log   *logpb.Log
	epoch uint64
	// meetingID is the meeting's first epoch, and earlier counts the meetings before it.
	meetingID uint64
	earlier   int
	worker    string
	counters  map[uint32]uint64
	ssrc      uint32
	index     uint64
	srtp      *srtp.Context
	key       bool // The next frame is a keyframe.
	layer     int
}

func newStage(t *testing.T, options ...func(*scenario.Group)) *stage {
	t.Helper()
	group := scenario.Group{Name: "g", Count: 1, Tiles: 1, Talkers: 1, Media: scenario.Media{Kind: scenario.Light}}
	for _, option := range options {
		option(&group)
	}
	s := &stage{
		t: t, scenario: &scenario.Scenario{Duration: 20 * time.Second, Groups: []scenario.Group{group}},
		people: map[uint32]*check.Participant{}, counters: map[uint32]uint64{},
		now: start - time.Second, log: &logpb.Log{Room: "r", First: 1}, meetingID: 1, ssrc: videoSSRC, index: 65000, key: true,
		timeline: check.Timeline{NoQuorum: [][]check.Span{nil}},
	}
	s.run = check.NewRun(s.scenario, origin)
	s.room = s.run.NewRoom(scenario.Room{Name: "r", Size: 2, Messengers: 2, Talkers: group.Talkers, Media: group.Media})
	var err error
	s.srtp, err = srtp.CreateContext(masterKey, masterSalt, srtp.ProtectionProfileAeadAes128Gcm)
	s.must(err)

	s.claim("w1", logpb.Claim_CAUSE_CREATED)
	s.join(ann)
	s.change(ann, &signalpb.Event{Kind: &signalpb.Event_Published{Published: &signalpb.Track{Id: camera, Participant: ann}}})
	s.source = s.people[ann].Captures(camera, true, cadence)
	s.source.Capture(group.Media.Kind != scenario.None, s.now)
	s.join(bob)
	s.must(s.people[bob].Keyed(masterKey, masterSalt))
	s.change(bob, subscription(camera, 0))
	s.run.Begin(start)
	if group.Media.Kind == scenario.None {
		s.now = start + time.Second
	} else {
		s.play(2 * time.Second)
	}
	return s
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func subscription(track, layer uint32) *signalpb.Event {
	return &signalpb.Event{Kind: &signalpb.Event_Subscribed{Subscribed: &signalpb.Subscription{Track: track, Layer: layer}}}
}

func metadata(value string) *signalpb.Event {
	return &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: value}}}
}

func (s *stage) position() uint64 { return uint64(len(s.log.Records)) }

// commit adds an event to the log, and returns it as a feed has it.
func (s *stage) commit(e *signalpb.Event) *signalpb.Event {
	entry, err := proto.Marshal(&logpb.Entry{Event: e})
	s.must(err)
	s.log.Records = append(s.log.Records, &logpb.Record{Entry: entry})
	e.Position = s.position()
	return e
}

func (s *stage) feed(to uint32, position uint64, events ...*signalpb.Event) {
	feed := &signalpb.Feed{First: position, Last: position, Events: events}
	s.people[to].Admitted(&signalpb.ServerMessage{Epoch: s.epoch, Kind: &signalpb.ServerMessage_Feed{Feed: feed}}, s.now)
}

func (s *stage) tell(e *signalpb.Event) {
	for id := range s.people {
		if e.GetSubscribed() == nil || id == e.Actor {
			s.feed(id, e.Position, e)
		} else {
			s.feed(id, e.Position)
		}
	}
}

func (s *stage) roster() *signalpb.Roster {
	roster := &signalpb.Roster{Position: s.position(), Life: s.meetingID}
	for id := range s.people {
		roster.Participants = append(roster.Participants, &signalpb.Participant{Id: id})
	}
	if s.source != nil {
		roster.Tracks = []*signalpb.Track{{Id: camera, Participant: ann}}
	}
	return roster
}

func (s *stage) join(id uint32, edits ...func(*signalpb.Roster)) {
	identity := fmt.Sprintf("p%d.%d", id, s.earlier)
	s.tell(s.commit(&signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: id, Identity: identity}}}))
	p := s.room.Arrive(identity, s.now)
	p.Dials(s.now)
	p.Uses("g1", s.now)
	s.people[id] = p
	roster := s.roster()
	for _, edit := range edits {
		edit(roster)
	}
	s.attach(id, &signalpb.Attached{Roster: roster})
	p.Answered(s.epoch, s.address(s.epoch), s.now)
	p.Connected(s.now)
}

func (s *stage) attach(id uint32, a *signalpb.Attached) {
	a.Worker, a.Route = s.worker, &signalpb.Route{Ssrcs: []uint32{1, 2, 3, s.ssrc}}
	if a.Participant == 0 {
		a.Participant = id
	}
	s.people[id].Admitted(&signalpb.ServerMessage{Epoch: s.epoch, Kind: &signalpb.ServerMessage_Attached{Attached: a}}, s.now)
}

// request starts a change.
func (s *stage) request(actor uint32, e *signalpb.Event) *check.Request {
	s.counters[actor]++
	e.Actor, e.Counter = actor, s.counters[actor]
	return s.people[actor].Requests(check.Attempt{Due: s.now, Subscription: e.GetSubscribed()}, s.now)
}

// change takes a change through to its acknowledgement.
func (s *stage) change(actor uint32, e *signalpb.Event) {
	request := s.request(actor, e)
	s.tell(s.commit(e))
	request.Decided(e.Counter, nil, s.now)
}

func (s *stage) refuse(actor uint32, e *signalpb.Event) {
	s.request(actor, e).Decided(e.Counter, &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE}, s.now)
}

func (s *stage) claim(worker string, cause logpb.Claim_Cause) {
	s.epoch, s.worker = s.epoch+1, worker
	s.log.Claim = &logpb.Claim{Epoch: s.epoch, Cause: cause, Owner: &logpb.Worker{Name: worker}, TimeUs: origin.Add(s.now).UnixMicro()}
	s.log.Records = append(s.log.Records, &logpb.Record{Claim: s.log.Claim})
}

// address is where an epoch's owner sends from.
func (s *stage) address(epoch uint64) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(epoch))
}

// move hands the room over: the clients hear of it after 5 ms, and have their answer after 10.
func (s *stage) move(worker string, cause logpb.Claim_Cause) {
	s.claim(worker, cause)
	s.now += 5 * ms
	seamless := cause == logpb.Claim_CAUSE_DRAINED
	for id, p := range s.people {
		s.attach(id, &signalpb.Attached{Seamless: seamless})
		p.Answered(s.epoch, s.address(s.epoch), s.now+5*ms)
		p.Hears(s.address(s.epoch-1), s.now+5*ms)
		p.Hears(s.address(s.epoch), s.now+5*ms+s.firstReportAfter)
	}
	s.tell(&signalpb.Event{Position: s.position(), Kind: &signalpb.Event_Moved{Moved: &signalpb.Moved{Epoch: s.epoch, Worker: worker}}})
	s.now += 5 * ms
	if !seamless {
		s.index += 3000
	}
	s.key = true
}

// pause tells Bob which tracks are held back.
func (s *stage) pause(tracks ...uint32) {
	s.people[bob].Admitted(&signalpb.ServerMessage{Epoch: s.epoch, Kind: &signalpb.ServerMessage_Paused{Paused: &signalpb.Paused{Tracks: tracks}}}, s.now)
}

// fault adds a fault that starts now.
func (s *stage) fault(do scenario.Action, role scenario.Role, name string, lasts time.Duration) {
	at := s.now - start
	s.timeline.Faults = append(s.timeline.Faults, check.Fault{
		Do: do, Target: scenario.Target{Role: role}, Hit: []string{name}, Gateways: []string{name}, At: at, Until: at + lasts,
	})
}

func (s *stage) outage(lasts time.Duration) {
	s.fault(scenario.Kill, scenario.Store, "s1", lasts)
	s.timeline.NoQuorum[0] = append(s.timeline.NoQuorum[0], check.Span{From: s.now - start, To: s.now - start + lasts})
}

// crash kills the owner, and has a successor take over after a time.
func (s *stage) crash(successor string, after time.Duration) {
	s.fault(scenario.Kill, scenario.Worker, s.worker, time.Hour)
	s.now += after
	s.move(successor, logpb.Claim_CAUSE_FAILED)
}

func (s *stage) frame(number uint32, key bool) *check.Frame {
	at := cadence.At(number)
	return &check.Frame{Room: s.room.Tag, Track: camera, Number: number, Layer: s.layer, Size: 1500, Video: true, Key: key, Captured: at, Sent: at}
}

// packets cuts a frame in two.
func packets(f *check.Frame) [2][]byte {
	data := f.Append(nil)
	return [2][]byte{data[:len(data)/2], data[len(data)/2:]}
}

// play forwards the camera for a time.
func (s *stage) play(lasts time.Duration) {
	end := s.now + lasts
	for n := cadence.Next(s.now - latency); cadence.At(n)+latency <= end; n++ {
		s.now = cadence.At(n) + latency
		s.forward(s.frame(n, s.key))
		s.key = false
	}
	s.now = end
}

func (s *stage) forward(f *check.Frame) {
	for _, payload := range packets(f) {
		s.wire(s.epoch, s.ssrc, s.index, payload)
		s.index++
		s.deliver(s.epoch, payload)
	}
}

// wire brings a packet, protected by pion, as far as Bob's socket.
func (s *stage) wire(epoch uint64, ssrc uint32, index uint64, payload []byte) {
	packet := rtp.Packet{
		Header:  rtp.Header{Version: 2, PayloadType: 96, SequenceNumber: uint16(index), SSRC: ssrc, CSRC: []uint32{uint32(epoch), camera}},
		Payload: payload,
	}
	s.must(packet.SetExtension(3, []byte{0, 0}))
	plain, err := packet.Marshal()
	s.must(err)
	s.srtp.SetROC(ssrc, uint32(index>>16))
	sealed, err := s.srtp.EncryptRTP(nil, plain, nil)
	s.must(err)
	s.people[bob].Reaches(sealed, s.now, new(check.Scratch))
}

func (s *stage) wireRTCP(index uint32, mark byte) {
	s.srtp.SetIndex(videoSSRC, index-1)
	sealed, err := s.srtp.EncryptRTCP(nil, []byte{0x81, 206, 0, 2, 0, 0, videoSSRC >> 8, videoSSRC & 0xff, 0, 0, 0, mark}, nil)
	s.must(err)
	s.people[bob].Reaches(sealed, s.now, new(check.Scratch))
}

func (s *stage) deliver(epoch uint64, payload []byte) {
	s.people[bob].Receives(check.Packet{Epoch: epoch, Track: camera, Video: true, Payload: payload}, s.now)
}

// trim replaces the log's records with a snapshot, after an edit.
func (s *stage) trim(edit func(*logpb.State)) {
	state := &logpb.State{
		Position: s.position(), Tracks: s.roster().Tracks,
		Members: []*logpb.Member{
			{Participant: &signalpb.Participant{Id: ann}, Counter: s.counters[ann]},
			{Participant: &signalpb.Participant{Id: bob}, Counter: s.counters[bob], Subscriptions: []*signalpb.Subscription{{Track: camera}}},
		},
	}
	edit(state)
	snapshot, err := proto.Marshal(state)
	s.must(err)
	s.log = &logpb.Log{Room: "r", Snapshot: snapshot, SnapshotPosition: state.Position, First: state.Position + 1}
}

func (s *stage) summary() *check.Summary {
	s.run.Stop(s.now)
	s.must(s.room.Audit(s.log, s.now))
	for i, last := range s.run.LastMoves(s.timeline) {
		s.timeline.Faults[i].LastMove = last
	}
	return s.run.Judge(s.timeline)
}

func (s *stage) report() *check.Report { return s.summary().Report(s.scenario, s.timeline) }
