package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

func onHosts(t *testing.T, text, hosts string) Config {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Scenario: s, Credentials: "credentials"}
	for spelled := range strings.FieldsSeq(hosts) {
		host, err := ParseHost(t.Context(), spelled)
		if err != nil {
			t.Fatal(err)
		}
		cfg.Hosts = append(cfg.Hosts, host)
	}
	return cfg
}

const manyRooms = `
duration: 9s
rooms: [{count: 900, size: {min: 2, max: 90, mean: 9}, without_media: 90%}]
`

func TestHostsShareTheRoomsEvenly(t *testing.T) {
	cfg := onHosts(t, manyRooms, "127.0.0.1 127.0.0.2=worker 127.0.0.3=clients+store")
	dealt := map[string]bool{}
	var people, withMedia [3]int
	for cfg.Host = range cfg.Hosts {
		for _, room := range cfg.deal(cfg.Scenario.Rooms()) {
			if dealt[room.Name] {
				t.Errorf("%s is on two hosts", room.Name)
			}
			dealt[room.Name] = true
			people[cfg.Host] += room.Size
			withMedia[cfg.Host] += room.Size * rank(room.Media.Kind != scenario.None)
		}
	}
	if len(dealt) != 900 {
		t.Errorf("%d of 900 rooms were dealt", len(dealt))
	}
	for _, n := range [][3]int{people, withMedia} {
		if n[1] != 0 || max(n[0]-n[2], n[2]-n[0]) > 4 {
			t.Errorf("the hosts have %v people", n)
		}
	}
}

func TestCheck(t *testing.T) {
	for _, c := range []struct{ hosts, fault, want string }{
		{"127.0.0.1 127.0.0.1", "", "given twice"},
		{"127.0.0.1=store+worker+clients", "", "no host takes the gateway role"},
		{"127.0.0.1=store+worker+gateway", "", "no host takes the clients role"},
		{"127.0.0.1 127.0.0.2", "{at: 1s, do: isolate, target: 'store:any', for: 1s}", "partition the real network"},
		{"127.0.0.1 127.0.0.2", "{at: 1s, do: lose, target: worker, host: 1}", "the worker role alone"},
		{"", "{at: 1s, do: lose, target: worker, host: 1}", "must be one of --hosts"},
		{"", "{at: 1s, do: upgrade, target: 'worker:all', binary: ./absent}", "fault 1 (upgrade worker:all): binary"},
	} {
		err := onHosts(t, manyRooms+"faults: ["+c.fault+"]", c.hosts).Check()
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s %s: got %v, want %q", c.hosts, c.fault, err, c.want)
		}
	}
}

func TestACrowdSharesItsHostWithNoMedia(t *testing.T) {
	s, err := scenario.Load("../../scenarios/bench/fleet-sixth.yaml")
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Scenario: s, Hosts: slices.Repeat([]Host{{Clients: true}}, 27)}
	dealt, crowds := 0, 0
	for cfg.Host = range cfg.Hosts {
		rooms := cfg.deal(s.Rooms())
		dealt += len(rooms)
		if rooms[0].Size < crowd {
			continue
		}
		crowds++
		if i := slices.IndexFunc(rooms, func(r scenario.Room) bool { return r.Media.Kind != scenario.None }); i >= 0 {
			t.Errorf("host %d has both %s and %s", cfg.Host, rooms[0].Name, rooms[i].Name)
		}
	}
	if dealt != len(s.Rooms()) || crowds < 5 {
		t.Errorf("%d of %d rooms were dealt, and %d hosts have a crowd", dealt, len(s.Rooms()), crowds)
	}
}

func TestTheHostsOfCellsPlayEachRoomOnceAndControlOnlyTheirOwnPaths(t *testing.T) {
	s, err := scenario.Load("../../scenarios/bench/thin-cells.yaml")
	if err != nil {
		t.Fatal(err)
	}
	workers := Host{Host: cluster.Host{Roles: []cluster.Role{cluster.Worker}}}
	cfg := Config{Scenario: s, Hosts: slices.Concat(slices.Repeat([]Host{{Clients: true}}, 20), slices.Repeat([]Host{workers}, 30))}
	dealt, paths := 0, 0
	for cfg.Host = range cfg.Hosts {
		for _, room := range cfg.deal(s.Rooms()) {
			dealt++
			if shardlist.Position(room.Name, 10) != cfg.Host%10 {
				t.Fatalf("host %d plays %s", cfg.Host, room.Name)
			}
		}
		for peer := range cfg.paths().Peers {
			paths++
			if peer%10 != cfg.Host%10 {
				t.Fatalf("host %d has a control to host %d", cfg.Host, peer)
			}
		}
	}
	if dealt != len(s.Rooms()) || paths != 2*20*3 {
		t.Errorf("%d of %d rooms were dealt, with %d ends of paths", dealt, len(s.Rooms()), paths)
	}
}
