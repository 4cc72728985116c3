package programme

import (
	"image"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/recorder/layout"
)

func TestANameIsDrawnAsTextWhateverItHolds(t *testing.T) {
	n := names{Config: Config{FFmpeg: "ffmpeg", Height: 360}, ctx: t.Context()}
	// Each is wider than the one before, unless some of it is taken for markup.
	texts := []string{"", "a", `a\N`, `a{\b1}`, "a{\\b1}\nDialogue", `a{\alpha&HFF&}, %{pts} 'x':y`, strings.Repeat("W", 1000)}
	whole := canvasOf(make([]byte, pictureSize(image.Pt(640, 360))), image.Pt(640, 360))
	last := -1
	for i, drawn := range n.order(texts) {
		name := drawn()
		if name.small.size.X <= last {
			t.Errorf("%q is %d pixels wide, and the name before %d", texts[i], name.small.size.X, last)
		}
		last = name.small.size.X
		for _, tile := range []image.Rectangle{image.Rect(514, 288, 638, 358), image.Rect(0, 0, 640, 360)} {
			whole.drawTile(layout.Tile{Rectangle: tile, Speaking: true}, nil, name)
			whole.drawTile(layout.Tile{Rectangle: tile}, &whole, name)
		}
	}
}
