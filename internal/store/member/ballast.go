package member

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// Only a commit trims the log, so a shard whose log had filled every disk could never start again. A node whose
// log is a large part of its disk therefore holds some space in a file, and frees it when it starts on a full disk.

const ballastFile = "ballast"

// tendBallast makes the ballast once the log takes a third of the space that it could, and drops it below a fifth.
func (d *dataDir) tendBallast(logSize int64) error {
	free, err := d.free()
	if err != nil {
		return err
	}
	path, size := filepath.Join(d.path, ballastFile), logfile.SpareSpace()*4/3
	info, err := os.Stat(path)
	switch held := err == nil; {
	case held && info.Size() < size: // A crash cut it short. The next call makes it anew.
		d.dropBallast()
	case held && logSize < (free+size)/4:
		d.dropBallast()
	case !held && logSize > free/2 && free > 2*size:
		file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		if err := errors.Join(fileutil.Preallocate(file, size, true), file.Close()); err != nil {
			d.dropBallast()
			return err
		}
	}
	return nil
}

// dropBallast reports whether there was one.
func (d *dataDir) dropBallast() bool { return os.Remove(filepath.Join(d.path, ballastFile)) == nil }
