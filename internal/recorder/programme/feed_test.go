package programme

import (
	"image"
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
