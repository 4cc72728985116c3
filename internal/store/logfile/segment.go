package logfile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// segment is one file of the log.
type segment struct {
	path     string
	sequence uint64
	// next is the index that followed the log's last when the file was begun.
	next uint64
}

// nameFormat is a segment's sequence and next, and is followed by ".wal".
const nameFormat = "%016x-%016x"

// listSegments returns them in order. It leaves out any before a gap, which a power loss during a trim may leave.
func listSegments(dir string) (segments []segment, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		s := segment{path: filepath.Join(dir, file.Name())}
		if _, err := fmt.Sscanf(file.Name(), nameFormat, &s.sequence, &s.next); err != nil || !strings.HasSuffix(s.path, ".wal") {
			continue
		}
		if n := len(segments); n > 0 && segments[n-1].sequence+1 != s.sequence {
			segments = nil
		}
		segments = append(segments, s)
	}
	return segments, err
}

// spares returns the files that the library has made for segments to come.
func spares(dir string) (paths []string, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), ".tmp") {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths, err
}

// segmentOf returns the segment from which to read for an entry, or -1. All later ones were begun after it was written.
func segmentOf(segments []segment, index uint64) int {
	for i, s := range slices.Backward(segments) {
		if s.next <= index {
			return i
		}
	}
	return -1
}
