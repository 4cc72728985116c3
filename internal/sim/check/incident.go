package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// incidentsKept bounds the incidents in a report.
const incidentsKept = 200

// Incident groups the overlong gaps that began in the same second on the same
// workers. In a large run, thousands of violations usually come from a few.
type Incident struct {
	Kind Kind `json:"kind"`
	// AtMs is when the first gap began.
	AtMs float64 `json:"at_ms"`
	// Workers are those that had the rooms during the gaps, in order.
	Workers   []string `json:"workers"`
	People    int      `json:"people"`
	LongestMs float64  `json:"longest_ms"`
	// Stalled counts the gaps that a stall of their generator accounts for.
	Stalled int `json:"stalled"`
	// StolenMs is the most that a core of those workers' hosts lost meanwhile, in a quarter of a second.
	StolenMs float64 `json:"stolen_ms"`
	// ClientsStolenMs is the same for the hosts that played those people.
	ClientsStolenMs float64 `json:"clients_stolen_ms"`
	// Gateways counts the people by the URL of their gateway, and Hosts by the index of the host that played them.
	Gateways map[string]int `json:"gateways"`
	Hosts    map[int]int    `json:"hosts"`
}

// incidents are a Summary's, by a key that is the same for those that belong together.
type incidents map[string]*Incident

func (is *incidents) add(more Incident) {
	key := fmt.Sprint(more.Kind, int(more.AtMs/1000), more.Workers)
	if (*is)[key] == nil {
		put((*map[string]*Incident)(is), key, &Incident{Kind: more.Kind, AtMs: more.AtMs, Workers: more.Workers})
	}
	i := (*is)[key]
	i.AtMs, i.LongestMs = min(i.AtMs, more.AtMs), max(i.LongestMs, more.LongestMs)
	i.People += more.People
	i.Stalled += more.Stalled
	for url, n := range more.Gateways {
		put(&i.Gateways, url, i.Gateways[url]+n)
	}
	for host, n := range more.Hosts {
		put(&i.Hosts, host, i.Hosts[host]+n)
	}
}

// PlayedOn notes which host played all of a summary's people. It comes before summaries are merged.
func (s *Summary) PlayedOn(host int) {
	for _, i := range s.Incidents {
		i.Hosts = map[int]int{host: i.People}
	}
}

// largest returns those that hit the most people, in that order.
func (is incidents) largest() []*Incident {
	all := slices.SortedFunc(maps.Values(is), func(a, b *Incident) int {
		return cmp.Or(b.People-a.People, cmp.Compare(a.AtMs, b.AtMs))
	})
	return all[:min(len(all), incidentsKept)]
}

// Span returns the time that its gaps may cover, from the start of measured time.
func (i *Incident) Span() Span {
	from := time.Duration(i.AtMs * float64(time.Millisecond))
	return Span{from, from.Truncate(time.Second) + time.Second + time.Duration(i.LongestMs*float64(time.Millisecond))}
}
