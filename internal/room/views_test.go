package room

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// joinWith adds somebody with every media grant, whose transport is changed first, and returns her id.
func joinWith(s *State, identity string, change func(*signalpb.Transport)) (uint32, *signalpb.Error) {
	described, secret := transport(), secretOf(int(s.Position()))
	change(described)
	entries, refusal := s.Admit(secret, &clusterpb.Admission{
		Participant: &signalpb.Participant{Identity: identity}, Transport: described, Grants: &signalpb.Grants{Publish: true, Subscribe: true, Moderate: true},
	}, 0)
	for _, entry := range entries {
		s.Add(entry)
	}
	return s.Holder(secret), refusal
}

func TestAViewFollowsTheScreenOrTheTalkerOrItsPerson(t *testing.T) {
	s := replay(nil)
	s.Add(Open(Version))
	enter := func(identity string, view *signalpb.View, audioSlots, h264 uint32) uint32 {
		id, _ := joinWith(s, identity, func(t *signalpb.Transport) {
			t.View, t.VideoSlots, t.AudioSlots, t.H264PayloadType = view, 1, audioSlots, h264
		})
		return id
	}
	publish := func(who uint32, source, codec string) uint32 {
		if code := ask(s, who, parse(`publish{source:SOURCE_`+source+` codec:CODEC_`+codec+` mid:"`+source+`" layers{}}`)); code != accepted {
			t.Fatal(code)
		}
		return s.lastID
	}
	stage, fan := enter("stage", &signalpb.View{}, 0, 0), enter("fan", &signalpb.View{Identity: "bob"}, 1, 120)
	expect := func(when string, talking Talking, want ...uint32) {
		t.Helper()
		for _, entry := range s.FollowViews([]uint32{stage, fan}, talking) {
			s.Add(entry)
		}
		got := []uint32{shownIn(s.Member(stage), 0), shownIn(s.Member(fan), 0), shownIn(s.Member(fan), 1)}
		if again := s.FollowViews([]uint32{stage, fan}, talking); !slices.Equal(got, want) || again != nil {
			t.Errorf("%s the slots have the tracks %v, want %v, and then %v", when, got, want, again)
		}
	}
	expect("in an empty room", nil, 0, 0, 0)
	ada, bob := enter("ada", nil, 0, 120), enter("bob", nil, 0, 120)
	adaCamera, bobCamera, bobVoice := publish(ada, "CAMERA", "VP8"), publish(bob, "CAMERA", "VP8"), publish(bob, "MICROPHONE", "OPUS")
	expect("with Bob as the later of two talkers", Talking{ada: time.Minute, bob: time.Second}, bobCamera, bobCamera, bobVoice)
	expect("as Ada talks", Talking{ada: time.Minute}, adaCamera, bobCamera, bobVoice)
	expect("at Bob's first sound", Talking{bob: 0}, adaCamera, bobCamera, bobVoice)
	expect("as Bob talks", Talking{bob: time.Second}, bobCamera, bobCamera, bobVoice)
	expect("as Ada coughs", Talking{bob: time.Minute, ada: time.Second}, bobCamera, bobCamera, bobVoice)
	expect("as both talk on under a new owner", Talking{bob: time.Minute, ada: time.Minute - 50*time.Millisecond}, bobCamera, bobCamera, bobVoice)
	expect("in silence again", nil, bobCamera, bobCamera, bobVoice)
	expect("as Ada interrupts", Talking{bob: time.Minute, ada: 2 * time.Second}, adaCamera, bobCamera, bobVoice)
	ask(s, ada, &signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: adaCamera, Muted: true}}})
	expect("with her camera off", Talking{ada: time.Minute}, bobCamera, bobCamera, bobVoice)
	adaScreen := publish(ada, "SCREEN", "VP8")
	expect("with a screen", Talking{bob: time.Minute}, adaScreen, bobCamera, bobVoice)
	expect("with a screen in a codec that one lacks", nil, adaScreen, publish(bob, "SCREEN", "H264"), bobVoice)
	bob = enter("bob", nil, 0, 120)
	expect("once Bob has come back", nil, adaScreen, publish(bob, "CAMERA", "VP8"), 0)
	ask(s, ada, &signalpb.Change{Kind: &signalpb.Change_Grants{Grants: &signalpb.GrantsChange{Participant: fan, Subscribe: new(false)}}})
	expect("without the grant", nil, adaScreen, 0, 0)
}

func TestAViewTakesATrackWhileThatIsSentInItsCodec(t *testing.T) {
	s := replay(nil)
	s.Add(Open(Version))
	withVP9 := func(t *signalpb.Transport) { t.VideoSlots, t.Vp9PayloadType, t.Vp9RtxPayloadType = 1, 120, 121 }
	player, _ := joinWith(s, "player", func(t *signalpb.Transport) {
		withVP9(t)
		t.View, t.Vp8PayloadType, t.Vp8RtxPayloadType = &signalpb.View{}, 0, 0
	})
	ada, _ := joinWith(s, "ada", withVP9)
	if code := ask(s, ada, parse(`publish{source:SOURCE_CAMERA codec:CODEC_VP8 better_codecs:CODEC_VP9 mid:"0" layers{}}`)); code != accepted || player == 0 {
		t.Fatal(code, player)
	}
	shown := func() uint32 {
		for _, entry := range s.FollowViews([]uint32{player}, nil) {
			s.Add(entry)
		}
		return shownIn(s.Member(player), 0)
	}
	if camera := s.lastID; shown() != camera {
		t.Error("the player is not shown her camera")
	}
	joinWith(s, "bob", func(t *signalpb.Transport) { t.VideoSlots = 1 })
	if shown() != 0 {
		t.Error("the player keeps her camera, which has changed to VP8 for Bob")
	}
}
