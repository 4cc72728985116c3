// Package backup copies what a cluster cannot make again to a file, and back, through a gateway.
package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternwork/lantern/proto/adminpb"
)

// A file is a gzip stream of magic and then of BackupParts, each after its length. Only the last has no next page.
// With gzip's checksum, that shows any damage or cut.
const magic = "lantern backup 1\n"

// maxPart is more than the removals of all the logs in a part.
const maxPart = 1 << 30

var errNotABackup = errors.New("it is not a backup that this build can read")

// parts yields those of a file. Only its end without an error shows that they were sound.
func parts(file io.Reader) iter.Seq2[*adminpb.BackupPart, error] {
	return func(yield func(*adminpb.BackupPart, error) bool) {
		plain, err := open(file)
		for isLast := false; err == nil && !isLast; {
			part := new(adminpb.BackupPart)
			if err = (protodelim.UnmarshalOptions{MaxSize: maxPart}).UnmarshalFrom(plain, part); err == nil && !yield(part, nil) {
				return
			}
			isLast = part.GetNextPage() == ""
		}
		if err == nil {
			err = checkEnd(plain)
		}
		if errors.Is(err, errNotABackup) {
			yield(nil, err)
		} else if err != nil {
			yield(nil, fmt.Errorf("it is damaged or cut short: %w", err))
		}
	}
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
