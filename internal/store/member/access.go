package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/internal/disk"
)

// readDisk waits until the disk can be judged. The node stays busy meanwhile, so no
// comparison goes on without a log that may be the only one to have a change.
func (m *Member) readDisk(ctx context.Context) (stored, error) {
	for explainAt := time.Now(); ; {
		own, err := m.data.examine(m.names)
		if err == nil {
			return own, nil
		}
		if isDamage(err) {
			damageFound.Inc()
			m.log.Error("the log on this disk is damaged; counting it as lost", "err", err)
			return own, nil
		}
		if !time.Now().Before(explainAt) {
			m.explain(fmt.Errorf("cannot open its files: %w", unwrapPath(err)))
			explainAt = time.Now().Add(explainEvery)
		}
		if !pause(ctx, retryPause) {
			return stored{}, ctx.Err()
		}
	}
}

// isDamage tells a failed check, a missing file and a bad sector from a failure that says
// nothing of what the disk holds, such as a lack of rights, descriptors or memory.
func isDamage(err error) bool {
	errno, system := errors.AsType[syscall.Errno](err)
	return !system || slices.Contains([]syscall.Errno{
		syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, // A file is missing.
		syscall.EBADMSG, disk.ErrCorrupt, // The file system has found damage.
		syscall.EIO, syscall.ENODATA, syscall.EILSEQ, // The device has.
	}, errno)
}

// unwrapPath leaves out what the callers of a failed system call made of it.
func unwrapPath(err error) error {
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		return cause
	}
	return err
}

// restoreOwner gives what a run as root has written to the directory's owner, who could
// otherwise not read it. If that fails, the owner's next run waits and names the file.
func (d *dataDir) restoreOwner() {
	info, err := os.Stat(d.path)
	if err != nil || os.Geteuid() != 0 {
		return
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return
	}
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return
	}
	defer root.Close()
	_ = fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, _ error) error {
		if !isOurs(path) {
			return nil
		}
		return root.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}

func isOurs(path string) bool {
	return path == lockFile || strings.HasPrefix(path, diskIDFile) || strings.HasPrefix(path, stampFile) || strings.HasPrefix(path, replicaPrefix) ||
		strings.HasPrefix(path, asidePrefix)
}
