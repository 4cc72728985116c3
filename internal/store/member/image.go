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
	"os"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"github.com/lanternwork/lantern/internal/disk/boltfile"
)

// imageRequest asks a node for its database. A build that knows neither field sends all of it.
type imageRequest struct {
	// PacedFor names the asker, if the store has a quorum without it and must not be disturbed.
	PacedFor string
	// Have is the end of the asker's own database, if that is of use.
	Have *tail
}

// An image is a database on its way to another node. It starts with this, as a line
// of JSON. Then comes a delta, or else the database file and a checksum of both.
type imageHeader struct {
	origin
	Size  int64
	Delta bool
	// Revision is one that the database has reached.
	Revision int64
}

// origin is what a node needs, besides a database, to run in a cluster.
type origin struct {
	lineage
	Cluster uint64
	// Term is the least that the node may start at. Lower ones may have had a leader.
	Term uint64
}

// newChecksum guards against damage, not forgery.
func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

func checksumOf(text []byte) uint32 {
	sum := newChecksum()
	sum.Write(text)
	return sum.Sum32()
}

// frozen is a running node's database at one moment.
type frozen struct {
	backend.Snapshot
	file boltfile.File
	// revision is one that it has reached.
	revision int64
}

// withDatabase holds the database still for read, while etcd goes on writing to other pages.
func (r *run) withDatabase(read func(frozen) error) error {
	if !r.open.TryRLock() {
		return errors.New("stopped")
	}
	db := frozen{revision: r.etcd.KV().Rev()}
	db.Snapshot = r.etcd.Backend().Snapshot()
	r.open.RUnlock()
	defer db.Close()

	tx := db.Snapshot.(interface { // It embeds bbolt's transaction.
		DB() *bbolt.DB
		Cursor() *bbolt.Cursor
	})
	data, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer data.Close()
	db.file = boltfile.File{Data: data, PageSize: int64(tx.DB().Info().PageSize), Size: db.Size(), Root: uint64(tx.Cursor().Bucket().Root())}
	return read(db)
}

func (r *run) writeImage(w io.Writer, have *tail) error {
	return r.withDatabase(func(db frozen) error {
		header := imageHeader{origin: r.origin, Size: db.Size(), Revision: db.revision, Delta: have != nil && db.continues(*have)}
		sum := newChecksum()
		summed := io.MultiWriter(w, sum)
		if err := json.NewEncoder(summed).Encode(header); err != nil {
			return err
		}
		if header.Delta {
			return writeDelta(w, db.file, *have)
		}
		if _, err := db.WriteTo(summed); err != nil {
			return err
		}
		_, err := w.Write(sum.Sum(nil))
		return err
	})
}

// image is one whose header has been read.
type image struct {
	imageHeader
	rest *bufio.Reader
	sum  hash.Hash
}

func openImage(body io.Reader) (*image, error) {
	i := &image{rest: bufio.NewReaderSize(body, 256<<10), sum: newChecksum()}
	line, err := i.rest.ReadSlice('\n')
	if err != nil || json.Unmarshal(line, &i.imageHeader) != nil || i.Store == 0 {
		return nil, errors.Join(errors.New("not an image of a store"), err)
	}
	i.sum.Write(line)
	return i, nil
}

// copyFile copies the database file of an image that is no delta.
func (i *image) copyFile(db io.Writer) error {
	if _, err := io.CopyN(io.MultiWriter(db, i.sum), i.rest, i.Size); err != nil {
		return fmt.Errorf("the image is incomplete: %w", err)
	}
	want := make([]byte, i.sum.Size())
	if _, err := io.ReadFull(i.rest, want); err != nil || !bytes.Equal(want, i.sum.Sum(nil)) {
		return errors.New("the image is damaged: its checksum is wrong")
	}
	return nil
}

// checkRevision finds a database that has lost its last writes.
func (i *image) checkRevision(db *database) error {
	if reached := db.chain.Revision(); reached < i.Revision {
		return fmt.Errorf("%w: it ends at revision %d, not %d", errDamaged, reached, i.Revision)
	}
	return nil
}
