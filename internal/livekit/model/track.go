package model

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The attributes of a track.
const (
	trackNameKey  = "name"
	serialKey     = prefix + "serial"
	streamKey     = prefix + "stream"
	encryptionKey = prefix + "encryption"
	// sourcelessKey marks a track whose publisher named no source. The room takes it for a microphone or a camera.
	sourcelessKey = prefix + "sourceless"
)

var (
	sources = map[signalpb.Source]livekitpb.TrackSource{
		signalpb.Source_SOURCE_MICROPHONE:   livekitpb.TrackSource_MICROPHONE,
		signalpb.Source_SOURCE_CAMERA:       livekitpb.TrackSource_CAMERA,
		signalpb.Source_SOURCE_SCREEN:       livekitpb.TrackSource_SCREEN_SHARE,
		signalpb.Source_SOURCE_SCREEN_AUDIO: livekitpb.TrackSource_SCREEN_SHARE_AUDIO,
	}
	sourcesInOrder = slices.Sorted(maps.Keys(sources))
	mimeTypes      = map[signalpb.Codec]string{
		signalpb.Codec_CODEC_OPUS: "audio/opus", signalpb.Codec_CODEC_VP8: "video/VP8", signalpb.Codec_CODEC_H264: "video/H264",
		signalpb.Codec_CODEC_VP9: "video/VP9", signalpb.Codec_CODEC_AV1: "video/AV1",
	}
)

// Codecs lists those that every room carries, and some more. A client that prefers another takes the first of its kind.
func Codecs(more ...signalpb.Codec) (all []*livekitpb.Codec) {
	for _, c := range append([]signalpb.Codec{signalpb.Codec_CODEC_VP8, signalpb.Codec_CODEC_H264, signalpb.Codec_CODEC_OPUS}, more...) {
		all = append(all, &livekitpb.Codec{Mime: mimeTypes[c]})
	}
	return all
}

// Codec returns the one by which a track is known. That of a LiveKit client is the one that it has announced.
func Codec(t *signalpb.Track) signalpb.Codec {
	if better := t.GetBetterCodecs(); len(better) > 0 && t.GetAttributes()[serialKey] != "" {
		return better[0]
	}
	return t.GetCodec()
}

// Announced returns a track with the source and the attributes that a client has asked for. Its offer will say the rest.
func Announced(add *livekitpb.AddTrack, participant, serial uint32) *signalpb.Track {
	t := &signalpb.Track{Participant: participant, Muted: add.GetMuted()}
	t.Attributes = map[string]string{trackNameKey: add.GetName(), serialKey: fmt.Sprint(serial), streamKey: add.GetStream()}
	if add.GetEncryption() != 0 {
		t.Encryption, t.Attributes[encryptionKey] = signalpb.Encryption_ENCRYPTION_LIVEKIT, fmt.Sprint(add.GetEncryption())
	}
	switch video := add.GetType() == livekitpb.TrackType_VIDEO; {
	case video && add.GetSource() == livekitpb.TrackSource_SCREEN_SHARE:
		t.Source = signalpb.Source_SOURCE_SCREEN
	case video:
		t.Source = signalpb.Source_SOURCE_CAMERA
	case add.GetSource() == livekitpb.TrackSource_SCREEN_SHARE_AUDIO:
		t.Source = signalpb.Source_SOURCE_SCREEN_AUDIO
	default:
		t.Source = signalpb.Source_SOURCE_MICROPHONE
	}
	if sources[t.Source] != add.GetSource() {
		t.Attributes[sourcelessKey] = "true"
	}
	maps.DeleteFunc(t.Attributes, func(_, value string) bool { return value == "" })
	return t
}

// Track describes a track.
func (m Meeting) Track(t *signalpb.Track) *livekitpb.TrackInfo {
	attributes := t.GetAttributes()
	encryption, _ := strconv.ParseInt(attributes[encryptionKey], 10, 32) // Most tracks have none.
	info := &livekitpb.TrackInfo{
		Sid: m.TrackSID(t), Name: attributes[trackNameKey], Stream: attributes[streamKey], Encryption: int32(encryption),
		Muted: t.GetMuted(), MimeType: mimeTypes[Codec(t)], Mid: t.GetMid(), Simulcast: len(t.GetLayers()) > 1 && !t.GetScalable(),
	}
	if attributes[sourcelessKey] == "" {
		info.Source = sources[t.GetSource()]
	}
	if t.GetCodec() != signalpb.Codec_CODEC_OPUS {
		info.Type = livekitpb.TrackType_VIDEO
		for i, layer := range t.GetLayers() {
			info.Width, info.Height = layer.GetWidth(), layer.GetHeight()
			info.Layers = append(info.Layers, &livekitpb.VideoLayer{
				Quality: Quality(t, i), Width: layer.GetWidth(), Height: layer.GetHeight(), Bitrate: layer.GetBitrate(), Rid: layer.GetRid(),
			})
		}
	}
	info.Codecs = []*livekitpb.TrackCodec{{MimeType: info.MimeType, Mid: info.Mid, Layers: info.Layers}}
	return info
}

// Quality names one of a track's layers. They count up from LOW, but a lone one is HIGH.
func Quality(t *signalpb.Track, layer int) livekitpb.VideoQuality {
	if len(t.GetLayers()) == 1 {
		return livekitpb.VideoQuality_HIGH
	}
	return livekitpb.VideoQuality(layer)
}
