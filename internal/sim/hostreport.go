package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/share"
)

// incidentsShown is how many incidents a summary has. The report has more.
const incidentsShown = 12

// HostReport is one host's part in a run.
type HostReport struct {
	// Roles are joined by "+".
	Roles     string   `json:"roles"`
	Processes []string `json:"processes"`
	share.Machine
}

func reportHosts(hosts []Host, c *cluster.Cluster, usages []share.Usage) []HostReport {
	reports := make([]HostReport, len(usages))
	for i, usage := range usages {
		reports[i] = HostReport{Roles: "all", Machine: usage.Machine}
	}
	for i, host := range hosts {
		var roles []string
		for _, role := range host.Roles {
			roles = append(roles, string(role))
		}
		if host.Clients {
			roles = append(roles, share.Clients)
		}
		reports[i].Roles = strings.Join(roles, "+")
	}
	for _, role := range serverRoles {
		for _, p := range c.Processes(role) {
			reports[p.Host].Processes = append(reports[p.Host].Processes, p.Name)
		}
	}
	return reports
}

// writeHosts shows how busy the hosts of each role were, and how much of their time was stolen.
func (r *Report) writeHosts(w io.Writer) {
	byRoles := map[string][]HostReport{}
	var order []string
	for _, h := range r.Hosts {
		if byRoles[h.Roles] == nil {
			order = append(order, h.Roles)
		}
		byRoles[h.Roles] = append(byRoles[h.Roles], h)
	}
	for _, roles := range order {
		hosts := byRoles[roles]
		spread := func(of func(HostReport) float64) string {
			slices.SortFunc(hosts, func(a, b HostReport) int { return cmp.Compare(of(a), of(b)) })
			if len(hosts) == 1 {
				return fmt.Sprintf("%.0f%%", 100*of(hosts[0]))
			}
			return fmt.Sprintf("%.0f%% (at most %.0f%%)", 100*of(hosts[len(hosts)/2]), 100*of(hosts[len(hosts)-1]))
		}
		say(w, "  hosts\t%d for %s: %s busy, %s stolen", len(hosts), roles,
			spread(func(h HostReport) float64 { return h.Busy }), spread(func(h HostReport) float64 { return h.Stolen }))
	}
}

// blameThefts notes beside each incident what the hosts of its workers and its clients lost meanwhile.
func (r *Report) blameThefts() {
	for _, incident := range r.Incidents {
		span := incident.Span()
		for index, h := range r.Hosts {
			lost := float64(h.WorstTheft(span.From, span.To).Milliseconds())
			if incident.Hosts[index] > 0 {
				incident.ClientsStolenMs = max(incident.ClientsStolenMs, lost)
			}
			if slices.ContainsFunc(incident.Workers, func(name string) bool { return slices.Contains(h.Processes, name) }) {
				incident.StolenMs = max(incident.StolenMs, lost)
			}
		}
	}
}

// explainVoid names stolen time as the noise behind a run that is void already. The controls miss what is stolen in short
// pieces, and the kernel cannot say when that was, so its count turns no violation into a void run.
func (r *Report) explainVoid() {
	if r.Void == "" || r.Noise != "" {
		return
	}
	for index, h := range r.Hosts {
		playsClients := h.Roles == "all" || strings.Contains(h.Roles, share.Clients)
		if playsClients && h.Stolen > check.NoisyShare {
			r.Noise = fmt.Sprintf("%s, and %.1f%% of host %d's time was stolen", r.Void, 100*h.Stolen, index)
			return
		}
	}
}

func (r *Report) writeIncidents(w io.Writer) {
	if len(r.Incidents) > 0 {
		say(w, "\nThe gaps that hit most people together:")
	}
	for _, i := range r.Incidents[:min(len(r.Incidents), incidentsShown)] {
		say(w, "  %7.2fs  %s on %s: %d people (%s) in %s behind %d gateways, up to %.0f ms%s",
			i.AtMs/1000, i.Kind, strings.Join(i.Workers, " then "), i.People, streams(i), rooms(i), len(i.Gateways), i.LongestMs, circumstances(i))
	}
}

func streams(i *check.Incident) string {
	return fmt.Sprintf("%d audio, %d video, %d without media", i.Streams[check.Audio], i.Streams[check.Video], i.Streams[check.NoMedia])
}

func rooms(i *check.Incident) string {
	text := fmt.Sprintf("%s (of %d)", i.Rooms[0].Name, i.Rooms[0].Size)
	if i.RoomCount > 1 {
		text += fmt.Sprintf(" and %d more rooms", i.RoomCount-1)
	}
	return text
}

func circumstances(i *check.Incident) (text string) {
	if i.StolenMs > 0 {
		text += fmt.Sprintf("; a core of a worker's host lost %.0f ms", i.StolenMs)
	}
	if i.ClientsStolenMs > 0 {
		text += fmt.Sprintf("; a core of their clients' host lost %.0f ms", i.ClientsStolenMs)
	}
	if i.Stalled > 0 {
		text += fmt.Sprintf("; the generator's stall accounts for %d", i.Stalled)
	}
	return text
}
