package forward

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// Flaws are the mistakes in an encoder's settings that keep viewers from playing its media.
type Flaws struct{ BFrames, Oversize, RareKeyframes, SpatialLayers bool }

// String says what is wrong and what to do about it. It is empty if nothing is.
func (f Flaws) String() string {
	var all []string
	if f.BFrames {
		all = append(all, "The video has B-frames, which browsers cannot play smoothly. Turn them off in the encoder.")
	}
	if f.Oversize {
		all = append(all, fmt.Sprintf("Packets of more than %d bytes are being dropped. Set the sender's packet size to 1200.", MaxDatagram))
	}
	if f.RareKeyframes {
		all = append(all, "Viewers wait too long for a keyframe. Set the encoder's keyframe interval to 1 s.")
	}
	if f.SpatialLayers {
		all = append(all, "The AV1 video has spatial layers, which viewers cannot play. Use a scalability mode with one, such as L1T3.")
	}
	return strings.Join(all, " ")
}

// noteBFrame takes a packet before its timestamp is repaired. A B slice does harm only if its picture is sent out of order.
func (l *layer) noteBFrame(p *Packet) {
	t := &l.timeline
	sentLater := t.index != 0 && p.Index > t.index
	shownEarlier := int32(p.Timestamp+t.shift.timestamp-t.newest.timestamp) < 0
	if sentLater && shownEarlier && l.format.MayReorder(p.Payload) {
		l.track.publisher.quality.Flaws.BFrames = true
	}
}

// noteHiddenLayer takes each packet.
func (l *layer) noteHiddenLayer(p *Packet) {
	if l.format.HidesLayer(p.Payload) {
		l.track.publisher.quality.Flaws.SpatialLayers = true
	}
}

// noteIgnoredRequests comes before a keyframe is asked for again. It is for encoders. A publisher that follows
// transport-wide feedback answers requests too, so it can only have missed them.
func (l *layer) noteIgnoredRequests() {
	const longestWait = 3 * time.Second
	m := l.track.publisher
	if m.transport.TransportSequenceExtension == 0 && l.heard-max(l.askedSince, l.track.since) > longestWait {
		m.quality.Flaws.RareKeyframes = true
	}
}

// noteOversize takes a datagram that is too large to forward. Only an authentic one counts.
func (u *uplink) noteOversize(datagram []byte, now time.Duration) {
	m := u.member
	if in := m.sources.find(binary.BigEndian.Uint32(datagram[8:])); in != nil && !m.quality.Flaws.Oversize {
		_, _, m.quality.Flaws.Oversize = u.open(datagram, in, now)
	}
}

// NoteCutShort takes the header of an RTP packet that was too large for a relay to pass on. That cannot
// be authenticated, but it came from the member's own address, and must name one of its streams.
func (m *Member) NoteCutShort(header []byte) {
	if m.sources.find(binary.BigEndian.Uint32(header[8:])) != nil {
		m.quality.Flaws.Oversize = true
	}
}
