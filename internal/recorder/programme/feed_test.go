package programme

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/recorder/layout"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// encoded returns some frames of track 1, which show one of ffmpeg's sources.
func encoded(t testing.TB, source string, codec signalpb.Codec, count int) (frames []*client.Frame) {
	encoder := map[signalpb.Codec]string{signalpb.Codec_CODEC_VP8: "libvpx", signalpb.Codec_CODEC_VP9: "libvpx-vp9", signalpb.Codec_CODEC_AV1: "libaom-av1 -usage realtime"}[codec]
	film, err := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-v error -f lavfi -i %s -frames %d -c:v %s -cpu-used 8 -lag-in-frames 0 -f ivf -", source, count, encoder))...).Output()
	if err != nil {
		t.Fatal(err)
	}
	const fileHeader, frameHeader = 32, 12
	for rest := film[fileHeader:]; len(rest) > 0; {
		end := frameHeader + binary.LittleEndian.Uint32(rest)
		frames = append(frames, &client.Frame{Origin: client.Origin{Track: 1, Codec: codec}, Keyframe: frames == nil, Data: rest[frameHeader:end]})
		rest = rest[end:]
	}
	return frames
}

func TestATrackIsDrawnThroughItsChangesOfCodec(t *testing.T) {
	run := func(colour string, codec signalpb.Codec, count int) []*client.Frame {
		return encoded(t, "color="+colour+":64x36", codec, count)
	}
	// The last change but one comes too soon after the one before, and is undone before a decoder may start.
	film := slices.Concat(run("white", signalpb.Codec_CODEC_VP8, 40), run("black", signalpb.Codec_CODEC_AV1, 40), run("white", signalpb.Codec_CODEC_VP9, 10),
		run("white", signalpb.Codec_CODEC_VP8, 10), run("black", signalpb.Codec_CODEC_VP9, 40))
	var missed time.Duration
	p, start := newPictures(t.Context(), Config{FFmpeg: "ffmpeg", Height: 36, Miss: func(from, to time.Time) { missed = max(missed, to.Sub(from)) }}), time.Now()
	p.show(layout.Scene{{Rectangle: image.Rect(0, 0, 64, 36), Track: 1}}, time.Time{})
	for n, frame := range film {
		p.add(frame, start.Add(lengthOf(n)))
	}
	var colours []byte
	for n := range film {
		colours = append(colours, "bw"[p.at(start.Add(lengthOf(n)))[4*64+32]>>7])
	}
	want := strings.Repeat("w", 40) + strings.Repeat("b", 40) + strings.Repeat("w", 30) + strings.Repeat("b", 30)
	if string(colours) != want || missed > restartEvery {
		t.Errorf("%v are missing, and the pictures are\n%s, want\n%s", missed, colours, want)
	}
}

func TestOnlyTheBestOfAPicturesSpatialLayersIsDrawn(t *testing.T) {
	libraries, err := ffmpeg.LibrariesOf(t.Context(), "ffmpeg")
	if err != nil {
		t.Fatal(err)
	}
	frame, best := encoded(t, "color=black:32x18", signalpb.Codec_CODEC_VP9, 1)[0], encoded(t, "color=white:64x36", signalpb.Codec_CODEC_VP9, 1)[0].Data
	const twoShortLayers = 0xc1
	frame.Data = slices.Concat(frame.Data, best, []byte{twoShortLayers, byte(len(frame.Data)), byte(len(best)), twoShortLayers})
	p, start := newPictures(t.Context(), Config{FFmpeg: "ffmpeg", Libraries: libraries, Height: 36}), time.Now()
	p.show(layout.Scene{{Rectangle: image.Rect(0, 0, 64, 36), Track: 1}}, time.Time{})
	p.add(frame, start)
	if luma := p.at(start)[4*64+32]; luma < 200 {
		t.Errorf("the picture's luma is %d", luma)
	}
}

func TestADecoderThatIsSlowToStartLosesNoPicture(t *testing.T) {
	slow := clustertest.Script(t, t.TempDir(), "ffmpeg", "#!/bin/sh\nsleep 1\nexec ffmpeg \"$@\"\n")
	p, start := newPictures(t.Context(), Config{FFmpeg: slow, Height: 36}), time.Now()
	p.show(layout.Scene{{Rectangle: image.Rect(0, 0, 64, 36), Track: 1}}, time.Time{})
	p.add(encoded(t, "color=white:64x36", signalpb.Codec_CODEC_VP8, 1)[0], start)
	if luma := p.at(start)[4*64+32]; luma < 200 {
		t.Errorf("the picture's luma is %d", luma)
	}
}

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
	film := encoded(t, "testsrc2=320x180", signalpb.Codec_CODEC_VP8, frames)
	for halfRate, want := range map[bool]int{false: frames, true: frames/2 + 1} {
		p, start := newPictures(t.Context(), Config{FFmpeg: "ffmpeg", Height: 360, Miss: func(time.Time, time.Time) { t.Error("a hole is listed") }}), time.Now()
		p.show(layout.Scene{{Rectangle: image.Rect(0, 0, 160, 90), Track: 1, HalfRate: halfRate}}, time.Time{})
		for n, frame := range film {
			p.add(frame, start.Add(lengthOf(n)))
		}
		sums := map[uint32]bool{}
		for n := range frames {
			sums[crc32.ChecksumIEEE(p.at(start.Add(lengthOf(n))))] = true
		}
		if last := p.cues[0].feeds[1].decoder.shown.number; len(sums) != want || last != frames {
			t.Errorf("at half the rate (%v), %d pictures are drawn, and the last is number %d", halfRate, len(sums), last)
		}
	}
}

// An encoder that lags has the next scenes and their frames in hand long before it draws them.
func TestASpeakerWhoComesBackIsNotShownAsSheWasBefore(t *testing.T) {
	const turn, subscribing = 60, 6
	p, start := newPictures(t.Context(), Config{FFmpeg: "ffmpeg", Height: 36, Miss: func(_, _ time.Time) {}}), time.Now()
	for nth, colour := range []string{"white", "gray", "black"} {
		track, began := uint32(1+nth%2), nth*turn
		p.show(layout.Scene{{Rectangle: image.Rect(0, 0, 64, 36), Track: track}}, start.Add(lengthOf(began)))
		for n, frame := range encoded(t, "color="+colour+":64x36", signalpb.Codec_CODEC_VP8, turn-subscribing) {
			frame.Track = track
			p.add(frame, start.Add(lengthOf(began+subscribing+n)))
		}
	}
	for n := range 3 * turn {
		if luma := p.at(start.Add(lengthOf(n)))[4*64+32]; n >= 2*turn && luma > 200 {
			t.Fatalf("picture %d is from her first turn", n)
		}
	}
}
