package programme

import (
	"image"

	"github.com/lanternwork/lantern/internal/recorder/layout"
)

// colour is in Y, Cb and Cr, in video's range.
type colour [3]byte

var (
	backgroundColour = colour{16, 128, 128}
	cardColour       = colour{58, 134, 125}
	speakerColour    = colour{175, 60, 165}
)

// plane is one component of a picture, or how much of each pixel a text covers.
type plane struct {
	samples []byte
	stride  int
	size    image.Point
}

func newPlane(size image.Point) plane { return plane{make([]byte, size.X*size.Y), size.X, size} }

func (p plane) row(y int) []byte { return p.samples[y*p.stride:][:p.size.X] }

func (p plane) crop(r image.Rectangle) plane {
	return plane{p.samples[r.Min.Y*p.stride+r.Min.X:], p.stride, r.Size()}
}

// draw fills the plane with another. Each sample is the mean of those that it covers.
func (p plane) draw(from plane) {
	for y := range p.size.Y {
		if from.size == p.size {
			copy(p.row(y), from.row(y))
			continue
		}
		top, bottom := covered(y, p.size.Y, from.size.Y)
		for x := range p.size.X {
			left, right := covered(x, p.size.X, from.size.X)
			sum := 0
			for line := top; line < bottom; line++ {
				for _, sample := range from.row(line)[left:right] {
					sum += int(sample)
				}
			}
			p.samples[y*p.stride+x] = byte(sum / ((bottom - top) * (right - left)))
		}
	}
}

// covered returns the stretch of a source's samples that falls on one of a target's.
func covered(sample, target, source int) (from, to int) {
	from = sample * source / target
	return from, max((sample+1)*source/target, from+1)
}

// mix moves each sample towards a value, by a share of 255.
func (p plane) mix(value byte, share func(x, y int) byte) {
	for y := range p.size.Y {
		row := p.row(y)
		for x, sample := range row {
			row[x] = byte(int(sample) + (int(value)-int(sample))*int(share(x, y))/255)
		}
	}
}

// canvas is a picture in planar YUV 4:2:0, or a part of one with even corners.
type canvas [3]plane

func pictureSize(size image.Point) int { return size.X * size.Y * 3 / 2 }

func canvasOf(data []byte, size image.Point) canvas {
	luma, half := size.X*size.Y, size.Div(2)
	return canvas{{data, size.X, size}, {data[luma:], half.X, half}, {data[luma*5/4:], half.X, half}}
}

func (c canvas) size() image.Point { return c[0].size }

func (c canvas) crop(r image.Rectangle) canvas {
	half := image.Rectangle{Min: r.Min.Div(2), Max: r.Max.Div(2)}
	return canvas{c[0].crop(r), c[1].crop(half), c[2].crop(half)}
}

func (c canvas) tint(with colour, share byte) {
	for i, p := range c {
		p.mix(with[i], func(int, int) byte { return share })
	}
}

func (c canvas) fill(with colour) { c.tint(with, 255) }

// write puts a white text in the middle, shrunk if it is too wide.
func (c canvas) write(text plane, margin int) {
	const white = 235
	if space := c.size().X - 2*margin; text.size.X > space {
		shrunk := newPlane(image.Pt(space, max(text.size.Y*space/text.size.X, 1)))
		shrunk.draw(text)
		text = shrunk
	}
	corner := c.size().Sub(text.size).Div(2)
	c[0].crop(image.Rectangle{Min: corner, Max: corner.Add(text.size)}).mix(white, func(x, y int) byte { return text.samples[y*text.stride+x] })
}

// drawTile draws a picture with a caption, or a card if there is no picture.
func (c canvas) drawTile(tile layout.Tile, picture *canvas, name lettering) {
	within, margin := c.crop(tile.Rectangle), c.size().Y/180*2
	switch {
	case picture != nil:
		for i := range within {
			within[i].draw(picture[i])
		}
		within.caption(name.small, margin)
	case 4*tile.Dy() > c.size().Y && name.large.size.X < tile.Dx()-2*margin:
		within.fill(cardColour)
		within.write(name.large, margin)
	default:
		within.fill(cardColour)
		within.write(name.small, margin)
	}
	if tile.Speaking {
		within.outline(max(margin/4*2, 2))
	}
}

// caption writes a text on a dark strip in the lower left corner.
func (c canvas) caption(text plane, margin int) {
	const darkness = 160
	if text.size.X == 0 {
		return
	}
	size := image.Pt(min(text.size.X+2*margin+1, c.size().X), text.size.Y+1).Div(2).Mul(2)
	strip := c.crop(image.Rect(0, c.size().Y-size.Y, size.X, c.size().Y))
	strip.tint(backgroundColour, darkness)
	strip.write(text, margin-1)
}

func (c canvas) outline(width int) {
	w, h := c.size().X, c.size().Y
	for _, side := range []image.Rectangle{image.Rect(0, 0, w, width), image.Rect(0, h-width, w, h), image.Rect(0, 0, width, h), image.Rect(w-width, 0, w, h)} {
		c.crop(side).fill(speakerColour)
	}
}
