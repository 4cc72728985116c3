package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/share"
)

// examplesShown is how many of each kind of violation a summary has. The report has more.
const examplesShown = 4

// meteredRoles are the keys of a report's CPU and memory.
var meteredRoles = []string{"worker", "gateway", "store", "relay", share.Clients}

// Report is the outcome of a run, as docs/simulator.md describes it.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	OK       bool   `json:"ok"`
	// Error says why the run failed, if not for a violation.
	Error string `json:"error,omitempty"`
	// NotChecked says what a run that was cut short has left out.
	NotChecked []string `json:"not_checked,omitempty"`
	// Stages are those that the run reached, in order.
	Stages []Stage `json:"stages,omitempty"`
	// Logs is the folder of this host's logs, if they were kept.
	Logs string `json:"logs,omitempty"`
	// Report is nil if the run did not get as far as the checker.
	*check.Report
	CPU map[string]float64 `json:"cpu_s,omitempty"`
	RSS map[string]float64 `json:"peak_rss_mb,omitempty"`
	// PacketsPerCPU counts the time of workers and gateways.
	PacketsPerCPU float64 `json:"packets_per_cpu_s"`
	// Links counts those from gateways to workers, at the end of measured time.
	Links int `json:"links"`
	// Hosts are in the order of the command line.
	Hosts []HostReport `json:"hosts,omitempty"`

	status int
}

// ExitCode is 0 if every promise held, 1 if one broke or the run failed, and 3 for a void run.
func (r *Report) ExitCode() int { return r.status }

func (r *Report) fail(err error) { r.OK, r.status, r.Error = false, 1, err.Error() }

func (r *Report) fill(judged *check.Report, usages []share.Usage, measured time.Duration) {
	r.Report, r.OK, r.status = judged, judged.OK, judged.ExitCode()
	r.CPU, r.RSS = map[string]float64{}, map[string]float64{}
	for _, usage := range usages {
		r.Links += usage.Links
	}
	for _, role := range meteredRoles {
		var cpu time.Duration
		var resident uint64
		for _, usage := range usages {
			cpu, resident = cpu+usage.CPU[role], resident+usage.Resident[role]
		}
		if role == "relay" && cpu == 0 {
			continue
		}
		r.CPU[role] = float64(cpu.Milliseconds()) / 1000
		r.RSS[role] = math.Round(float64(resident)/(1<<20)*10) / 10
	}
	if cpu := r.CPU["worker"] + r.CPU["gateway"]; cpu > 0 {
		r.PacketsPerCPU = math.Round(r.PacketsPerS * measured.Seconds() / cpu)
	}
}

// Summary returns the report's gist, for a person.
func (r *Report) Summary() string {
	var text strings.Builder
	if r.Report != nil {
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		r.writeFigures(table)
		r.writeFaults(table)
		_ = table.Flush()
		r.writeSlowSeconds(&text)
		r.writeLastPeople(&text)
		r.writeViolations(&text)
		r.writeIncidents(&text)
	}
	r.writeStages(&text)
	for _, what := range r.NotChecked {
		say(&text, "\nNOT CHECKED: %s.", what)
	}
	if r.Logs != "" {
		say(&text, "\nLogs are in %s", r.Logs)
	}
	switch {
	case r.Error != "":
		say(&text, "\nFAILED: %s", r.Error)
	case r.status == 0:
		say(&text, "\nOK: every promise held.")
	case r.Report == nil:
		say(&text, "\nThe run ended with status %d; host 0 has the report.", r.status)
	case r.status == 1:
		say(&text, "\nFAILED: a promise broke.")
	}
	if r.Report != nil && r.Void != "" {
		say(&text, "\nVOID: %s.", r.Void)
	}
	if r.Report != nil && len(r.Faults) > 0 {
		say(&text, "\nGap p99 in ms: %s", strings.Join(r.gapsByKind(), "; "))
	}
	return text.String()
}

