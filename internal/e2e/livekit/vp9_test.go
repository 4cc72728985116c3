//go:build faults

package livekit

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestAScalableCameraPlaysInEachSizeThroughHandoffsAndFallsBackToVP8(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		mode              string
		publisher, viewer sdk
	}{{"L3T3_KEY", chromium, chromium}, {"L3T3", sdk{"chromium", 2}, firefox}} {
		t.Run(c.mode, func(t *testing.T) {
			t.Parallel()
			s := newStudio(t, cluster.Config{Gateways: 1, Workers: 3, Relays: 1})
			ada, bob := s.invite(c.viewer, "ada"), s.invite(c.publisher, "bob")
			ada.sees(bob.do("camera", "off"), 1, "unsubscribed bob video")
			from := bob.do("scalable", c.mode)
			s.host.sees(from, 1, "layers bob 3")
			ada.sees(from, 1, "width bob 960")
			viewers := []*person{&ada.person, &s.host.person, &s.openMeetingPage(c.viewer, "di").person}
			plays := func(codec signalpb.Codec) {
				t.Helper()
				s.await("bob's camera in "+codec.String(), func() bool { return s.host.codecOf("bob") == codec })
				from := time.Now()
				for _, viewer := range viewers {
					viewer.sees(from, settled, "picture bob")
				}
			}
			ada.sees(ada.do("width", 100), 1, "width bob 240")
			plays(signalpb.Codec_CODEC_VP9)
			ada.sees(ada.do("width", 400), 1, "width bob 480")
			from = time.Now()
			for _, fault := range []func(*cluster.Process) error{(*cluster.Process).Drain, (*cluster.Process).Kill} {
				s.handOff(fault)
				plays(signalpb.Codec_CODEC_VP9)
			}
			if changes := ada.since(from, "width bob 960"); len(changes) > 0 {
				t.Error("a handoff has sent the viewer more than she has asked for")
			}
			ada.sees(ada.do("width", 900), 1, "width bob 960")

			s.invite(golang, "cy").receives("bob")
			plays(signalpb.Codec_CODEC_VP8)
		})
	}
}

// openMeetingPage has somebody join on our own SDK.
func (s *studio) openMeetingPage(kind sdk, identity string) *guest {
	signed, err := s.cluster.Token(token.Claims{Room: roomName, Identity: identity, Grants: token.Grants{Subscribe: true}})
	s.check(err)
	return s.run(identity, "node", "js/dist/meeting.js", kind.name, s.cluster.Process("g1").URL()+"/#token="+signed)
}

// The Rust SDK offers several streams and no other codec, and sends its spatial layers in the first.
func TestNodePublishesVP9(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 2, Relays: 1})
	ada, bob := s.invite(node, "ada"), s.invite(node, "bob")
	ada.sees(bob.do("camera", "off"), 1, "unsubscribed bob video")
	from := bob.do("camera", "vp9")
	s.await("bob's camera in VP9", func() bool { return s.host.codecOf("bob") == signalpb.Codec_CODEC_VP9 })
	ada.sees(from, 3*settled, "picture bob")
	s.handOff((*cluster.Process).Kill)
	ada.receives("bob")
}
