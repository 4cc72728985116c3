package lead

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// searchLasts is how long a gateway's search for the agent with no name keeps owners mentioning their rooms.
const searchLasts = 5 * time.Second

type agentKind struct{ agent, deployment, jobType string }

func kindOf(v *clusterpb.AgentVacancy) agentKind {
	return agentKind{v.GetKind().GetAgent(), v.GetKind().GetDeployment(), v.GetKind().GetType()}
}

// agentVacancies has the vacancies of each kind of agent.
type agentVacancies struct {
	byKind map[agentKind]*vacancies
	// searched has the last search for the agent with no name, by its prefix of rooms, and prefixes has those keys.
	searched map[string]time.Time
	prefixes *[]string
	swept    time.Time
}

func (a *agentVacancies) note(now time.Time, vacancy *clusterpb.AgentVacancy) {
	if a.byKind == nil {
		a.byKind = map[agentKind]*vacancies{}
	}
	kind := kindOf(vacancy)
	if a.byKind[kind] == nil {
		a.byKind[kind] = new(vacancies)
	}
	a.byKind[kind].note(now, vacancy.GetRoom())
}

func (a *agentVacancies) take(now time.Time, searches []*clusterpb.AgentVacancy) (found []*clusterpb.AgentVacancy) {
	for _, search := range searches {
		kind, prefix := kindOf(search), search.GetRoom()
		if kind.agent == "" && kind.deployment == "" {
			a.noteSearch(now, prefix)
		}
		if queue := a.byKind[kind]; queue != nil {
			for _, room := range queue.take(now, prefix) {
				found = append(found, &clusterpb.AgentVacancy{Room: room, Kind: search.GetKind()})
			}
		}
	}
	return found
}

func (a *agentVacancies) noteSearch(now time.Time, prefix string) {
	if a.searched == nil {
		a.searched = map[string]time.Time{}
	}
	if _, known := a.searched[prefix]; !known {
		a.prefixes = nil
	}
	a.searched[prefix] = now
}

// automatic forgets what is stale, and returns the prefixes for which the agent with no name has a server, or nil.
// It returns the same pointer for as long as they are the same.
func (a *agentVacancies) automatic(now time.Time) *[]string {
	if now.Sub(a.swept) > vacancyLasts {
		a.swept = now
		maps.DeleteFunc(a.byKind, func(_ agentKind, queue *vacancies) bool { return !queue.turn(now) })
		maps.DeleteFunc(a.searched, func(_ string, last time.Time) bool { return now.Sub(last) > searchLasts })
	}
	switch {
	case len(a.searched) == 0:
		a.prefixes = nil
	case a.prefixes == nil || len(*a.prefixes) != len(a.searched):
		a.prefixes = new(slices.Sorted(maps.Keys(a.searched)))
	}
	return a.prefixes
}
