package member

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lanternwork/lantern/internal/disk"
)

// A link to itself fails to open for root too, and no byte is harmed.
func TestFilesThatCannotBeOpenedAreNoLostDisk(t *testing.T) {
	for _, file := range []string{stampFile, replicaPrefix + "*", replicaPrefix + "*/*.wal"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			s := startStore(t, 3)
			era, behind, others := s.era(), s.nodes[2], s.nodes[:2]
			kill(behind)
			s.write(5)
			kill(others...)
			var mend []func()
			var explained atomic.Bool
			for _, n := range others {
				paths, _ := filepath.Glob(filepath.Join(n.cfg.Data, file))
				path, aside := paths[0], filepath.Join(n.cfg.Data, "aside")
				must(t, os.Rename(path, aside))
				must(t, os.Symlink(path, path))
				mend = append(mend, func() { s.replaceLink(path, aside) })
				n.cfg.OnWaiting = func(obstacle error) {
					if strings.Contains(obstacle.Error(), "cannot open its files") {
						explained.Store(true)
					}
				}
			}
			start(s.nodes...)
			s.checkHalted(s.nodes...)
			if !explained.Load() {
				t.Error("no node says what it waits for")
			}
			for _, f := range mend {
				f()
			}
			s.checkWhole(era, s.nodes...)
		})
	}
}

// replaceLink leaves no moment in which the path is missing.
func (s *testStore) replaceLink(path, target string) {
	must(s.t, os.Symlink(target, target+".link"))
	must(s.t, os.Rename(target+".link", path))
}

func TestARunAsRootLeavesItsFilesToTheOwner(t *testing.T) {
	const user = 65532
	s := newStore(t, 1)
	data := s.nodes[0].cfg.Data
	if os.Chown(data, user, user) != nil {
		t.Skip("needs root")
	}
	start(s.nodes...)
	s.found()
	s.write(1)
	stopCleanly(s.nodes[0])
	must(t, filepath.Walk(data, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != user {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
}

func TestWhichErrorsShowDamage(t *testing.T) {
	for want, errnos := range map[bool][]syscall.Errno{
		true:  {syscall.EIO, syscall.EBADMSG, disk.ErrCorrupt, syscall.ENODATA, syscall.EILSEQ},
		false: {syscall.EACCES, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ESTALE, syscall.ETIMEDOUT, syscall.EROFS},
	} {
		for _, errno := range errnos {
			if isDamage(&fs.PathError{Op: "open", Path: stampFile, Err: errno}) != want {
				t.Errorf("%v: want %v", errno, want)
			}
		}
	}
}
