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
	MaxMessage      = 16 << 10        // Topic and data, together.
	MaxVideoSlots   = 32              // Those that a transport starts with.
	MaxTiles        = 64              // Video slots, with those that are added.
	MaxAudioSlots   = 32              // Besides those of the loudest talkers.
	MaxTracks       = media.MaxTracks // For each participant.
	MaxTrackNotes   = 1 << 10         // Keys and values of one track's attributes, together.
	MaxLayers       = media.MaxLayers
	MaxLabel        = media.MaxLabel
	MaxInbound      = media.MaxInbound

	// MaxChannelMessage takes the place of MaxMessage for what a client sends over a data channel, which has no way to refuse one.
	MaxChannelMessage = 65 << 10
	// maxWebhookTopic is in JSON, and leaves the rest of a request for the sender, the envelope and a piece of the data.
	maxWebhookTopic = 50 << 10

	// SecretSize is the length of a resume secret.
	SecretSize = 32
)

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
	return errors.Join(CheckAttributes(p.Attributes), checkTransport(t))
}

func attributesSize(attributes map[string]string) (size int) {
	for key, value := range attributes {
		size += len(key) + len(value)
	}
	return size
}

// CheckAttributes says why no participant can have these attributes, if none can.
func CheckAttributes(attributes map[string]string) error {
	if size := attributesSize(attributes); size > MaxAttributes {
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
		t.OpusPayloadType, t.RedPayloadType, t.Vp8PayloadType, t.Vp8RtxPayloadType, t.H264PayloadType, t.H264RtxPayloadType,
		t.Vp9PayloadType, t.Vp9RtxPayloadType, t.Av1PayloadType, t.Av1RtxPayloadType,
		t.ParityPayloadType, t.VideoRedPayloadType, t.VideoRedRtxPayloadType) {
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
	case !media.Readable(t, track):
		return fmt.Errorf("the track has %v, and the transport %v", track.Encryption, t.Encryption)
	case track.Mid == "" || len(track.Mid) > MaxLabel:
		return fmt.Errorf("a MID has 1 to %d bytes", MaxLabel)
	case len(track.Layers) == 0, len(track.Layers) > MaxLayers, audio && len(track.Layers) > 1:
		return fmt.Errorf("video has 1 to %d layers, and audio has one", MaxLayers)
	case attributesSize(track.Attributes) > MaxTrackNotes:
		return tooLong("the track's set of attributes", attributesSize(track.Attributes), MaxTrackNotes)
	}
	rids := map[string]bool{}
	for _, layer := range track.Layers {
		if rids[layer.Rid] && !track.Scalable || len(layer.Rid) > MaxLabel {
			return fmt.Errorf("each layer needs its own RID, of at most %d bytes", MaxLabel)
		}
		rids[layer.Rid] = true
	}
	return checkCodecs(track, t)
}

func tooLong(what string, size, limit int) error {
	return fmt.Errorf("%s has %d bytes, over the limit of %d", what, size, limit)
}
