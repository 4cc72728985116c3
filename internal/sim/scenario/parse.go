package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// These bounds catch slips of the hand; the machine's own are usually lower.
const (
	maxProcesses = 2000
	maxRooms     = 1_000_000
	maxRoomSize  = 10_000
	// MaxLoops is the most forwarding loops that a worker is given.
	MaxLoops = 64
	maxTiles = 49
	// maxBurst keeps the longest outage, which is twice as long, well within the 2 s in which a call must recover.
	maxBurst = 250 * time.Millisecond
	// These two are the service's own limits.
	maxAttributes = 4 << 10
	maxMessage    = 16 << 10
)

// Load reads a scenario file. The name defaults to the file's, and an
// upgrade's binary is found relative to its folder.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	for i, fault := range s.Faults {
		if fault.Binary != "" && !filepath.IsAbs(fault.Binary) {
			s.Faults[i].Binary = filepath.Dir(path) + string(filepath.Separator) + fault.Binary
		}
	}
	return s, nil
}

// Parse reads and checks a scenario.
func Parse(data []byte) (*Scenario, error) {
	s, err := decode(data)
	// Text pasted from a web page looks right, and YAML's own complaint does not say why it is not.
	if before, _, pasted := bytes.Cut(data, []byte("\u00a0")); err != nil && pasted {
		err = fmt.Errorf("%w (line %d has a no-break space, which YAML does not take for a space)", err, 1+bytes.Count(before, []byte("\n")))
	}
	return s, err
}

