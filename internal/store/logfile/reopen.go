package logfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/disk"
)

// reopen prepares a verified log for writing.
func (f *File) reopen() (_ *wal.WAL, err error) {
	from := f.Terms().Last
	if f.last != nil {
		if from, err = f.last.prepare(from); err != nil {
			return nil, err
		}
		f.last = nil
	}
	// The library would take what a crash left in these for empty space.
	unused, err := spares(f.dir)
	if err != nil {
		return nil, err
	}
	for _, path := range unused {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	w, err := wal.Open(zap.NewNop(), f.dir, &walpb.Snapshot{Index: &from, Term: new(uint64(0))})
	if err != nil {
		return nil, err
	}
	if _, _, _, err := w.ReadAll(); err != nil && !errors.Is(err, wal.ErrSnapshotNotFound) {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// prepare takes the last segment of a log that ends at an index, and returns the index at which the library should open the log.
// The library decodes all of the segment that it opens, slowly, and a shard that has lost its quorum waits for that on two nodes in turn.
// So a segment that holds much is closed here, as the library would close it, and the library gets an empty one.
func (o *outline) prepare(last uint64) (uint64, error) {
	closes := len(o.entries) > 0 && o.size > wal.SegmentSizeBytes/16
	switch err := o.rewrite(closes); {
	case err != nil:
		return 0, err
	case closes:
		return last + 1, o.beginNext(last + 1)
	}
	return max(last, o.next), nil
}

// rewrite drops a segment's torn record, and writes all the others again. After a sync has
// failed, the page cache shows records that it will never write, and later ones would lie behind that hole.
func (o *outline) rewrite(closes bool) error {
	file, err := os.OpenFile(o.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, o.size))
	if err == nil && (o.torn || closes) {
		err = file.Truncate(o.size)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// beginNext makes the segment that follows this one. It gets its name only once its head is on the disk.
func (o *outline) beginNext(index uint64) error {
	var head []byte
	for _, kind := range []int64{wal.CrcType, wal.MetadataType} {
		record, err := proto.Marshal(&walpb.Record{Type: &kind, Crc: &o.ends})
		if err != nil {
			return err
		}
		length, padding := uint64(len(record)), -len(record)&(lengthSize-1)
		if padding > 0 {
			length |= uint64(0x80|padding) << 56
		}
		head = append(append(binary.LittleEndian.AppendUint64(head, length), record...), make([]byte, padding)...)
	}
	path := filepath.Join(filepath.Dir(o.path), fmt.Sprintf(nameFormat+".wal", o.sequence+1, index))
	if err := disk.Replace(path, head); err != nil {
		return err
	}
	return os.Truncate(path, wal.SegmentSizeBytes) // The library reserves space for as much as it finds.
}
