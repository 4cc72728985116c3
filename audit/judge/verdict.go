package judge

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// Check is one thing that must hold. README.md maps the promises to these.
type Check string

// The checks.
const (
	Durable     Check = "P1 durable"
	Refusal     Check = "P1 refusal"
	Once        Check = "P1 once"
	State       Check = "P1 state"
	Feed        Check = "P2 feed"
	Events      Check = "P2 events"
	Gate        Check = "P3 gate"
	Index       Check = "P4 index"
	Sequence    Check = "P5 sequence"
	Clocks      Check = "P5 clocks"
	Recovery    Check = "P6 recovery"
	Drain       Check = "P6 drain"
	Bystander   Check = "P6 bystander"
	Outage      Check = "P7 outage"
	OutageMedia Check = "P7 media"
	CallKept    Check = "call kept"
	Available   Check = "available"
	Epochs      Check = "epochs"
	Seamless    Check = "seamless"
	Standbys    Check = "standbys"
	Media       Check = "media"
	Secrets     Check = "secrets"
	History     Check = "history"
	Webhooks    Check = "webhooks"
	Roles       Check = "roles"
	LiveKit     Check = "livekit"
	ServersUp   Check = "servers up"
)

// Checks lists them all.
var Checks = []Check{
	Durable, Refusal, Once, State, Feed, Events, Gate, Index, Sequence, Clocks, Recovery, Drain, Bystander,
	Outage, OutageMedia, CallKept, Available, Epochs, Seamless, Standbys, Media, Secrets, History, Webhooks, Roles, LiveKit, ServersUp,
}

// Finding is a check that did not hold.
type Finding struct {
	Check Check
	At    moment
	Text  string
	// Starved says that a limit on time was missed by no more than the machine stalled meanwhile.
	Starved bool
}

// Verdict is what the judge found.
type Verdict struct {
	Findings []Finding

	mu              sync.Mutex
	tallies         map[string]int
	faults          []record.Fault
	outages         []outage
	lags, slowSyncs []span
	storms, dire    []span
	standstills     [][]span
	// gaps holds, for each fault, the longest gap of each person whose worker it hit.
	gaps []map[*session]gap
	// pairedGaps holds, for each fault, the gap of each stream that it interrupted between people who use standbys.
	pairedGaps map[int][]moment
}

func newVerdict(r *record.Record) *Verdict {
	v := &Verdict{pairedGaps: map[int][]moment{}, tallies: map[string]int{}, lags: union(r.Lags), slowSyncs: union(r.SlowSyncs), storms: r.Storms, standstills: r.Standstills}
	v.faults = slices.SortedFunc(slices.Values(r.Faults), func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	for range v.faults {
		v.gaps = append(v.gaps, map[*session]gap{})
	}
	v.findDireTimes()
	return v
}

// Broken reports whether there is a finding that starvation does not explain.
func (v *Verdict) Broken() bool {
	return slices.ContainsFunc(v.Findings, func(f Finding) bool { return !f.Starved })
}

func (v *Verdict) add(f Finding) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.Findings = append(v.Findings, f)
}

func (v *Verdict) fail(check Check, at moment, format string, args ...any) {
	v.add(Finding{Check: check, At: at, Text: fmt.Sprintf(format, args...)})
}

// late reports a limit that was missed by excess, on a path that may include the store's disk.
func (v *Verdict) late(check Check, during span, excess moment, format string, args ...any) {
	v.missed(check, during, excess, within(v.slowSyncs, during), fmt.Sprintf(format, args...))
}

func (v *Verdict) missed(check Check, during span, excess, disk moment, text string) {
	if (check == Available || check == Outage) && v.weathered(during) {
		v.count("waits and refusals in a storm", 1)
		return
	}
	if check == Available && v.awaitedGateways(during) {
		v.count("waits while every gateway was dead", 1)
		return
	}
	lag, stood := within(v.lags, during), within(v.stillestCore(during), during)
	text = fmt.Sprintf("%s (a core stood still for %v, clients lagged %v, disk %v)", text, ms(stood), ms(lag), ms(disk))
	v.add(Finding{check, during.From, text, max(stood, lag)+disk > excess})
}

