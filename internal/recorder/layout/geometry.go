package layout

import "image"

const (
	// A grid has up to gridSide rows and columns. Beside a main picture, a column has up to stripRows.
	gridSide, stripRows = 5, 5
	// gapShare is how much of the canvas's height lies on each side of a tile that has neighbours.
	gapShare = 360
)

// grid returns n tiles of the canvas's shape, as large as fit, with each row centred.
func grid(canvas image.Point, n int) (tiles []image.Rectangle) {
	if n <= 1 {
		return []image.Rectangle{{Max: canvas}}[:n]
	}
	columns := 1
	for columns*columns < n {
		columns++
	}
	rows, size := (n+columns-1)/columns, canvas.Div(columns)
	for i := range n {
		row := i / columns
		inRow := min(columns, n-row*columns)
		corner := image.Pt((canvas.X-inRow*size.X)/2+i%columns*size.X, (canvas.Y-rows*size.Y)/2+row*size.Y)
		tiles = append(tiles, cell(canvas, corner, size))
	}
	return tiles
}

// stage returns a main tile, and then n small ones in a column at its right.
func stage(canvas image.Point, n int) []image.Rectangle {
	if n == 0 {
		return grid(canvas, 1)
	}
	small := canvas.Div(stripRows)
	main := canvas.Sub(small)
	tiles := []image.Rectangle{cell(canvas, image.Pt(0, small.Y/2), main)}
	for i := range n {
		tiles = append(tiles, cell(canvas, image.Pt(main.X, (canvas.Y-n*small.Y)/2+i*small.Y), small))
	}
	return tiles
}

// cell leaves a gap around a tile, and keeps its shape. Its corners are even, since a sample of colour covers two pixels each way.
func cell(canvas, corner, size image.Point) image.Rectangle {
	height := size.Y - 2*max(canvas.Y/gapShare, 1)
	inner := image.Pt(height*canvas.X/canvas.Y, height).Div(2).Mul(2)
	corner = corner.Add(size.Sub(inner).Div(2)).Div(2).Mul(2)
	return image.Rectangle{Min: corner, Max: corner.Add(inner)}
}
