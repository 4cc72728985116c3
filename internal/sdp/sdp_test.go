package sdp_test

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	pion "github.com/pion/sdp/v3"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var rewrite = flag.Bool("rewrite", false, "write the answers in testdata anew")

var server = sdp.Endpoint{
	Ufrag: "ufrag", Password: "passwordpasswordpassword", Fingerprint: make([]byte, 32),
	UDP: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:3478"), netip.MustParseAddrPort("[2001:db8::1]:3478")},
	TCP: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:3478")},
}

// captured returns an offer that a real client made.
func captured(t testing.TB, name string) string {
	text, err := os.ReadFile(filepath.Join("testdata", name+".sdp"))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// accept publishes the sections that only send, and plays the others.
func accept(text string) (offer *sdp.Offer, tracks []*signalpb.Track, err error) {
	if offer, err = sdp.ParseOffer(text, sdp.OneCodec); err != nil {
		return nil, nil, err
	}
	for i, s := range offer.Sections {
		var track *signalpb.Track
		s.SSRC = uint32(1000 + 2*i)
		if s.Receives {
			err = s.Play(sdp.Codecs())
		} else if s.Sends {
			track, err = s.Publish(signalpb.Source_SOURCE_UNSPECIFIED, sdp.Codecs())
			tracks = append(tracks, track)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return offer, tracks, nil
}

func expect(t *testing.T, got proto.Message, text string) {
	t.Helper()
	want := got.ProtoReflect().New().Interface()
	if err := prototext.Unmarshal([]byte(text), want); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, want %s (%v)", got, text, err)
	}
}

func TestRealOffersAreRead(t *testing.T) {
	for name, want := range map[string]struct{ transport, tracks string }{
		"whip-ffmpeg-8.0.1": {
			"dtls_passive:true opus_payload_type:111 h264_payload_type:106",
			`tracks{codec:CODEC_OPUS mid:"0" layers{ssrc:181772370}} tracks{codec:CODEC_H264 mid:"1" layers{ssrc:2177890505}}`,
		},
		"whip-ffmpeg-9.0.2": {
			"dtls_passive:true opus_payload_type:111 h264_payload_type:106 h264_rtx_payload_type:105",
			`tracks{codec:CODEC_OPUS mid:"0" layers{ssrc:467819194}} tracks{codec:CODEC_H264 mid:"1" layers{ssrc:467819195 rtx_ssrc:467819196}}`,
		},
		"whip-libdatachannel-0.24.6": {
			"opus_payload_type:111 h264_payload_type:96",
			`tracks{codec:CODEC_OPUS mid:"0" layers{ssrc:5000}} tracks{codec:CODEC_H264 mid:"1" layers{ssrc:5001}}`,
		},
		"whip-webrtcbin-1.22": {
			"opus_payload_type:111 vp8_payload_type:96 vp8_rtx_payload_type:97",
			`tracks{codec:CODEC_OPUS mid:"audio0" layers{ssrc:3365204597}} tracks{codec:CODEC_VP8 mid:"video1" layers{ssrc:1916471666 rtx_ssrc:1432622322}}`,
		},
		"whip-firefox-153": {
			"opus_payload_type:109 vp8_payload_type:120 vp8_rtx_payload_type:124 audio_level_extension:1 mid_extension:3 transport_sequence_extension:7",
			`tracks{codec:CODEC_OPUS mid:"0" layers{ssrc:2768126334}} tracks{codec:CODEC_VP8 mid:"1" layers{ssrc:2270221933 rtx_ssrc:475002953}}`,
		},
		"whep-mediamtx-1.17.1": {transport: "opus_payload_type:111 vp8_payload_type:102 h264_payload_type:106 transport_sequence_extension:4"},
		"whep-webrtcbin-1.22":  {transport: "opus_payload_type:111 vp8_payload_type:96 vp8_rtx_payload_type:97"},
	} {
		t.Run(name, func(t *testing.T) {
			offer, tracks, err := accept(captured(t, name))
			if err != nil {
				t.Fatal(err)
			}
			offer.Transport().Fingerprint = nil
			expect(t, offer.Transport(), want.transport)
			expect(t, &signalpb.Roster{Tracks: tracks}, want.tracks)
		})
	}
}

// Firefox offers the RID extensions for sending only.
func TestSimulcastIsTakenWithExtensionsOfOneDirection(t *testing.T) {
	offer, tracks, err := accept(strings.TrimSpace(captured(t, "whip-firefox-153")) +
		"\na=extmap:9/sendonly " + pion.SDESRTPStreamIDURI + "\na=rid:q send\na=rid:h send\na=simulcast:send q;h")
	if err != nil || len(tracks[1].Layers) != 2 || !strings.Contains(offer.Answer(server), "a=extmap:9/recvonly ") {
		t.Errorf("%v: %v", err, tracks)
	}
}

func TestAnswers(t *testing.T) {
	for _, name := range []string{"whip-ffmpeg-9.0.2", "whip-chromium-156", "whep-chromium-156", "whep-mediamtx-1.17.1"} {
		offer, _, err := accept(captured(t, name))
		if err != nil {
			t.Fatal(name, err)
		}
		got, path := strings.ReplaceAll(offer.Answer(server), "\r", ""), filepath.Join("testdata", name+".answer")
		if *rewrite {
			err = os.WriteFile(path, []byte(got), 0o600)
		}
		if want, _ := os.ReadFile(path); err != nil || got != string(want) {
			t.Errorf("%s: %v %s", name, err, cmp.Diff(string(want), got))
		}
	}
}

func TestAnOfferThatCannotBeServedNamesTheCause(t *testing.T) {
	for _, c := range []struct{ from, to, cause string }{
		{"v=0", `{"sdp": "v=0`, "not SDP"},
		{"a=mid:1", "a=mid:\xff", "not text"},
		{"a=mid:1", "a=mid:0", "a=mid of its own"},
		{"a=sendonly", "a=inactive", "no active"},
		{"BUNDLE 0 1", "BUNDLE 0", "BUNDLE"},
		{"UDP/TLS/RTP/SAVPF", "RTP/AVP", "encrypted"},
		{"sha-256", "sha-1", "sha-256"},
		{"a=ice-ufrag:", "a=x:", "ICE agent"},
		{"a=rtcp-mux", "a=x", "rtcp-mux"},
		{"setup:passive", "setup:holdconn", "a=setup"},
		{"H264/", "H265/", "video must be VP8 or H264, and the offer has H265, rtx"},
		{"opus/48000/2", "MPEG4-GENERIC/44100", "audio must be opus"},
		{"id=64000d", "id=f4000d", "yuv420p"},
		{"packetization-mode=1", "packetization-mode=2", "packetization-mode=1"},
		{"a=ssrc", "a=x", "a=ssrc"},
	} {
		if _, _, err := accept(strings.ReplaceAll(captured(t, "whip-ffmpeg-9.0.2"), c.from, c.to)); !strings.Contains(fmt.Sprint(err), c.cause) {
			t.Errorf("with %q for %q: %v, want a word of %q", c.to, c.from, err, c.cause)
		}
	}
}

func TestSimulcastLayersAreRankedByTheirLimitsOrElseByTheirOrder(t *testing.T) {
	for lines, want := range map[string]string{
		"a=rid:q send\na=rid:f send\na=simulcast:send q;~f":                                            `layers{rid:"q"} layers{rid:"f"}`,
		"a=rid:0 send\na=rid:1 send max-width=640\na=rid:2 send max-width=320\na=simulcast:send 0;1;2": `layers{rid:"2" width:320} layers{rid:"1" width:640} layers{rid:"0"}`,
	} {
		offer, tracks, err := accept(strings.TrimSpace(captured(t, "whip-chromium-156")) + "\n" + lines)
		if err != nil || !strings.Contains(offer.Answer(server), "a=simulcast:recv ") {
			t.Fatal(lines, err)
		}
		expect(t, &signalpb.Track{Layers: tracks[1].Layers}, want)
	}
}

func TestADataChannelIsRejectedAlone(t *testing.T) {
	offer, _, err := accept(strings.TrimSpace(captured(t, "whep-chromium-156")) + "\nm=application 9 UDP/DTLS/SCTP webrtc-datachannel\na=mid:2")
	if err != nil {
		t.Fatal(err)
	}
	if answer := offer.Answer(server); !strings.Contains(answer, "m=application 0 UDP/DTLS/SCTP webrtc-datachannel\r") || !strings.Contains(answer, "BUNDLE 0 1\r") {
		t.Error(answer)
	}
}

// Whatever is accepted can be logged, and has an answer with the same sections.
func FuzzOffer(f *testing.F) {
	paths, _ := filepath.Glob("testdata/*.sdp")
	for _, path := range paths {
		text := captured(f, strings.TrimSuffix(filepath.Base(path), ".sdp"))
		if _, _, err := accept(text); err != nil {
			f.Errorf("%s: %v", path, err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = sdp.FragmentUfrag(text)
		offer, tracks, err := accept(text)
		if err != nil {
			return
		}
		if _, err := proto.Marshal(&signalpb.Roster{Tracks: tracks}); err != nil {
			t.Fatal(err)
		}
		var answer pion.SessionDescription
		if err := answer.UnmarshalString(offer.Answer(server)); err != nil || len(answer.MediaDescriptions) != len(offer.Sections) {
			t.Fatalf("%v: %q", err, offer.Answer(server))
		}
		for i, m := range answer.MediaDescriptions {
			if mid, _ := m.Attribute("mid"); mid != offer.Sections[i].MID {
				t.Errorf("section %q is answered by %q", offer.Sections[i].MID, mid)
			}
		}
	})
}
