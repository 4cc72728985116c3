package programme

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"time"
)

// These are from ISO/IEC 13818-1, except for videoPID, which ffmpeg gives its first stream.
const (
	packetSize = 188
	unitStart  = 0x4000
	pidMask    = 0x1fff
	tablePID   = 0
	videoPID   = 0x100
)

// cutSegments cuts the encoder's transport stream before each table of programmes. It drops a last packet that is not whole.
func cutSegments(stream io.Reader, start time.Time, take func(data []byte, from, to time.Time)) error {
	var segment []byte
	var cut, frames int
	for packet := make([]byte, packetSize); ; segment = append(segment, packet...) {
		_, err := io.ReadFull(stream, packet)
		head := binary.BigEndian.Uint16(packet[1:])
		if (err != nil || head&pidMask == tablePID) && frames > cut {
			take(segment, start.Add(lengthOf(cut)), start.Add(lengthOf(frames)))
			segment, cut = make([]byte, 0, len(segment)), frames
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		if head&(unitStart|pidMask) == unitStart|videoPID {
			frames++
		}
	}
}

// SoundLength returns how long the encoded sound of a programme is, given the length of its picture.
// The AAC encoder fills its last frame.
func SoundLength(picture time.Duration) time.Duration {
	frames := math.Ceil(math.Round(picture.Seconds()*frameRate) * block / aacFrame)
	return time.Duration(frames * aacFrame / sampleRate * float64(time.Second))
}
