package forward

import (
	"encoding/binary"
)

const (
	// trailerMagic ends a trailer, so that a client can tell a frame that has none.
	trailerMagic = "LNTR"
	trailerSize  = 8 + len(trailerMagic)
)

// appendTrailer repeats the epoch and the track at the end of a video frame's last packet, whose payload begins
// at an offset. Safari before 26 hides a video frame's CSRCs from the page, whose epoch gate needs them.
func (m *Member) appendTrailer(packet []byte, payload int, l *layer) []byte {
	l.format.Grow(packet[payload:], trailerSize)
	packet = binary.BigEndian.AppendUint32(packet, m.room.epoch)
	packet = binary.BigEndian.AppendUint32(packet, l.track.info.Id)
	return append(packet, trailerMagic...)
}
