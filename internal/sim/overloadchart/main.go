// Command overloadchart draws useful work against offered load, for journal/overload-figures.md.
//
//	overloadchart CHART.svg SCENARIO.yaml...
//
// Each scenario has one throttle, and its report lies beside it as SCENARIO.json.
// The same figures go to standard output as a table.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// point is how one role did at one load. The shares are of what was offered during the throttle.
type point struct {
	role scenario.Role
	// load is in multiples of the role's capacity.
	load                               float64
	changes, frames, firstTiles, audio float64
	dropped                            int
	ackMs                              float64
	// calm says how long after the throttle all was well again, and is empty if the run ended with it.
	calm string
}

// useful is in multiples of capacity too. A worker's work is frames, and the others' is changes.
func (p point) useful() float64 {
	if p.role == scenario.Worker {
		return p.load * p.frames
	}
	return p.load * p.changes
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: overloadchart CHART.svg SCENARIO.yaml...")
	}
	var points []point
	for _, path := range os.Args[2:] {
		p, err := read(path)
		if err != nil {
			log.Fatalf("%s: %v", path, err)
		}
		points = append(points, p)
	}
	slices.SortFunc(points, func(a, b point) int { return cmp.Or(cmp.Compare(a.role, b.role), cmp.Compare(a.load, b.load)) })
	tabulate(os.Stdout, points)
	if err := os.WriteFile(os.Args[1], []byte(draw(points)), 0o644); err != nil {
		log.Fatal(err)
	}
}

func read(path string) (point, error) {
	played, err := scenario.Load(path)
	if err != nil {
		return point{}, err
	}
	encoded, err := os.ReadFile(strings.TrimSuffix(path, ".yaml") + ".json")
	if err != nil {
		return point{}, err
	}
	var report check.Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		return point{}, err
	}
	if report.Void != "" || len(report.Faults) != 1 || report.Faults[0].Goodput == nil || played.Faults[0].Do != scenario.Throttle {
		return point{}, fmt.Errorf("it is not a complete run with one throttle: %s", report.Void)
	}
	throttle, result := played.Faults[0], report.Faults[0]
	// The report's ratios cover the whole run, so every frame that it lost is charged to the throttle.
	during := func(ratio float64) float64 {
		return max(1-(1-ratio)*played.Duration.Seconds()/throttle.For.Seconds(), 0)
	}
	var calm string
	if throttle.At+throttle.For < played.Duration {
		calm = fmt.Sprintf("%.1f s", *result.SettleMs/1000)
	}
	return point{
		role: throttle.Target.Role, load: 1 / throttle.To,
		changes: min(*result.Goodput, 1), frames: during(report.UsableRatio), audio: during(report.AudioUsableRatio),
		firstTiles: during(report.FirstTileUsableRatio),
		ackMs:      report.ChangeAck.P99,
		dropped:    report.Violations[check.CallDropped] + report.Violations[check.NeverRecovered], calm: calm,
	}, nil
}

func tabulate(w io.Writer, points []point) {
	_, _ = fmt.Fprintln(w, "| Role | Load | Changes acknowledged | Ack p99, ms | Frames usable | Of first tiles | Of audio | Calls ended | Calm after |\n|"+strings.Repeat(" --- |", 9))
	for _, p := range points {
		_, _ = fmt.Fprintf(w, "| %s | %.1f | %.0f%% | %.0f | %.0f%% | %.0f%% | %.0f%% | %d | %s |\n",
			p.role, p.load, 100*p.changes, p.ackMs, 100*p.frames, 100*p.firstTiles, 100*p.audio, p.dropped, p.calm)
	}
}
