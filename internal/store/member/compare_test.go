package member

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/store/replication"
)

func TestCompare(t *testing.T) {
	three, five := []string{"a", "b", "c"}, []string{"a", "b", "c", "d", "e"}
	const era, clock = 100, 5000
	log := func(term, index uint64, holders ...string) evidence {
		if holders == nil {
			holders = three
		}
		return evidence{storeEra: storeEra{Store: 1, Era: era}, holding: holding{Holders: holders}, Term: term, Index: index, Vote: term}
	}
	with := func(e evidence, change func(*evidence)) evidence { change(&e); return e }
	const diskID = 11
	replaced := func(names ...string) func(*evidence) {
		return func(e *evidence) {
			e.Disks = map[string]uint64{}
			for _, name := range names {
				e.Disks[name] = diskID + 2
			}
		}
	}
	type disks map[string]evidence

	for name, c := range map[string]struct {
		names   []string
		disks   disks
		rule    ruling
		leader  string
		era     uint32
		term    uint64
		members int
		refusal string
	}{
		"a later term beats a longer log": {
			disks: disks{"a": log(2, 90), "b": log(3, 50), "c": log(3, 49)}, leader: "b", era: era, term: 4, members: 3,
		},
		"the new term is above every vote": {
			disks:  disks{"a": log(2, 9), "b": log(2, 9), "c": with(log(2, 5), func(e *evidence) { e.Vote = 7 })},
			leader: "a", era: era, term: 8, members: 3,
		},
		"one empty disk": {
			disks: disks{"a": {}, "b": log(2, 5), "c": log(2, 9)}, leader: "c", era: era, term: 3, members: 3,
		},
		"one empty disk and one damaged": {
			disks: disks{"a": {}, "b": {Damaged: true}, "c": log(2, 9)}, refusal: "`lantern recover --gone a,b`",
		},
		"one empty disk and one damaged, once they are said to be gone": {
			disks: disks{"a": {}, "b": {Damaged: true}, "c": log(2, 9)}, rule: ruling{Gone: []string{"a", "b"}}, leader: "c", era: clock, term: 3, members: 3,
		},
		"two disks that were replaced": {
			disks: disks{"a": log(2, 5), "b": log(2, 7), "c": with(log(2, 9), replaced("a", "b"))}, refusal: "`lantern recover --gone a,b`",
		},
		"an order to found the store excuses no missing disk": {
			disks: disks{"a": log(2, 5), "b": log(2, 7), "c": with(log(2, 9), replaced("a", "b"))}, rule: ruling{Found: 1}, refusal: "`lantern recover --gone a,b`",
		},
		"a disk that was replaced lends its log, and does not lead": {
			disks: disks{"a": with(log(2, 9), replaced("a")), "b": log(2, 7), "c": log(2, 8)}, leader: "c", era: era, term: 3, members: 3,
		},
		"the only log of the latest era is damaged": {
			disks: disks{"a": log(2, 9), "b": log(2, 9), "c": {storeEra: storeEra{Store: 1, Era: era + 1}, Damaged: true}}, refusal: "later era",
		},
		"a majority is not enough": {disks: disks{"a": log(2, 9), "b": log(2, 9)}, refusal: "no answer from c"},
		"a node that is gone keeps its vote": {
			disks: disks{"a": log(2, 8), "b": log(2, 9)}, rule: ruling{Gone: []string{"c"}}, leader: "b", era: era, term: 3, members: 3,
		},
		"one gone and one empty": {
			disks: disks{"a": log(2, 8), "b": {}}, rule: ruling{Gone: []string{"c"}}, refusal: "`lantern recover --gone b,c`",
		},
		"one gone and one empty, once both are said to be gone": {
			disks: disks{"a": log(2, 8), "b": {}}, rule: ruling{Gone: []string{"b", "c"}}, leader: "a", era: clock, term: 3, members: 3,
		},
		"the operator doubts a disk": {
			disks: disks{"a": log(2, 8), "b": log(2, 9)}, rule: ruling{Gone: []string{"c"}, NewEra: true}, leader: "b", era: clock, term: 3, members: 3,
		},
		"an era outranks any log, and a slow clock": {
			disks:  disks{"a": log(9, 900), "b": log(9, 900), "c": with(log(2, 9), func(e *evidence) { e.Era = 2 * clock })},
			rule:   ruling{Gone: []string{"a", "b"}},
			leader: "c", era: 2*clock + 1, term: 10, members: 3,
		},
		"growing to five": {
			names: five, disks: disks{"a": log(2, 8), "b": log(2, 9), "c": log(2, 9), "d": {}, "e": {}}, leader: "b", era: era, term: 3, members: 3,
		},
		"shrinking to three": {
			disks: disks{"a": log(2, 8, five...), "b": log(2, 9, five...), "c": log(2, 7, five...)}, leader: "b", era: era, term: 3, members: 5,
		},
		"shrinking to one": {names: []string{"a"}, disks: disks{"a": log(2, 9)}, refusal: "leaves out most"},
		"two new names at once": {
			names: []string{"a", "d", "e"}, disks: disks{"a": log(2, 9), "d": {}, "e": {}}, refusal: "`lantern recover` with them added to its --peers",
		},
		"two new names, once the old ones are said to be gone": {
			names: []string{"a", "d", "e"}, disks: disks{"a": log(2, 9), "d": {}, "e": {}}, rule: ruling{Gone: []string{"b", "c"}},
			leader: "a", era: clock, term: 3, members: 3,
		},
		"only damaged logs": {names: []string{"a"}, disks: disks{"a": {Damaged: true}}, refusal: "damaged"},
		"two stores": {
			disks: disks{"a": {}, "b": log(2, 9), "c": with(log(2, 9), func(e *evidence) { e.Store = 2 })}, refusal: "different stores",
		},
		"no founding while a node is gone": {disks: disks{"a": {}, "b": {}}, rule: ruling{Found: 1, Gone: []string{"c"}}, refusal: "no node has data"},
		"no founding without an operator":  {disks: disks{"a": {}, "b": {}, "c": {}}, refusal: "`lantern init`"},
		"a founding":                       {disks: disks{"a": {}, "b": {}, "c": {}}, rule: ruling{Found: 1}, leader: "a", era: clock, term: 1, members: 3},
	} {
		t.Run(name, func(t *testing.T) {
			if c.names == nil {
				c.names = three
			}
			v := view{}
			for name, disk := range c.disks {
				v[name] = status{Name: name, Phase: waiting, ID: newID(), Peers: c.names, DiskID: diskID, Disk: disk}
			}
			got, err := compare(v, c.names, c.rule, time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Add(clock*time.Second))
			if c.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), c.refusal) {
					t.Fatalf("got %+v, %v", got, err)
				}
			} else if err != nil || got.leader != c.leader || got.storeEra.Era != c.era || got.term != c.term || len(got.members) != c.members {
				t.Fatalf("got %+v, %v", got, err)
			}
		})
	}
}

