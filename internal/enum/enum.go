// Package enum names protobuf enum values in logs, metrics and the admin API.
package enum

import (
	"fmt"
	"strings"
)

// Word turns a value such as CODE_NOT_FOUND into not_found.
func Word(value fmt.Stringer) string {
	_, word, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(word)
}
