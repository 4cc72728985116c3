package programme

import (
	"cmp"
	"context"
	"fmt"
	"image"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
)

const (
	// longestName is in characters. A longer one is cut.
	longestName = 48
	// mostNames is how many are remembered.
	mostNames = 256
)

// lettering is a name in two sizes. They are empty if it could not be drawn.
type lettering struct{ small, large plane }

// names draws people's names with ffmpeg's libass, which shapes any script, orders it, and finds a font for each character.
type names struct {
	Config
	ctx context.Context
	// known has a function for each name, which waits until that is drawn.
	known map[string]func() lettering
}

// order has any new names drawn together, and returns a function for each name as in known.
func (n *names) order(wanted []string) (ordered []func() lettering) {
	if n.known == nil || len(n.known) > mostNames {
		n.known = map[string]func() lettering{}
	}
	var fresh []string
	drawn := sync.OnceValue(func() []lettering { return n.insist(fresh) })
	for _, name := range wanted {
		if i := len(fresh); n.known[name] == nil {
			fresh, n.known[name] = append(fresh, name), func() lettering { return drawn()[i] }
		}
		ordered = append(ordered, n.known[name])
	}
	if len(fresh) > 0 {
		go drawn()
	}
	return ordered
}

// insist gives up after a second try, since a recording without names is better than none.
func (n *names) insist(texts []string) []lettering {
	drawn, err := n.draw(texts)
	if err != nil {
		drawn, err = n.draw(texts)
	}
	if err == nil {
		return drawn
	}
	if n.ctx.Err() == nil {
		slog.Error("a recording lacks some names, which need an ffmpeg with libass, and fonts", "error", err)
	}
	return make([]lettering, len(texts))
}

// draw makes one picture for each text. Its top has the small size, and the rest the large.
func (n *names) draw(texts []string) (drawn []lettering, err error) {
	small, large := n.Height/20, n.Height/8
	sheet := newPlane(image.Pt(n.width(), (small+large+1)/2*2))
	script, err := os.CreateTemp("", "lantern-recorder-") // libass seeks in it.
	if err != nil {
		return nil, err
	}
	defer func() { _ = script.Close() }()
	_, err = script.WriteString(subtitles(texts, sheet.size, small))
	if err := cmp.Or(os.Remove(script.Name()), err); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(n.ctx, stuckAfter)
	defer cancel()
	args := fmt.Sprintf("-f lavfi -i color=black:%dx%d:1:%d,format=rgb24,ass=/dev/fd/4:shaping=complex,format=gray -f rawvideo pipe:3", sheet.size.X, sheet.size.Y, len(texts))
	process, pipes, err := ffmpeg.Start(ctx, n.FFmpeg, strings.Fields(args), []ffmpeg.Direction{ffmpeg.Out}, script)
	if err != nil {
		return nil, err
	}
	for range texts {
		if _, err := io.ReadFull(pipes[0], sheet.samples); err != nil {
			return nil, cmp.Or(process.Wait(), err)
		}
		drawn = append(drawn, lettering{inked(sheet.crop(image.Rect(0, 0, sheet.size.X, small))), inked(sheet.crop(image.Rect(0, small, sheet.size.X, sheet.size.Y)))})
	}
	return drawn, process.Wait()
}

// subtitles returns a script in the format ASS that shows each text for a second, above and below a line. Its encoding of -1 lets a text choose its direction.
func subtitles(texts []string, sheet image.Point, line int) string {
	script := fmt.Appendf(nil, `[Script Info]
ScriptType: v4.00+
PlayResX: %d
PlayResY: %d
WrapStyle: 2
YCbCr Matrix: None
[V4+ Styles]
Format: Name, Fontname, PrimaryColour, Outline, Alignment, Encoding
Style: Name,sans-serif,&HFFFFFF,0,4,-1
[Events]
Format: Start, End, Style, Text
`, sheet.X, sheet.Y)
	for second, text := range texts {
		for _, row := range [][2]int{{0, line}, {line, sheet.Y}} {
			script = fmt.Appendf(script, "Dialogue: 0:00:%02d.00,0:00:%02d.00,Name,{\\pos(%d,%d)\\fs%d\\clip(0,%d,%d,%d)}%s\n",
				second, second+1, line/4, (row[0]+row[1])/2, (row[1]-row[0])*3/4, row[0], sheet.X, row[1], literal(text))
		}
	}
	return string(script)
}

// literal returns a name that libass takes as one line of plain text. A word joiner keeps a backslash from the letter after it.
func literal(name string) string {
	characters := []rune(strings.Join(strings.FieldsFunc(name, func(r rune) bool { return unicode.IsControl(r) || unicode.IsSpace(r) }), " "))
	if len(characters) > longestName {
		characters = append(characters[:longestName-1], '…')
	}
	return strings.NewReplacer(`\`, "\\\u2060", "{", `\{`, "}", `\}`).Replace(string(characters))
}

// inked returns a copy of a row's columns from its first mark to its last.
func inked(row plane) plane {
	left, right := row.size.X, 0
	for y := range row.size.Y {
		for x, sample := range row.row(y) {
			if sample != 0 {
				left, right = min(left, x), max(right, x+1)
			}
		}
	}
	if right == 0 {
		return plane{}
	}
	row = row.crop(image.Rect(left, 0, right, row.size.Y))
	row.samples = slices.Clone(row.samples[:(row.size.Y-1)*row.stride+row.size.X])
	return row
}
