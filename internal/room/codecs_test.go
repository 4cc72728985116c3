package room

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func withNewCodecs(t *signalpb.Transport) {
	t.Vp9PayloadType, t.Vp9RtxPayloadType, t.Av1PayloadType, t.Av1RtxPayloadType = 98, 99, 45, 46
	t.VideoSlots, t.Vp8RtxPayloadType = 1, 97
}

func TestWhoRulesOutABetterCodec(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*signalpb.Transport)
		want   string
	}{
		"somebody with both":          {func(*signalpb.Transport) {}, "[CODEC_VP9 CODEC_AV1]"},
		"somebody without VP9":        {func(t *signalpb.Transport) { t.Vp9PayloadType = 0 }, "[CODEC_AV1]"},
		"somebody without its RTX":    {func(t *signalpb.Transport) { t.Vp9RtxPayloadType = 0 }, "[CODEC_AV1]"},
		"somebody who needs trailers": {func(t *signalpb.Transport) { t.FrameTrailers = true }, "[CODEC_VP9]"},
		"a player with both":          {func(t *signalpb.Transport) { t.Unsignalled = true }, "[CODEC_VP9 CODEC_AV1]"},
		"somebody who only listens":   {func(t *signalpb.Transport) { t.Vp9PayloadType, t.VideoSlots = 0, 0 }, "[CODEC_VP9 CODEC_AV1]"},
	} {
		s := replay(nil)
		s.Add(Open(Version))
		joinWith(s, "ada", withNewCodecs)
		bob, refusal := joinWith(s, "bob", func(t *signalpb.Transport) { withNewCodecs(t); c.change(t) })
		if got := fmt.Sprint(s.Playable().Video()); got != c.want || refusal != nil {
			t.Errorf("beside %s, %s are playable, want %s; the join got %v", name, got, c.want, refusal)
		}
		ask(s, bob, parse(`leave{}`))
		if got := s.Playable().Video(); len(got) != 2 {
			t.Errorf("after %s has left, %v are playable", name, got)
		}
	}
}

func TestCodecsThatCouldNotBeSentAreRefused(t *testing.T) {
	s := replay(nil)
	s.Add(Open(Version))
	ada, _ := joinWith(s, "ada", func(t *signalpb.Transport) {
		withNewCodecs(t)
		t.Encryption = signalpb.Encryption_ENCRYPTION_SFRAME
	})
	bob, _ := joinWith(s, "bob", func(t *signalpb.Transport) { t.Vp9PayloadType = 98 })
	for _, c := range []struct {
		who    uint32
		codecs string
		want   signalpb.Error_Code
	}{
		{ada, "codec:CODEC_VP8 better_codecs:[CODEC_AV1] encryption:ENCRYPTION_SFRAME", invalid},
		{ada, "codec:CODEC_VP8 better_codecs:[CODEC_VP9,CODEC_VP9]", invalid},
		{ada, "codec:CODEC_VP8 better_codecs:[CODEC_OPUS]", invalid},
		{ada, "codec:CODEC_VP9 better_codecs:[CODEC_AV1]", invalid},
		{bob, "codec:CODEC_VP8 better_codecs:[CODEC_VP9]", invalid},
		{ada, "codec:CODEC_VP8 better_codecs:[CODEC_VP9] encryption:ENCRYPTION_SFRAME", accepted},
	} {
		if got := ask(s, c.who, parse(`publish{source:SOURCE_CAMERA mid:"0" layers{} `+c.codecs+`}`)); got != c.want {
			t.Errorf("%s got %v, want %v", c.codecs, got, c.want)
		}
	}
}
