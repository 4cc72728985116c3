//go:build faults

package livekit

import (
	"encoding/binary"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

// film is what the clients without an encoder send: VP8 whose first frame is its only keyframe, and a tone in Opus.
type film struct {
	Pictures, Sounds [][]byte
	// vp9 has the same pictures in that codec.
	vp9 [][]byte
}

var makeFilm = sync.OnceValues(func() (f film, err error) {
	encode := func(options string) []byte {
		output, failure := exec.Command("ffmpeg", strings.Fields("-nostdin -v error -f lavfi "+options+" -t 10 -")...).Output()
		err = errors.Join(err, failure)
		return output
	}
	const soundSize, fileHeader, frameHeader = 80, 32, 12
	f.Sounds = slices.Collect(slices.Chunk(encode("-i sine=sample_rate=48000 -c:a libopus -vbr off -b:a 32k -map 0 -f data"), soundSize))
	pictures := func(encoder string) (frames [][]byte) {
		ivf := encode("-i testsrc2=size=320x180:rate=30 -c:v " + encoder + " -deadline realtime -b:v 200k -g 1000 -auto-alt-ref 0 -f ivf")
		for ivf = ivf[min(fileHeader, len(ivf)):]; len(ivf) > 0; {
			end := frameHeader + binary.LittleEndian.Uint32(ivf)
			frames, ivf = append(frames, ivf[frameHeader:end]), ivf[end:]
		}
		return frames
	}
	f.Pictures, f.vp9 = pictures("libvpx"), pictures("libvpx-vp9")
	return f, err
})
