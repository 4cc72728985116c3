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
	readEvery = 10 * time.Second
	readTick  = 100 * time.Millisecond
	// readBatch bounds the reads in flight, and the logs held at once.
	readBatch = 64
	// finalPatience is how long the store may stay out of reach at the end.
	finalPatience = time.Minute
)

// logReader reads rooms' logs back from the store and hands them to the checker.
type logReader struct {
	store *shards.Set
	audit func(context.Context, []*logpb.Log) error
	rooms []*bookmark
}

// bookmark is how far a room's log has been read.
type bookmark struct {
	room     string
	due      time.Time
	position uint64
	record   *logpb.Record
}

func newLogReader(store *shards.Set, rooms []scenario.Room, audit func(context.Context, []*logpb.Log) error) *logReader {
	r := &logReader{store: store, audit: audit}
	now := time.Now()
	for i, room := range rooms {
		// Spread out, the reads are a small steady load on the store.
		r.rooms = append(r.rooms, &bookmark{room: room.Name, due: now.Add(readEvery * time.Duration(i) / time.Duration(len(rooms)))})
	}
	return r
}

// follow reads each room's new records before they are trimmed, until it is stopped.
// A room that could not be read stays due, so it is read as soon as an outage is over.
func (r *logReader) follow(ctx context.Context, stop <-chan struct{}) error {
	for Sleep(ctx, readTick) {
		select {
		case <-stop:
			return nil
		default:
		}
		now := time.Now()
		due := slices.DeleteFunc(slices.Clone(r.rooms), func(b *bookmark) bool {
			return b.due.After(now) || !r.store.Available(r.store.For(b.room))
		})
		if err := r.each(ctx, due, r.readNews); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readAll reads all that the store has of each room.
func (r *logReader) readAll(ctx context.Context) error {
	return r.each(ctx, r.rooms, func(ctx context.Context, b *bookmark) (*logpb.Log, error) {
		for began := time.Now(); ; Sleep(ctx, readTick) {
			log, err := r.read(ctx, b.room, 0)
			switch {
			case err == nil && log == nil:
				return &logpb.Log{Room: b.room}, nil
			case err == nil:
				return log, nil
			case !errors.Is(err, shards.ErrUnavailable) || time.Since(began) > finalPatience:
				return nil, fmt.Errorf("reading the log of %s back: %w", b.room, err)
			}
		}
	})
}

func (r *logReader) each(ctx context.Context, rooms []*bookmark, read func(context.Context, *bookmark) (*logpb.Log, error)) error {
	for batch := range slices.Chunk(rooms, readBatch) {
		logs := make([]*logpb.Log, len(batch))
		var group errgroup.Group
		for i, b := range batch {
			group.Go(func() (err error) {
				logs[i], err = read(ctx, b)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := r.audit(ctx, slices.DeleteFunc(logs, func(log *logpb.Log) bool { return log == nil })); err != nil {
			return err
		}
	}
	return nil
}

// readNews reads from the last record seen. If that one is gone or differs,
// as when the room has ended and begun again, it reads everything.
func (r *logReader) readNews(ctx context.Context, b *bookmark) (*logpb.Log, error) {
	log, err := r.read(ctx, b.room, b.position)
	if log != nil && b.position > 0 && !b.begins(log) {
		log, err = r.read(ctx, b.room, 0)
	}
	if errors.Is(err, shards.ErrUnavailable) {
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
func (r *logReader) read(ctx context.Context, room string, from uint64) (*logpb.Log, error) {
	reply, err := r.store.Call(ctx, r.store.For(room), &clusterpb.ToStore{
		Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{Room: room, From: from, WithSnapshot: from == 0}},
	})
	return reply.GetLog(), err
}