func decode(data []byte) (*Scenario, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var document, second yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the scenario is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(&second); err == nil && second.Content[0].Tag != "!!null" {
		return nil, &Error{Line: second.Line, Reason: "a second document starts here; a file holds one scenario"}
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	s := &Scenario{Cluster: Cluster{Workers: 3, Gateways: 2, StoreNodes: 3}}
	if err := s.read(document.Content[0]); err != nil {
		return nil, locate(err, "", document.Content[0].Line)
	}
	return s, nil
}

func (s *Scenario) read(node *yaml.Node) error {
	// Groups and faults are checked against the rest, wherever that stands in the file.
	var groups, faults *yaml.Node
	found, err := keys{
		"name": text(&s.Name),
		"seed": scalar(&s.Seed, "a whole number from 0", func(v string) (uint64, bool) {
			n, err := strconv.ParseUint(v, 10, 64)
			return n, err == nil
		}),
		"duration":     duration(&s.Duration, time.Millisecond),
		"warm_up_rate": whole(&s.WarmUpRate, 1, 1_000_000),
		"plant":        boolean(&s.Plant),
		"cluster":      s.Cluster.read,
		"rooms":        func(n *yaml.Node) error { groups = n; return nil },
		"faults":       func(n *yaml.Node) error { faults = n; return nil },
	}.read(node, "duration", "rooms")
	if err != nil {
		return err
	}
	if err := list(&s.Groups, s.readGroup)(groups); err != nil {
		return locate(err, "rooms", found["rooms"].Line)
	}
	if len(s.Groups) == 0 {
		return found.wrong("rooms", "want at least one group")
	}
	if faults != nil {
		var series [][]Fault
		if err := list(&series, s.readSeries)(faults); err != nil {
			return locate(err, "faults", found["faults"].Line)
		}
		s.Faults = slices.Concat(series...)
	}
	return nil
}

func (c *Cluster) read(node *yaml.Node) error {
	found, err := keys{
		"workers":     whole(&c.Workers, 1, maxProcesses),
		"gateways":    whole(&c.Gateways, 1, maxProcesses),
		"relays":      whole(&c.Relays, 0, maxProcesses),
		"store_nodes": whole(&c.StoreNodes, 1, 96),
		"loops":       whole(&c.Loops, 1, MaxLoops),
		"capacity":    whole(&c.Capacity, 1, 1_000_000),
		"tls":         boolean(&c.TLS),
		"balancer":    boolean(&c.Balancer),
		"cells":       boolean(&c.Cells),
		"strays":      share(&c.Strays),
		"zones":       whole(&c.Zones, 1, 9),
		"cores":       c.readCores,
		"round_trip":  duration(&c.RoundTrip, 0),
	}.read(node)
	if err == nil && c.StoreNodes != 1 && c.StoreNodes != 5 && c.StoreNodes%3 != 0 {
		return found.wrong("store_nodes", "want 1, 3, 5 or a larger multiple of 3, not %d", c.StoreNodes)
	}
	if err == nil && found.has("strays") && !c.Cells {
		return found.wrong("strays", `this key goes with "cells: true"`)
	}
	return err
}

func (c *Cluster) readCores(node *yaml.Node) error {
	c.Cores = map[Role]int{}
	roles := keys{}
	for _, role := range []Role{Worker, Gateway, Store, Relay} {
		roles[string(role)] = func(n *yaml.Node) error {
			var cores int
			err := whole(&cores, 1, MaxLoops)(n)
			c.Cores[role] = cores
			return err
		}
	}
	_, err := roles.read(node)
	return err
}

func (m *Messages) read(node *yaml.Node) error {
	_, err := keys{
		"senders": whole(&m.Senders, 1, maxRoomSize),
		"per_s":   number(&m.PerSecond, 0.001, 1000),
		"bytes":   whole(&m.Bytes, 1, maxMessage),
	}.read(node, "senders", "per_s", "bytes")
	return err
}

func (s *Scenario) readGroup(g *Group, node *yaml.Node) error {
	// The groups that are yet to be read have no name.
	number := 1 + slices.IndexFunc(s.Groups, func(other Group) bool { return other.Name == "" })
	*g = Group{Name: fmt.Sprintf("group%d", number), Count: 1, Media: Media{Kind: Light}, Client: Native}
	found, err := keys{
		"name":               text(&g.Name),
		"count":              whole(&g.Count, 1, maxRooms),
		"size":               g.Size.read,
		"cameras":            g.Cameras.read,
		"talkers":            whole(&g.Talkers, 0, maxRoomSize),
		"open_microphones":   whole(&g.OpenMicrophones, 0, maxRoomSize),
		"tiles":              whole(&g.Tiles, 0, maxTiles),
		"media":              g.Media.read,
		"without_media":      share(&g.WithoutMedia),
		"layer_switch_every": every(&g.LayerSwitchEvery),
		"resubscribe_every":  every(&g.ResubscribeEvery),
		"churn_every":        every(&g.ChurnEvery),
		"client":             oneOf(&g.Client, Native, SDK, Browser),
		"joins":              s.spread(&g.Joins),
		"cameras_on":         s.spread(&g.CamerasOn),
		"screens":            whole(&g.Screens, 0, maxTiles),
		"network":            g.Network.read,
		"attributes":         whole(&g.Attributes, 0, maxAttributes),
		"messages":           g.Messages.read,
		"stalled_readers":    share(&g.StalledReaders),
		"livekit":            share(&g.LiveKit),
		"vp9":                boolean(&g.VP9),
		"paced":              boolean(&g.Paced),
	}.read(node, "size")
	if err != nil {
		return err
	}
	if !found.has("client") && g.Paced {
		g.Client = SDK
	}
	video := g.Media.Kind != Audio && g.Media.Kind != None
	switch {
	case g.CamerasOn != nil && (g.Cameras == Cameras{} || g.Media.Kind == Audio):
		return found.wrong("cameras_on", "the group has no cameras")
	case g.LiveKit > 0 && (g.Media.Kind == None || g.WithoutMedia > 0):
		return found.wrong("livekit", "such people are judged by their media, and some of the group's rooms have none")
	case g.LiveKit > 0 && (g.Attributes > 0 || g.StalledReaders > 0):
		return found.wrong("livekit", "such people have no attributes, and always read their signalling")
	case g.Screens > 0 && !video:
		return found.wrong("screens", "a screen is video, and the group's media is %q", g.Media.Kind)
	case g.Screens > 0 && g.Slots() > maxTiles:
		return found.wrong("screens", "each screen takes a tile of its own, and a person has at most %d", maxTiles)
	}
	if slices.ContainsFunc(s.Groups[:number-1], func(other Group) bool { return other.Name == g.Name }) {
		if !found.has("name") {
			found["name"] = node
		}
		return found.wrong("name", "another group is called %q", g.Name)
	}
	return nil
}

func every(to *time.Duration) reader {
	return func(node *yaml.Node) error {
		err := duration(to, 0)(node)
		if err == nil && *to > 0 && *to < time.Millisecond {
			return errors.New("want at least 1ms, or 0 for never")
		}
		return err
	}
}

// moment reads a point in the measured time.
func (s *Scenario) moment(to *time.Duration) reader {
	return func(node *yaml.Node) error {
		err := duration(to, 0)(node)
		if err == nil && *to > s.Duration {
			return fmt.Errorf("%v is after the scenario's duration of %v", *to, s.Duration)
		}
		return err
	}
}

func (s *Scenario) spread(to **Spread) reader {
	return func(node *yaml.Node) error {
		*to = &Spread{}
		_, err := keys{"at": s.moment(&(*to).At), "over": duration(&(*to).Over, 0)}.read(node)
		return err
	}
}

func (s *Size) read(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		err := whole(&s.Min, 1, maxRoomSize)(node)
		s.Max, s.Mean = s.Min, float64(s.Min)
		return err
	}
	found, err := keys{
		"min": whole(&s.Min, 1, maxRoomSize),
		"max": whole(&s.Max, 1, maxRoomSize),
		"mean": scalar(&s.Mean, "a number", func(v string) (float64, bool) {
			return measure(v, map[string]float64{"": 1})
		}),
	}.read(node, "min", "max", "mean")
	switch {
	case err != nil:
		return err
	case s.Max < s.Min:
		return found.wrong("max", "%d is below min, %d", s.Max, s.Min)
	case s.Mean < float64(s.Min) || s.Mean > float64(s.Max):
		return found.wrong("mean", "%v is not between min and max, %d and %d", s.Mean, s.Min, s.Max)
	}
	return nil
}

