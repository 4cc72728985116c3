package sdp

import (
	"fmt"
	"strings"

	pion "github.com/pion/sdp/v3"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// ownSections has what the server offers of each kind: the protocol and the formats, and then the attributes.
var ownSections = map[Kind][]string{
	Data: {"UDP/DTLS/SCTP webrtc-datachannel"},
	Audio: {
		"UDP/TLS/RTP/SAVPF 111 63", "rtcp-rsize:", "extmap:3 " + pion.TransportCCURI,
		"rtpmap:111 opus/48000/2", "rtcp-fb:111 transport-cc", "rtpmap:63 red/48000/2", "fmtp:63 111/111",
	},
	Video: {
		"UDP/TLS/RTP/SAVPF 96 97 108 109 98 99 45 46", "rtcp-rsize:", "extmap:3 " + pion.TransportCCURI, "extmap:13 " + orientationURI,
		"rtcp-fb:* transport-cc", "rtcp-fb:* nack", "rtcp-fb:* nack pli", "rtcp-fb:* ccm fir",
		"rtpmap:96 VP8/90000", "rtpmap:97 rtx/90000", "fmtp:97 apt=96",
		"rtpmap:108 H264/90000", "fmtp:108 level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f", "rtpmap:109 rtx/90000", "fmtp:109 apt=108",
		"rtpmap:98 VP9/90000", "fmtp:98 profile-id=0", "rtpmap:99 rtx/90000", "fmtp:99 apt=98",
		"rtpmap:45 AV1/90000", "rtpmap:46 rtx/90000", "fmtp:46 apt=45",
	},
}

// Imagine is for a client that waits for the server's offer. It returns an offer to receive some kinds, in that order, as if
// the client had made it after some earlier ones. The answer to that serves as the server's offer, and
// [ParseOffer] reads the client's reply.
func Imagine(kinds []Kind, earlier uint64, player Player) *Offer {
	o := &Offer{player: player, transport: &signalpb.Transport{}, bundled: true, earlier: earlier, own: true}
	for mid, kind := range kinds {
		words := strings.Fields(ownSections[kind][0])
		m := &pion.MediaDescription{MediaName: pion.MediaName{Media: string(kind), Protos: strings.Split(words[0], "/"), Formats: words[1:]}}
		m.WithValueAttribute("mid", fmt.Sprint(mid)).WithPropertyAttribute("recvonly").WithPropertyAttribute("bundle-only")
		for _, line := range ownSections[kind][1:] {
			key, value, _ := strings.Cut(line, ":")
			m.WithValueAttribute(key, value)
		}
		o.Sections = append(o.Sections, newSection(o, nil, m))
		o.Sections[mid].channels = kind == Data
	}
	return o
}
