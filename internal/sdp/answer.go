package sdp

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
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

// text is a description. pion's builder took over twice as long, and a client is answered at each change of its tracks.
type text struct{ bytes []byte }

func (t *text) line(parts ...string) {
	for _, part := range parts {
		t.bytes = append(t.bytes, part...)
	}
	t.bytes = append(t.bytes, "\r\n"...)
}

func digits(n uint32) string { return strconv.FormatUint(uint64(n), 10) }

// Answer returns the answer of an ICE-lite server.
func (o *Offer) Answer(at Endpoint) string {
	const sectionSize = 1 << 10
	t := &text{make([]byte, 0, sectionSize*len(o.Sections))}
	var bundle []string
	for _, s := range o.Sections {
		if s.accepted() {
			bundle = append(bundle, s.MID)
		}
	}
	t.line("v=0\r\no=- 1 ", strconv.FormatUint(1+o.earlier, 10), " IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite")
	if o.bundled {
		t.line("a=group:BUNDLE ", strings.Join(bundle, " "))
	}
	if o.mixedExtensions {
		t.line("a=extmap-allow-mixed")
	}
	transport := at.transportLines(o.transport.DtlsPassive)
	for _, s := range o.Sections {
		s.writeHead(t)
		if !s.accepted() {
			continue
		}
		t.line(transport)
		if s.MID == bundle[0] {
			at.writeCandidates(t)
		}
		if s.Kind == Data {
			t.line("a=sctp-port:5000\r\na=max-message-size:", strconv.Itoa(s.maxMessage))
		} else {
			s.writeMedia(t)
		}
	}
	return string(t.bytes)
}

func (s *Section) accepted() bool { return s.chosen != nil || s.maxMessage != 0 }

func (s *Section) writeHead(t *text) {
	const discardPort, rejected = " 9 ", " 0 "
	port, formats := rejected, s.name.Formats
	if s.accepted() {
		port = discardPort
	}
	if s.chosen != nil {
		formats = nil
	}
	for _, f := range s.chosen {
		formats = append(formats, digits(f.payloadType))
		if f.rtx != 0 {
			formats = append(formats, digits(f.rtx))
		}
	}
	t.line("m=", s.name.Media, port, strings.Join(s.name.Protos, "/"), " ", strings.Join(formats, " "))
	t.line("c=IN IP4 0.0.0.0\r\na=mid:", s.MID)
}

func (at Endpoint) transportLines(clientPassive bool) string {
	setup := "passive"
	if clientPassive {
		setup = "active"
	}
	fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", at.Fingerprint), " ", ":")
	return "a=ice-ufrag:" + at.Ufrag + "\r\na=ice-pwd:" + at.Password + "\r\na=fingerprint:sha-256 " + fingerprint + "\r\na=setup:" + setup + "\r\na=rtcp-mux"
}

func (at Endpoint) writeCandidates(t *text) {
	for _, candidate := range at.candidates(udpPreference) {
		t.line("a=" + candidate)
	}
	t.line("a=end-of-candidates")
}

// The type preferences of RFC 8445 section 5.1.2.2 and RFC 6544 section 4.2.
const udpPreference, tcpPreference = 126, 90

// Replacements returns a candidate attribute for each of the endpoint's addresses. They outrank those
// of any answer, so that libwebrtc changes to them without waiting for its chosen pair to fail.
func (at Endpoint) Replacements() []string { return at.candidates(udpPreference + 1) }

func (at Endpoint) candidates(preferenceOfUDP int) (all []string) {
	for i, address := range slices.Concat(at.UDP, at.TCP) {
		protocol, preference, suffix := "udp", preferenceOfUDP, ""
		if i >= len(at.UDP) {
			protocol, preference, suffix = "tcp", tcpPreference, " tcptype passive"
		}
		all = append(all, fmt.Sprintf("candidate:%d 1 %s %d %s %d typ host%s", i+1, protocol, preference<<24|(0xffff-i)<<8|0xff, address.Addr(), address.Port(), suffix))
	}
	return all
}

// directions is by whether the server sends, and whether it receives.
var directions = map[[2]bool]string{{false, false}: "inactive", {true, false}: "sendonly", {false, true}: "recvonly", {true, true}: "sendrecv"}

func (s *Section) writeMedia(t *text) {
	s.writeFormats(t)
	// An offer of inactive has pion stop the section's receiver for good.
	t.line("a=", directions[[2]bool{s.played, s.track != nil || s.offer.own && !s.played}])
	if s.track != nil {
		s.writePublished(t)
	}
	if s.played {
		s.writePlayed(t)
	}
}

func (s *Section) writeFormats(t *text) {
	if s.attributes.has("rtcp-rsize") {
		t.line("a=rtcp-rsize")
	}
	var understood []string
	if s.Kind == Video {
		understood = []string{"nack", "nack pli", "ccm fir"}
	}
	for _, e := range s.extensions {
		t.line("a=extmap:", digits(e.id), e.direction, " ", e.uri)
		if e.uri == pion.TransportCCURI {
			understood = append(understood, "transport-cc")
		}
	}
	for _, f := range s.chosen {
		own := digits(f.payloadType)
		t.line("a=rtpmap:", own, " ", f.encoding)
		if parameters := s.answerParameters(f); parameters != "" {
			t.line("a=fmtp:", own, " ", parameters)
		}
		for payloadType, feedback := range s.attributes.each("rtcp-fb") {
			if (payloadType == "*" || number(payloadType) == f.payloadType) && slices.Contains(understood, feedback) {
				t.line("a=rtcp-fb:", own, " ", feedback)
			}
		}
		if f.rtx != 0 {
			t.line("a=rtpmap:", digits(f.rtx), " rtx/90000")
			t.line("a=fmtp:", digits(f.rtx), " apt=", own)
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
	case s.Continuous:
		return "minptime=10;useinbandfec=1"
	}
	return "minptime=10;useinbandfec=1;usedtx=1"
}

func (s *Section) writePublished(t *text) {
	if len(s.track.Layers) > 1 {
		for _, layer := range s.track.Layers {
			t.line("a=rid:", layer.Rid, " recv")
		}
		streams, _ := s.attributes.after("simulcast", "send")
		t.line("a=simulcast:recv ", streams)
	}
}

func (s *Section) writePlayed(t *text) {
	stream, track := cmp.Or(s.Stream, streamID), cmp.Or(s.Track, string(s.Kind)+digits(s.SSRC))
	t.line("a=msid:", stream, " ", track)
	ssrcs := []string{digits(s.SSRC)}
	if slices.ContainsFunc(s.chosen, func(f format) bool { return f.rtx != 0 }) {
		ssrcs = append(ssrcs, digits(s.SSRC+1))
		t.line("a=ssrc-group:FID ", ssrcs[0], " ", ssrcs[1])
	}
	for _, ssrc := range ssrcs {
		t.line("a=ssrc:", ssrc, " cname:", stream)
		t.line("a=ssrc:", ssrc, " msid:", stream, " ", track)
	}
}
