package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
)

const (
	// lastShown is how many of a fault's last people a summary has, and of its last bystanders. The report has more.
	lastShown = 3
	// secondsShown is how many of the slowest seconds it has.
	secondsShown = 5
	// shortestShownMs leaves out the people whose video hardly missed a frame.
	shortestShownMs = 100
)

// nameGateways replaces the URLs of the last people's gateways by their names, as the logs have them.
func (r *Report) nameGateways(gateways []*cluster.Process) {
	names := map[string]string{}
	for _, p := range gateways {
		names[p.URL()] = p.Name
	}
	for _, f := range r.Faults {
		for _, p := range slices.Concat(f.Last, f.LastBystanders) {
			p.Gateway = cmp.Or(names[p.Gateway], p.Gateway)
		}
	}
}

func (r *Report) writeLastPeople(w io.Writer) {
	for _, f := range r.Faults {
		var lines strings.Builder
		writePeople(&lines, "", f.Last)
		writePeople(&lines, "bystander ", f.LastBystanders)
		if lines.Len() > 0 {
			say(w, "\nThe last after %s %s at %.2fs%s:\n%s", f.Do, f.Target, f.AtMs/1000, waits(f.WaitedFor), strings.TrimSuffix(lines.String(), "\n"))
		}
	}
}

// waits says how many people waited longest for each step, the slowest step first.
func waits(steps map[check.Wait]check.Distribution) string {
	var parts []string
	for _, wait := range slices.SortedFunc(maps.Keys(steps), func(a, b check.Wait) int { return cmp.Compare(steps[b].Max, steps[a].Max) }) {
		parts = append(parts, fmt.Sprintf("%s %d, up to %.0f ms", wait, steps[wait].Count, steps[wait].Max))
	}
	if len(parts) == 0 {
		return ""
	}
	return " (waited for " + strings.Join(parts, "; ") + ")"
}

func writePeople(w io.Writer, role string, people []*check.Person) {
	for _, p := range people[:min(len(people), lastShown)] {
		if p.GapMs < shortestShownMs {
			return
		}
		say(w, "  %5.0f ms  %s%s/%s (%d people, media: %s) from %.2fs, behind %s, played by host %d, on %s%s; waited for %s",
			p.GapMs, role, p.Room, p.Identity, p.RoomSize, p.Stream, p.AtMs/1000, p.Gateway, p.Host, p.Worker, describeMove(p.Move), p.WaitedFor)
	}
}

func describeMove(m *check.Move) string {
	if m == nil {
		return ""
	}
	text := " then " + m.Worker + ", with no pair"
	if m.Paired {
		text = " then " + m.Worker + ", paired"
	}
	for _, phase := range slices.SortedFunc(maps.Keys(m.Phases), func(a, b string) int { return cmp.Or(cmp.Compare(m.Phases[a], m.Phases[b]), cmp.Compare(b, a)) }) {
		text += fmt.Sprintf(", %s %.0f", phase, m.Phases[phase])
	}
	return text
}

// writeSlowSeconds places the slowest acknowledgements and joins.
func (r *Report) writeSlowSeconds(w io.Writer) {
	write := func(name string, of func(check.Second) check.Distribution) {
		var parts []string
		slowest := slices.SortedStableFunc(slices.Values(r.Seconds), func(a, b check.Second) int { return cmp.Compare(of(b).P99, of(a).P99) })
		for _, s := range slowest[:min(len(slowest), secondsShown)] {
			if of(s).P99 >= shortestShownMs {
				parts = append(parts, fmt.Sprintf("%.0f ms at %ds", of(s).P99, s.AtS))
			}
		}
		if len(parts) > 0 {
			say(w, "\nThe seconds with the highest p99 of %s: %s", name, strings.Join(parts, ", "))
		}
	}
	write("acknowledgements", func(s check.Second) check.Distribution { return s.ChangeAck })
	write("joins", func(s check.Second) check.Distribution { return s.Join })
}
