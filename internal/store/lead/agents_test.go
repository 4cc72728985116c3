package lead

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestASearchFindsOnlyItsAgentsJobsInItsKeysRooms(t *testing.T) {
	var a agentVacancies
	now := time.Unix(1, 0)
	of := func(room, agent string) *clusterpb.AgentVacancy {
		return &clusterpb.AgentVacancy{Room: room, Kind: &clusterpb.AgentKind{Agent: agent, Type: "room"}}
	}
	search := func(prefix, agent string) string {
		var rooms []string
		for _, found := range a.take(now, []*clusterpb.AgentVacancy{of(prefix, agent)}) {
			rooms = append(rooms, found.Room)
		}
		return fmt.Sprint(rooms)
	}
	for _, v := range []*clusterpb.AgentVacancy{of("acme/1", "notes"), of("zeta/1", "notes"), of("acme/2", "captions")} {
		a.note(now, v)
	}
	if got := search("acme/", "notes") + search("acme/", "notes") + search("", "notes"); got != "[acme/1][][zeta/1]" || a.automatic(now) != nil {
		t.Errorf("the searches find %s", got)
	}
	search("acme/", "")
	told := a.automatic(now)
	search("acme/", "")
	if fmt.Sprint(*told) != "[acme/]" || a.automatic(now) != told {
		t.Errorf("the agent with no name is said to serve %v, and then %v", *told, a.automatic(now))
	}
	if a.automatic(now.Add(2*searchLasts)) != nil || len(a.byKind) > 0 {
		t.Error("something is remembered for good")
	}
}
