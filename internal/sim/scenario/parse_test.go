package scenario

import (
	"math"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const example = `name: example
seed: 7
rooms:
  - &standups
    name: standups
    count: 150
    size: {min: 2, max: 60, mean: 8}
    cameras: "35%"
    talkers: 2
    tiles: 4
    media: {kbit: 500}
    without_media: 90%
    churn_every: 0
    client: browser
    joins: {at: 5s, over: 10 s}
    network: {loss: 0.5%, delay: 20ms, downlink: [{rate: 2Mbit}, {at: 9s, rate: 300kbit}]}
  - {name: pairs, <<: *standups, size: 2}
faults:
  - {at: 10500ms, do: kill, target: "store:2", restart_after: 0s, disk: old, power_cut: true}
duration: 30s
`

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestParse(t *testing.T) {
	standups := Group{
		Name: "standups", Count: 150, Size: Size{2, 60, 8}, Cameras: Cameras{Share: 0.35}, Talkers: 2, Tiles: 4,
		Media: Media{Fixed, 500}, WithoutMedia: 0.9, Client: Browser, Joins: &Spread{5 * time.Second, 10 * time.Second},
		Network: Network{
			Loss: 0.005, Delay: 20 * time.Millisecond,
			Downlink: Link{2e6, []RateChange{{9 * time.Second, 300e3}}},
		},
	}
	pairs := standups
	pairs.Name, pairs.Size = "pairs", Size{2, 2, 2}
	want := &Scenario{
		Name: "example", Seed: 7, Duration: 30 * time.Second,
		Cluster: Cluster{Workers: 3, Gateways: 2, StoreNodes: 3},
		Groups:  []Group{standups, pairs},
		Faults: []Fault{{
			At: 10500 * time.Millisecond, Do: Kill, Target: Target{Role: Store, Which: Some, Count: 2},
			Restart: true, Disk: Old, PowerCut: true, From: FromServers, Wave: 1, Count: 1,
		}},
	}
	for name, text := range map[string]string{
		"plain":   example,
		"Windows": "\ufeff" + strings.ReplaceAll(example, "\n", "\r\n"),
		"markers": "---\n" + example + "---\n",
	} {
		if got := parse(t, text); !reflect.DeepEqual(got, want) {
			t.Errorf("%s:\n got %+v\nwant %+v", name, got, want)
		}
	}
}

func TestFaultsRepeat(t *testing.T) {
	s, err := Parse([]byte(strings.Replace(example, "at: 10500ms", "at: 10s, times: 3, every: 10s", 1)))
	if err != nil {
		t.Fatal(err)
	}
	if len(s.Faults) != 3 || s.Faults[2].At != 30*time.Second || s.Faults[2].Target != s.Faults[0].Target {
		t.Errorf("the faults are %+v", s.Faults)
	}
}

func TestPacedPeopleRunTheSDKUnlessTheFileSaysOtherwise(t *testing.T) {
	for keys, want := range map[string]Client{"": Native, ", paced: true": SDK, ", paced: true, client: native": Native} {
		if got := parse(t, "duration: 1s\nrooms: [{size: 2"+keys+"}]").Groups[0].Client; got != want {
			t.Errorf("with %q the client is %q, want %q", keys, got, want)
		}
	}
}

func TestErrorsNameTheKeyAndLine(t *testing.T) {
	const kill = `do: kill, target: "store:2", restart_after: 0s, disk: old, power_cut: true`
	for _, c := range []struct{ old, new, want string }{
		{"tiles: 4", "tile: 4", "line 10: tile: unknown key"},
		{"delay:", "lag:", "line 16: lag: unknown key"},
		{"tiles: 4", "talkers: 4", "line 10: talkers: given already on line 9"},
		{"duration: 30s", "duration: 30", "line 20: duration: want a time"},
		{"duration: 30s", "", "line 1: duration: this key is required"},
		{"count: 150", "count: 1.5", "line 6: count: want a whole number"},
		{"mean: 8", "mean: 80", "line 7: mean: 80 is not between"},
		{"0.5%", "0.5", "line 16: loss: want a share"},
		{"2Mbit", "2MB", "line 16: rate: want a rate"},
		{"at: 9s", "at: 0s", "line 16: at: want a time after"},
		{"name: pairs", "name: standups", "line 17: name: another group"},
		{"10500ms", "31s", "line 19: at: 31s is after"},
		{"at: 10500ms", "at: 1s, times: 3", "line 19: times: say how far apart"},
		{"at: 10500ms", "at: 1s, times: 4, every: 10s", "line 19: times: the last would come after"},
		{"store:2", "worker:2", "line 19: disk: only a store node"},
		{"store:2", "store:successor", `line 19: target: after "store:"`},
		{"store:2", "store", "line 19: target: say which"},
		{"do: kill", "do: pause", "line 19: restart_after: pause does not take"},
		{"store:2", "clients:nobody", `line 19: target: no group is called "nobody"`},
		{"store:2", "clients:pairs", "line 19: target: away goes with"},
		{kill, "do: throttle, target: 'worker:any', for: 1s", "line 19: to: throttle needs this key"},
		{kill, "do: congest, target: 'worker:any', for: 1s, to: 0%", "line 19: to: want more than"},
		{kill, "do: stutter, target: 'worker:any', for: 1s, stop: 1s, period: 1s", "line 19: stop: want less than"},
		{kill, "do: isolate, target: 'worker:any', for: 1s, rooms: 5%", "line 19: rooms: this key goes with"},
		{kill, "do: isolate, target: 'worker:any', for: 1s, with: [gateway]", "line 19: with: want servers"},
		{kill, "do: isolate, target: 'gateway:any', for: 1s, from: gateways", "line 19: from: gateways have no links"},
		{"tiles: 4", "messages: {senders: 1, bytes: 9}", "line 10: per_s: this key is required"},
		{"loss: 0.5%", "loss_burst: 50ms", `line 16: loss_burst: say how much is lost`},
		{"delay:", "loss_burst: 1s, delay:", "line 16: loss_burst: want at most 250ms"},
		{"delay:", "uplink: 1MB, delay:", "line 16: uplink: want a rate"},
		{"tiles: 4", "screens: -1", "line 10: screens: want a whole number"},
		{"tiles: 4", "screens: 2\n    tiles: 48", "line 10: screens: each screen takes a tile"},
		{"tiles: 4", "cameras_on: {at: 31s}", "line 10: at: 31s is after"},
		{"size: 2}", "size: 2, screens: 1, media: audio}", "line 17: screens: a screen is video"},
		{"size: 2}", "size: 2, cameras: 0, cameras_on: {at: 1s}}", "line 17: cameras_on: the group has no cameras"},
		{kill, "do: steal, target: 'worker:all', for: 1s, share: 5%", "line 19: burst: steal needs this key"},
		{kill, "do: steal, target: 'worker:all', for: 1s, share: 100%, burst: 9ms", "line 19: share: want less than"},
		{"seed: 7", "cluster: {tls: 1}", "line 2: tls: want true or false"},
		{"seed: 7", "cluster: {store_nodes: 4}", "line 2: store_nodes: want 1, 3, 5"},
		{"size: 2}", "size: 2}\n  - &loop {<<: *loop}", "line 3: rooms: it merges itself"},
		{"duration: 30s", "duration: 30s\n---\nname: more", "line 21: a second document"},
		{example, "# nothing", "the scenario is empty"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func TestShippedScenariosHaveTheirMeans(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		people := make([]float64, len(s.Groups))
		for _, room := range s.Rooms() {
			if size := s.Groups[room.Group].Size; room.Size < size.Min || room.Size > size.Max {
				t.Errorf("%s: %s has %d people", path, room.Name, room.Size)
			}
			people[room.Group] += float64(room.Size)
		}
		for g, group := range s.Groups {
			if mean := people[g] / float64(group.Count); math.Abs(mean/group.Size.Mean-1) > 0.05 {
				t.Errorf("%s: %s has a mean of %.2f, want %v", path, group.Name, mean, group.Size.Mean)
			}
		}
	}
}

func TestRooms(t *testing.T) {
	s := parse(t, example)
	rooms := s.Rooms()
	if !reflect.DeepEqual(rooms, s.Rooms()) {
		t.Error("one seed gave two expansions")
	}
	s.Seed++
	if reflect.DeepEqual(rooms, s.Rooms()) {
		t.Error("two seeds gave one expansion")
	}
	silent := 0
	for _, room := range rooms {
		if want := (room.Size*35 + 99) / 100; room.Cameras != want {
			t.Errorf("%d people have %d cameras, want %d", room.Size, room.Cameras, want)
		}
		if room.Media.Kind == None {
			silent++
		}
	}
	if silent != 270 {
		t.Errorf("%d of 300 rooms have no media, want 270", silent)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse(data); err == nil && (s.Duration <= 0 || len(s.Groups) == 0) {
			t.Errorf("accepted %+v", s)
		}
	})
}

func TestDrawsAreValid(t *testing.T) {
	for seed := range uint64(500) {
		if s, err := Parse([]byte(Draw(seed))); err != nil || len(s.Faults) < 3 {
			t.Fatalf("%v:\n%s", err, Draw(seed))
		}
	}
}
