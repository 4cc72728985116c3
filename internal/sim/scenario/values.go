package scenario

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Error is a mistake in a scenario.
type Error struct {
	Line int
	// Key is empty for a mistake in the file as a whole.
	Key    string
	Reason string
}

func (e *Error) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("line %d: %s", e.Line, e.Reason)
	}
	return fmt.Sprintf("line %d: %s: %s", e.Line, e.Key, e.Reason)
}

// A reader stores one YAML value. The enclosing mapping adds the key and the
// line to its error, unless that is an *Error already.
type reader func(*yaml.Node) error

// keys are the readers of a mapping's values.
type keys map[string]reader

// given holds the keys that a mapping had, for checks that span several.
type given map[string]*yaml.Node

func (g given) has(key string) bool { return g[key] != nil }

func (g given) wrong(key, format string, args ...any) error {
	return &Error{Line: g[key].Line, Key: key, Reason: fmt.Sprintf(format, args...)}
}

// read reads a mapping. A key with no value counts as absent.
func (k keys) read(node *yaml.Node, required ...string) (given, error) {
	found := given{}
	if err := k.merge(node, found, 0); err != nil {
		return nil, err
	}
	for _, key := range required {
		if !found.has(key) {
			return nil, &Error{Line: node.Line, Key: key, Reason: "this key is required"}
		}
	}
	return found, nil
}

// merge reads the keys that found lacks: the mapping's own, and then those
// that it inherits through "<<".
func (k keys) merge(node *yaml.Node, found given, depth int) error {
	const maxDepth = 8
	node = resolve(node)
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("want keys with values, among: %s", k)
	}
	if depth > maxDepth {
		return errors.New("it merges itself, or too many others")
	}
	var inherited []*yaml.Node
	own := given{}
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], resolve(pair[1])
		if first := own[key.Value]; first != nil {
			return &Error{Line: key.Line, Key: key.Value, Reason: fmt.Sprintf("given already on line %d", first.Line)}
		}
		own[key.Value] = key
		switch read := k[key.Value]; {
		case key.Tag == "!!merge" && value.Kind == yaml.SequenceNode:
			inherited = value.Content
		case key.Tag == "!!merge":
			inherited = []*yaml.Node{value}
		case read == nil:
			return &Error{Line: key.Line, Key: key.Value, Reason: "unknown key; want one of: " + k.String()}
		case value.Tag != "!!null" && !found.has(key.Value):
			found[key.Value] = key
			if err := read(value); err != nil {
				return locate(err, key.Value, key.Line)
			}
		}
	}
	for _, parent := range inherited {
		if err := k.merge(parent, found, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (k keys) String() string { return strings.Join(slices.Sorted(maps.Keys(k)), ", ") }

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func locate(err error, key string, line int) error {
	if _, located := errors.AsType[*Error](err); located {
		return err
	}
	return &Error{Line: line, Key: key, Reason: err.Error()}
}

func list[T any](to *[]T, read func(*T, *yaml.Node) error) reader {
	return func(node *yaml.Node) error {
		if node.Kind != yaml.SequenceNode {
			return errors.New(`want a list, each item starting with "- "`)
		}
		*to = make([]T, len(node.Content))
		for i, item := range node.Content {
			if err := read(&(*to)[i], item); err != nil {
				return err
			}
		}
		return nil
	}
}

// scalar reads a plain value; want describes those that parse accepts.
func scalar[T any](to *T, want string, parse func(string) (T, bool)) reader {
	return func(node *yaml.Node) error {
		if node.Kind != yaml.ScalarNode {
			return fmt.Errorf("want %s", want)
		}
		value, ok := parse(strings.TrimSpace(node.Value))
		if !ok {
			return fmt.Errorf("want %s, not %q", want, node.Value)
		}
		*to = value
		return nil
	}
}

func text(to *string) reader {
	return scalar(to, "some text", func(s string) (string, bool) { return s, s != "" })
}

func oneOf[T ~string](to *T, choices ...T) reader {
	return scalar(to, fmt.Sprintf("one of %q", choices), func(s string) (T, bool) {
		return T(s), slices.Contains(choices, T(s))
	})
}

func whole(to *int, least, most int) reader {
	return scalar(to, fmt.Sprintf("a whole number from %d to %d", least, most), func(s string) (int, bool) {
		n, err := strconv.Atoi(strings.ReplaceAll(s, "_", ""))
		return n, err == nil && n >= least && n <= most
	})
}

func duration(to *time.Duration, least time.Duration) reader {
	const most = 1000 * time.Hour
	want := fmt.Sprintf(`a time such as "250ms" or "1m30s", from %v to %.0fh`, least, most.Hours())
	return scalar(to, want, func(s string) (time.Duration, bool) {
		d, err := time.ParseDuration(unitSpace.ReplaceAllString(s, "$1"))
		return d, err == nil && d >= least && d <= most
	})
}

var (
	unitSpace = regexp.MustCompile(` +(\pL)`)
	quantity  = regexp.MustCompile(`^([0-9]*\.?[0-9]+) *(\S*)$`)
)

// measure parses a number with one of the units, and multiplies it out. Zero needs no unit.
func measure(s string, units map[string]float64) (float64, bool) {
	parts := quantity.FindStringSubmatch(s)
	if parts == nil {
		return 0, false
	}
	n, err := strconv.ParseFloat(parts[1], 64)
	unit, known := units[strings.ToLower(parts[2])]
	return n * unit, err == nil && (known || n == 0 && parts[2] == "")
}

func share(to *float64) reader {
	return scalar(to, `a share from "0%" to "100%"`, func(s string) (float64, bool) {
		percent, ok := measure(s, map[string]float64{"%": 1})
		return percent / 100, ok && percent <= 100
	})
}

// someShare is a share that is more than nothing.
func someShare(to *float64) reader {
	return func(node *yaml.Node) error {
		err := share(to)(node)
		if err == nil && *to == 0 {
			return errors.New(`want more than "0%"`)
		}
		return err
	}
}

func number(to *float64, least, most float64) reader {
	return scalar(to, fmt.Sprintf("a number from %v to %v", least, most), func(s string) (float64, bool) {
		n, ok := measure(s, map[string]float64{"": 1})
		return n, ok && n >= least && n <= most
	})
}

func boolean(to *bool) reader {
	return scalar(to, "true or false", func(s string) (bool, bool) { return s == "true", s == "true" || s == "false" })
}

func rate(to *int) reader {
	return scalar(to, `a rate such as "500kbit" or "2Mbit", from 8kbit to 100Gbit, or 0 for no limit`, func(s string) (int, bool) {
		bits, ok := measure(strings.TrimSuffix(s, "/s"), map[string]float64{"kbit": 1e3, "mbit": 1e6, "gbit": 1e9})
		return int(bits + 0.5), ok && (bits == 0 || bits >= 8e3 && bits <= 100e9)
	})
}
