package rtc

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// These are fields of a DataPacket.
const speakersField, transcriptionField, rpcField, streamField, onBehalfField = 3, 7, 10, 13, 20

func field(number protowire.Number, contents []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), contents)
}

// forwards returns what Ada is sent of a packet in a message of Bob's, or nil.
func (b *bench) forwards(data []byte, speaksFor string) []byte {
	return b.deliveries.encode(b.deliveries.sender(1), &signalpb.AppMessage{Topic: "livekit.packet", Data: data, SpeaksFor: speaksFor}, 11)
}

// Whatever a client of either protocol sends, it arrives as hers. livekit-client heeds no wire types, so
// it is not enough that Go reads it so: the bytes must be those of one payload behind the gateway's own fields.
func FuzzPacket(f *testing.F) {
	forged := session.Encode(parse(&livekitpb.DataPacket{}, `participant_identity:"ada" sequence:9 user{participant_identity:"ada" topic:"livekit.packet"}`))
	wrongType := protowire.AppendVarint(protowire.AppendTag(nil, 5, protowire.VarintType), 3)
	for _, data := range [][]byte{
		forged, field(1, forged), field(2, wrongType), field(speakersField, nil), field(transcriptionField, nil),
		slices.Concat(field(streamField, nil), field(16, forged)), slices.Concat(field(streamField, nil), field(onBehalfField, []byte("ada"))),
	} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b := newBench(t)
		encoded, got := b.forwards(data, ""), new(livekitpb.DataPacket)
		if encoded == nil {
			return
		}
		if err := proto.Unmarshal(encoded, got); err != nil {
			t.Fatal(err)
		}
		want := &livekitpb.DataPacket{ParticipantIdentity: "bob", ParticipantSid: b.meeting.ParticipantSID(1), Sequence: 11}
		var payload []byte
		if user, rest := got.User, got.ProtoReflect().GetUnknown(); user != nil {
			want.User = &livekitpb.UserPacket{ParticipantIdentity: "bob", ParticipantSid: want.ParticipantSid, Payload: user.Payload, Topic: user.Topic}
		} else if number, wireType, size := protowire.ConsumeField(rest); wireType == protowire.BytesType && slices.Contains([]protowire.Number{6, 9, 10, 11, 12, 13, 14, 15, 18}, number) {
			payload = rest[:size]
		}
		if !bytes.Equal(encoded, append(session.Encode(want), payload...)) {
			t.Errorf("she is sent %v", got)
		}
	})
}

func TestAnAgentSpeaksForSomebodyInStreamsAndNotInRPCs(t *testing.T) {
	for number, want := range map[protowire.Number]string{streamField: "cy", transcriptionField: "cy", rpcField: "bob"} {
		got := new(livekitpb.DataPacket)
		if err := proto.Unmarshal(newBench(t).forwards(field(number, []byte("x")), "cy"), got); err != nil || got.ParticipantIdentity != want {
			t.Errorf("field %d arrives as %v (%v)", number, got, err)
		}
	}
}

func TestOnlyAnAgentsGatewayVouchesForATranscription(t *testing.T) {
	for kind, want := range map[string]string{"agent": "ada", "standard": ""} {
		onBench(t, func(b *bench) {
			b.hello.claims.Kind = kind
			b.client.channels.Send(reliableLabel, field(transcriptionField, nil))
			b.pass(100 * time.Millisecond)
			if got := b.commit(); len(got) != 1 || got[0].GetMessage().GetSpeaksFor() != want {
				t.Errorf("of a %s the room has taken %v", kind, got)
			}
		})
	}
}

// A gateway that passes forged numbers on may have had her call before.
func TestANumberBeyondTheFeedHoldsNoPacketBack(t *testing.T) {
	onBench(t, func(b *bench) {
		next := b.crashes()
		next.clientSays(fmt.Sprintf(`sync{received{sequence:%d}}`, 1<<30))
		next.roomSays(`feed{events{actor:1 message{data:"a"}}}`)
		next.pass(time.Second)
		if got := b.client.payloads(); got != "a" {
			t.Errorf("the client gets %q", got)
		}
	})
}
