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
	{"for", []Action{Pause, Isolate}},
	{"from", []Action{Isolate}},
	{"wave", []Action{Upgrade}},
	{"binary", []Action{Upgrade}},
	{"count", []Action{Add}},
	{"host", []Action{Lose}},
	{"media_ahead", []Action{Kill, Pause, Isolate, Drain}},
}

// maxRepeats bounds how many faults one entry can stand for.
const maxRepeats = 10_000

// readSeries reads an entry of the faults, which may repeat.
func (s *Scenario) readSeries(series *[]Fault, node *yaml.Node) error {
	f, times, every := &Fault{Disk: Kept, From: FromServers, Wave: 1, Count: 1}, 1, time.Duration(0)
	found, err := keys{
		"times":  whole(&times, 1, maxRepeats),
		"every":  duration(&every, time.Millisecond),
		"at":     s.moment(&f.At),
		"do":     oneOf(&f.Do, Kill, Pause, Isolate, Drain, Upgrade, Add, Lose),
		"target": f.Target.read,
		"restart_after": func(n *yaml.Node) error {
			if f.Restart = n.Value != "never"; !f.Restart {
				return nil
			}
			return duration(&f.RestartAfter, 0)(n)
		},
		"disk":        oneOf(&f.Disk, Kept, Empty, Old),
		"for":         duration(&f.For, time.Millisecond),
		"from":        oneOf(&f.From, FromServers, FromStore, FromClients),
		"wave":        whole(&f.Wave, 1, maxProcesses),
		"binary":      text(&f.Binary),
		"count":       whole(&f.Count, 1, maxProcesses),
		"host":        whole(&f.Host, 1, maxProcesses),
		"media_ahead": duration(&f.MediaAhead, 0),
	}.read(node, "at", "do", "target")
	if err != nil {
		return err
	}
	switch {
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
		if found.has(option.key) && !slices.Contains(option.actions, f.Do) {
			return found.wrong(option.key, "%s does not take this key; it is for %q", f.Do, option.actions)
		}
	}
	store, alone := f.Target.Role.IsStore(), f.Do == Add || f.Do == Lose
	switch {
	case (f.Do == Pause || f.Do == Isolate) && !found.has("for"):
		return &Error{Line: node.Line, Key: "for", Reason: fmt.Sprintf("%s needs this key", f.Do)}
	case f.Do == Lose && !found.has("host"):
		return &Error{Line: node.Line, Key: "host", Reason: "lose needs this key"}
	case found.has("media_ahead") && f.Target.Role != Worker:
		return found.wrong("media_ahead", "only a worker has rooms")
	case found.has("disk") && !store:
		return found.wrong("disk", "only a store node has a disk")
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
	if err := oneOf(&t.Role, Worker, Gateway, Store, Placer)(part(role)); err != nil || !both {
		return err
	}
	if _, err := strconv.Atoi(strings.TrimSpace(which)); err == nil {
		t.Which = Some
		return whole(&t.Count, 1, maxProcesses)(part(which))
	}
	choices := []Which{Any, All, Busiest, LargestRoom, Minority, Majority, Host}
	if t.Role == Worker {
		choices = append(choices, Successor)
	} else if t.Role.IsStore() {
		choices = append(choices, Leader)
	}
	if err := oneOf(&t.Which, choices...)(part(which)); err != nil {
		return fmt.Errorf("after %q, unless it is a count, %w", t.Role+":", err)
	}
	return nil
}
