package share

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// readEvery is well inside the time for which the store keeps a record, or an empty room.
	readEvery = 20 * time.Second
	readTick  = 100 * time.Millisecond
	// shardBudget is how many bytes a second all hosts together read from one shard: a third of
	// the least network that a store node may have. Each read counts for leastRead or more.
	shardBudget = 8 << 20
	leastRead   = 4 << 10
	// mostInFlight bounds one host's reads at once, and the logs that it holds.
	mostInFlight = 64
	// finalTimeout is how long the store may stay out of reach at the end.
	finalTimeout = time.Minute
)

// errNotNow is a read that the store did not answer, and may later.
var errNotNow = errors.New("the store is out of reach or busy")

// logStore is the part of a shards.Set that the log reader uses.
type logStore interface {
	Count() int
	For(room string) int
	Prompt(shard int) bool
	Time(shard int) time.Duration
	Ask(ctx context.Context, m *clusterpb.ToStore) (_ *clusterpb.Reply, shard int, _ error)
}

// logReader reads rooms' logs back from the store and hands them to the checker. The
// reads are no part of the scenario, so they are a small steady load and never a burst.
type logReader struct {
	store  logStore
	audit  func(context.Context, []*logpb.Log) error
	rooms  []*bookmark
	clocks shardClocks
	// budget is this host's part, in bytes a second, and rested is when its last batch is paid for.
	budget float64
	rested time.Time
}

// bookmark is how far a room's log has been read.
type bookmark struct {
	room     string
	shard    int // The one that last answered for it, since shards may be added.
	due      time.Time
	position uint64
	record   *logpb.Record
}

// newLogReader reads some of a scenario's rooms. Its part of the budget is their part of the people.
func newLogReader(store logStore, played *scenario.Scenario, rooms []scenario.Room, audit func(context.Context, []*logpb.Log) error) *logReader {
	r := &logReader{store: store, audit: audit, clocks: shardClocks{readings: map[int][]clockReading{}}}
	now, people := time.Now(), 0
	for i, room := range rooms {
		due := now.Add(readEvery * time.Duration(i) / time.Duration(len(rooms)))
		r.rooms, people = append(r.rooms, &bookmark{room: room.Name, shard: store.For(room.Name), due: due}), people+room.Size
	}
	r.budget = float64(shardBudget*store.Count()) * min(float64(people)/played.People(), 1)
	return r
}

// follow reads each room's new records before they are trimmed, until reading ends. It leaves
// a shard that is slow or down alone, and then catches up within its budget.
func (r *logReader) follow(ctx, reading context.Context) error {
	go r.clocks.follow(ctx, r.store)
	for Sleep(reading, readTick) {
		now := time.Now()
		due := slices.DeleteFunc(slices.Clone(r.rooms), func(b *bookmark) bool { return b.due.After(now) })
		slices.SortFunc(due, func(a, b *bookmark) int { return a.due.Compare(b.due) })
		if err := r.each(ctx, reading, due, r.readNews); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readAll reads all that the store has of each room.
func (r *logReader) readAll(ctx context.Context) error {
	return r.each(ctx, ctx, r.rooms, func(ctx context.Context, b *bookmark) (*logpb.Log, error) {
		timeout, cancel := context.WithTimeout(ctx, finalTimeout)
		defer cancel()
		for {
			log, err := r.read(timeout, b, 0)
			switch {
			case err == nil && log == nil:
				return &logpb.Log{Room: b.room}, nil
			case err == nil:
				return log, nil
			case !errors.Is(err, errNotNow) || !Sleep(timeout, time.Second):
				return nil, fmt.Errorf("reading the log of %s back: %w", b.room, err)
			}
		}
	})
}

// each reads rooms in paced batches. The end of reading stops the reads, but never a hand-over that has begun.
func (r *logReader) each(ctx, reading context.Context, rooms []*bookmark, read func(context.Context, *bookmark) (*logpb.Log, error)) error {
	size := min(max(int(r.budget*readTick.Seconds()/leastRead), 1), mostInFlight)
	for batch := range slices.Chunk(rooms, size) {
		if !Sleep(reading, time.Until(r.rested)) {
			return ctx.Err()
		}
		began, logs := time.Now(), make([]*logpb.Log, len(batch))
		var group errgroup.Group
		for i, b := range batch {
			group.Go(func() (err error) {
				logs[i], err = read(reading, b)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		cost := 0
		for i, log := range logs {
			if log != nil {
				cost += max(proto.Size(log), leastRead)
				r.clocks.localizeLog(batch[i].shard, log)
			}
		}
		logs = slices.DeleteFunc(logs, func(log *logpb.Log) bool { return log == nil })
		r.rested = began.Add(time.Duration(float64(cost) / r.budget * float64(time.Second)))
		if len(logs) > 0 {
			if err := r.audit(ctx, logs); err != nil {
				return err
			}
		}
	}
	return nil
}

// readNews reads from the last record seen. If that one is gone or differs,
// as when the room has ended and begun again, it reads everything.
func (r *logReader) readNews(ctx context.Context, b *bookmark) (*logpb.Log, error) {
	if !r.store.Prompt(b.shard) {
		return nil, nil
	}
	log, err := r.read(ctx, b, b.position)
	if log != nil && b.position > 0 && !b.begins(log) {
		log, err = r.read(ctx, b, 0)
	}
	if errors.Is(err, errNotNow) {
		b.due = time.Now().Add(time.Second)
		return nil, nil
	}
	b.due = time.Now().Add(readEvery)
	if n := len(log.GetRecords()); n > 0 {
		b.position, b.record = log.GetFirst()+uint64(n-1), log.GetRecords()[n-1]
	}
	return log, err
}

func (b *bookmark) begins(log *logpb.Log) bool {
	return log.GetFirst() == b.position && len(log.GetRecords()) > 0 && proto.Equal(log.GetRecords()[0], b.record)
}

// read returns nil for a room that the store does not have. Position 0 reads the snapshot too.
func (r *logReader) read(ctx context.Context, b *bookmark, from uint64) (*logpb.Log, error) {
	reply, shard, err := r.store.Ask(ctx, &clusterpb.ToStore{
		Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{Room: b.room, From: from, WithSnapshot: from == 0}},
	})
	if errors.Is(err, shards.ErrUnavailable) || err != nil && ctx.Err() != nil || reply.GetFailure() == clusterpb.Reply_FAILURE_BUSY {
		return nil, errNotNow
	}
	b.shard = shard
	return reply.GetLog(), err
}