// gapsByKind has, for each action and target, the p99 over all its faults and that of the worst one.
func (r *Report) gapsByKind() (kinds []string) {
	for _, f := range r.Faults {
		p := check.Pooled{FaultReport: f, Faults: 1, Worst: f}
		if i := slices.IndexFunc(r.Pooled, func(p check.Pooled) bool { return p.Do == f.Do && p.Target == f.Target }); i >= 0 {
			p = r.Pooled[i]
		}
		kind := fmt.Sprintf("%s %s x%d pooled %.1f worst %.1f", p.Do, p.Target, p.Faults, p.Gap.P99, p.Worst.Gap.P99)
		if p.Gap.Count > 0 && !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func say(w io.Writer, format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }

func (r *Report) writeFigures(w io.Writer) {
	say(w, "\n%s (seed %d): %d people in %d rooms\n", r.Scenario, r.Seed, r.Participants, r.Rooms)
	say(w, "  media\t%.0f packets/s, %.2f%% delivered, %.2f%% of frames usable, %.1f keyframes/s, %.0f packets per CPU-second",
		r.PacketsPerS, 100*r.DeliveryRatio, 100*r.UsableRatio, r.KeyframesPerS, r.PacketsPerCPU)
	say(w, "  changes\t%.0f/s of %.0f/s offered; %d changes and %d joins refused",
		r.ChangesPerS, r.ChangesOfferedPerS, r.ChangesRefused, r.JoinsRefused)
	for _, refused := range r.Refusals {
		say(w, "  refused\t%d %ss as %s from %.1fs to %.1fs: %s", refused.Count, refused.Request, refused.Code, refused.FirstMs/1000, refused.LastMs/1000, refused.Example)
	}
	say(w, "  frozen\t%.1f person-seconds in gaps of over 100 ms", r.FrozenS)
	say(w, "  freezes\t%d, which %d people saw", r.Freezes, r.FrozenPeople)
	if r.PausedTileS > 0 {
		say(w, "  paused\t%.1f tile-seconds, which count as gaps except behind a downlink", r.PausedTileS)
	}
	if r.MessagesAccepted+r.MessagesRefused > 0 {
		say(w, "  messages\t%d accepted, %d refused", r.MessagesAccepted, r.MessagesRefused)
	}
	say(w, "  handoffs\t%d stale packets dropped, %d slots rolled", r.StaleEpochDropped, r.SSRCChanges)
	for _, role := range meteredRoles {
		if cpu, ran := r.CPU[role]; ran {
			say(w, "  %s\t%.1f CPU-seconds, %.0f MiB", role, cpu, r.RSS[role])
		}
	}
	say(w, "  links\t%d from gateways to workers", r.Links)
	if r.Plants.Planted > 0 {
		say(w, "  planted\t%d gaps, of which %d were found", r.Plants.Planted, r.Plants.Found)
	}
	r.writeHosts(w)
	if r.DiscountedRatio > 0 {
		say(w, "  controls\tthe machines took %.2f%% of the people's time", 100*r.DiscountedRatio)
	}
	say(w, "\nIn milliseconds\tcount\tp50\tp90\tp99\tp99.9\tmax\t")
	writeDistribution(w, "join", r.Join)
	writeDistribution(w, "change acknowledged", r.ChangeAck)
	if len(r.Faults) > 0 {
		writeDistribution(w, "the same, outside faults", r.CalmAck)
	}
	writeDistribution(w, "forwarding", r.Forward)
	writeDistribution(w, "longest gap", r.Gap)
	writeDistribution(w, "first picture", r.FirstPicture)
	writeExperience(w, r.Experience)
	writeDistribution(w, "generator's lag", r.GeneratorLag)
}

// writeFaults shows faults of one kind together, if there are many.
func (r *Report) writeFaults(w io.Writer) {
	const many = 4
	pools := slices.DeleteFunc(slices.Clone(r.Pooled), func(p check.Pooled) bool { return p.Faults < many })
	for _, f := range r.Faults {
		if len(f.Hit) == 0 {
			say(w, "%s %s\t\t\t\t\t\t\tHIT NOTHING", f.Do, f.Target)
		} else if !slices.ContainsFunc(pools, func(p check.Pooled) bool { return p.Do == f.Do && p.Target == f.Target }) {
			writeFault(w, f, fmt.Sprintf("at %.2fs on %s", f.AtMs/1000, list(f.Hit)))
		}
	}
	for _, p := range pools {
		writeFault(w, p.FaultReport, fmt.Sprintf("%d times, in all", p.Faults))
		writeDistribution(w, "the worst one's gap", p.Worst.Gap)
	}
}

func writeFault(w io.Writer, f check.FaultReport, when string) {
	say(w, "%s %s\t\t\t\t\t\t\t%s: %d people affected, %d packets lost, %d keyframes",
		f.Do, f.Target, when, f.Affected, f.LostPackets, f.Keyframes)
	writeDistribution(w, "gap", f.Gap)
	writeDistribution(w, "audio gap", f.AudioGap)
	writeDistribution(w, "slowest packet", f.PacketDelay)
	writeDistribution(w, "their gap with no fault", f.ControlGap)
	writeExperience(w, f.Experience)
	writeDistribution(w, "until 90% of the bitrate", f.BitrateBack)
	writeDistribution(w, "bystanders' gap", f.BystanderGap)
	writeDistribution(w, "the same, with no fault", f.BystanderControlGap)
	writeDistribution(w, "until the claim", f.Phases.Claim)
	writeDistribution(w, "until told", f.Phases.Notice)
	writeDistribution(w, "until ICE is done", f.Phases.Answer)
	writeDistribution(w, "until a packet", f.Phases.Packet)
	writeDistribution(w, "until a frame", f.Phases.Frame)
}

func writeExperience(w io.Writer, e check.Experience) {
	writeDistribution(w, "freeze", e.Freeze)
	writeDistribution(w, "speech lost", e.SpeechLost)
}

func writeDistribution(w io.Writer, name string, d check.Distribution) {
	if d.Count > 0 {
		say(w, "  %s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t", name, d.Count, d.P50, d.P90, d.P99, d.P999, d.Max)
	}
}

func (r *Report) writeViolations(w io.Writer) {
	for _, kind := range check.Kinds {
		if judged, raw := r.Violations[kind], r.RawViolations[kind]; judged != raw {
			say(w, "\n%s: %d, or %d if the machines' time is not discounted", kind, judged, raw)
		} else if judged > 0 {
			say(w, "\n%s: %d", kind, judged)
		}
		shown := 0
		for _, v := range r.Examples {
			if v.Kind == kind && shown < examplesShown {
				shown++
				say(w, "  %7.2fs  %s: %s", v.AtMs/1000, v.Who, v.What)
			}
		}
	}
}
