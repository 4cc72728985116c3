package credentials

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// A file of keys has one on each line, which begins with its name. A bad line costs only its own key,
// since a file that was refused whole would leave in force the keys that have been taken out of it.

// keyName matches no word that begins with another language's mark for comments, or ends as a key of YAML does.
var keyName = regexp.MustCompile(`^[\pL\pN_](\PC*[^:\pC])?$`)

// lineEnd also matches that of an old Mac.
var lineEnd = regexp.MustCompile(`\r\n|\r|\n`)

// wordsOn returns a line's words before any comment. Files that were joined may have a byte-order mark at the start of any line.
func wordsOn(line string) []string {
	words := strings.Fields(strings.TrimPrefix(line, byteOrderMark))
	for i, word := range words {
		const secret = 1 // It may begin with any sign.
		if i != secret && strings.HasPrefix(word, "#") && !isRooms(i, word) {
			return words[:i]
		}
	}
	return words
}

// isRooms tells a prefix such as #general/* from a comment.
func isRooms(place int, word string) bool { return place == 2 && strings.HasSuffix(word, "*") }

// takeLines offers the words of each line with a new name, and returns what is wrong with the lines that were not taken.
func takeLines(path, text string, take func(words []string) error) (bad []error) {
	taken := map[string]bool{}
	for i, line := range lineEnd.Split(text, -1) {
		words := wordsOn(line)
		var err error
		switch {
		case len(words) == 0:
			continue
		case strings.Contains(line, "\x00") || !utf8.ValidString(words[0]):
			err = errors.New("it is not plain text: save the file as UTF-8, and not as UTF-16")
		case !keyName.MatchString(words[0]):
			err = errors.New("a name must begin with a letter or a digit, and not end with a colon; only # begins a comment")
		case taken[words[0]]:
			err = fmt.Errorf("the name %s is used twice", words[0])
		default:
			err = take(words)
		}
		if err != nil {
			bad = append(bad, fmt.Errorf("%s:%d: %w", path, i+1, err))
		} else {
			taken[words[0]] = true
		}
	}
	return bad
}
