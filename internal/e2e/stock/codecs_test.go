//go:build faults

package stock

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestVP9AndAV1ArePublishedAndPlayedThroughACrashAndADrain(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 3, Relays: 1})
	s.publishWithGStreamer("gstreamer", "vp9")
	s.publishWithChromiumTo("?codec=vp9", "chromium-vp9")
	s.publishWithChromiumTo("?codec=av1", "chromium-av1")
	for publisher, want := range map[string]signalpb.Codec{
		"gstreamer": signalpb.Codec_CODEC_VP9, "chromium-vp9": signalpb.Codec_CODEC_VP9, "chromium-av1": signalpb.Codec_CODEC_AV1,
	} {
		if got := s.watch(publisher); got != want {
			t.Errorf("%s sends %v", publisher, got)
		}
		s.playWithChromium("player of "+publisher, "?identity="+publisher)
	}
	s.playWithMediaMTX("mediamtx", "?codec=vp9&identity=gstreamer")
	s.flows("at first", settled)
	s.handOff((*cluster.Process).Kill)
	s.flows("after a worker's kill", settled)
	s.handOff((*cluster.Process).Drain)
	s.flows("after a drain", settled)
	s.wantNobodyLeft()
}

// Each of its spatial layers is a stream of its own, and a decoder can follow only one.
func TestVP9InTheModeS2T1IsPlayedThroughADrainAndACrash(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 3, Relays: 1})
	s.chromium().add(job{URL: s.gateway(0).URL() + "/v1/whip?codec=vp9", Token: s.token("encoder", publisher), Mode: "S2T1"})
	s.watch("encoder")
	s.playWithChromium("player", "")
	s.expected = append(s.expected, picture("player")+" of width 640")
	s.flows("at first", settled)
	s.handOff((*cluster.Process).Drain)
	s.flows("after a drain", settled)
	s.handOff((*cluster.Process).Kill)
	s.flows("after a worker's kill", settled)
}

func TestAnAnswerHasVP9OnlyForThoseWhoAskOrCanFollowAChange(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 1, Relays: 1})
	browser, player := s.captured("whip-chromium-156"), s.captured("whep-mediamtx-1.17.1")
	prefersVP9 := strings.Replace(strings.Replace(browser, " 98 99 ", " ", 1), "SAVPF 96 ", "SAVPF 98 99 96 ", 1)
	for _, c := range []struct{ path, offer, origin, want string }{
		{"whip", prefersVP9, "https://example.com", "VP8"},
		{"whip?codec=any", prefersVP9, "", "VP9"},
		{"whep", player, "", "VP8 H264"},
		{"whep", player, "https://example.com", "VP8 H264 VP9 AV1"},
		{"whep?codec=any", player, "", "VP8 H264 VP9 AV1"},
		{"whep?codec=av1", player, "https://example.com", "AV1"},
	} {
		signed := s.token("ada", token.Grants{Publish: true, Subscribe: true})
		r := s.call(0, http.MethodPost, "/v1/"+c.path, c.offer, "Content-Type", "application/sdp", "Authorization", "Bearer "+signed, "Origin", c.origin)
		s.want(r, http.StatusCreated, "m=video")
		for name := range strings.FieldsSeq("VP8 H264 VP9 AV1") {
			if strings.Contains(r.body, name+"/90000") != strings.Contains(c.want, name) {
				t.Errorf("%s from %q should be answered with %s, and got\n%s", c.path, c.origin, c.want, r.body)
			}
		}
	}
}
