package share

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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
	// finalTimeout is how long all the last reads may take, and hurriedTimeout how long they go on in a run that is cut short.
	finalTimeout, hurriedTimeout = 30 * time.Second, 3 * time.Second
	finalRetry                   = 500 * time.Millisecond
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
// reads are no part of the scenario, so while that is played they are a small steady load.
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
		if err := r.each(ctx, reading, due); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Shortfall counts the rooms whose final log was Unread, and those whose log was Abridged to its snapshot and the records not read before.
type Shortfall struct{ Unread, Abridged int }

// readAll reads all that the store has of each room. The record is closed, so only the store's own budget paces
// that. Once unhurried has ended, it reads only what the final state needs, and soon stops.
func (r *logReader) readAll(ctx, unhurried context.Context) (Shortfall, error) {
	reading, stop := Outlast(unhurried, hurriedTimeout)
	defer stop()
	defer time.AfterFunc(finalTimeout, stop).Stop()
	var unread, abridged atomic.Int64
	var group errgroup.Group
	group.SetLimit(mostInFlight)
	for _, b := range r.rooms {
		group.Go(func() error {
			var from uint64
			if unhurried.Err() != nil {
				from = b.position
			}
			log, err := r.readFinal(reading, b, from)
			if errors.Is(err, errNotNow) {
				unread.Add(1)
				return nil
			} else if err != nil {
				return fmt.Errorf("reading the log of %s back: %w", b.room, err)
			}
			if from > 1 && log.GetFirst() > 1 {
				abridged.Add(1)
			}
			r.clocks.localizeLog(b.shard, log)
			return r.audit(ctx, []*logpb.Log{log})
		})
	}
	err := group.Wait()
	return Shortfall{int(unread.Load()), int(abridged.Load())}, err
}

// readFinal tries until ctx ends. The log of a room that the store does not have has nothing but its name.
func (r *logReader) readFinal(ctx context.Context, b *bookmark, from uint64) (*logpb.Log, error) {
	for more := ctx.Err() == nil; more; more = Sleep(ctx, finalRetry) {
		if log, err := r.read(ctx, b, from, true); !errors.Is(err, errNotNow) {
			return cmp.Or(log, &logpb.Log{Room: b.room}), err
		}
	}
	return nil, errNotNow
}

// each reads rooms in paced batches. The end of reading stops the reads, but never a hand-over that has begun.
func (r *logReader) each(ctx, reading context.Context, rooms []*bookmark) error {
	size := min(max(int(r.budget*readTick.Seconds()/leastRead), 1), mostInFlight)
	for batch := range slices.Chunk(rooms, size) {
		if !Sleep(reading, time.Until(r.rested)) {
			return ctx.Err()
		}
		began, logs := time.Now(), make([]*logpb.Log, len(batch))
		var group errgroup.Group
		for i, b := range batch {
			group.Go(func() (err error) {
				logs[i], err = r.readNews(reading, b)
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
	log, err := r.read(ctx, b, b.position, b.position == 0)
	if log != nil && b.position > 0 && !b.begins(log) {
		log, err = r.read(ctx, b, 0, true)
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

// read returns nil for a room that the store does not have.
func (r *logReader) read(ctx context.Context, b *bookmark, from uint64, withSnapshot bool) (*logpb.Log, error) {
	reply, shard, err := r.store.Ask(ctx, &clusterpb.ToStore{
		Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{Room: b.room, From: from, WithSnapshot: withSnapshot}},
	})
	if errors.Is(err, shards.ErrUnavailable) || err != nil && ctx.Err() != nil || reply.GetFailure() == clusterpb.Reply_FAILURE_BUSY {
		return nil, errNotNow
	}
	b.shard = shard
	return reply.GetLog(), err
}
