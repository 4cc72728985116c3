package room

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func parse(text string) *signalpb.Change {
	change := &signalpb.Change{}
	if err := prototext.Unmarshal([]byte(text), change); err != nil {
		panic(err)
	}
	return change
}

func secretOf(n int) []byte { return fmt.Appendf(nil, "secret%26d", n) }

func transport() *signalpb.Transport {
	return &signalpb.Transport{Fingerprint: bytes.Repeat([]byte("F"), 32), VideoSlots: 2, OpusPayloadType: 111, Vp8PayloadType: 96}
}

func join(s *State, identity string, secret int, grants *signalpb.Grants) signalpb.Error_Code {
	entries, refusal := s.Admit(secretOf(secret), &clusterpb.Admission{Participant: &signalpb.Participant{Identity: identity}, Grants: grants, Transport: transport()}, 0)
	for _, entry := range entries {
		s.Add(entry)
	}
	return refusal.GetCode()
}

// ask makes a participant's next request, or the admin API's for actor 0.
func ask(s *State, actor uint32, change *signalpb.Change) signalpb.Error_Code {
	entry := s.Command(&clusterpb.Command{Id: s.Position(), Change: change})
	if actor != 0 {
		entry = s.Request(actor, s.Member(actor).Counter+1, change)
	}
	s.Add(entry)
	return entry.Event.GetRejected().GetCode()
}

const (
	admin, publisher, moderator, guest = 0, 1, 2, 3

	publishCamera = `publish {source: SOURCE_CAMERA codec: CODEC_VP8 mid: %q layers {}}`

	accepted  = signalpb.Error_CODE_UNSPECIFIED
	invalid   = signalpb.Error_CODE_INVALID
	forbidden = signalpb.Error_CODE_FORBIDDEN
	notFound  = signalpb.Error_CODE_NOT_FOUND
	limit     = signalpb.Error_CODE_LIMIT
)

// meeting has three participants, and the first one's camera 4 and microphone 5.
func meeting() *State {
	s := replay(nil)
	s.Add(Open(Version))
	join(s, "publisher", 1, &signalpb.Grants{Publish: true, Subscribe: true})
	join(s, "moderator", 2, &signalpb.Grants{Moderate: true})
	join(s, "guest", 3, nil)
	ask(s, publisher, parse(fmt.Sprintf(publishCamera, "v")))
	ask(s, publisher, parse(`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "a" layers {}}`))
	return s
}

func sized(format string, size int) string { return fmt.Sprintf(format, strings.Repeat("x", size)) }

var decisions = []struct {
	actor  uint32
	change string
	want   signalpb.Error_Code
}{
	{publisher, ``, invalid},
	{publisher, fmt.Sprintf(publishCamera, "w"), accepted},
	{guest, fmt.Sprintf(publishCamera, "w"), forbidden},
	{admin, fmt.Sprintf(publishCamera, "w"), forbidden},
	{publisher, fmt.Sprintf(publishCamera, "v"), invalid},
	{publisher, sized(publishCamera, MaxLabel), accepted},
	{publisher, sized(publishCamera, MaxLabel+1), invalid},
	{publisher, `publish {source: SOURCE_CAMERA codec: CODEC_H264 mid: "w" layers {}}`, invalid},
	{publisher, `publish {source: SOURCE_CAMERA codec: CODEC_OPUS mid: "w" layers {}}`, invalid},
	{publisher, `publish {source: SOURCE_CAMERA codec: CODEC_VP8 mid: "w"}`, invalid},
	{publisher, `publish {source: SOURCE_CAMERA codec: CODEC_VP8 mid: "w" layers {} layers {}}`, invalid},
	{publisher, `publish {source: SOURCE_CAMERA codec: CODEC_VP8 mid: "w" layers [{rid: "a"}, {rid: "b"}, {rid: "c"}, {rid: "d"}]}`, invalid},
	{publisher, `unpublish {track: 4}`, accepted},
	{moderator, `unpublish {track: 4}`, accepted},
	{guest, `unpublish {track: 4}`, forbidden},
	{publisher, `unpublish {track: 9}`, notFound},
	{moderator, `mute {track: 5 muted: true}`, accepted},
	{guest, `mute {track: 5 muted: true}`, forbidden},
	{publisher, `mute {track: 5}`, accepted},
	{moderator, `mute {track: 5}`, forbidden},
	{admin, `mute {track: 5}`, forbidden},
	{publisher, `subscribe {slot: 1 track: 4 layer: 9}`, accepted},
	{publisher, `subscribe {slot: 2 track: 4}`, invalid},
	{publisher, `subscribe {track: 5}`, invalid},
	{publisher, `subscribe {track: 9}`, notFound},
	{guest, `subscribe {track: 4}`, forbidden},
	{admin, `subscribe {track: 4}`, forbidden},
	{guest, `leave {}`, accepted},
	{guest, `leave {participant: 1}`, forbidden},
	{moderator, `leave {participant: 1}`, accepted},
	{admin, `leave {}`, notFound},
	{guest, sized(`reconnect {fingerprint: %q}`, 32), accepted},
	{guest, sized(`reconnect {fingerprint: %q}`, 31), invalid},
	{guest, sized(`reconnect {fingerprint: %q video_slots: 33}`, 32), invalid},
	{guest, sized(`reconnect {fingerprint: %q vp8_payload_type: 72}`, 32), invalid},
	{guest, sized(`reconnect {fingerprint: %q mid_extension: 1 rid_extension: 1}`, 32), invalid},
	{admin, sized(`reconnect {fingerprint: %q}`, 32), invalid},
	{guest, sized(`attributes {values {key: "k" value: %q}}`, MaxAttributes-1), accepted},
	{guest, sized(`attributes {values {key: "k" value: %q}}`, MaxAttributes), limit},
	{guest, `attributes {participant: 1}`, forbidden},
	{moderator, sized(`metadata {value: %q}`, MaxMetadata), accepted},
	{moderator, sized(`metadata {value: %q}`, MaxMetadata+1), limit},
	{publisher, `metadata {}`, forbidden},
	{publisher, sized(`message {topic: "t" data: %q}`, MaxMessage-1), accepted},
	{publisher, sized(`message {topic: "t" data: %q}`, MaxMessage), limit},
	{publisher, `message {to: 9}`, notFound},
	{guest, `message {}`, forbidden},
	{guest, `message {to: 1}`, forbidden},
	{guest, `readmit {identity: "x"}`, forbidden},
	{moderator, `readmit {identity: "x"}`, notFound},
	{publisher, `end {}`, forbidden},
	{admin, `end {}`, accepted},
}

