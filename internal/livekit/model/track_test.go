package model

import (
	"testing"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestTheRoomIsToldThatATrackIsEncrypted(t *testing.T) {
	const none, gcm, custom = 0, 1, 2
	for kind, want := range map[int32]bool{none: false, gcm: true, custom: true} {
		if track := Announced(&livekitpb.AddTrack{Encryption: kind}, 1, 1); (track.Encryption == signalpb.Encryption_ENCRYPTION_LIVEKIT) != want {
			t.Errorf("the encryption %d is announced as %v", kind, track.Encryption)
		}
	}
}
