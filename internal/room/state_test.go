package room

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var sealedKeys = []byte("sealed keys")

// checkSound asks that nothing in a state refers to what is not there.
func checkSound(t rapid.TB, s *State) {
	tracks, identities := map[uint32]bool{}, map[string]bool{}
	for _, track := range s.Tracks() {
		tracks[track.Id] = true
		if s.Member(track.Participant) == nil || s.Member(track.Id) != nil {
			t.Fatalf("%v has no publisher, or has a participant's id", track)
		}
	}
	for _, m := range s.Members() {
		if err := CheckJoin(m.Participant, m.Credentials.Transport); err != nil || identities[m.Participant.Identity] {
			t.Fatalf("%v should not be there: %v", m.Participant, err)
		}
		identities[m.Participant.Identity] = true
		slots := map[uint32]bool{}
		for _, sub := range m.Subscriptions {
			if !tracks[sub.Track] || slots[sub.Slot] || sub.Slot >= m.Credentials.Transport.VideoSlots {
				t.Fatalf("participant %d has the subscription %v", m.Participant.Id, sub)
			}
			slots[sub.Slot] = true
		}
	}
}

// replay returns the state at the end of a log, which may be nil.
func replay(log *logpb.Log) *State {
	snapshot := &logpb.State{}
	must(0, proto.Unmarshal(log.GetSnapshot(), snapshot))
	s := Restore(snapshot)
	for i, record := range log.GetRecords() {
		if log.First+uint64(i) > snapshot.Position {
			follow(s, record)
		}
	}
	return s
}

func follow(s *State, record *logpb.Record) {
	if record.Claim != nil {
		s.Claim(record.Claim)
	} else {
		s.Absorb(must(EntryOf(s.Position()+1, record)))
	}
}

// randomLog is a room under a series of owners. It adds entries as an owner does,
// without encoding them, and keeps the log that others would read.
type randomLog struct {
	*State
	log       []*logpb.Record
	entries   []*logpb.Entry
	snapshots [][]byte
	secrets   int
}

func (l *randomLog) add(entry *logpb.Entry) {
	if NeedsTime(entry) {
		entry.TimeUs = int64(l.Position())
	}
	l.log = append(l.log, &logpb.Record{Entry: must(proto.Marshal(entry))})
	l.entries = append(l.entries, entry)
	l.Add(entry)
}

func (l *randomLog) someone(t *rapid.T) *logpb.Member {
	if l.Size() == 0 {
		t.Skip("the room is empty")
	}
	return rapid.SampledFrom(l.Members()).Draw(t, "member")
}

func (l *randomLog) drawChange(t *rapid.T) *signalpb.Change {
	id, small := rapid.Uint32Range(0, l.lastID).Draw(t, "id"), rapid.IntRange(0, 2).Draw(t, "small")
	if tracks := l.Tracks(); len(tracks) > 0 && rapid.Bool().Draw(t, "a track") {
		id = rapid.SampledFrom(tracks).Draw(t, "track").Id
	}
	subscribe := fmt.Sprintf(`subscribe {slot: %d track: %d}`, small, id)
	return parse(rapid.SampledFrom([]string{
		fmt.Sprintf(publishCamera, fmt.Sprint(small)), subscribe, subscribe,
		fmt.Sprintf(`unpublish {track: %d}`, id),
		fmt.Sprintf(`mute {track: %d muted: %v}`, id, small > 0),
		fmt.Sprintf(`leave {participant: %d}`, id),
		fmt.Sprintf(`reconnect {fingerprint: %q vp8_payload_type: 96 video_slots: %d}`, transport().Fingerprint, small),
		fmt.Sprintf(`attributes {values {key: "%d" value: "%.*s"}}`, id%2, small, "ab"),
		fmt.Sprintf(`metadata {value: "%d"}`, small),
		fmt.Sprintf(`message {to: %d}`, id),
		fmt.Sprintf(`grants {participant: %d %s: %v}`, id, []string{"publish", "subscribe", "camera"}[small], id%2 == 0),
		fmt.Sprintf(`policy {max_participants: %d}`, 7+small),
		fmt.Sprintf(`admit {identity: "guest %d" deny: %v}`, small, id%2 == 0),
		fmt.Sprintf(`readmit {identity: "%c"}`, 'a'+small),
	}).Draw(t, "change"))
}

func (l *randomLog) join(t *rapid.T) {
	l.secrets++
	who := &signalpb.Participant{Identity: rapid.SampledFrom([]string{"a", "b", "c", "d"}).Draw(t, "identity"), Attributes: map[string]string{"role": "guest"}}
	grants := &signalpb.Grants{Publish: true, Subscribe: true, Moderate: rapid.Bool().Draw(t, "moderate")}
	entries, _ := l.Admit(secretOf(l.secrets), &clusterpb.Admission{Participant: who, Grants: grants, Transport: transport(), ExpiresUs: 1, IssuedUs: int64(l.Position())}, 0)
	for _, entry := range entries {
		l.add(entry)
	}
	if l.Holder(secretOf(l.secrets)) != l.lastID {
		t.Fatal("a repeat of the join would not be recognised")
	}
}

