// Package mutate builds the product with a rule left out, so that a test can show why the rule is needed.
//
// A line that holds such a rule ends in a marker:
//
//	if claim.GetEpoch() <= w.started[name] { //mutant:epoch-once
//
// An [Edit] names the marker, and neither the file nor anything that the product declares. So it still applies after
// the code has been renamed or moved. No file is changed: the go command gets the edited source as an overlay.
//
// A marker stands for two pieces of code. Its statement is the one that begins on its line. Its value is the last
// expression before it, other than nil: a condition, an operand of && or ||, a field's value, the right side of an
// assignment, a result, or the last argument of a call that is a statement. To mark an operand or an argument in the
// middle of a line, break the line after it. On the first line of a longer method, the value is the method itself.
package mutate

import (
	"cmp"
	"fmt"
	"go/ast"
	"regexp"
	"slices"
	"strconv"
)

// Edit replaces the value or the statement at one marker.
type Edit struct {
	marker, template string
	statement        bool
}

// Value replaces a marker's value with a template, which is Go code with three kinds of placeholder:
//
//	$        the code that is replaced
//	$1, $2   the parameters of the function that the marker is in
//	${name}  the value at another marker, whose variables must be in scope here too
//
// Of the product's names, a template should use only those of stored data, which never change.
func Value(marker, template string) Edit { return Edit{marker: marker, template: template} }

// Statement replaces a marker's statement with a template, as [Value] describes it.
func Statement(marker, template string) Edit {
	return Edit{marker: marker, template: template, statement: true}
}

// The next four keep the original code where it has no effect, so that its variables and imports stay in use.

// True makes a condition always hold.
func True(marker string) Edit { return Value(marker, "true || $") }

// False makes a condition never hold.
func False(marker string) Edit { return Value(marker, "false && $") }

// Zero makes a number 0.
func Zero(marker string) Edit { return Value(marker, "0 * $") }

// Skip leaves a statement out.
func Skip(marker string) Edit { return Statement(marker, "if false { $ }") }

var placeholder = regexp.MustCompile(`\$(?:\{([\w-]+)\}|(\d))?`)

// replacement is the new text for one node of a file.
type replacement struct {
	file       *file
	start, end int
	text       string
}

// resolve finds the code that an edit replaces, and fills in its template.
func (s *Source) resolve(e Edit) (replacement, error) {
	m, node, err := s.find(e.marker, e.statement)
	if err != nil {
		return replacement{}, err
	}
	text := placeholder.ReplaceAllStringFunc(e.template, func(found string) string {
		parts := placeholder.FindStringSubmatch(found)
		switch other, number := parts[1], parts[2]; {
		case other != "":
			at, value, missing := s.find(other, false)
			if missing != nil {
				err = missing
				return ""
			}
			return at.file.code(value)
		case number != "":
			n, _ := strconv.Atoi(number) // It is one digit.
			if n < 1 || n > len(m.parameters) {
				err = fmt.Errorf("%s: the function has no parameter %d", m, n)
				return ""
			}
			return m.parameters[n-1]
		}
		return m.file.code(node)
	})
	if !e.statement {
		text = "(" + text + ")"
	}
	return replacement{m.file, m.file.offset(node.Pos()), m.file.offset(node.End()), text}, err
}

// find returns a marker, and its statement or its value.
func (s *Source) find(name string, statement bool) (*marker, ast.Node, error) {
	switch m := s.markers[name]; {
	case m == nil:
		return nil, nil, fmt.Errorf("no line is marked %s%s: mark the rule's code again, or delete its mutant if the rule has gone", prefix, name)
	case statement && m.statement == nil:
		return nil, nil, fmt.Errorf("%s: no statement begins on this line", m)
	case statement:
		return m, m.statement, nil
	case m.value == nil:
		return nil, nil, fmt.Errorf("%s: this line has no value", m)
	default:
		return m, m.value, nil
	}
}

// apply returns the new text of each file that some edits change.
func (s *Source) apply(edits []Edit) (map[*file][]byte, error) {
	var all []replacement
	for _, e := range edits {
		r, err := s.resolve(e)
		if err != nil {
			return nil, err
		}
		all = append(all, r)
	}
	// Going backwards keeps the offsets of the remaining replacements right.
	slices.SortFunc(all, func(a, b replacement) int { return cmp.Or(cmp.Compare(a.file.path, b.file.path), b.start-a.start) })
	edited := map[*file][]byte{}
	for i, r := range all {
		text, again := edited[r.file]
		if !again {
			text = r.file.text
		} else if r.end > all[i-1].start {
			return nil, fmt.Errorf("%s: two edits overlap", r.file.path)
		}
		edited[r.file] = slices.Concat(text[:r.start], []byte(r.text), text[r.end:])
	}
	return edited, nil
}

// Unused describes each marker that none of the edits names.
func (s *Source) Unused(edits []Edit) []string {
	used := map[string]bool{}
	for _, e := range edits {
		used[e.marker] = true
		for _, parts := range placeholder.FindAllStringSubmatch(e.template, -1) {
			used[parts[1]] = true
		}
	}
	var unused []string
	for name, m := range s.markers {
		if !used[name] {
			unused = append(unused, m.String())
		}
	}
	slices.Sort(unused)
	return unused
}