func (c *Cameras) read(node *yaml.Node) error {
	if strings.Contains(node.Value, "%") {
		return share(&c.Share)(node)
	}
	return whole(&c.Most, 0, maxRoomSize)(node)
}

func (m *Media) read(node *yaml.Node) error {
	if node.Kind == yaml.MappingNode {
		m.Kind = Fixed
		_, err := keys{"kbit": whole(&m.Kbit, 8, 20_000)}.read(node, "kbit")
		return err
	}
	return oneOf(&m.Kind, HD, Light, Audio, None)(node)
}

func (n *Network) read(node *yaml.Node) error {
	found, err := keys{
		"loss":        share(&n.Loss),
		"loss_burst":  duration(&n.LossBurst, time.Millisecond),
		"delay":       duration(&n.Delay, 0),
		"jitter":      duration(&n.Jitter, 0),
		"close_delay": duration(&n.CloseDelay, 0),
		"downlink":    n.Downlink.read,
		"uplink":      n.Uplink.read,
	}.read(node)
	switch {
	case err != nil:
		return err
	case n.LossBurst > 0 && n.Loss == 0:
		return found.wrong("loss_burst", `say how much is lost, with "loss"`)
	case n.LossBurst > maxBurst:
		return found.wrong("loss_burst", `want at most %v; for a longer outage use the fault "away"`, maxBurst)
	}
	return nil
}

func (l *Link) read(node *yaml.Node) error {
	if node.Kind != yaml.SequenceNode {
		return rate(&l.Rate)(node)
	}
	previous := time.Duration(-1)
	err := list(&l.Changes, func(c *RateChange, item *yaml.Node) error {
		_, err := keys{"at": duration(&c.At, 0), "rate": rate(&c.Rate)}.read(item, "rate")
		if err == nil && c.At <= previous {
			return &Error{Line: item.Line, Key: "at", Reason: fmt.Sprintf("want a time after the step before, %v", previous)}
		}
		previous = c.At
		return err
	})(node)
	if err == nil && len(l.Changes) > 0 && l.Changes[0].At == 0 {
		// The first step holds for the warm-up too.
		l.Rate, l.Changes = l.Changes[0].Rate, l.Changes[1:]
	}
	return err
}
