package sdp

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	pion "github.com/pion/sdp/v3"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// streamID names the one stream that played sections are in by default, so that a player keeps them in step.
const streamID = "lantern"

// Endpoint is the server's end of a transport.
type Endpoint struct {
	Ufrag, Password string
	// Fingerprint is the SHA-256 of the worker's certificate.
	Fingerprint []byte
	// UDP and TCP are its addresses, best first. ffmpeg uses only the first of UDP.
	UDP, TCP []netip.AddrPort
}

// Answer returns the answer of an ICE-lite server.
func (o *Offer) Answer(at Endpoint) string {
	answer := &pion.SessionDescription{
		Origin:      pion.Origin{Username: "-", SessionID: 1, SessionVersion: 1 + o.earlier, NetworkType: "IN", AddressType: "IP4", UnicastAddress: "0.0.0.0"},
		SessionName: "-", TimeDescriptions: []pion.TimeDescription{{}},
	}
	var bundle []string
	for _, s := range o.Sections {
		m := &pion.MediaDescription{
			MediaName:             pion.MediaName{Media: s.name.Media, Protos: s.name.Protos},
			ConnectionInformation: &pion.ConnectionInformation{NetworkType: "IN", AddressType: "IP4", Address: &pion.Address{Address: "0.0.0.0"}},
		}
		answer.WithMedia(m.WithValueAttribute("mid", s.MID))
		if s.chosen == nil {
			m.MediaName.Formats = s.name.Formats
			if s.maxMessage == 0 {
				continue
			}
		}
		const discardPort = 9
		m.MediaName.Port.Value = discardPort
		at.writeTransport(m, o.transport.DtlsPassive)
		bundle = append(bundle, s.MID)
		if len(bundle) == 1 {
			at.writeCandidates(m)
		}
		if s.Kind == Data {
			add(m.WithValueAttribute("sctp-port", "5000"), "max-message-size", "%d", s.maxMessage)
		} else {
			s.writeMedia(m)
		}
	}
	answer.WithPropertyAttribute("ice-lite")
	if o.bundled {
		answer.WithValueAttribute("group", "BUNDLE "+strings.Join(bundle, " "))
	}
	if o.mixedExtensions {
		answer.WithPropertyAttribute("extmap-allow-mixed")
	}
	text, _ := answer.Marshal() // It has no way to fail.
	return string(text)
}

func add(m *pion.MediaDescription, key, format string, args ...any) {
	m.WithValueAttribute(key, fmt.Sprintf(format, args...))
}

func (at Endpoint) writeTransport(m *pion.MediaDescription, clientPassive bool) {
	setup := "passive"
	if clientPassive {
		setup = "active"
	}
	m.WithICECredentials(at.Ufrag, at.Password).
		WithFingerprint("sha-256", strings.ReplaceAll(fmt.Sprintf("% X", at.Fingerprint), " ", ":")).
		WithValueAttribute("setup", setup).
		WithPropertyAttribute("rtcp-mux")
}

func (at Endpoint) writeCandidates(m *pion.MediaDescription) {
	// The type preferences of RFC 8445 section 5.1.2.2 and RFC 6544 section 4.2.
	const udpPreference, tcpPreference = 126, 90
	for i, address := range slices.Concat(at.UDP, at.TCP) {
		protocol, preference, suffix := "udp", udpPreference, ""
		if i >= len(at.UDP) {
			protocol, preference, suffix = "tcp", tcpPreference, " tcptype passive"
		}
		add(m, "candidate", "%d 1 %s %d %s %d typ host%s", i+1, protocol, preference<<24|(0xffff-i)<<8|0xff, address.Addr(), address.Port(), suffix)
	}
	m.WithPropertyAttribute("end-of-candidates")
}

func (s *Section) writeMedia(m *pion.MediaDescription) {
	s.writeFormats(m)
	directions := map[[2]bool]string{{false, false}: "inactive", {true, false}: "sendonly", {false, true}: "recvonly", {true, true}: "sendrecv"}
	// An offer of inactive has pion stop the section's receiver for good.
	m.WithPropertyAttribute(directions[[2]bool{s.played, s.track != nil || s.offer.own && !s.played}])
	if s.track != nil {
		s.writePublished(m)
	}
	if s.played {
		s.writePlayed(m)
	}
}

func (s *Section) writeFormats(m *pion.MediaDescription) {
	if s.attributes.has("rtcp-rsize") {
		m.WithPropertyAttribute("rtcp-rsize")
	}
	var understood []string
	if s.Kind == Video {
		understood = []string{"nack", "nack pli", "ccm fir"}
	}
	for _, e := range s.extensions {
		add(m, "extmap", "%d%s %s", e.id, e.direction, e.uri)
		if e.uri == pion.TransportCCURI {
			understood = append(understood, "transport-cc")
		}
	}
	for _, f := range s.chosen {
		m.MediaName.Formats = append(m.MediaName.Formats, fmt.Sprint(f.payloadType))
		add(m, "rtpmap", "%d %s", f.payloadType, f.encoding)
		if parameters := s.answerParameters(f); parameters != "" {
			add(m, "fmtp", "%d %s", f.payloadType, parameters)
		}
		for payloadType, feedback := range s.attributes.each("rtcp-fb") {
			if (payloadType == "*" || number(payloadType) == f.payloadType) && slices.Contains(understood, feedback) {
				add(m, "rtcp-fb", "%d %s", f.payloadType, feedback)
			}
		}
		if f.rtx != 0 {
			m.MediaName.Formats = append(m.MediaName.Formats, fmt.Sprint(f.rtx))
			add(m, "rtpmap", "%d rtx/90000", f.rtx)
			add(m, "fmtp", "%d apt=%d", f.rtx, f.payloadType)
		}
	}
}

// answerParameters repeats those of video. Those of Opus say what their writer wants and sends (RFC 7587 section 6.1).
func (s *Section) answerParameters(f format) string {
	switch {
	case f.codec != opus:
		return f.parameters
	case s.track == nil:
		return "minptime=10;useinbandfec=1;stereo=1;sprop-stereo=1"
	case s.Stereo || s.track.Source == signalpb.Source_SOURCE_SCREEN_AUDIO || parameter(f.parameters, "sprop-stereo") == "1":
		return "minptime=10;useinbandfec=1;stereo=1"
	}
	return "minptime=10;useinbandfec=1"
}

func (s *Section) writePublished(m *pion.MediaDescription) {
	if len(s.track.Layers) > 1 {
		for _, layer := range s.track.Layers {
			add(m, "rid", "%s recv", layer.Rid)
		}
		streams, _ := s.attributes.after("simulcast", "send")
		add(m, "simulcast", "recv %s", streams)
	}
}

func (s *Section) writePlayed(m *pion.MediaDescription) {
	msid := cmp.Or(s.Stream, streamID) + " " + cmp.Or(s.Track, fmt.Sprintf("%s%d", s.Kind, s.SSRC))
	m.WithValueAttribute("msid", msid)
	ssrcs := []uint32{s.SSRC}
	if slices.ContainsFunc(s.chosen, func(f format) bool { return f.rtx != 0 }) {
		ssrcs = append(ssrcs, s.SSRC+1)
		add(m, "ssrc-group", "FID %d %d", s.SSRC, s.SSRC+1)
	}
	for _, ssrc := range ssrcs {
		add(m, "ssrc", "%d cname:%s", ssrc, cmp.Or(s.Stream, streamID))
		add(m, "ssrc", "%d msid:%s", ssrc, msid)
	}
}
