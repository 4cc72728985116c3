// Package settings fills in the flags that a command line leaves out: from the
// environment first, and then from one YAML file.
package settings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// Struct tags for a grammar.
const (
	// nonEmptyTag is for a flag whose absence means more: every room, or no TLS. An
	// empty value, as an unset shell variable gives, is then refused.
	nonEmptyTag = "nonempty"
	// serverTag is for a command that refuses unknown LANTERN_ variables. The tools do
	// not, since they also run inside apps that have such variables of their own.
	serverTag = "server"
	// sectionTag names another command, whose section of the file gives the flags that a command's own section lacks.
	sectionTag = "section"
)

// Flags goes in a kong grammar's root, as an embedded field.
type Flags struct {
	Config string `placeholder:"FILE" help:"A YAML file with a section of flags for each command. Any flag can also be set as LANTERN_FLAG_NAME."`
}

// setting is a flag's value as it would be written on a command line.
type setting struct {
	// value is a string, or the []any or map[string]any of a repeated flag.
	value  any
	source string
}

// BeforeResolve is called by kong.
func (Flags) BeforeResolve(ctx *kong.Context) error {
	if command := ctx.Selected(); command != nil && command.Tag.Has(serverTag) {
		if err := checkEnvironment(ctx.Model.Node); err != nil {
			return err
		}
	}
	flags := ctx.Flags()
	path, _ := ctx.FlagValue(flags[slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == "config" })]).(string)
	if path == "" {
		path = strings.TrimSuffix(os.Getenv(variable("config")), "\r")
	}
	file := map[*kong.Flag]setting{}
	if path != "" {
		if err := readFile(path, ctx.Model.Node, file); err != nil {
			return err
		}
	}
	borrowSection(ctx, file)
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if s, set := fromEnvironment(flag); set && flag != ctx.Model.HelpFlag {
			return s.value, s.check(flag)
		}
		return file[flag].value, nil
	}))
	return nil
}

// borrowSection fills in the selected command's flags from the section that its sectionTag names.
func borrowSection(ctx *kong.Context, file map[*kong.Flag]setting) {
	command := ctx.Selected()
	if command == nil {
		return
	}
	for _, other := range command.Parent.Children {
		if other.Name != command.Tag.Get(sectionTag) {
			continue
		}
		for _, flag := range command.Flags {
			i := slices.IndexFunc(other.Flags, func(f *kong.Flag) bool { return f.Name == flag.Name })
			if _, set := file[flag]; i >= 0 && !set {
				file[flag] = file[other.Flags[i]]
			}
		}
	}
}

// AfterApply is called by kong, once every source has given its values. An empty --config would
// drop a whole file of them. It has no nonEmptyTag, since its variable may be empty like any other.
func (Flags) AfterApply(ctx *kong.Context) error {
	for _, step := range ctx.Path {
		if flag := step.Flag; flag != nil && (flag.Tag.Has(nonEmptyTag) || flag.Name == "config") && flag.Target.Len() == 0 {
			return fmt.Errorf("--%s is empty: give it a value, or leave it out", flag.Name)
		}
	}
	return nil
}

// check parses a value ahead of kong, whose error would not say where it is from.
func (s setting) check(flag *kong.Flag) error {
	scanner := kong.Scan().PushTyped(s.value, kong.FlagValueToken)
	err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scanner}, reflect.New(flag.Target.Type()).Elem())
	if text, single := s.value.(string); err == nil && single && flag.Enum != "" && !flag.IsSlice() && !flag.EnumMap()[text] {
		err = fmt.Errorf("%q is not one of %s", text, strings.Join(flag.EnumSlice(), ", "))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", s.source, err)
	}
	return nil
}

// readFile checks the whole file, not only the section in use, so that a typo
// shows on the first machine to read it.
func readFile(path string, root *kong.Node, into map[*kong.Flag]setting) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document, extra yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := decoder.Decode(&extra); !errors.Is(err, io.EOF) && (err != nil || extra.Content[0].Tag != "!!null") {
		return fmt.Errorf("%s: there is more after the first YAML document", path)
	}
	return readSection(path, "", document.Content[0], root, into)
}

func readSection(path, parents string, section *yaml.Node, command *kong.Node, into map[*kong.Flag]setting) error {
	if section.Tag == "!!null" {
		return nil
	}
	if section.Kind != yaml.MappingNode {
		return fmt.Errorf("%s:%d: want a section of keys for %q", path, section.Line, command.FullPath())
	}
	seen := map[string]bool{}
	for pair := range slices.Chunk(section.Content, 2) {
		key, node := pair[0].Value, resolve(pair[1])
		source := fmt.Sprintf("%s:%d: %s%s", path, pair[0].Line, parents, key)
		if seen[key] {
			return fmt.Errorf("%s: set twice", source)
		}
		seen[key] = true

		if i := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == key }); i >= 0 {
			if err := readSection(path, parents+key+".", node, command.Children[i], into); err != nil {
				return err
			}
			continue
		}
		if !slices.Contains(keys(command), key) {
			return fmt.Errorf("%s: unknown key; the keys here are %s", source, strings.Join(keys(command), ", "))
		}
		flag := command.Flags[slices.IndexFunc(command.Flags, func(f *kong.Flag) bool { return f.Name == key })]
		value, err := flagValue(node, flag)
		if err != nil {
			return fmt.Errorf("%s: %w", source, err)
		}
		into[flag] = setting{value: value, source: source}
		if err := into[flag].check(flag); err != nil {
			return err
		}
	}
	return nil
}

func keys(command *kong.Node) []string {
	var names []string
	for _, flag := range command.Flags {
		if flag.Name != "help" && flag.Name != "config" && !flag.Hidden {
			names = append(names, flag.Name)
		}
	}
	for _, child := range command.Children {
		if !child.Hidden {
			names = append(names, child.Name)
		}
	}
	return names
}

// flagValue keeps scalars as text, so that a name such as 007 or no is not
// turned into a number or a boolean.
func flagValue(node *yaml.Node, flag *kong.Flag) (any, error) {
	switch {
	case node.Tag == "!!null":
		return nil, errors.New("has no value")
	case node.Kind == yaml.ScalarNode:
		return node.Value, nil
	case node.Kind == yaml.SequenceNode && flag.IsSlice():
		var items []any
		for _, item := range node.Content {
			item = resolve(item)
			if item.Kind != yaml.ScalarNode {
				return nil, errors.New("want a list of single values")
			}
			items = append(items, item.Value)
		}
		return items, nil
	case node.Kind == yaml.MappingNode && flag.IsMap():
		var texts map[string]string
		err := node.Decode(&texts)
		pairs := map[string]any{}
		for key, text := range texts {
			pairs[key] = text
		}
		return pairs, err
	}
	return nil, fmt.Errorf("want a value as for %s", flag.Summary())
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}
