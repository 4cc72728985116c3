package room

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Limits on what a room holds. Sizes are in bytes.
const (
	MaxRoomName     = 128
	MaxParticipants = joining.MaxParticipants
	MaxIdentity     = 256
	MaxName         = 256
	MaxAttributes   = 4 << 10 // Keys and values of one participant, together.
	MaxMetadata     = 16 << 10
	MaxMessage      = 16 << 10 // Topic and data, together.
	MaxVideoSlots   = 32
	MaxAudioSlots   = 32              // Besides those of the loudest talkers.
	MaxTracks       = media.MaxTracks // For each participant.
	MaxLayers       = media.MaxLayers
	MaxLabel        = media.MaxLabel
	MaxInbound      = media.MaxInbound

	// SecretSize is the length of a resume secret.
	SecretSize = 32
)

// Slots returns how many slots a transport fills by subscription: video, and then audio.
func Slots(t *signalpb.Transport) uint32 {
	return min(t.GetVideoSlots(), MaxVideoSlots) + min(t.GetAudioSlots(), MaxAudioSlots)
}

// fits reports whether a transport has a slot, and that slot is of a track's kind.
func fits(t *signalpb.Transport, slot uint32, track *signalpb.Track) bool {
	return slot < Slots(t) && (slot >= t.GetVideoSlots()) == (track.GetCodec() == signalpb.Codec_CODEC_OPUS)
}

// CheckName says why a room cannot have this name, if it cannot.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("the room name is empty")
	case len(name) > MaxRoomName:
		return tooLong("the room name", len(name), MaxRoomName)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return errors.New("the room name must be UTF-8 text without control characters")
	}
	return nil
}

// CheckJoin says why no room would admit this participant, if none would.
func CheckJoin(p *signalpb.Participant, t *signalpb.Transport) error {
	switch {
	case p.GetIdentity() == "":
		return errors.New("the identity is empty")
	case len(p.Identity) > MaxIdentity:
		return tooLong("the identity", len(p.Identity), MaxIdentity)
	case len(p.Name) > MaxName:
		return tooLong("the name", len(p.Name), MaxName)
	}
	return errors.Join(checkAttributes(p.Attributes), checkTransport(t))
}

func checkAttributes(attributes map[string]string) error {
	size := 0
	for key, value := range attributes {
		size += len(key) + len(value)
	}
	if size > MaxAttributes {
		return tooLong("the set of attributes", size, MaxAttributes)
	}
	return nil
}

func checkTransport(t *signalpb.Transport) error {
	switch {
	case len(t.GetFingerprint()) != sha256.Size:
		return errors.New("the transport needs a SHA-256 fingerprint of 32 bytes")
	case t.VideoSlots > MaxVideoSlots:
		return fmt.Errorf("%d video slots are over the limit of %d", t.VideoSlots, MaxVideoSlots)
	case t.AudioSlots > MaxAudioSlots:
		return fmt.Errorf("%d audio slots are over the limit of %d", t.AudioSlots, MaxAudioSlots)
	}
	// RFC 5761 section 4: payload types from 64 to 95 would read as RTCP.
	if !distinct(func(n uint32) bool { return n < 64 || n > 95 && n < 128 },
		t.OpusPayloadType, t.RedPayloadType, t.Vp8PayloadType, t.Vp8RtxPayloadType, t.H264PayloadType, t.H264RtxPayloadType) {
		return errors.New("payload types must differ, and lie in 1 to 63 or 96 to 127")
	}
	if !distinct(func(n uint32) bool { return n <= 255 },
		t.MidExtension, t.RidExtension, t.RepairedRidExtension, t.AudioLevelExtension, t.TransportSequenceExtension, t.OrientationExtension) {
		return errors.New("header extension ids must differ, and lie in 1 to 255")
	}
	return nil
}

// distinct reports whether the numbers other than 0 are valid and all differ.
func distinct(valid func(uint32) bool, numbers ...uint32) bool {
	seen := map[uint32]bool{}
	for _, n := range numbers {
		if n != 0 && (seen[n] || !valid(n)) {
			return false
		}
		seen[n] = true
	}
	return true
}

func checkTrack(track *signalpb.Track, t *signalpb.Transport) error {
	audio := track.Source == signalpb.Source_SOURCE_MICROPHONE || track.Source == signalpb.Source_SOURCE_SCREEN_AUDIO
	video := track.Source == signalpb.Source_SOURCE_CAMERA || track.Source == signalpb.Source_SOURCE_SCREEN
	payloadType, _ := media.PayloadTypes(t, track.Codec)
	switch {
	case !audio && !video:
		return errors.New("the track has no source")
	case payloadType == 0:
		return fmt.Errorf("the transport has no payload type for %v", track.Codec)
	case audio != (track.Codec == signalpb.Codec_CODEC_OPUS):
		return fmt.Errorf("%v cannot carry %v", track.Codec, track.Source)
	case track.Mid == "" || len(track.Mid) > MaxLabel:
		return fmt.Errorf("a MID has 1 to %d bytes", MaxLabel)
	case len(track.Layers) == 0 || len(track.Layers) > MaxLayers || audio && len(track.Layers) > 1:
		return fmt.Errorf("video has 1 to %d layers, and audio has one", MaxLayers)
	}
	rids := map[string]bool{}
	for _, layer := range track.Layers {
		if rids[layer.Rid] || len(layer.Rid) > MaxLabel {
			return fmt.Errorf("each layer needs its own RID, of at most %d bytes", MaxLabel)
		}
		rids[layer.Rid] = true
	}
	return nil
}

func tooLong(what string, size, limit int) error {
	return fmt.Errorf("%s has %d bytes, over the limit of %d", what, size, limit)
}
