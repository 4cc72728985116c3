package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// options are the keys that only some actions take.
var options = []struct {
	key     string
	actions []Action
}{
	{"restart_after", []Action{Kill, Drain}},
	{"disk", []Action{Kill}},
	{"power_cut", []Action{Kill}},
	{"for", []Action{Pause, Isolate, Throttle, Stutter, Steal, Congest, Away}},
	{"from", []Action{Isolate}},
	{"with", []Action{Isolate}},
	{"rooms", []Action{Isolate}},
	{"to", []Action{Throttle, Congest}},
	{"stop", []Action{Stutter}},
	{"period", []Action{Stutter}},
	{"share", []Action{Steal}},
	{"burst", []Action{Steal}},
	{"what", []Action{Away}},
	{"wave", []Action{Upgrade}},
	{"binary", []Action{Upgrade}},
	{"count", []Action{Add}},
	{"host", []Action{Lose}},
	{"media_ahead", []Action{Kill, Pause, Isolate, Drain}},
}

// required are those of the options that have no default.
var required = []string{"for", "host", "to", "stop", "period", "share", "burst"}

// maxRepeats bounds how many faults one entry can stand for.
const maxRepeats = 10_000

// readSeries reads an entry of the faults, which may repeat.
func (s *Scenario) readSeries(series *[]Fault, node *yaml.Node) error {
	f, times, every := &Fault{Disk: Kept, From: FromServers, Wave: 1, Count: 1}, 1, time.Duration(0)
	what := "signalling"
	found, err := keys{
		"times":  whole(&times, 1, maxRepeats),
		"every":  duration(&every, time.Millisecond),
		"at":     s.moment(&f.At),
		"do":     oneOf(&f.Do, Kill, Pause, Isolate, Drain, Upgrade, Add, Lose, Throttle, Stutter, Steal, Congest, Away),
		"target": f.Target.read,
		"restart_after": func(n *yaml.Node) error {
			f.Restart = n.Value != "never"
			if !f.Restart {
				return nil
			}
			return duration(&f.RestartAfter, 0)(n)
		},
		"disk":        oneOf(&f.Disk, Kept, Empty, Old),
		"power_cut":   boolean(&f.PowerCut),
		"for":         duration(&f.For, time.Millisecond),
		"from":        oneOf(&f.From, FromServers, FromStore, FromGateways, FromClients),
		"with":        list(&f.With, (*Target).read),
		"rooms":       someShare(&f.Rooms),
		"to":          someShare(&f.To),
		"stop":        duration(&f.Stop, time.Millisecond),
		"period":      duration(&f.Period, time.Millisecond),
		"share":       someShare(&f.Stolen.Share),
		"burst":       duration(&f.Stolen.Mean, time.Millisecond),
		"what":        oneOf(&what, "signalling", "all"),
		"wave":        whole(&f.Wave, 1, maxProcesses),
		"binary":      text(&f.Binary),
		"count":       whole(&f.Count, 1, maxProcesses),
		"host":        whole(&f.Host, 1, maxProcesses),
		"media_ahead": duration(&f.MediaAhead, 0),
	}.read(node, "at", "do", "target")
	if err != nil {
		return err
	}
	f.MediaToo = what == "all"
	switch {
	case f.Target.Role == Clients && !slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Name == f.Target.Group }):
		return found.wrong("target", "no group is called %q", f.Target.Group)
	case f.Target.Role == Relay && s.Cluster.Relays == 0:
		return found.wrong("target", "the cluster has no relays")
	case f.Target.Which == Cell && !s.Cluster.Cells:
		return found.wrong("target", "the cluster has no cells")
	case s.Cluster.Relays > 0 && (f.Do == Congest || f.From == FromClients):
		return found.wrong("do", "behind relays, a worker has no link to clients")
	case found.has("times") && !found.has("every"):
		return found.wrong("times", `say how far apart they are, with "every"`)
	case found.has("every") && !found.has("times"):
		return found.wrong("every", `say how many there are, with "times"`)
	case times > 1 && (s.Duration-f.At)/every < time.Duration(times-1):
		return found.wrong("times", "the last would come after the duration, %v", s.Duration)
	}
	for range times {
		*series = append(*series, *f)
		f.At += every
	}
	return f.check(found, node)
}

