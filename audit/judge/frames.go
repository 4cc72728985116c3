package judge

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// freshness is how soon after its capture a frame must arrive to be of use.
const freshness = 400 * time.Millisecond

var silenceChecksum = crc32.ChecksumIEEE([]byte(record.Silence))

// viewer puts one person's frames together, and notes when a usable one came.
type viewer struct {
	partial map[frameID][]fragment
	// whole holds the frames that the wire brought, by checksum.
	whole map[wholeID]origin
	// shown is the last frame of each video slot.
	shown  map[uint8]record.Stamp
	usable map[source][]moment
	// handed holds every frame that the application got, however late.
	handed map[source][]record.Stamp
	playheads
}

type frameID struct{ ssrc, timestamp uint32 }

type wholeID struct {
	ssrc  uint32
	stamp record.Stamp
}

type origin struct{ track, checksum uint32 }

type fragment struct {
	sequence    uint16
	first, last bool
	data        []byte
}

// source is a track on a video slot, or a talker on whichever audio slot.
type source struct {
	person int
	video  bool
	slot   uint32
	track  uint32
}

func (s source) device() signalpb.Source {
	if s.video {
		return signalpb.Source_SOURCE_CAMERA
	}
	return signalpb.Source_SOURCE_MICROPHONE
}

func newViewer() viewer {
	return viewer{
		partial: map[frameID][]fragment{}, whole: map[wholeID]origin{}, shown: map[uint8]record.Stamp{},
		usable: map[source][]moment{}, handed: map[source][]record.Stamp{},
		playheads: playheads{map[heardFrame]bool{}, map[source]runs{}, map[uint32]*counter{}},
	}
}

// parseVP8 reads the payload descriptor (RFC 7741, section 4.2). A short one leaves no data.
func parseVP8(payload []byte) (first bool, picture uint32, data []byte) {
	next := func() (b byte) {
		if len(payload) > 0 {
			b, payload = payload[0], payload[1:]
		}
		return b
	}
	head := next()
	if head&0x80 != 0 {
		flags := next()
		if flags&0x80 != 0 {
			picture = uint32(next())
			if picture&0x80 != 0 {
				picture = picture&0x7f<<8 | uint32(next())
			}
		}
		if flags&0x40 != 0 {
			next()
		}
		if flags&0x30 != 0 {
			next()
		}
	}
	return head&0x17 == 0x10, picture, payload
}

// parseVP9 reads the payload descriptor of flexible mode (RFC 9628, section 4.2). Any other leaves no data.
func parseVP9(payload []byte) (first bool, picture uint32, data []byte) {
	const numberedLayeredAndFlexible, predicted, begins = 0xb0, 0x40, 0x08
	if len(payload) < 5 || payload[0]&numberedLayeredAndFlexible != numberedLayeredAndFlexible {
		return false, 0, nil
	}
	data = payload[4:]
	if payload[0]&predicted != 0 {
		data = data[1:]
	}
	return payload[0]&begins != 0, uint32(be.Uint16(payload[1:]) & 0x7fff), data
}

// parseRED reads a payload with at most one earlier frame (RFC 2198, section 3). That is the first block, and belongs as many packets back as there are blocks.
func parseRED(payload []byte) (earlier, primary []byte, back uint16) {
	start := 1
	for ; payload[start-1]&0x80 != 0 && start+4 <= len(payload); start += 4 {
		back++
	}
	if back == 0 {
		return nil, payload[1:], 0
	}
	end := min(len(payload), start+int(be.Uint16(payload[2:])&0x3ff))
	return payload[start:end], payload[end:], back
}

// assemble adds a packet to its frame, and checks the frame once it is whole.
func (r *receiver) assemble(at moment, id frameID, f fragment, track uint32) {
	// A successor sends a frame that was under way again, whole and beyond its jump.
	parts := slices.DeleteFunc(r.partial[id], func(old fragment) bool { return int16(f.sequence-old.sequence) > crashJump })
	if len(parts) > 0 && int16(parts[0].sequence-f.sequence) > crashJump {
		return
	}
	i, repeated := slices.BinarySearchFunc(parts, f, func(a, b fragment) int { return int(int16(a.sequence - b.sequence)) })
	if repeated {
		return
	}
	parts = slices.Insert(parts, i, f)
	if head, tail := parts[0], parts[len(parts)-1]; !head.first || !tail.last || int(tail.sequence-head.sequence) != len(parts)-1 {
		r.partial[id] = parts
		return
	}
	delete(r.partial, id)
	var frame []byte
	for _, part := range parts {
		frame = append(frame, part.data...)
	}
	r.complete(at, id.ssrc, frame, track)
}

func (r *receiver) complete(at moment, ssrc uint32, frame []byte, track uint32) {
	if string(frame) == record.Silence {
		r.tally["silences of DTX"]++
		return
	}
	if !record.Intact(frame) {
		r.fail(Media, at, "%v got a corrupt frame on %d", r.s, ssrc)
		return
	}
	stamp := record.ParseStamp(frame)
	if sender := r.sessions[stamp.Person]; sender.room != r.s.room || sender == r.s || r.s.room.tracks[track].GetParticipant() != sender.id {
		r.fail(Media, at, "%v got a frame of %v, as track %d", r.s, sender, track)
	}
	r.whole[wholeID{ssrc, stamp}] = origin{track, crc32.ChecksumIEEE(frame)}
}

// frame takes one that the application was handed. It counts only if the wire brought it whole.
func (r *receiver) frame(e record.Entry) {
	r.tally["frames delivered"]++
	said, stamp := record.ParseDelivery(e.Data), record.ParseStamp(e.Data[record.DeliverySize:])
	if said.Check == silenceChecksum && stamp == (record.Stamp{}) {
		return
	}
	came := r.whole[wholeID{said.SSRC, stamp}]
	if came.checksum != said.Check || came.track != said.Track {
		r.fail(Media, e.At, "%v was handed %+v %+v, which the wire did not bring", r.s, said, stamp)
		return
	}
	from := source{person: int(stamp.Person)}
	if stamp.Video {
		from = source{from.person, true, uint32(said.Slot), came.track}
		before := r.shown[said.Slot]
		if !stamp.Keyframe && (before.Person != stamp.Person || before.Layer != stamp.Layer || before.Number+1 != stamp.Number) {
			r.fail(Media, e.At, "%v cannot decode %+v after %+v", r.s, stamp, before)
			return
		}
		r.shown[said.Slot] = stamp
	}
	r.play(e.At, from, said, stamp)
	r.handed[from] = append(r.handed[from], stamp)
	if e.At-stamp.Captured <= freshness {
		r.usable[from] = append(r.usable[from], e.At)
	}
}
