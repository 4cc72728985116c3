package rtc

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file makes a track of what a client has announced, and of the section in which it offers that.

// namesOnlyOthers reports that the client has named some codec, and none that a room takes from it.
func namesOnlyOthers(add *livekitpb.AddTrack, takesVP9 bool) bool {
	return len(add.GetEncodings()) > 0 && namedCodec(add, takesVP9) == signalpb.Codec_CODEC_UNSPECIFIED
}

// namedCodec returns the one that the client has named, if a room carries that.
func namedCodec(add *livekitpb.AddTrack, takesVP9 bool) signalpb.Codec {
	if add.GetType() != livekitpb.TrackType_VIDEO {
		return signalpb.Codec_CODEC_OPUS
	}
	carried := sdp.Codecs()
	if takesVP9 {
		carried = append(carried, vp9)
	}
	for _, encoding := range add.GetEncodings() {
		for _, c := range carried {
			if strings.EqualFold(path.Base(encoding.GetCodec()), enum.Word(c)) {
				return c
			}
		}
	}
	return signalpb.Codec_CODEC_UNSPECIFIED
}

// sizes returns the layers that the client has announced, smallest first.
func (p *publication) sizes() (layers []*signalpb.Layer) {
	announced := slices.SortedFunc(slices.Values(p.add.GetLayers()), func(a, b *livekitpb.VideoLayer) int {
		return cmp.Or(cmp.Compare(a.GetWidth(), b.GetWidth()), cmp.Compare(a.GetQuality(), b.GetQuality()))
	})
	for _, l := range announced[:min(len(announced), room.MaxLayers)] {
		layers = append(layers, &signalpb.Layer{Width: l.GetWidth(), Height: l.GetHeight(), Bitrate: l.GetBitrate()})
	}
	if layers == nil {
		return []*signalpb.Layer{{Width: p.add.GetWidth(), Height: p.add.GetHeight()}}
	}
	return layers
}

// accept takes the sections in which an offer sends, ends the tracks that have lost theirs, and returns those that have gained one.
func (ps *publications) accept(offer *sdp.Offer) (fresh []*publication) {
	sections, left := ps.match(offer)
	ps.acceptEarly(left)
	ps.all = slices.DeleteFunc(ps.all, func(p *publication) bool {
		gone := p.track.Mid != "" && sections[p] == nil
		if gone {
			ps.unpublish(p)
		}
		return gone
	})
	for _, p := range ps.all {
		s := sections[p]
		if s == nil || p.ended {
			continue
		}
		if offered, err := p.accept(s, ps.takesVP9()); err != nil {
			ps.stopTrack(p, err.Error())
		} else if p.track.Mid == "" {
			p.complete(offered)
			fresh = append(fresh, p)
		}
		p.track.Mid = s.MID
	}
	return fresh
}

func (p *publication) accept(s *sdp.Section, takesBetter bool) (*signalpb.Track, error) {
	s.Stereo, s.Continuous = p.add.GetStereo(), p.add.GetDisableDtx()
	switch model.Codec(p.track) {
	case signalpb.Codec_CODEC_UNSPECIFIED:
		if takesBetter && !s.Offers(sdp.Codecs()) { // The Rust SDK names no codec for a track of one layer, and offers only its app's.
			return s.Publish(p.track.Source, slices.Concat(sdp.Codecs(), codec.Better))
		}
		return s.Publish(p.track.Source, sdp.Codecs())
	case vp9:
		return p.acceptVP9(s)
	default:
		return s.Publish(p.track.Source, []signalpb.Codec{p.track.Codec})
	}
}

// match gives tracks their sections: by the id that the client has announced, or else as in the
// last offer, or else in order, since Firefox makes up other ids. It also returns the sending sections that are left.
func (ps *publications) match(offer *sdp.Offer) (sections map[*publication]*sdp.Section, left []*sdp.Section) {
	sections = map[*publication]*sdp.Section{}
	left = slices.DeleteFunc(slices.Clone(offer.Sections), func(s *sdp.Section) bool { return !s.Sends })
	for _, fits := range []func(*publication, *sdp.Section) bool{
		func(p *publication, s *sdp.Section) bool {
			return p.track.Mid == s.MID && p.add.GetCid() == s.SentTrack()
		},
		func(p *publication, s *sdp.Section) bool { return p.track.Mid == "" && p.add.GetCid() == s.SentTrack() },
		func(p *publication, s *sdp.Section) bool { return p.track.Mid == s.MID },
		func(p *publication, _ *sdp.Section) bool { return p.track.Mid == "" },
	} {
		left = slices.DeleteFunc(left, func(s *sdp.Section) bool {
			p := ps.find(func(p *publication) bool { return sections[p] == nil && kindOf(p.track) == s.Kind && fits(p, s) })
			if p != nil {
				sections[p] = s
			}
			return p != nil
		})
	}
	return sections, left
}

// complete adds what a section says of its track. The RIDs stand for a quarter, a half and the full size.
func (p *publication) complete(offered *signalpb.Track) {
	layers, sizes := slices.Clone(offered.Layers), p.track.Layers
	p.track.Codec, p.track.BetterCodecs, p.track.Scalable = offered.Codec, offered.BetterCodecs, isScalable(offered, len(sizes))
	if p.track.Scalable {
		sizes[0].Rid, sizes[0].Ssrc, sizes[0].RtxSsrc = layers[0].Rid, layers[0].Ssrc, layers[0].RtxSsrc
		return
	}
	slices.SortStableFunc(layers, func(a, b *signalpb.Layer) int { return strings.Index("qhf", a.Rid) - strings.Index("qhf", b.Rid) })
	for i, l := range layers {
		size := sizes[max(len(sizes)-len(layers)+i, 0)]
		l.Width, l.Height, l.Bitrate = size.Width, size.Height, size.Bitrate
	}
	p.track.Layers = layers
}

// takeEarlySection publishes a track at once if its offer has overtaken its announcement.
func (ps *publications) takeEarlySection(p *publication) {
	offered := ps.early[p.add.GetCid()]
	if offered == nil || kindOf(offered) != kindOf(p.track) {
		return
	}
	delete(ps.early, p.add.GetCid())
	p.complete(offered)
	p.track.Mid = offered.Mid
	ps.publish([]*publication{p})
}

// acceptEarly takes the sections that send a track which nobody has announced. The client would not offer them again.
func (ps *publications) acceptEarly(left []*sdp.Section) {
	ps.early = map[string]*signalpb.Track{}
	for _, s := range left {
		if s.SentTrack() == "" {
			continue
		}
		if offered, err := s.Publish(signalpb.Source_SOURCE_UNSPECIFIED, sdp.Codecs()); err == nil {
			ps.early[strings.Clone(s.SentTrack())] = offered
		}
	}
}
