package parts

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/room/recording"
)

const (
	// A round takes batches until it has roundSize bytes, so that a long backlog is seen to shrink.
	roundSize    = 8 << 20
	writesAtOnce = 16
)

// batch is what one commit adds to a part. It is never modified. A later release must be able to read it from a spool.
type batch struct {
	// Folder is the recording's, and Number is the manifest's Commits.
	Folder string
	Number int
	// Writes is by the file's name.
	Writes   map[string]write
	Manifest []byte
}

// advance returns the batch's manifest, unless a later one is stored. A dead recorder's write may land after those that were made from its spool.
func (b batch) advance(stored []byte) []byte {
	var old manifest
	if json.Unmarshal(stored, &old) == nil && old.Commits > b.Number {
		return nil
	}
	return b.Manifest
}

// write appends to a file, or if Whole is set, makes one.
type write struct {
	Offset int64
	Data   []byte
	Whole  bool
}

// round stores a part's oldest batches together.
type round struct {
	last          batch
	writes        map[string]*roundWrite
	batches, size int
}

type roundWrite struct {
	write
	done bool
}

func newRound(queue []batch, enough int) *round {
	r := &round{writes: map[string]*roundWrite{}}
	for ; r.batches < len(queue) && r.size < enough; r.batches++ {
		r.last = queue[r.batches]
		for name, next := range r.last.Writes {
			r.size += len(next.Data)
			if r.writes[name] != nil {
				r.writes[name].Data = append(r.writes[name].Data, next.Data...)
			} else {
				next.Data = slices.Clip(next.Data)
				r.writes[name] = &roundWrite{write: next}
			}
		}
	}
	return r
}

func (r *round) try(ctx context.Context, place Place) error {
	var described manifest
	if err := json.Unmarshal(r.last.Manifest, &described); err != nil {
		return err
	}
	var all errgroup.Group
	all.SetLimit(writesAtOnce)
	for name, next := range r.writes {
		all.Go(func() (err error) {
			switch {
			case next.done:
			case next.Whole:
				err = place.Replace(ctx, name, next.Data)
			default:
				err = place.Append(ctx, name, next.Offset, next.Data)
			}
			next.done = err == nil
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if err := place.Update(ctx, place.path(partsFolder, described.Name, manifestFile), r.last.advance); err != nil || len(described.SegmentsMs) == 0 {
		return err
	}
	return place.Update(ctx, place.path(recording.PlaylistFile), described.extend)
}

// persist tries until it succeeds, or ctx ends.
func persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(retryAfter):
		case <-ctx.Done():
			return err
		}
	}
}
