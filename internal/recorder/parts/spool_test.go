package parts

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/recorder/storage"
)

// leftByAKill returns the spool of a recorder that was killed while its storage was down.
func leftByAKill(t *testing.T, folder storage.Folder) Spool {
	place := PlaceOf(faulty{folder, func() error { return errors.New("the bucket is down") }}, "room", "id")
	place.Spool = Spool(t.TempDir())
	w := speak(t, place, 0, 5)
	t.Cleanup(func() { _ = w.Close() })
	time.Sleep(2 * retryAfter)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, place.Spool.Recover(ctx, place.Storage)) // It must not try to store a living recorder's part.
	left := t.TempDir()
	check(t, os.CopyFS(left, os.DirFS(string(place.Spool))))
	return Spool(left)
}

func TestWhatARecorderCouldNotStoreOutlastsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place, spool := PlaceOf(folder, "room", "id"), leftByAKill(t, folder)
		check(t, spool.Recover(t.Context(), folder))
		r, err := Finish(t.Context(), place, stopped(5), "")
		left, _ := os.ReadDir(string(spool))
		check(t, err)
		if len(r.Files) == 0 || describe(t, place, r) != "<0><1><2><3><4><5>" || len(left) > 0 {
			t.Errorf("got %v, and the spool has %v", r, left)
		}
	})
}

func TestASpoolLeavesAFinishedRecordingAloneAndIsKeptBesideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place, spool := PlaceOf(folder, "room", "id"), leftByAKill(t, storage.Folder(t.TempDir()))
		check(t, speak(t, place, 8, 9).Close())
		r, err := Finish(t.Context(), place, stopped(9), "")
		check(t, errors.Join(err, spool.Recover(t.Context(), folder)))
		late, _ := filepath.Glob(filepath.Join(place.String(), "late/*/7-ada-*.mkv"))
		files, _ := os.ReadDir(place.String())
		if left, _ := os.ReadDir(string(spool)); len(files) != 3 || len(late) != 1 || len(left) > 0 {
			t.Fatalf("the recording has %v with %v, and the spool %v", files, late, left)
		}
		content, err := os.ReadFile(late[0])
		check(t, err)
		if words(content) != "<0><1><2><3><4><5>" || describe(t, place, r) != "<8><9> 0-8" {
			t.Errorf("the late file has %s, and the finished one %s", words(content), describe(t, place, r))
		}
	})
}

// The storage has lost the part's start, or a finisher has removed it just after the recorder found the recording open.
func TestASpoolThatNoLongerFitsItsPartIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place, spool := PlaceOf(folder, "room", "id"), leftByAKill(t, folder)
		batches, _ := filepath.Glob(filepath.Join(string(spool), "*/*"+batchSuffix))
		check(t, os.Remove(batches[0]))
		check(t, spool.Recover(t.Context(), folder))
		late, _ := filepath.Glob(filepath.Join(place.String(), "late/*/7-ada-*.mkv"))
		if len(late) != 1 {
			t.Fatalf("the late files are %v", late)
		}
		content, err := os.ReadFile(late[0])
		check(t, err)
		if got := words(content); !strings.HasSuffix(got, "<3><4><5>") {
			t.Errorf("the late file has %s", got)
		}
	})
}

// No second machine has a copy of what the storage would not take.
func TestWhatARecorderCouldNotStoreOutlastsItsMachine(t *testing.T) {
	knownbug.Expect(t, "the recording is <6><7> 0-6")
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place, spool := PlaceOf(folder, "room", "id"), leftByAKill(t, storage.Folder(t.TempDir()))
		check(t, errors.Join(os.RemoveAll(string(spool)), spool.Recover(t.Context(), folder), speak(t, place, 6, 7).Close()))
		r, err := Finish(t.Context(), place, stopped(7), "")
		check(t, err)
		if describe(t, place, r) != "<0><1><2><3><4><5><6><7> 5-6" {
			t.Errorf("the recording is %s", describe(t, place, r))
		}
	})
}

func TestADeadRecordersLateWritesTakeNothingBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place, spool := PlaceOf(folder, "room", "id"), leftByAKill(t, storage.Folder(t.TempDir()))
		spooled, _ := filepath.Glob(string(spool) + "/*")
		queue, err := (&spooledPart{folder: spooled[0]}).read()
		check(t, errors.Join(err, spool.Recover(t.Context(), folder), newRound(queue[:1], roundSize).try(t.Context(), place)))
		r, err := Finish(t.Context(), place, stopped(5), "")
		check(t, err)
		if describe(t, place, r) != "<0><1><2><3><4><5>" {
			t.Errorf("the recording is %s", describe(t, place, r))
		}
	})
}

func TestAFinisherWaitsForASpoolThatIsSlowToStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place, spool := PlaceOf(folder, "room", "id"), leftByAKill(t, storage.Folder(t.TempDir()))
		recovered := make(chan error)
		go func() {
			recovered <- spool.Recover(t.Context(), faulty{folder, func() error { time.Sleep(10 * time.Second); return nil }})
		}()
		check(t, AwaitBacklogs(t.Context(), place))
		r, err := Finish(t.Context(), place, stopped(5), "")
		check(t, errors.Join(err, <-recovered))
		if len(r.Files) == 0 || describe(t, place, r) != "<0><1><2><3><4><5>" {
			t.Errorf("got %v", r)
		}
	})
}

// nearlyFull takes small files, and at once refuses to append media until there is space.
type nearlyFull struct {
	storage.Storage
	spacious *atomic.Bool
}

func (n nearlyFull) Append(ctx context.Context, name string, offset int64, data []byte) error {
	if !n.spacious.Load() {
		return syscall.ENOSPC
	}
	return n.Storage.Append(ctx, name, offset, data)
}

func TestAFinisherWaitsForABacklogThatIsRefusedAtOnce(t *testing.T) {
	for name, store := range map[string]func(*testing.T, storage.Storage){
		"in memory": func(t *testing.T, to storage.Storage) {
			_ = speak(t, PlaceOf(to, "room", "id"), 0, 5).Close()
		},
		"in a spool": func(t *testing.T, to storage.Storage) {
			_ = leftByAKill(t, storage.Folder(t.TempDir())).Recover(t.Context(), to)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				folder, spacious := storage.Folder(t.TempDir()), new(atomic.Bool)
				var storing sync.WaitGroup
				storing.Go(func() { store(t, nearlyFull{folder, spacious}) })
				time.Sleep(3 * retryAfter)
				time.AfterFunc(3*stillFor, func() { spacious.Store(true) })
				check(t, AwaitBacklogs(t.Context(), PlaceOf(folder, "room", "id")))
				if !spacious.Load() {
					t.Error("the recording may be finished while its backlog waits")
				}
				storing.Wait()
			})
		})
	}
}
