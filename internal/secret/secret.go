// Package secret reads a secret that is shared with another program.
package secret

import (
	"bytes"
	"fmt"
	"os"
)

// MinSize is the length of the shortest secret.
const MinSize = 16

// ErrUnfit is for a file that can be read, but holds no usable secret.
var ErrUnfit = fmt.Errorf("must hold one line of at least %d characters", MinSize)

// Read returns a file's text, less any byte-order mark and the white space around it.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF")))
	if len(text) < MinSize || bytes.ContainsAny(text, "\r\n\x00") {
		return nil, fmt.Errorf("%s %w", path, ErrUnfit)
	}
	return text, nil
}
