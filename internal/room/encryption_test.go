package room

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAnEncryptedTrackIsKeptFromPlayersAndRecorders(t *testing.T) {
	for _, encryption := range []signalpb.Encryption{signalpb.Encryption_ENCRYPTION_SFRAME, signalpb.Encryption_ENCRYPTION_LIVEKIT} {
		s := replay(nil)
		s.Add(Open(Version))
		play := func(name, shown string) (uint32, signalpb.Error_Code) {
			id, refusal := joinWith(s, name, func(t *signalpb.Transport) { t.Unsignalled, t.View = true, &signalpb.View{Identity: shown} })
			return id, refusal.GetCode()
		}
		expect := func(what string, got, want signalpb.Error_Code) {
			t.Helper()
			if got != want {
				t.Errorf("with %v, %s got %v", encryption, what, got)
			}
		}
		early, _ := play("early", "")
		ada, _ := joinWith(s, "ada", func(t *signalpb.Transport) { t.Encryption = encryption })
		bob, _ := joinWith(s, "bob", func(*signalpb.Transport) {})
		publish := parse(`publish{source:SOURCE_CAMERA codec:CODEC_VP8 mid:"0" layers{} encryption:` + encryption.String() + `}`)
		expect("a track whose transport is in the clear", ask(s, bob, publish), invalid)
		expect("the track", ask(s, ada, publish), accepted)

		if entries := s.FollowViews([]uint32{early}, nil); entries != nil {
			t.Errorf("with %v, a player is shown %v", encryption, entries)
		}
		for shown, want := range map[string]signalpb.Error_Code{"": invalid, "ada": invalid, "bob": accepted} {
			_, code := play("fan of "+shown, shown)
			expect("a player of "+shown, code, want)
		}
		expect("a recording", ask(s, bob, parse(`start_recording{format:"mp4"}`)), invalid)
		ask(s, ada, parse(`leave{}`))
		expect("a recording after the track", ask(s, bob, parse(`start_recording{format:"mp4"}`)), accepted)
	}
}

func TestEncryptionThatNobodyCouldReadIsRefused(t *testing.T) {
	s := replay(nil)
	s.Add(Open(Version))
	if _, refusal := joinWith(s, "eve", func(t *signalpb.Transport) { t.Encryption = 99 }); refusal.GetCode() != invalid {
		t.Errorf("an unknown encryption got %v", refusal)
	}
	keyed := func(t *signalpb.Transport) {
		t.Encryption, t.H264PayloadType = signalpb.Encryption_ENCRYPTION_SFRAME, 102
	}
	ada, _ := joinWith(s, "ada", keyed)
	bob, _ := joinWith(s, "bob", keyed)
	cy, _ := joinWith(s, "cy", func(*signalpb.Transport) {})
	if got := ask(s, ada, parse(`publish{source:SOURCE_CAMERA codec:CODEC_H264 mid:"0" layers{} encryption:ENCRYPTION_SFRAME}`)); got != invalid {
		t.Errorf("encrypted H.264 got %v", got)
	}
	ask(s, ada, parse(`publish{source:SOURCE_CAMERA codec:CODEC_VP8 mid:"0" layers{} encryption:ENCRYPTION_SFRAME}`))
	subscribe := parse(fmt.Sprintf(`subscribe{track:%d}`, s.Tracks()[0].Id))
	if with, without := ask(s, bob, subscribe), ask(s, cy, subscribe); with != accepted || without != invalid {
		t.Errorf("a subscription got %v with encryption, and %v without", with, without)
	}
}

func TestAnEncryptedMeetingIsNotRecordedBeforeItsFirstTrack(t *testing.T) {
	s := replay(nil)
	s.Add(Open(Version))
	ada, _ := joinWith(s, "ada", func(t *signalpb.Transport) { t.Encryption = signalpb.Encryption_ENCRYPTION_SFRAME })
	if got := ask(s, ada, parse(`start_recording{format:"mp4"}`)); got != invalid {
		t.Errorf("the start got %v", got)
	}
}

func TestAMeetingOfLiveKitsClientsIsRecordedBeforeItsFirstTrack(t *testing.T) {
	s := replay(nil)
	s.Add(Open(Version))
	ada, _ := joinWith(s, "ada", func(t *signalpb.Transport) { t.Encryption = signalpb.Encryption_ENCRYPTION_LIVEKIT })
	if got := ask(s, ada, parse(`start_recording{format:"mp4"}`)); got != accepted {
		t.Errorf("the start got %v", got)
	}
}
