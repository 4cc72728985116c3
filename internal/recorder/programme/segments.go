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

// segment is a piece of the transport stream that plays by itself.
type segment struct {
	data   []byte
	frames int
}

// cutSegments cuts the encoder's transport stream before each table of programmes. It returns what follows the last cut.
func cutSegments(stream io.Reader, take func(segment)) (rest segment, err error) {
	for packet := make([]byte, packetSize); ; rest.data = append(rest.data, packet...) {
		_, err := io.ReadFull(stream, packet)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return rest, nil
		} else if err != nil {
			return rest, err
		}
		head := binary.BigEndian.Uint16(packet[1:])
		if head&pidMask == tablePID && rest.frames > 0 {
			take(rest)
			rest = segment{data: make([]byte, 0, len(rest.data))}
		}
		if head&(unitStart|pidMask) == unitStart|videoPID {
			rest.frames++
		}
	}
}

// SoundLength returns how long the encoded sound of a programme is, given the length of its picture.
// The AAC encoder fills its last frame.
func SoundLength(picture time.Duration) time.Duration {
	frames := math.Ceil(math.Round(picture.Seconds()*frameRate) * block / aacFrame)
	return time.Duration(frames * aacFrame / sampleRate * float64(time.Second))
}
