package rtc

import (
	"reflect"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// The app's token has every grant that is or will be known, so a new one cannot slip through.
func TestARenewedTokenHasOnlyAParticipantsGrants(t *testing.T) {
	h := new(hello)
	for _, grant := range reflect.ValueOf(&h.claims.Video).Elem().Fields() {
		switch grant.Kind() {
		case reflect.Bool:
			grant.SetBool(true)
		case reflect.String:
			grant.SetString("acme/lobby")
		default:
		}
	}
	h.claims.RoomPrefix, h.claims.Video.CanPublishSources = "acme/", []string{"camera"}
	want := access.Grants{
		Room: "acme/lobby", RoomJoin: true, Hidden: true,
		CanPublish: new(true), CanSubscribe: new(true), CanPublishData: new(true), CanPublishSources: []string{"camera"},
	}
	for _, c := range []access.Claims{h.renewed(new(livekitpb.ParticipantInfo), access.Session{Participant: 1}, time.Now()), h.moved([]byte("sealed"), time.Now())} {
		if !reflect.DeepEqual(c.Video, want) || c.RoomPrefix != "" {
			t.Errorf("it has %+v, and the prefix %q", c.Video, c.RoomPrefix)
		}
	}
}
