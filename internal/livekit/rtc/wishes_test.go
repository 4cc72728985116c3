package rtc

import (
	"testing"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAViewGetsTheBestOfTheSmallestLayersThatFillIt(t *testing.T) {
	small, large := &signalpb.Layer{Width: 320, Height: 180}, &signalpb.Layer{Width: 640, Height: 360}
	for _, c := range []struct {
		layers []*signalpb.Layer
		width  uint32
		want   uint32
	}{
		{[]*signalpb.Layer{large, large}, 640, 1},
		{[]*signalpb.Layer{small, small, large}, 320, 1},
		{[]*signalpb.Layer{small, large, large}, 320, 0},
		{[]*signalpb.Layer{small, large}, 1280, 1},
	} {
		if got := fittingLayer(c.layers, &livekitpb.TrackSettings{Width: c.width, Height: c.width * 9 / 16}); got != c.want {
			t.Errorf("a view %d wide gets layer %d of %v, want %d", c.width, got, c.layers, c.want)
		}
	}
}
