package member

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/store/replication"
)

func TestAVoteGoesOnlyWhenAllWhoStayAgreeAndVote(t *testing.T) {
	five := []string{"a", "b", "c", "d", "e"}
	var members replication.Members
	for i, name := range five {
		members = append(members, replication.Member{ID: uint64(i + 1), Name: name, Voter: true})
	}
	for name, c := range map[string]struct {
		stay    int
		change  func(last *status)
		removes string
	}{
		"all agree":             {3, func(*status) {}, "d"},
		"nobody has left":       {5, func(*status) {}, ""},
		"one has the old list":  {3, func(s *status) { s.Peers = five }, ""},
		"one is silent":         {3, func(s *status) { *s = status{} }, ""},
		"one is joining":        {3, func(s *status) { s.ID = 9 }, ""},
		"one has a hung disk":   {3, func(s *status) { s.Stalled = true }, ""},
		"one has no leader":     {3, func(s *status) { s.Follows = 0 }, ""},
		"the leader lists none": {1, func(*status) {}, ""},
	} {
		v := view{}
		for i, m := range members[:c.stay] {
			s := status{Name: m.Name, ID: m.ID, Cluster: 7, Follows: 1, Peers: five[:c.stay]}
			if i == c.stay-1 {
				c.change(&s)
			}
			v[m.Name] = s
		}
		if got, _ := surplus(v["a"], members, v); got.Name != c.removes {
			t.Errorf("%s: it removes %q", name, got.Name)
		}
	}
}

func TestHoldersAreThoseWhoVoted(t *testing.T) {
	members := replication.Members{{ID: 1, Name: "a", Voter: true}, {ID: 2, Name: "dropped", Voter: true}, {ID: 3, Name: "new"}}
	got := holders([]string{"a", "removed", "replacing"}, members, []string{"a", "new", "replacing"})
	if want := []string{"a", "dropped", "replacing"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
