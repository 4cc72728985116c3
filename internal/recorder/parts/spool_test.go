package parts

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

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
		if check(t, err); len(r.Files) == 0 || describe(t, place, r) != "<0><1><2><3><4><5>" || len(left) > 0 {
			t.Errorf("got %v, and the spool has %v", r, left)
		}
	})
}

func TestASpoolLeavesAFinishedRecordingAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place, spool := PlaceOf(folder, "room", "id"), leftByAKill(t, storage.Folder(t.TempDir()))
		check(t, speak(t, place, 8, 9).Close())
		_, err := Finish(t.Context(), place, stopped(9), "")
		check(t, errors.Join(err, spool.Recover(t.Context(), folder)))
		files, _ := os.ReadDir(place.String())
		if left, _ := os.ReadDir(string(spool)); len(files) != 2 || len(left) > 0 {
			t.Errorf("the recording has %v, and the spool %v", files, left)
		}
	})
}
