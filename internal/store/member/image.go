package member

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
)

// An image is a database on its way to another node: a line of JSON, the
// database file, and a checksum of both.
type imageHeader struct {
	origin
	Size int64
}

// origin is what a node needs, besides a database, to run in a cluster.
type origin struct {
	lineage
	Cluster uint64
	// Term is the least that the node may start at. Lower ones may have had a leader.
	Term uint64
}

// newChecksum guards against damage, not forgery, and is on the path of every restart.
func newChecksum() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

func (r *run) writeImage(w io.Writer) error {
	if !r.open.TryRLock() {
		return errors.New("stopped")
	}
	snapshot := r.etcd.Backend().Snapshot()
	r.open.RUnlock()
	defer snapshot.Close()
	sum := newChecksum()
	summed := io.MultiWriter(w, sum)
	if err := json.NewEncoder(summed).Encode(imageHeader{origin: r.origin, Size: snapshot.Size()}); err != nil {
		return err
	}
	if _, err := snapshot.WriteTo(summed); err != nil {
		return err
	}
	_, err := w.Write(sum.Sum(nil))
	return err
}

// readImage checks an image while it copies the database in it to db, if checkSize allows.
func readImage(image io.Reader, db io.Writer, checkSize func(int64) error) (origin, error) {
	reader := bufio.NewReaderSize(image, 256<<10)
	var header imageHeader
	line, err := reader.ReadSlice('\n')
	if err != nil || json.Unmarshal(line, &header) != nil || header.Store == 0 {
		return origin{}, errors.Join(errors.New("not an image of a store"), err)
	}
	if err := checkSize(header.Size); err != nil {
		return origin{}, err
	}
	sum := newChecksum()
	sum.Write(line)
	if _, err := io.CopyN(io.MultiWriter(db, sum), reader, header.Size); err != nil {
		return origin{}, fmt.Errorf("the image is incomplete: %w", err)
	}
	want := make([]byte, sum.Size())
	if _, err := io.ReadFull(reader, want); err != nil || !bytes.Equal(want, sum.Sum(nil)) {
		return origin{}, errors.New("the image is damaged: its checksum is wrong")
	}
	return header.origin, nil
}