func (l *randomLog) joinAside(t *rapid.T) {
	l.secrets++
	who := &signalpb.Participant{Identity: fmt.Sprint("guest ", rapid.IntRange(0, 2).Draw(t, "guest"))}
	hidden := rapid.Bool().Draw(t, "hidden")
	entries, _ := l.Admit(secretOf(l.secrets), &clusterpb.Admission{Participant: who, Grants: &signalpb.Grants{Hidden: hidden, Wait: !hidden}, Transport: transport(), ExpiresUs: 1}, 0)
	for _, entry := range entries {
		l.add(entry)
	}
}

// request also repeats old counters, and skips some.
func (l *randomLog) request(t *rapid.T) {
	m := l.someone(t)
	counter := max(int64(m.Counter)+rapid.Int64Range(-1, 3).Draw(t, "counter"), 1)
	if entry := l.Request(m.Participant.Id, uint64(counter), l.drawChange(t)); entry != nil {
		l.add(entry)
	}
}

func (l *randomLog) command(t *rapid.T) {
	command := &clusterpb.Command{Id: l.Position(), Digest: rapid.Uint64Range(0, 1).Draw(t, "digest"), Change: l.drawChange(t)}
	entry := l.Command(command)
	l.add(entry)
	first := proto.CloneOf(entry.Event)
	first.Position = l.Position()
	if !proto.Equal(l.Answer(command, 0), first) {
		t.Fatalf("a repeat of the command gets %v, and not %v", l.Answer(command, 0), first)
	}
}

func (l *randomLog) key(t *rapid.T) {
	l.add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: l.someone(t).Participant.Id, Sealed: sealedKeys}}})
}

func (l *randomLog) checkpoint(t *rapid.T) {
	m := l.someone(t)
	news := &logpb.Progress{
		Participant: m.Participant.Id, KeyedAt: m.Progress.GetKeyedAt() - rapid.Uint64Range(0, 1).Draw(t, "stale"),
		Slots: []*logpb.Slot{{
			Number: index.FirstVideo, Ssrc: index.InitialSSRC(rapid.IntRange(3, 6).Draw(t, "SSRC")),
			Media: &logpb.Block{Ceiling: rapid.Uint64Range(0, 1<<17).Draw(t, "ceiling")},
		}},
		Inbound: []*logpb.Inbound{{Ssrc: rapid.Uint32Range(0, 2).Draw(t, "inbound"), TimeUs: int64(l.Position())}},
	}
	l.add(&logpb.Entry{Detail: &logpb.Entry_Checkpoint{Checkpoint: &logpb.Checkpoint{Progress: []*logpb.Progress{news}}}})
}

func (l *randomLog) claim(t *rapid.T) {
	cause := rapid.SampledFrom([]logpb.Claim_Cause{logpb.Claim_CAUSE_FAILED, logpb.Claim_CAUSE_DRAINED}).Draw(t, "cause")
	record := &logpb.Record{Claim: &logpb.Claim{Epoch: uint64(l.Epoch()) + 1, Cause: cause}}
	l.log, l.entries = append(l.log, record), append(l.entries, nil)
	l.Claim(record.Claim)
	if rapid.Bool().Draw(t, "from a snapshot") {
		l.State = replay(&logpb.Log{Snapshot: must(proto.Marshal(l.Snapshot())), SnapshotPosition: l.Position()})
	}
}

func drawLog(t *rapid.T) *randomLog {
	l := &randomLog{State: replay(nil)}
	l.claim(t)
	l.add(Open(Version))
	for range 3 {
		t.Repeat(map[string]func(*rapid.T){
			"join": l.join, "request": l.request, "ask": l.request, "ask again": l.request, "command": l.command,
			"join aside": l.joinAside, "key": l.key, "checkpoint": l.checkpoint, "claim": l.claim,
			"": func(t *rapid.T) {
				checkSound(t, l.State)
				if sent := (&signalpb.Roster{}); rapid.Bool().Draw(t, "send a roster") {
					if proto.Unmarshal(must(proto.Marshal(l.RosterToSend())), sent) != nil || !proto.Equal(sent, l.Roster()) {
						t.Fatalf("%v is sent, and not %v", sent, l.Roster())
					}
				}
				l.snapshots = append(l.snapshots, must(proto.Marshal(l.Snapshot())))
			},
		})
	}
	return l
}

func TestACounterIsDecidedOnceAndNoEventHoldsASecret(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawLog(t)
		secrets := [][]byte{sealedKeys, transport().Fingerprint}
		for n := range l.secrets {
			secrets = append(secrets, secretOf(n+1), joining.HashSecret(secretOf(n+1)))
		}
		public, counters := []proto.Message{l.Roster()}, map[uint32]uint64{}
		for i, record := range l.log {
			event := must(EventOf(uint64(i+1), record))
			public = append(public, event)
			if event.GetCounter() == 0 {
				continue
			}
			if event.Counter <= counters[event.Actor] {
				t.Fatalf("%v follows counter %d", event, counters[event.Actor])
			}
			counters[event.Actor] = event.Counter
		}
		for _, m := range public {
			encoded := must(proto.Marshal(m))
			if slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(encoded, secret) }) {
				t.Fatalf("%v holds a secret", m)
			}
		}
	})
}
