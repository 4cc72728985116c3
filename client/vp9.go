package client

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// codecHold is how long a track stays in VP8 once somebody has needed that.
const codecHold = 20 * time.Second

// recoding is the part of a Track that chooses between VP8 and VP9.
type recoding struct {
	vp9 bool
	// holdUntil is when it may next take VP9, or 0 if it may now.
	holdUntil time.Duration
}

// followPlayable takes the room's word on what everybody can play.
func (c *Client) followPlayable(playable *signalpb.Playable, now time.Duration) {
	c.session.playable = playable.GetCodecs()
	for _, t := range c.tracks {
		t.followPlayable(now)
	}
}

func (t *Track) followPlayable(now time.Duration) {
	was := t.vp9
	t.chooseCodec()
	if was && !t.vp9 {
		t.c.alarm.set(&t.holdUntil, now+codecHold)
	}
}

func (t *Track) chooseCodec() {
	vp9 := t.cfg.OnCodec != nil && t.holdUntil == 0 && slices.Contains(t.c.session.playable, signalpb.Codec_CODEC_VP9)
	if vp9 == t.vp9 {
		return
	}
	t.vp9, t.held = vp9, nil
	if vp9 {
		notify(t.c, t.cfg.OnCodec, signalpb.Codec_CODEC_VP9)
	} else {
		notify(t.c, t.cfg.OnCodec, signalpb.Codec_CODEC_VP8)
	}
}

// isVP9Keyframe reads the start of a frame of profile 0 (VP9 Bitstream Specification, section 6.2).
func isVP9Keyframe(frame []byte) bool { return frame[0]&0xfc == 0x80 }

// addVP9Frame uses the flexible mode of RFC 9628, section 4.2, as Chromium does. A frame
// names the newest one that it may depend on, and through that depends on the rest.
func (e *encoding) addVP9Frame(b *burst, s Sample, timestamp uint32, now time.Duration) {
	const hasPictureID, predicted, hasLayers, flexible, begins, ends, longPictureID, switchesUp = 0x80, 0x40, 0x20, 0x10, 0x08, 0x04, 0x80, 0x10
	const furthestReference = 127
	descriptor := []byte{hasPictureID | hasLayers | flexible | begins, longPictureID | byte(e.pictureID>>8), byte(e.pictureID), s.Temporal << 5}
	reference := e.newestUpTo[s.Temporal]
	if s.LayerSync {
		reference = e.newestUpTo[0]
	}
	if s.LayerSync || s.Temporal == 0 {
		descriptor[3] |= switchesUp
	}
	if !s.isKeyframe() {
		descriptor[0] |= predicted
		descriptor = append(descriptor, byte(min(e.pictureID-reference, furthestReference)<<1))
	}
	for temporal := s.Temporal; temporal <= maxTemporal; temporal++ {
		e.newestUpTo[temporal] = e.pictureID
	}
	for data, last := range packetsOf(s.Data) {
		if last {
			descriptor[0] |= ends
		}
		e.addVideo(b, timestamp, last, descriptor, data, now)
		descriptor[0] &^= begins
	}
}

// describeVP9 takes the descriptor off a packet, and reports whether that holds part of a frame.
func (r *receiver) describeVP9(p *Packet, marker bool) bool {
	r.vp9 = codecs.VP9Packet{PDiff: r.vp9.PDiff[:0]}
	payload, err := r.vp9.Unmarshal(p.Payload)
	if err != nil || len(payload) == 0 {
		return false
	}
	p.First, p.Last = r.vp9.B && (r.vp9.SID == 0 || !r.vp9.D), marker
	p.Keyframe, p.PictureID, p.Payload = p.First && !r.vp9.P, r.vp9.PictureID, payload
	p.temporal, p.layerSync, p.beginsLayer = r.vp9.TID, r.vp9.U, r.vp9.B
	return true
}

// appendSuperframeIndex adds what must follow a picture whose parts are in order, so that a decoder
// finds each spatial layer (VP9 Bitstream Specification, annex B). A picture of one layer needs none.
func appendSuperframeIndex(picture []byte, parts []part) []byte {
	const mostLayers, fourByteSizes = 8, 0xd8
	sizes := make([]uint32, 0, mostLayers)
	for i, p := range parts {
		if i == 0 || p.beginsLayer {
			sizes = append(sizes, 0)
		}
		sizes[len(sizes)-1] += uint32(p.end - p.start)
	}
	if len(sizes) < 2 || len(sizes) > mostLayers {
		return picture
	}
	marker := fourByteSizes | byte(len(sizes)-1)
	picture = append(picture, marker)
	for _, size := range sizes {
		picture = binary.LittleEndian.AppendUint32(picture, size)
	}
	return append(picture, marker)
}
