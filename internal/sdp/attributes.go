package sdp

import (
	"iter"
	"slices"
	"strconv"
	"strings"

	pion "github.com/pion/sdp/v3"
)

// attributes are the a= lines of a session or a section.
type attributes []pion.Attribute

func (all attributes) has(key string) bool {
	return slices.ContainsFunc(all, func(a pion.Attribute) bool { return a.Key == key })
}

// each yields the first word of each value under a key, and the rest of that value.
func (all attributes) each(key string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, a := range all {
			if a.Key != key {
				continue
			}
			if word, rest, _ := strings.Cut(strings.TrimSpace(a.Value), " "); !yield(word, strings.TrimSpace(rest)) {
				return
			}
		}
	}
}

// first returns the first word under a key.
func (all attributes) first(key string) string {
	for word := range all.each(key) {
		return word
	}
	return ""
}

// after returns the rest of the first value that begins with a word.
func (all attributes) after(key, word string) (string, bool) {
	for first, rest := range all.each(key) {
		if strings.EqualFold(first, word) {
			return rest, true
		}
	}
	return "", false
}

// parameter returns a value from a list such as "apt=96;rtx-time=3000".
func parameter(list, name string) string {
	for pair := range strings.SplitSeq(list, ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(key, name) {
			return value
		}
	}
	return ""
}

// number returns 0 for anything but a decimal number of 32 bits.
func number(text string) uint32 {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return uint32(n)
}
