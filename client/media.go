package client

import (
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Origin says where a packet or frame came from, and on which slot.
type Origin struct {
	Epoch uint64
	Track uint32
	Video bool
	// Codec is Opus or VP8, or one that Config allows. A track may change between VP8, VP9 and AV1 at a keyframe.
	Codec signalpb.Codec
	// Slot counts video slots from 0. For audio, 0 to 2 carry the loudest talkers,
	// and those of SubscribeAudio follow.
	Slot int
	SSRC uint32
}

// Packet is one RTP packet of a slot. Padding and duplicates are left out.
type Packet struct {
	Origin
	// Index is the sequence number, extended by the rollover count.
	Index     uint64
	Timestamp uint32
	// Captured is as in Frame.
	Captured time.Time
	// First and Last mark the ends of a frame. An audio packet has both, and H.264 and AV1 have no First.
	First, Last bool
	// Keyframe is set on the first packet of one, and on any H.264 packet that has an SPS.
	Keyframe bool
	// Retransmitted packets came over RTX, and are shown as the original.
	Retransmitted bool
	// Recovered packets were lost or late, and were taken from redundancy or parity.
	Recovered bool
	// PictureID has 15 bits.
	PictureID uint16
	// Payload is the frame's bytes, without the payload descriptor of VP8 or VP9. For H.264 and AV1 it is the RTP payload.
	Payload []byte

	tag media.Tag
	// temporal and layerSync are as in Frame. beginsLayer marks the start of each of a VP9 picture's spatial layers.
	temporal               uint8
	layerSync, beginsLayer bool
}

// Frame is one whole encoded frame of a slot.
type Frame struct {
	Origin
	// Timestamp runs at 90 kHz for video and 48 kHz for audio.
	Timestamp uint32
	// Captured is when the publisher captured it, on the room's clock, which all tracks
	// share and which outlasts handoffs. It may step at a correction: by some milliseconds, or by more after crashes.
	Captured  time.Time
	Keyframe  bool
	PictureID uint16
	// Temporal and LayerSync are as in Sample. The frames of the highest temporal layers need not be decoded.
	Temporal  uint8
	LayerSync bool
	// Data is in Annex B format for H.264. For AV1 it is OBUs with their sizes, and no temporal delimiter.
	// A picture of VP9 that has spatial layers is a superframe.
	Data []byte
}

// Sample is an encoded frame to send.
type Sample struct {
	// Data is a VP8 frame, an H.264 frame in Annex B format, or an Opus packet.
	// H.264 parameter sets may come once, or in samples of their own.
	Data []byte
	// VP9 says that Data is a frame of that codec, of profile 0 and with no spatial layers. See TrackConfig.OnCodec.
	VP9 bool
	// Time is when it was captured, counted from any moment that the track's layers share.
	// If it is left out, or starts again as in a looped clip, the sample follows
	// the last one by the clock.
	Time time.Duration
	// Layer is the index into TrackConfig.Layers.
	Layer int
	// Temporal is the temporal layer of VP8 or VP9, if the track has them.
	Temporal uint8
	// LayerSync says that the frame depends only on temporal layer 0. A viewer
	// whose frame rate was lowered gets it back only at such a frame, or a keyframe.
	LayerSync bool
	// Level is the audio level in -dBov, from 1 for the loudest to 127 for
	// silence. The room hears its three loudest talkers. If it is left out, a
	// packet of up to 8 bytes counts as silence, and any other as quiet speech.
	Level uint8
}

// TrackConfig describes a track to publish. Audio is Opus, and video is VP8 or H.264.
type TrackConfig struct {
	Source signalpb.Source
	// H264 is for video, and needs Config.H264.
	H264 bool
	// Layers are up to three simulcast encodings, smallest first. None means one.
	Layers []Layer
	// TemporalLayers says that samples carry a temporal layer.
	TemporalLayers bool
	Muted          bool

	// OnLive is called when samples start to be sent: once the track is
	// acknowledged and the transport is up, and again on each new transport. For
	// video it is also called when media turns to a crashed worker's successor, if the track is H.264
	// or has had a keyframe in the last 350 ms. Somebody cannot see the track
	// until the next keyframe, so make that one whatever the throttle.
	OnLive func()
	// OnKeyframeRequest asks the encoder for a keyframe on a layer. It follows
	// each OnLive and each unmute for every layer, and each PLI or FIR for one.
	OnKeyframeRequest func(layer int)
	// OnDemand says which layers anybody watches: bit n stands for layer n. The
	// others need not be encoded. It starts with all of them, and is called for changes.
	OnDemand func(layers uint32)
	// OnCodec, if set, lets a VP8 track be sent in VP9 while everybody can play that. It needs Config.VP9. The track starts
	// in VP8. At each call, change the encoder and begin with a keyframe. Samples of the other codec are dropped.
	OnCodec func(signalpb.Codec)
}

// Layer is one encoding of a track.
type Layer struct {
	Width, Height int
	// Bitrate is the most that it sends, in bits a second.
	Bitrate int
	// Start fixes the layer's first numbers, which are otherwise random.
	Start *Start
}

// Start holds the numbers that a layer begins with.
type Start struct {
	Sequence  uint16
	Timestamp uint32
	PictureID uint16
}