func TestGrantsAndLimits(t *testing.T) {
	for _, c := range decisions {
		if got := ask(meeting(), c.actor, parse(c.change)); got != c.want {
			t.Errorf("participant %d asks for %.90s: got %v, want %v", c.actor, c.change, got, c.want)
		}
	}
}

func TestLimitsThatAddUp(t *testing.T) {
	s := meeting()
	for name, c := range map[string]struct {
		room int
		add  func(n int) signalpb.Error_Code
	}{
		"tracks": {MaxTracks - 2, func(n int) signalpb.Error_Code {
			return ask(s, publisher, parse(fmt.Sprintf(publishCamera, fmt.Sprint(n))))
		}},
		"attributes": {4, func(n int) signalpb.Error_Code {
			return ask(s, guest, parse(sized(`attributes {values {key: "`+fmt.Sprint(n)+`" value: %q}}`, MaxAttributes/4-1)))
		}},
		"participants": {MaxParticipants - 3, func(n int) signalpb.Error_Code { return join(s, fmt.Sprint(n), 10+n, nil) }},
	} {
		n := 0
		for n < c.room && c.add(n) == accepted {
			n++
		}
		if n != c.room || c.add(n) != limit {
			t.Errorf("the limit on %s is not at %d more", name, c.room)
		}
	}
	if join(s, "guest", 4, nil) != accepted || s.Member(guest) != nil || s.Holder(secretOf(3)) != 0 {
		t.Error("in a full room, a rejoin should replace the earlier participant")
	}
	if join(s, "guest", 3, nil) != signalpb.Error_CODE_REJOIN {
		t.Error("a late copy of the first join takes effect again")
	}
}

func TestWhoSeesAnEvent(t *testing.T) {
	for change, want := range map[string][3]bool{
		`mute {track: 4}`:      {true, true, true},
		`message {}`:           {true, true, true},
		`message {to: 3}`:      {true, false, true},
		`subscribe {track: 4}`: {true, false, false},
		`end {}`:               {true, false, false}, // It is rejected.
	} {
		audience := AudienceOf(meeting().Request(publisher, 9, parse(change)).Event)
		sees := func(id uint32, fullFeed bool) bool {
			return (&Reader{ID: id, Grants: &signalpb.Grants{Subscribe: true, FullFeed: fullFeed}}).Sees(audience, 1)
		}
		if got := [3]bool{sees(publisher, false), sees(moderator, false), sees(guest, false)}; got != want || !sees(moderator, true) {
			t.Errorf("%s is seen by %v", change, got)
		}
	}
}

// Whatever is asked for, the room stays sound, and a guest can touch only itself.
func FuzzDecide(f *testing.F) {
	for _, c := range decisions {
		f.Add(uint8(c.actor), must(proto.Marshal(parse(c.change))))
	}
	f.Fuzz(func(t *testing.T, actor uint8, encoded []byte) {
		change := &signalpb.Change{}
		if proto.Unmarshal(encoded, change) != nil {
			return
		}
		s := meeting()
		before := proto.CloneOf(s.Roster())
		code := ask(s, uint32(actor%4), change)
		checkSound(t, s)
		must(proto.Marshal(s.Snapshot()))
		after := proto.CloneOf(s.Roster())
		before.Position++
		if actor%4 == guest && code == accepted {
			before.Participants, after.Participants = before.Participants[:2], after.Participants[:2]
		} else if code == accepted {
			return
		}
		if !proto.Equal(before, after) {
			t.Errorf("%v (%v) changes the room to %v", change, code, after)
		}
	})
}
