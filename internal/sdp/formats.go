package sdp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	opus = signalpb.Codec_CODEC_OPUS
	vp8  = signalpb.Codec_CODEC_VP8
	h264 = signalpb.Codec_CODEC_H264
	vp9  = signalpb.Codec_CODEC_VP9
	av1  = signalpb.Codec_CODEC_AV1

	// maxFormats is how many payload types there are.
	maxFormats = 128
)

var encodings = map[signalpb.Codec]string{opus: "opus/48000/2", vp8: "VP8/90000", h264: "H264/90000", vp9: "VP9/90000", av1: "AV1/90000"}

// profileParameters has the parameter in which a codec states its profile by number.
var profileParameters = map[signalpb.Codec]string{vp9: "profile-id", av1: "profile"}

// format is one of a section's payload types.
type format struct {
	// rtx is the payload type of its retransmissions, or 0.
	payloadType, rtx     uint32
	encoding, parameters string
	// codec is unspecified unless a worker can forward it.
	codec signalpb.Codec
}

// formats lists the section's, in the client's order of preference.
func (s *Section) formats() []format {
	var all []format
	for _, name := range s.name.Formats[:min(len(s.name.Formats), maxFormats)] {
		f := format{payloadType: number(name)}
		f.encoding, _ = s.attributes.after("rtpmap", name)
		f.parameters, _ = s.attributes.after("fmtp", name)
		for c, encoding := range encodings {
			if strings.EqualFold(strings.TrimSuffix(f.encoding, "/2"), strings.TrimSuffix(encoding, "/2")) && (c == opus) == (s.Kind == Audio) {
				f.codec = c
			}
		}
		all = append(all, f)
	}
	for _, f := range all {
		if repaired := number(parameter(f.parameters, "apt")); s.Kind == Video && strings.EqualFold(f.encoding, "rtx/90000") {
			if i := slices.IndexFunc(all, func(f format) bool { return f.payloadType == repaired }); i >= 0 {
				all[i].rtx = f.payloadType
			}
		}
	}
	return all
}

// profile returns an H.264 format's profile and constraints, as four hexadecimal digits (RFC 6184 section 8.1).
func (f format) profile() string {
	return fmt.Sprintf("%.4s", strings.ToLower(cmp.Or(parameter(f.parameters, "profile-level-id"), "4200")))
}

// flaw says why the format is of no use in one direction, if it is not.
func (f format) flaw(published bool) string {
	switch name, numbered := profileParameters[f.codec]; {
	case f.payloadType == 0:
		return "needs a dynamic payload type"
	case numbered && number(parameter(f.parameters, name)) != 0:
		return "needs profile 0"
	case f.codec == h264:
		return f.h264Flaw(published)
	}
	return ""
}

func (f format) h264Flaw(published bool) string {
	mode, profile := parameter(f.parameters, "packetization-mode"), f.profile()
	switch {
	// What is sent in mode 0 is valid in mode 1 too.
	case mode != "1" && (!published || mode != "0" && mode != ""):
		return "needs packetization-mode=1"
	case published && !slices.ContainsFunc([]string{"42", "4d", "64"}, func(playable string) bool { return strings.HasPrefix(profile, playable) }):
		return fmt.Sprintf("has the profile %q, which browsers cannot play: send Baseline, Main or High, with 8-bit 4:2:0 colour (yuv420p)", profile)
	}
	return ""
}

// choose returns the best format of each of some codecs that the section has, in the client's order.
func (s *Section) choose(codecs []signalpb.Codec, published bool) ([]format, error) {
	if s.offer.player == FollowsCodecs && !published {
		codecs = slices.Concat(codecs, codec.Better)
	}
	var chosen []format
	var offered, wanted []string
	var flaw error
	for _, f := range s.formats() {
		name, _, _ := strings.Cut(f.encoding, "/")
		if name != "" && !slices.Contains(offered, name) {
			offered = append(offered, name)
		}
		// Constrained Baseline is the one profile that every decoder has.
		const common = "42e0"
		switch i := slices.IndexFunc(chosen, func(other format) bool { return other.codec == f.codec }); {
		case !slices.Contains(codecs, f.codec):
		case f.flaw(published) != "":
			flaw = fmt.Errorf("the offer's %s %s", name, f.flaw(published))
		case i < 0:
			chosen = append(chosen, f)
		case f.profile() == common && chosen[i].profile() != common && f.flaw(false) == "":
			chosen[i] = f
		}
	}
	if chosen != nil {
		return chosen, nil
	}
	for _, c := range codecs {
		if name, _, _ := strings.Cut(encodings[c], "/"); (c == opus) == (s.Kind == Audio) {
			wanted = append(wanted, name)
		}
	}
	return nil, cmp.Or(flaw, fmt.Errorf("%s must be %s, and the offer has %.200s", s.Kind, strings.Join(wanted, " or "), cmp.Or(strings.Join(offered, ", "), "no a=rtpmap")))
}

// numbers returns where a Transport keeps a codec's payload type, and that of its retransmissions.
func numbers(t *signalpb.Transport, c signalpb.Codec) (payloadType, rtx *uint32) {
	switch c {
	case vp8:
		return &t.Vp8PayloadType, &t.Vp8RtxPayloadType
	case h264:
		return &t.H264PayloadType, &t.H264RtxPayloadType
	case vp9:
		return &t.Vp9PayloadType, &t.Vp9RtxPayloadType
	case av1:
		return &t.Av1PayloadType, &t.Av1RtxPayloadType
	default:
		return &t.OpusPayloadType, new(uint32)
	}
}
