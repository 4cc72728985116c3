package member

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap/zapcore"
)

// checkSpace fails unless a new replica has space for a database of some size,
// the two log files that etcd takes at once, and as much as a third to grow into.
// With less it would start, only to end the process.
func (d *dataDir) checkSpace(database int64) error {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(d.path, &disk); err != nil {
		return err
	}
	free, needed := disk.Bavail*uint64(disk.Bsize), uint64(database+3*wal.SegmentSizeBytes)
	if free < needed {
		return fmt.Errorf("%w: %s has %d MB free, and needs %d", syscall.ENOSPC, d.path, free/1e6, needed/1e6)
	}
	return nil
}

// lastWords sees the log entry with which etcd is about to end the process. A
// failed write leaves etcd's locks held and its goroutines stuck, so nothing short
// of a new process recovers from it.
type lastWords struct {
	onDiskFull func()
	otherwise  zapcore.CheckWriteHook
}

func (w lastWords) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	if w.onDiskFull != nil && slices.ContainsFunc(fields, saysDiskFull) {
		w.onDiskFull()
	}
	w.otherwise.OnWrite(entry, fields)
}

// saysDiskFull goes by the text, since bbolt does not wrap every error.
func saysDiskFull(field zapcore.Field) bool {
	err, ok := field.Interface.(error)
	return ok && (strings.Contains(err.Error(), syscall.ENOSPC.Error()) || strings.Contains(err.Error(), syscall.EDQUOT.Error()))
}
