package etcddata

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// The batch that follows the one at revision R is the next write to key R mod 256. Each also
// sets a head key. After the first release, each had a seal beside it, with its checksum and its place.

const slots = 256

const (
	// headKey holds the ID of the last batch.
	headKey    = "lantern/head"
	slotPrefix = "lantern/log/"
	sealSuffix = "/seal"
)

// batchKey is where the batch that follows a revision goes.
func batchKey(after int64) string { return fmt.Sprintf("%s%02x", slotPrefix, after%slots) }

func sealKey(after int64) string { return batchKey(after) + sealSuffix }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// id names a batch. A batch that was written without a seal has the zero id.
type id struct {
	// Term is drawn at random by each writer, so no two writers share one.
	Term, Sequence uint64
}

func (i id) bytes() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, i.Term), i.Sequence)
}

// seal is written with each attempt to commit a batch, whether or not etcd takes
// the batch. No two attempts have equal seals.
type seal struct {
	ID      id
	Attempt uint32
	// Previous and After are the id and revision of the one batch that this may follow.
	Previous id
	After    int64
	// Trimmable is the highest revision to which the log may be trimmed.
	Trimmable int64
	Checksum  uint32
}

func parseSeal(b []byte) (s seal, ok bool) {
	end := len(b) - crc32.Size
	if end < 0 || checksum(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return s, false
	}
	_, err := binary.Decode(b[:end], binary.BigEndian, &s)
	return s, err == nil
}

// position is a place in the chain, just after some batch.
type position struct {
	revision int64
	id       id
	// known is false until a batch has been read, as the one at revision may be gone.
	known     bool
	trimmable int64
}

// precedes reports whether a seal names the batch at this position.
func (p position) precedes(s seal) bool {
	return s.After == p.revision && (!p.known || s.Previous == p.id)
}

// at returns the position of a sealed batch.
func (s seal) at(revision int64) position {
	return position{revision: revision, id: s.ID, known: true, trimmable: s.Trimmable}
}

// slot is what one revision wrote to a batch's key and to its seal's.
type slot struct {
	hasBatch, hasSeal bool
	checksum          uint32
	seal              seal
	// intact means that the seal's own checksum is right.
	intact bool
}

func (s *slot) set(key string, value []byte) {
	if strings.HasSuffix(key, sealSuffix) {
		s.hasSeal = true
		s.seal, s.intact = parseSeal(value)
	} else {
		s.hasBatch, s.checksum = true, checksum(value)
	}
}

// step checks a revision's writes, and returns the position after them.
func (p position) step(revision int64, written slot) (position, error) {
	if !written.hasSeal {
		if written.hasBatch {
			p.revision, p.id, p.known = revision, id{}, true
		}
		return p, nil
	}
	switch s := written.seal; {
	case !written.intact:
		return p, damaged(revision, "the seal's checksum is wrong")
	case !written.hasBatch && p.known && p.precedes(s):
		// The other nodes took this batch, so this one's head was misread.
		return p, damaged(revision, "a batch that follows the last was refused")
	case !written.hasBatch:
		return p, nil
	case written.checksum != s.Checksum:
		return p, damaged(revision, "the batch's checksum is wrong")
	case !p.precedes(s):
		return p, damaged(revision, "the batch does not follow the last")
	default:
		return s.at(revision), nil
	}
}

func damaged(revision int64, what string) error {
	return fmt.Errorf("%w at revision %d: %s", logfile.ErrDamaged, revision, what)
}
