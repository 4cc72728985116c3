package programme

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/recorder/layout"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestATrackThatCannotBeDecodedIsAHoleAndHoldsNothingUp(t *testing.T) {
	const frames = 20 * frameRate
	var missed time.Duration
	p, start := newPictures(t.Context(), Config{FFmpeg: "ffmpeg", Height: 360, Miss: func(from, to time.Time) { missed = to.Sub(from) }}), time.Now()
	p.show(layout.Scene{{Rectangle: image.Rect(0, 0, 320, 180), Track: 1}}, time.Time{})
	for n := range frames {
		p.add(&client.Frame{Origin: client.Origin{Track: 1, Codec: signalpb.Codec_CODEC_VP8}, Keyframe: n == 0, Data: []byte{0xf1, 0xff, 0xff, 1}}, start.Add(lengthOf(n)))
	}
	for n := range frames {
		p.at(start.Add(lengthOf(n)))
	}
	if took := time.Since(start); missed < lengthOf(frames)-time.Second || took > lengthOf(frames) {
		t.Errorf("%v are listed as missing, and drawing took %v", missed, took)
	}
}

func TestHalfTheRateLeavesOutEverySecondFrameButNeverTheLast(t *testing.T) {
	const frames = 40
	film, err := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-v error -f lavfi -i testsrc2=320x180 -frames %d -c:v libvpx -auto-alt-ref 0 -f ivf -", frames))...).Output()
	if err != nil {
		t.Fatal(err)
	}
	for halfRate, want := range map[bool]int{false: frames, true: frames/2 + 1} {
		p, start := newPictures(t.Context(), Config{FFmpeg: "ffmpeg", Height: 360, Miss: func(time.Time, time.Time) { t.Error("a hole is listed") }}), time.Now()
		p.show(layout.Scene{{Rectangle: image.Rect(0, 0, 160, 90), Track: 1, HalfRate: halfRate}}, time.Time{})
		const fileHeader, frameHeader = 32, 12
		for n, rest := 0, film[fileHeader:]; len(rest) > 0; n++ {
			end := frameHeader + binary.LittleEndian.Uint32(rest)
			p.add(&client.Frame{Origin: client.Origin{Track: 1, Codec: signalpb.Codec_CODEC_VP8}, Keyframe: n == 0, Data: rest[frameHeader:end]}, start.Add(lengthOf(n)))
			rest = rest[end:]
		}
		drawn := map[uint32]bool{}
		for n := range frames {
			drawn[crc32.ChecksumIEEE(p.at(start.Add(lengthOf(n))))] = true
		}
		if last := p.feeds[1].decoder.shown.number; len(drawn) != want || last != frames {
			t.Errorf("at half the rate (%v), %d pictures are drawn, and the last is number %d", halfRate, len(drawn), last)
		}
	}
}