// However two rejoining nodes' steps interleave, and wherever either dies and
// starts over, the three others remain a quorum and a write needs three disks.
func TestSeatingNeverChangesTheQuorum(t *testing.T) {
	var explore func(current replication.Members, requests [2]membershipRequest, deaths int)
	explore = func(current replication.Members, requests [2]membershipRequest, deaths int) {
		if quorum := majority(current.Voters()); quorum != 3 {
			t.Fatalf("the quorum is %d with %+v", quorum, current)
		}
		finished := true
		for i, request := range requests {
			if deaths > 0 && current.Has(request.ID) {
				again := requests
				again[i].ID += 100
				explore(current, again, deaths-1)
			}
			request.CaughtUp = current.Has(request.ID)
			next, changed := nextChange(current, request)
			if next != replication.NoChange {
				finished = false
				explore(current.With(next, changed), requests, deaths)
			}
		}
		if finished && (len(current) != 5 || !current.Votes(requests[0].ID) || !current.Votes(requests[1].ID)) {
			t.Fatalf("it ends with %+v", current)
		}
	}
	var start replication.Members
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		start = append(start, replication.Member{ID: uint64(i + 1), Name: name, Voter: true})
	}
	explore(start, [2]membershipRequest{{ID: 11, Name: "a"}, {ID: 12, Name: "b"}}, 2)
}

func TestWhenALeaderlessNodeStops(t *testing.T) {
	voters := replication.Members{{ID: 1, Name: "a", Voter: true}, {ID: 2, Name: "b", Voter: true}, {ID: 3, Name: "c", Voter: true}}
	voter := func(i int) status {
		return status{Name: voters[i].Name, ID: voters[i].ID, Phase: running, Cluster: 7, Members: voters, Peers: []string{"a", "b", "c"}}
	}
	self, elected := voter(0), voter(0)
	elected.Leading = true
	restarted := status{Phase: waiting, ID: 9, Peers: self.Peers}
	stalled := voter(2)
	stalled.Stalled = true
	for name, c := range map[string]struct {
		others view
		gone   []string
		stops  bool
	}{
		"its peers are silent":             {},
		"it was elected during the survey": {others: view{"a": elected}},
		"one restarted and one is silent":  {others: view{"b": restarted}},
		"one restarted and one votes":      {others: view{"b": restarted, "c": voter(2)}},
		"one is still copying its seat":    {others: view{"b": restarted, "c": {Phase: busy, ID: 3}}},
		"one restarted and one is busy":    {others: view{"b": restarted, "c": {Phase: busy, ID: 8, Peers: self.Peers}}},
		"one restarted and one is stalled": {others: view{"b": restarted, "c": stalled}},
		"one has other names":              {others: view{"b": restarted, "c": {Phase: waiting, ID: 8, Peers: []string{"c"}}}},
		"both restarted":                   {others: view{"b": restarted, "c": restarted}, stops: true},
		"one restarted and one is gone":    {others: view{"b": restarted}, gone: []string{"c"}, stops: true},
		"another cluster has a leader":     {others: view{"b": {Phase: running, ID: 9, Cluster: 8, Leading: true}}, stops: true},
	} {
		v := view{"a": self}
		maps.Copy(v, c.others)
		if stops := mayGiveUp(self, v, ruling{Gone: c.gone}) && hopeless(self, v); stops != c.stops {
			t.Errorf("%s: stops = %t", name, stops)
		}
	}
}
