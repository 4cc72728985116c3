package parts

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/internal/recorder/storage"
)

const spoolEvery, batchSuffix = retryAfter / 4, ".batch"

// Spool is a folder on the recorder's own disk. It has a copy of the batches that the storage is slow to take,
// so that they outlast the process. Each part has a folder there, which its writer keeps locked. The empty Spool keeps nothing.
type Spool string

// SpoolFor returns a storage's spool, under the user's cache folder. Nothing is made there until it is needed.
func SpoolFor(s storage.Storage) (Spool, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256([]byte(s.Location("")))
	return Spool(filepath.Join(cache, "lantern-recorder", fmt.Sprintf("%x", sum[:8]))), nil
}

// spooledPart is one part's folder in a spool.
type spooledPart struct {
	folder string
	// lock is nil until the folder is this process's.
	lock *os.File
	// numbers are those of the batches that have been copied, in order.
	numbers []int
	// failedAt is the oldest batch that was waiting when a copy failed. The next try waits until that one
	// is stored, so that a spool on the storage's own full disk does not take the space that is freed.
	failedAt int
}

// follow keeps the copy of a part's waiting batches up to date, until stop is called.
func (s Spool) follow(part string, waiting func() (_ []batch, overdue bool)) (stop func()) {
	if s == "" {
		return func() {}
	}
	p, stopping := &spooledPart{folder: filepath.Join(string(s), part)}, make(chan struct{})
	go func() {
		for ticks := time.Tick(spoolEvery); ; {
			select {
			case <-ticks:
				p.update(waiting())
			case <-stopping:
				return
			}
		}
	}()
	return func() {
		stopping <- struct{}{}
		queue, _ := waiting()
		p.update(queue, true)
		p.release()
	}
}

func (p *spooledPart) update(queue []batch, overdue bool) {
	if len(queue) == 0 {
		p.remove()
		return
	}
	for ; len(p.numbers) > 0 && p.numbers[0] < queue[0].Number; p.numbers = p.numbers[1:] {
		_ = os.Remove(p.file(p.numbers[0])) // It would do no harm.
	}
	if !overdue && len(p.numbers) == 0 || p.failedAt == queue[0].Number {
		return
	}
	for _, b := range queue[len(p.numbers):] {
		if err := p.add(b); err != nil {
			slog.Error("what waits for the storage is only in memory, since it cannot be spooled", "error", err)
			p.failedAt = queue[0].Number
			return
		}
		p.numbers = append(p.numbers, b.Number)
	}
}

func (p *spooledPart) file(number int) string {
	return filepath.Join(p.folder, fmt.Sprintf("%010d%s", number, batchSuffix))
}

func (p *spooledPart) add(b batch) error {
	if p.lock == nil {
		if err := errors.Join(os.MkdirAll(p.folder, 0o700), p.acquire()); err != nil {
			return err
		}
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(b); err != nil {
		return err
	}
	return disk.Replace(p.file(b.Number), encoded.Bytes())
}

// acquire fails if a living process has the folder.
func (p *spooledPart) acquire() (err error) {
	if p.lock, err = os.Open(p.folder); err != nil {
		return err
	}
	if err = syscall.Flock(int(p.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		p.release()
	}
	return err
}

func (p *spooledPart) release() {
	_ = p.lock.Close()
	p.lock = nil
}

func (p *spooledPart) remove() {
	if p.lock != nil {
		_ = os.RemoveAll(p.folder) // The next start tries again.
		p.numbers = nil
		p.release()
	}
}

// Recover stores what recorders that have ended left in the spool. It waits for the storage until ctx ends.
func (s Spool) Recover(ctx context.Context, to storage.Storage) error {
	entries, err := os.ReadDir(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var all errgroup.Group // A finisher waits only for parts that are growing.
	for _, entry := range entries {
		if p := (&spooledPart{folder: filepath.Join(string(s), entry.Name())}); p.acquire() == nil {
			all.Go(func() error { return p.recover(ctx, to) })
		}
	}
	return errors.Join(err, all.Wait())
}

func (p *spooledPart) recover(ctx context.Context, to storage.Storage) error {
	defer p.release()
	queue, err := p.read()
	if err == nil && len(queue) > 0 {
		place, part := Place{Storage: to, folder: queue[0].Folder}, filepath.Base(p.folder)
		if closed, _ := IsClosed(ctx, place); !closed { // storeSpooled asks again, and reports any error.
			defer pulse(ctx, place, part)()
		}
		err = persist(ctx, func() error { return storeSpooled(ctx, place, part, queue) })
	}
	if err == nil {
		p.remove()
	}
	return err
}

func (p *spooledPart) read() ([]batch, error) {
	folder := os.DirFS(p.folder)
	names, err := fs.Glob(folder, "*"+batchSuffix)
	queue := make([]batch, len(names))
	for i, name := range names {
		encoded, failure := fs.ReadFile(folder, name)
		err = errors.Join(err, failure, gob.NewDecoder(bytes.NewReader(encoded)).Decode(&queue[i]))
	}
	return queue, err
}

// storeSpooled stores the batches that follow a part's manifest.
func storeSpooled(ctx context.Context, place Place, part string, queue []batch) error {
	if closed, err := IsClosed(ctx, place); err != nil {
		return err
	} else if closed {
		return storeLate(ctx, place, queue)
	}
	var stored manifest
	if err := readJSON(ctx, place, place.path(partsFolder, part, manifestFile), &stored); err != nil {
		return err
	}
	queue = slices.DeleteFunc(slices.Clone(queue), func(b batch) bool { return b.Number <= stored.Commits })
	if len(queue) > 0 && queue[0].Number > stored.Commits+1 { // The storage has lost the rest, or a finisher has just removed it.
		return storeLate(ctx, place, queue)
	}
	for len(queue) > 0 {
		r := newRound(queue, roundSize)
		if err := r.try(ctx, place); err != nil {
			return err
		}
		queue = queue[r.batches:]
	}
	return nil
}

// storeLate keeps the batches that can get into none of a recording's files. No finished file may change, so they become files that play by themselves.
func storeLate(ctx context.Context, place Place, queue []batch) error {
	all := newRound(queue, math.MaxInt)
	var part manifest
	if err := json.Unmarshal(all.last.Manifest, &part); err != nil {
		return err
	}
	for name, late := range all.writes {
		name = path.Base(name)
		if late.Offset > 0 {
			late.Data = slices.Concat(part.header(name), late.Data)
		}
		err := place.Create(ctx, place.path(lateFolder, part.Name, name), bytes.NewReader(late.Data), int64(len(late.Data)))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	slog.Warn("what the spool had of a recording cannot get into its files, and now lies beside them", "location", place.Location(place.path(lateFolder, part.Name)))
	return nil
}
