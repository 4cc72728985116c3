// Package secret reads a secret that is shared with another program.
package secret

import (
	"bytes"
	"fmt"
	"os"
)

// MinSize is the length of the shortest secret.
const MinSize = 16

// Read returns a file's text, less any byte-order mark and the white space around it.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF")))
	if len(text) < MinSize || bytes.ContainsAny(text, "\r\n\x00") {
		return nil, fmt.Errorf("%s must hold one line of at least %d characters", path, MinSize)
	}
	return text, nil
}