func (f *Fault) check(found given, node *yaml.Node) error {
	for _, option := range options {
		switch takes := slices.Contains(option.actions, f.Do); {
		case found.has(option.key) && !takes:
			return found.wrong(option.key, "%s does not take this key; it is for %q", f.Do, option.actions)
		case !found.has(option.key) && takes && slices.Contains(required, option.key):
			return &Error{Line: node.Line, Key: option.key, Reason: fmt.Sprintf("%s needs this key", f.Do)}
		}
	}
	store, alone := f.Target.IsStore(), f.Do == Add || f.Do == Lose
	switch {
	case (f.Do == Away) != (f.Target.Role == Clients):
		return found.wrong("target", `away goes with "clients:GROUP", and only away does`)
	case f.Do == Away:
		return nil
	case slices.ContainsFunc(f.Targets(), func(t Target) bool { return t.Role == Relay }) && f.Do != Kill && f.Do != Drain && f.Do != Upgrade:
		return found.wrong("do", "a relay can be killed, drained or upgraded")
	case f.Do == Congest && f.Target.Role != Worker:
		return found.wrong("target", "only a worker sends media to clients")
	case f.Do == Stutter && f.Stop >= f.Period:
		return found.wrong("stop", "want less than the period, %v", f.Period)
	case f.Do == Steal && f.Stolen.Share == 1:
		return found.wrong("share", `want less than "100%%"; the fault "pause" takes all`)
	case found.has("rooms") && f.From != FromClients:
		return found.wrong("rooms", `this key goes with "from: clients"`)
	case found.has("with") && f.From != FromServers:
		return found.wrong("with", `those who are cut off together lose all other servers, so leave "from" out`)
	case slices.ContainsFunc(f.With, func(t Target) bool { return t.Which == "" }):
		return found.wrong("with", `want servers, as in ["gateway:any"]`)
	case f.From == FromGateways && f.Target.Role == Gateway:
		return found.wrong("from", "gateways have no links to each other")
	case found.has("media_ahead") && f.Target.Role != Worker:
		return found.wrong("media_ahead", "only a worker has rooms")
	case found.has("disk") && !store:
		return found.wrong("disk", "only a store node has a disk")
	case found.has("power_cut") && !store:
		return found.wrong("power_cut", "only a store node keeps anything through a kill")
	case f.From == FromClients && f.Target.Role != Worker:
		return found.wrong("from", "only a worker exchanges media with clients")
	case f.Do == Add && store:
		return found.wrong("target", "only workers and gateways can be added: a shard's nodes are fixed")
	case alone && f.Target.Which != "":
		return found.wrong("target", "%s takes the role alone, %q", f.Do, f.Target.Role)
	case !alone && f.Target.Which == "":
		return found.wrong("target", `say which, as in "%s:any"`, f.Target.Role)
	}
	return nil
}

func (t *Target) read(node *yaml.Node) error {
	var spelled string
	if text(&spelled)(node) != nil {
		return fmt.Errorf("want ROLE:WHICH with no space, such as %q", "worker:busiest")
	}
	part := func(s string) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: s} }
	role, which, both := strings.Cut(spelled, ":")
	if err := oneOf(&t.Role, Worker, Gateway, Store, Relay, Placer, Clients)(part(role)); err != nil || !both {
		return err
	}
	if t.Role == Clients {
		t.Group = strings.TrimSpace(which)
		return nil
	}
	if _, err := strconv.Atoi(strings.TrimSpace(which)); err == nil {
		t.Which = Some
		return whole(&t.Count, 1, maxProcesses)(part(which))
	}
	choices := []Which{Any, All, Busiest, LargestRoom, Minority, Majority, Host, Zone, Cell, LeadersZone}
	switch {
	case t.Role == Worker:
		choices = append(choices, Successor)
	case t.Role == Relay:
		choices = []Which{Any, All}
	case t.IsStore():
		choices = append(choices, Leader)
	}
	if err := oneOf(&t.Which, choices...)(part(which)); err != nil {
		return fmt.Errorf("after %q, unless it is a count, %w", t.Role+":", err)
	}
	return nil
}
