package backup

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// A call is repeated for up to retryFor, which outlasts a change of a shard's leader or a restart of the shard.
	retryFor, retryAfter = time.Minute, 250 * time.Millisecond
	// partsAhead may wait to be compressed.
	partsAhead = 4
)

// API makes a call of the admin API.
type API func(ctx context.Context, method, path string, in, out proto.Message) error

// call repeats what the cluster cannot do just now.
func (api API) call(ctx context.Context, method, path string, in, out proto.Message) error {
	for began := time.Now(); ; {
		err := api(ctx, method, path, in, out)
		if !admin.MayPass(err) || time.Since(began) > retryFor || pause(ctx) != nil {
			return err
		}
	}
}

func pause(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-time.After(retryAfter):
	}
	return ctx.Err()
}

func count(into *adminpb.BackupContents, source *adminpb.BackupSource, rooms ...*adminpb.BackupRoom) {
	into.Taken = cmp.Or(into.Taken, source.GetTaken())
	for _, room := range rooms {
		into.Removals += uint32(len(room.GetRemovals()))
		if room.GetSaved() != nil {
			into.Saved++
		}
	}
}

// Write reads every shard into a file. It compresses one part while it waits for the next.
func Write(ctx context.Context, api API, file io.Writer) (*adminpb.BackupContents, error) {
	contents, fetched := new(adminpb.BackupContents), make(chan *adminpb.BackupPart, partsAhead)
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		defer close(fetched)
		return fetch(ctx, api, fetched)
	})
	both.Go(func() error {
		packed := gzip.NewWriter(file)
		if _, err := io.WriteString(packed, magic); err != nil {
			return err
		}
		for part := range fetched {
			if _, err := protodelim.MarshalTo(packed, part); err != nil {
				return err
			}
			count(contents, part.GetSource(), part.GetRooms()...)
		}
		return packed.Close()
	})
	return contents, both.Wait()
}

func fetch(ctx context.Context, api API, into chan<- *adminpb.BackupPart) error {
	for path := admin.BackupPath; ; {
		part := new(adminpb.BackupPart)
		if err := api.call(ctx, http.MethodGet, path, nil, part); err != nil {
			return err
		}
		select {
		case into <- part:
		case <-ctx.Done():
			return ctx.Err()
		}
		if part.GetNextPage() == "" {
			return nil
		}
		path = admin.BackupPath + "?page=" + url.QueryEscape(part.GetNextPage())
	}
}

// Check reads all of a file, and returns an error unless it is a whole backup.
func Check(file io.Reader) (*adminpb.BackupContents, error) {
	contents := new(adminpb.BackupContents)
	for next, err := range items(file) {
		if err != nil {
			return nil, err
		}
		count(contents, next.source, next.room)
	}
	return contents, nil
}
