package store

import (
	"context"
	"runtime"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

// unsettled is more entries than a leader has in flight. A head start leaves so many out, since the store may go on without them.
const unsettled = 32

// loaded is a table, and the batches that it was made of.
type loaded struct {
	table   *roomlog.Table
	batches []milestone
}

// loadTable takes batches and their revisions from next, until that has no more or ctx ends.
func loadTable(ctx context.Context, next func() (batch []byte, revision int64, err error)) (loaded, error) {
	var batches []milestone
	table, times, err := roomlog.Load(func() ([]byte, error) {
		if ctx.Err() != nil {
			return nil, nil
		}
		batch, revision, err := next()
		batches = append(batches, milestone{revision: revision})
		return batch, err
	}, runtime.GOMAXPROCS(0))
	for i, at := range times {
		batches[i].time = at
	}
	return loaded{table, batches[:len(times)]}, err
}

// headStart is the rooms as a node has them before it has joined: from its last run, or read from its own disk while it waits
// for its peers. It is only a guess, and is used if the log that the store goes on with turns out to have the same last entry.
type headStart struct {
	// It is made of the entries after trimmed. If the present log still needs earlier ones, its rooms may be incomplete.
	trimmed int64
	through logfile.Position
	// result gives one value, whose table is nil if the disk could not be read. Abandon hurries that.
	result  chan loaded
	abandon context.CancelFunc
}

func keptFromLastRun(rooms loaded, through logfile.Position) *headStart {
	h := &headStart{through: through, result: make(chan loaded, 1), abandon: func() {}}
	h.result <- rooms
	return h
}

// readAhead begins to load a log that has been verified. It returns nil for one that is too short to bother with, or cannot be opened.
func readAhead(ctx context.Context, log *logfile.File) *headStart {
	terms := log.Terms()
	if terms.Last <= log.Trimmed()+unsettled {
		return nil
	}
	last := terms.Last - unsettled
	entries, err := log.Read(log.Trimmed()+1, last)
	if err != nil {
		return nil
	}
	h := &headStart{trimmed: int64(log.Trimmed()), through: logfile.Position{Term: terms.At(last), Index: last}, result: make(chan loaded, 1)}
	ctx, h.abandon = context.WithCancel(ctx)
	go func() {
		defer h.abandon()
		rooms, _ := readLog(ctx, entries) // The load that takes its place reports any damage.
		h.result <- rooms
	}()
	return h
}

func readLog(ctx context.Context, entries *logfile.Cursor) (loaded, error) {
	defer entries.Close()
	rooms, err := loadTable(ctx, func() ([]byte, int64, error) {
		for {
			entry, err := entries.Next()
			if entry == nil {
				return nil, 0, err
			}
			if batch, err := logfile.Unseal(entry); batch != nil || err != nil {
				return batch, int64(entry.GetIndex()), err
			}
		}
	})
	if ctx.Err() != nil {
		return loaded{}, ctx.Err()
	}
	return rooms, err
}
