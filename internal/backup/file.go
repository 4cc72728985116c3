// Package backup copies what a cluster cannot make again to a file, and back, through a gateway.
package backup

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
)

// A file is a gzip stream of magic and then of BackupParts, each after its length. Only the last has no next page.
// With gzip's checksum, that shows any damage or cut.
const magic = "lantern backup 1\n"

// maxField is well over what a gateway puts in one field of a part.
const maxField = 120 << 10

var errNotABackup = errors.New("it is not a backup that this build can read")

// item is one of a file's rooms, or the start of a part, which has none.
type item struct {
	source *adminpb.BackupSource
	room   *adminpb.BackupRoom
}

var errEnough = errors.New("the caller wants no more")

// items yields those of a file. Only its end without an error shows that they were sound.
func items(file io.Reader) iter.Seq2[item, error] {
	return func(yield func(item, error) bool) {
		plain, err := open(file)
		for more := true; err == nil && more; {
			more, err = readPart(plain, func(next item) bool { return yield(next, nil) })
		}
		if err == nil {
			err = checkEnd(plain)
		}
		switch {
		case err == nil, errors.Is(err, errEnough):
		case errors.Is(err, errNotABackup):
			yield(item{}, err)
		default:
			yield(item{}, fmt.Errorf("it is damaged or cut short: %w", err))
		}
	}
}

// readPart reports whether another part follows. It decodes one field at a time, since a part
// may have millions of removals, and a small file that says so must not get the memory for them.
func readPart(plain *bufio.Reader, yield func(item) bool) (more bool, err error) {
	left, err := binary.ReadUvarint(plain)
	var source *adminpb.BackupSource
	for err == nil && left > 0 {
		var field []byte
		if field, err = readField(plain, left); err != nil {
			return false, err
		}
		left -= uint64(len(field))
		var part adminpb.BackupPart
		if err := proto.Unmarshal(field, &part); err != nil {
			return false, err
		}
		source, more = cmp.Or(part.GetSource(), source), more || part.GetNextPage() != ""
		next := item{source: source, room: cmp.Or(part.GetRooms()...)}
		if next.room != nil && (next.room.GetName() == "" || source.GetTaken() == nil) {
			return false, errors.New("a room has no name or no date")
		}
		if !yield(next) {
			return false, errEnough
		}
	}
	return more, err
}

// readField returns the next field with its tag. Every field of a part has a length.
func readField(plain *bufio.Reader, left uint64) ([]byte, error) {
	tag, tagErr := binary.ReadUvarint(plain)
	size, sizeErr := binary.ReadUvarint(plain)
	if err := cmp.Or(tagErr, sizeErr); err != nil {
		return nil, err
	}
	field := binary.AppendUvarint(binary.AppendUvarint(nil, tag), size)
	if _, kind := protowire.DecodeTag(tag); kind != protowire.BytesType || size > maxField || uint64(len(field))+size > left {
		return nil, errors.New("a part has a field that no backup has")
	}
	head := len(field)
	field = append(field, make([]byte, size)...)
	_, err := io.ReadFull(plain, field[head:])
	return field, err
}

func open(file io.Reader) (*bufio.Reader, error) {
	unpacked, err := gzip.NewReader(file)
	if errors.Is(err, gzip.ErrHeader) {
		return nil, errNotABackup
	} else if err != nil {
		return nil, err
	}
	plain := bufio.NewReader(unpacked)
	first, err := plain.Peek(len(magic))
	if err == nil && string(first) != magic {
		return nil, errNotABackup
	}
	_, _ = plain.Discard(len(first)) // Those bytes are in its buffer.
	return plain, err
}

// checkEnd also has gzip compare its checksum.
func checkEnd(plain *bufio.Reader) error {
	switch _, err := plain.ReadByte(); {
	case err == nil:
		return errors.New("it goes on after its last part")
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}
