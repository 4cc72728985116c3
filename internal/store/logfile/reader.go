package logfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// The library's own decoder makes three copies of each entry, which took most of a node's
// restart. This one makes none. A record is its length in 8 bytes, a walpb.Record, and padding.
const (
	lengthSize = 8
	sectorSize = 512
	readSize   = 64 << 10
	// headRecords open each segment: the checksum so far, and metadata.
	headRecords = 2
)

// errTorn means that a crash may have cut a record short.
var errTorn = errors.New("a record is incomplete")

// segmentReader reads one segment's entries, those that were later replaced among them.
type segmentReader struct {
	file   *os.File
	in     *bufio.Reader
	buffer []byte
	// records have been read, and end at offset.
	records int
	offset  int64
	// Each record's checksum goes on from the last. follows is that before the segment, and sum the latest.
	follows, sum uint32
	// vote is the last one read, or nil.
	vote *Vote
}

func openSegment(s segment) (*segmentReader, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	return &segmentReader{file: file, in: bufio.NewReaderSize(file, readSize)}, nil
}

// next returns nil at the end. The entry's data is good until the next call.
func (r *segmentReader) next() (*raftpb.Entry, error) {
	for {
		kind, data, err := r.readRecord()
		var entry *raftpb.Entry
		switch {
		case err == nil:
			entry, err = r.parse(kind, data)
		case r.records < headRecords:
			err = errors.New("it has no head") // A segment gets its name only once that is synced.
		case errors.Is(err, io.EOF):
			return nil, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %s at %d: %w", ErrDamaged, r.file.Name(), r.offset, err)
		}
		if entry != nil {
			return entry, nil
		}
	}
}

func (r *segmentReader) readRecord() (kind int64, data []byte, err error) {
	var header [lengthSize]byte
	if _, err := io.ReadFull(r.in, header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, nil, errTorn
	} else if err != nil {
		return 0, nil, err
	}
	length := binary.LittleEndian.Uint64(header[:])
	if length == 0 {
		return 0, nil, io.EOF // The rest of the file is in reserve.
	}
	size, padding := int(length<<8>>8), int(length>>56&7)
	if size > 2*MaxEntrySize || (size+padding)%lengthSize != 0 || (length>>63 == 0) != (padding == 0) {
		return 0, nil, errors.New("a record's length is wrong")
	}
	r.buffer = slices.Grow(r.buffer[:0], size+padding)[:size+padding]
	if _, err := io.ReadFull(r.in, r.buffer); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, nil, errTorn
	} else if err != nil {
		return 0, nil, err
	}

	numbers, data, ok := parseMessage(r.buffer[:size], 3)
	kind, sum := int64(numbers[1]), crc32.Update(r.sum, castagnoli, data)
	if r.records == 0 {
		r.follows, sum = uint32(numbers[2]), uint32(numbers[2])
	}
	if !ok || numbers[2] != uint64(sum) {
		if hasBlankSector(r.buffer, r.offset+lengthSize) {
			return 0, nil, errTorn
		}
		return 0, nil, errors.New("a record's checksum is wrong")
	}
	r.records, r.offset, r.sum = r.records+1, r.offset+lengthSize+int64(len(r.buffer)), sum
	return kind, data, nil
}

// hasBlankSector reports whether what a record has of some sector is all zeros, as it was before the write.
func hasBlankSector(record []byte, offset int64) bool {
	for n := sectorSize - int(offset%sectorSize); len(record) > 0; record, n = record[min(n, len(record)):], sectorSize {
		if len(bytes.Trim(record[:min(n, len(record))], "\x00")) == 0 {
			return true
		}
	}
	return false
}

// parse is strict, because a record's checksum does not cover its kind.
func (r *segmentReader) parse(kind int64, record []byte) (*raftpb.Entry, error) {
	switch numbers, data, ok := parseMessage(record, 4); {
	case !ok:
	case r.records <= headRecords:
		if kind == [...]int64{wal.CrcType, wal.MetadataType}[r.records-1] && len(record) == 0 {
			return nil, nil
		}
	case kind == wal.EntryType:
		return &raftpb.Entry{Type: new(raftpb.EntryType(numbers[1])), Term: &numbers[2], Index: &numbers[3], Data: data}, nil
	case kind == wal.StateType && numbers[3] == 0:
		r.vote = &Vote{Term: numbers[1], For: numbers[2]}
		return nil, nil
	case kind == wal.SnapshotType && r.records == headRecords+1 && numbers == [4]uint64{}:
		return nil, nil // The library begins each log with an empty one.
	}
	return nil, errors.New("a record is of the wrong kind")
}

// parseMessage reads a protobuf message whose fields are numbers, by field number, and then one of bytes.
func parseMessage(b []byte, bytesField protowire.Number) (numbers [4]uint64, data []byte, ok bool) {
	for len(b) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(b)
		size := -1
		switch {
		case tagSize < 0:
		case field < bytesField && kind == protowire.VarintType:
			numbers[field], size = protowire.ConsumeVarint(b[tagSize:])
		case field == bytesField && kind == protowire.BytesType:
			data, size = protowire.ConsumeBytes(b[tagSize:])
		}
		if size < 0 {
			return numbers, nil, false
		}
		b = b[tagSize+size:]
	}
	return numbers, data, true
}
