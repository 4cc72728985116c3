package rtc

import (
	"slices"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// To the room, a client's track of VP9 is one of VP8 with a better codec. While everybody can play VP9 an answer puts that first,
// and the client then sends one scalable stream. journal/scalable-vp9.md has the reasons.

const (
	vp8, vp9 = signalpb.Codec_CODEC_VP8, signalpb.Codec_CODEC_VP9
	// fallbackTicks lets a newcomer negotiate her first section for video, until which she counts as one who has no VP9.
	fallbackTicks = 2
)

// takesVP9 reports whether the client may publish that. It must be able to fall back from it, unless it would offer nothing else.
func (s *participantSession) takesVP9() bool {
	fallsBack := s.hello.player() == sdp.FollowsCodecs && s.hello.offersWhenAsked()
	return s.version() >= version.ScalableTracks && (fallsBack || s.hello.onRust())
}

// acceptVP9 takes the section of a track that was announced as VP9. One that cannot change its codec is a track of VP9 itself.
func (p *publication) acceptVP9(s *sdp.Section) (*signalpb.Track, error) {
	s.OneStream = p.fellBack && p.track.Scalable
	// The Rust SDK offers nothing else. LiveKit's encryption depends on the codec, and some viewers go by the one that was announced.
	if !s.Offers([]signalpb.Codec{vp8}) || p.add.GetEncryption() != 0 {
		return s.Publish(p.track.Source, []signalpb.Codec{vp9})
	}
	first, second := vp9, vp8
	if p.fellBack {
		first, second = vp8, vp9
	}
	offered, err := s.PublishEither(p.track.Source, first, second)
	if err == nil {
		offered.Codec, offered.BetterCodecs = vp8, []signalpb.Codec{vp9}
	}
	return offered, err
}

// isScalable reports that a track's first stream carries all the sizes that its client has announced.
// Safari and the Rust SDK then offer a stream for each size, largest first, and use only that one.
func isScalable(offered *signalpb.Track, sizes int) bool {
	sendsVP9 := offered.Codec == vp9 || len(offered.BetterCodecs) > 0
	return sendsVP9 && sizes > 1 && offered.Layers[0].Rid != "q"
}

func (ps *publications) notePlayable(m *signalpb.Playable) {
	if slices.Contains(m.GetCodecs(), vp9) {
		ps.unplayable = 0
	} else {
		ps.unplayable = max(ps.unplayable, 1)
	}
}

// fallBack counts a tick, and reports whether some track must now change to VP8. None changes back, since libwebrtc has then forgotten its layers.
func (ps *publications) fallBack() (due bool) {
	if ps.unplayable == 0 {
		return false
	}
	ps.unplayable++
	for _, p := range ps.all {
		if ps.unplayable > fallbackTicks && p.sendsVP9() {
			p.fellBack, due = true, true
		}
	}
	return due
}

func (p *publication) sendsVP9() bool {
	return len(p.track.BetterCodecs) > 0 && !p.fellBack && !p.ended
}
