package main

import (
	"fmt"
	"strings"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// Each role has a square panel, whose axes both run from 0 to maxLoad.
const (
	maxLoad           = 4
	unit              = 50
	side              = maxLoad * unit
	left, top, bottom = 55, 35, 50
	panelWidth        = side + 45
)

var panels = []struct {
	role  scenario.Role
	title string
}{
	{scenario.Gateway, "Gateway: changes"},
	{scenario.Worker, "Worker: usable frames"},
	{scenario.Store, "Store: changes"},
}

func draw(points []point) string {
	var svg strings.Builder
	add := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	width, height := left+len(panels)*panelWidth-25, top+side+bottom
	add(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12" text-anchor="middle">`, width, height)
	add(`<rect width="100%%" height="100%%" fill="white"/>`)
	add(`<text transform="translate(18 %d) rotate(-90)">Useful work, in multiples of capacity</text>`, top+side/2)
	add(`<text x="%d" y="%d">Offered load, in multiples of capacity. On the dashed line all of it is done.</text>`, width/2, height-10)
	for i, panel := range panels {
		add(`<g transform="translate(%d %d)">`, left+i*panelWidth, top+side)
		add(`<text x="%d" y="%d" font-weight="bold">%s</text>`, side/2, -side-14, panel.title)
		for n := range maxLoad + 1 {
			add(`<path d="M%[1]d 0v-%[2]dM0 -%[1]dh%[2]d" stroke="#ddd"/><text x="%[1]d" y="17">%[3]d</text><text x="-11" y="%[4]d">%[3]d</text>`, n*unit, side, n, 4-n*unit)
		}
		add(`<path d="M0 0l%[1]d -%[1]d" stroke="#888" stroke-dasharray="4"/>`, side)
		var line []string
		for _, p := range points {
			if p.role == panel.role {
				x, y := p.load*unit, -p.useful()*unit
				line = append(line, fmt.Sprintf("%.1f,%.1f", x, y))
				add(`<circle cx="%.1f" cy="%.1f" r="3.5" fill="#c50"/>`, x, y)
			}
		}
		add(`<polyline points="%s" fill="none" stroke="#c50" stroke-width="2"/></g>`, strings.Join(line, " "))
	}
	add(`</svg>`)
	return svg.String()
}
