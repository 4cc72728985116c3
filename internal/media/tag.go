package media

import "github.com/lanternwork/lantern/proto/signalpb"

// Tag is a packet's third CSRC, or 0 if it has none. It says how the slot renumbers its publisher's
// stream, so that after a crash a client can tell whether what it is sent follows on from what it has played.
type Tag uint32

const (
	// Resumed marks media that a successor sends under its predecessor's numbers, as far as it knows them.
	Resumed Tag = 1 << 31
	tagged  Tag = 1 << 30
)

// VideoTag is the Tag of a layer of VP8 or VP9 to whose picture id and TL0PICIDX a slot adds these.
// A publisher numbers its pictures straight on when it changes its codec, so the Tag tells that too.
func VideoTag(c signalpb.Codec, layer int, picture uint16, base uint8) Tag {
	const vp9 Tag = 1 << 26
	tag := tagged | Tag(layer)<<24 | Tag(base)<<16 | Tag(picture&0x7fff)
	if c == signalpb.Codec_CODEC_VP9 {
		tag |= vp9
	}
	return tag
}

// AudioTag is the Tag of audio to whose timestamp a slot adds an offset.
func AudioTag(offset uint32) Tag { return tagged | Tag(offset)%tagged }

// TrackTag is the Tag for a client that resumes no media, and sees a packet's CSRCs in no order. It shows which of the other two is the track.
func TrackTag(track uint32) Tag { return Tag(^track) }

// Spoken returns the low 30 bits of the timestamp that an audio packet had at its publisher, times four so that it wraps as a uint32 does.
func (t Tag) Spoken(timestamp uint32) uint32 { return (timestamp - uint32(t)) << 2 }
