package untrusted

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

func TestOnlyAMessageOfTooManyPartsIsRefused(t *testing.T) {
	everybody := new(livekitpb.Audience)
	for i := range room.MaxParticipants {
		viewer := &livekitpb.Audience_Viewer{Identity: fmt.Sprint(i), ParticipantSid: "PA_x", TrackSids: slices.Repeat([]string{"TR_x"}, 8)}
		everybody.Viewers = append(everybody.Viewers, viewer)
	}
	for name, c := range map[string]struct {
		m    proto.Message
		want error
	}{
		"a full room's audience": {everybody, nil},
		"a long offer":           {&livekitpb.Hello{Offer: &livekitpb.Description{Sdp: string(make([]byte, 1<<20))}}, nil},
		"empty tracks":           {&livekitpb.Hello{Tracks: make([]*livekitpb.AddTrack, 10_000)}, ErrTooManyParts},
		"nested layers":          {&livekitpb.Hello{Tracks: []*livekitpb.AddTrack{{Layers: make([]*livekitpb.VideoLayer, 10_000)}}}, ErrTooManyParts},
		"empty strings":          {&livekitpb.Subscribe{Sids: make([]string, 70_000)}, ErrTooManyParts},
	} {
		encoded, err := proto.Marshal(c.m)
		if err != nil {
			t.Fatal(err)
		}
		decoded := c.m.ProtoReflect().New().Interface()
		if err := Unmarshal(encoded, decoded); !errors.Is(err, c.want) || proto.Equal(decoded, c.m) != (c.want == nil) {
			t.Errorf("%s: got %v and %d bytes, want %v", name, err, proto.Size(decoded), c.want)
		}
	}
}
