package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// incidentsKept bounds the incidents in a report, and roomsKept the rooms that each names.
const incidentsKept, roomsKept = 200, 10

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
	// Streams counts them by the kind of track that stopped.
	Streams map[Stream]int `json:"streams"`
	// RoomCount is how many rooms they were in. A report's Rooms has only those with most of them, in that order.
	RoomCount int            `json:"room_count"`
	Rooms     []IncidentRoom `json:"rooms"`
}

// IncidentRoom is a room's part in an Incident.
type IncidentRoom struct {
	Name   string `json:"name"`
	Size   int    `json:"size"`
	People int    `json:"people"`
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
	addCounts(&i.Gateways, more.Gateways)
	addCounts(&i.Hosts, more.Hosts)
	addCounts(&i.Streams, more.Streams)
	for _, room := range more.Rooms {
		// A room's people are all added before the next room's.
		if last := len(i.Rooms) - 1; last >= 0 && i.Rooms[last].Name == room.Name {
			i.Rooms[last].People += room.People
		} else {
			i.Rooms, i.RoomCount = append(i.Rooms, room), i.RoomCount+1
		}
	}
}

func addCounts[K comparable](sum *map[K]int, more map[K]int) {
	for key, n := range more {
		put(sum, key, (*sum)[key]+n)
	}
}

// largest returns those that hit the most people, in that order.
func (is incidents) largest() []*Incident {
	all := slices.SortedFunc(maps.Values(is), func(a, b *Incident) int {
		return cmp.Or(b.People-a.People, cmp.Compare(a.AtMs, b.AtMs))
	})
	for _, i := range all {
		slices.SortFunc(i.Rooms, func(a, b IncidentRoom) int { return cmp.Or(b.People-a.People, cmp.Compare(a.Name, b.Name)) })
		i.Rooms = i.Rooms[:min(len(i.Rooms), roomsKept)]
	}
	return all[:min(len(all), incidentsKept)]
}

// Span returns the time that its gaps may cover, from the start of measured time.
func (i *Incident) Span() Span {
	from := time.Duration(i.AtMs * float64(time.Millisecond))
	return Span{from, from.Truncate(time.Second) + time.Second + time.Duration(i.LongestMs*float64(time.Millisecond))}
}