// stillestCore returns the standstills of the core that lost most of a span. Those of all cores together could cover any gap.
func (v *Verdict) stillestCore(during span) (stillest []span) {
	for _, spans := range v.standstills {
		if within(spans, during) > within(stillest, during) {
			stillest = spans
		}
	}
	return stillest
}

// count tallies what was looked at, so that a reader can see that a pass is not empty.
func (v *Verdict) count(what string, n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.tallies[what] += n
}

// Tally returns how many of something were looked at.
func (v *Verdict) Tally(what string) int { return v.tallies[what] }

// Print writes the tallies, the gaps of each fault, and the first findings of each check.
func (v *Verdict) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w)
	for _, what := range slices.Sorted(maps.Keys(v.tallies)) {
		fmt.Fprintf(w, "%s\t%d\n", what, v.tallies[what])
	}
	for _, stalls := range []struct {
		what  string
		spans []span
	}{{"the stillest core", v.stillestCore(span{To: math.MaxInt64})}, {"clients' lag", v.lags}, {"slow syncs", v.slowSyncs}} {
		var sum, longest moment
		for _, s := range stalls.spans {
			sum, longest = sum+s.Length(), max(longest, s.Length())
		}
		fmt.Fprintf(w, "%s\t%v in all, %v at most\n", stalls.what, ms(sum), ms(longest))
	}

	fmt.Fprintln(w, "\nat\tplay\tfault\tpeople\tmedian gap\tlongest")
	for i, f := range v.faults {
		var gaps []moment
		for _, g := range v.gaps[i] {
			gaps = append(gaps, g.charged)
		}
		slices.Sort(gaps)
		if len(gaps) > 0 {
			fmt.Fprintf(w, "%.3f\t%s\t%s %s\t%d\t%v\t%v\n", f.From.Seconds(), f.Play, f.Action, f.Node, len(gaps), ms(gaps[len(gaps)/2]), ms(slices.Max(gaps)))
		}
	}

	fmt.Fprintln(w, "\nat\tno quorum for\tnext commit after")
	for _, o := range v.outages {
		fmt.Fprintf(w, "%.3f\t%v\t%v\n", o.From.Seconds(), ms(o.Length()), ms(o.served-o.To))
	}

	fmt.Fprintln(w)
	slices.SortStableFunc(v.Findings, func(a, b Finding) int { return cmp.Compare(a.At, b.At) })
	for _, check := range Checks {
		var firm, starved []Finding
		for _, f := range v.Findings {
			if f.Check == check && f.Starved {
				starved = append(starved, f)
			} else if f.Check == check {
				firm = append(firm, f)
			}
		}
		if len(firm)+len(starved) == 0 {
			fmt.Fprintf(w, "%-13s holds\n", check)
			continue
		}
		fmt.Fprintf(w, "%-13s %d broken, %d in doubt\n", check, len(firm), len(starved))
		for _, f := range slices.Concat(spread(firm, 12), spread(starved, 3)) {
			fmt.Fprintf(w, "    %7.3f %s\n", f.At.Seconds(), f.Text)
		}
	}
}

// spread picks at most n findings, evenly.
func spread(findings []Finding, n int) (picked []Finding) {
	n = min(n, len(findings))
	for i := range n {
		picked = append(picked, findings[i*len(findings)/n])
	}
	return picked
}

func ms(d moment) moment { return d.Round(time.Millisecond) }

// union sorts spans, and merges those that overlap.
func union(spans []span) (merged []span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(merged) - 1; last >= 0 && merged[last].To >= s.From {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

func common(a, b span) span { return span{From: max(a.From, b.From), To: min(a.To, b.To)} }

// within is how much of during the disjoint spans cover.
func within(spans []span, during span) (sum moment) {
	for _, s := range spans {
		sum += max(0, common(s, during).Length())
	}
	return sum
}
