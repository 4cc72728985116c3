// Package secret reads a secret that is shared with another program.
package secret

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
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

// recheckEvery is how long a change to a File may go unnoticed.
const recheckEvery = time.Second

// File follows changes to a secret's file. It is safe for concurrent use.
type File struct {
	path string

	mu      sync.Mutex
	held    [][]byte
	checked time.Time
	failing bool
}

// Follow is Read for a secret that may be replaced.
func Follow(path string) (*File, error) {
	first, err := Read(path)
	if err != nil {
		return nil, err
	}
	return &File{path: path, held: [][]byte{first}, checked: time.Now()}, nil
}

// Secrets returns all that the file has held, the present one first. A file that is damaged or half copied changes nothing.
func (f *File) Secrets() [][]byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.checked) < recheckEvery {
		return f.held
	}
	f.checked = time.Now()
	present, err := Read(f.path)
	if err != nil && !f.failing {
		slog.Error("cannot reload a secret; keeping the old one", "error", err)
	}
	f.failing = err != nil
	if !f.failing && !bytes.Equal(present, f.held[0]) {
		slog.Info("a secret has been replaced", "file", f.path)
		f.held = append([][]byte{present}, f.held...)
	}
	return f.held
}
