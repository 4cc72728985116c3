package logfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// segment is one file of the log.
type segment struct {
	path     string
	sequence uint64
	// next is the index that followed the log's last when the file was begun.
	next uint64
}

// listSegments returns them in order. It leaves out any before a gap, which a power loss during a trim may leave.
func listSegments(dir string) (segments []segment, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		s := segment{path: filepath.Join(dir, file.Name())}
		if _, err := fmt.Sscanf(file.Name(), "%016x-%016x", &s.sequence, &s.next); err != nil || !strings.HasSuffix(s.path, ".wal") {
			continue
		}
		if n := len(segments); n > 0 && segments[n-1].sequence+1 != s.sequence {
			segments = nil
		}
		segments = append(segments, s)
	}
	return segments, err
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

// segmentReader reads one segment's entries, those that were later replaced among them.
type segmentReader struct {
	file    *os.File
	decoder wal.Decoder
	records int
	// follows is the checksum with which the segment before this one ends.
	follows uint32
	// vote is the last one read, or nil.
	vote *Vote
}

func openSegment(s segment) (*segmentReader, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	return &segmentReader{file: file, decoder: wal.NewDecoder(fileutil.NewFileReader(file))}, nil
}

// next returns nil at the end. Its error is also io.ErrUnexpectedEOF if a crash may have torn the record.
func (r *segmentReader) next() (*raftpb.Entry, error) {
	for {
		var record walpb.Record
		err := r.decoder.Decode(&record)
		switch r.records++; {
		case err == nil:
			var entry *raftpb.Entry
			if entry, err = r.parse(&record); entry != nil && err == nil {
				return entry, nil
			}
		case r.records <= 2:
			err = errors.New("it has no head") // A segment gets its name only once that is synced.
		case errors.Is(err, io.EOF):
			return nil, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, r.file.Name(), err)
		}
	}
}

// parse is strict, because a record's checksum does not cover its kind.
func (r *segmentReader) parse(record *walpb.Record) (*raftpb.Entry, error) {
	switch kind := record.GetType(); {
	case r.records == 1 && kind == wal.CrcType:
		r.follows = record.GetCrc()
		r.decoder.UpdateCRC(r.follows)
		return nil, nil
	case r.records == 2 && kind == wal.MetadataType && len(record.GetData()) == 0:
		return nil, nil
	case r.records <= 2:
	case kind == wal.EntryType:
		entry := &raftpb.Entry{}
		return entry, proto.Unmarshal(record.GetData(), entry)
	case kind == wal.StateType:
		var state raftpb.HardState
		if proto.Unmarshal(record.GetData(), &state) == nil && state.Commit == nil {
			r.vote = &Vote{Term: state.GetTerm(), For: state.GetVote()}
			return nil, nil
		}
	case r.records == 3 && kind == wal.SnapshotType:
		var start walpb.Snapshot // The library begins each log with an empty one.
		if proto.Unmarshal(record.GetData(), &start) == nil && start.GetIndex() == 0 && start.GetTerm() == 0 {
			return nil, nil
		}
	}
	return nil, errors.New("a record is of the wrong kind")
}
