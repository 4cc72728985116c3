package room

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// checkCodecs refuses a track that could not be sent in each of its codecs.
func checkCodecs(track *signalpb.Track, t *signalpb.Transport) error {
	has := func(c signalpb.Codec) bool { return track.Codec == c || slices.Contains(track.BetterCodecs, c) }
	switch {
	case track.Encryption == signalpb.Encryption_ENCRYPTION_SFRAME && has(signalpb.Codec_CODEC_H264):
		return errors.New("H.264 cannot be encrypted end to end")
	case track.Encryption != signalpb.Encryption_ENCRYPTION_NONE && has(signalpb.Codec_CODEC_AV1):
		return errors.New("AV1 cannot be encrypted end to end")
	case track.Scalable && !has(signalpb.Codec_CODEC_VP9):
		return errors.New("only a track of VP9 can be scalable")
	case len(track.BetterCodecs) > 0 && track.Codec != signalpb.Codec_CODEC_VP8:
		return errors.New("only a track of VP8 can have better codecs")
	}
	for i, better := range track.BetterCodecs {
		if !slices.Contains(codec.Better, better) || slices.Contains(track.BetterCodecs[:i], better) {
			return errors.New("better codecs are VP9 and AV1, each at most once")
		}
		if payloadType, rtx := media.PayloadTypes(t, better); payloadType == 0 || rtx == 0 {
			return fmt.Errorf("the transport needs payload types for %v and its RTX", better)
		}
	}
	return nil
}

// Playable returns the better codecs that everybody can play. Somebody counts before she subscribes to anything,
// so that publishers have changed by the time that she is shown a track, or whoever talks next.
func (s *State) Playable() media.CodecSet {
	common := media.SetOf(codec.Better...)
	for _, m := range s.members {
		common &= PlayableBy(m)
	}
	return common
}

// PlayableBy returns the better codecs that one participant does not rule out.
func PlayableBy(m *logpb.Member) media.CodecSet {
	t := m.GetCredentials().GetTransport()
	hasTiles := t.GetVideoSlots() > 0 || slices.Contains(m.GetAddedSlots(), signalpb.SlotKind_SLOT_KIND_VIDEO)
	watches := m.GetCredentials().GetGrants().GetSubscribe() && hasTiles && media.Plays(t, signalpb.Codec_CODEC_VP8)
	var playable media.CodecSet
	for _, better := range codec.Better {
		if !watches || media.PlaysAsWell(t, better) {
			playable |= media.SetOf(better)
		}
	}
	return playable
}
