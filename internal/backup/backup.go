package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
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
	// callSize bounds a call's rooms, since a gateway takes 128 KiB. With callsAtOnce it keeps a commit under a busy shard's usual limit.
	callSize = 64 << 10
	// logsInCall bounds those that need a commit each, so that the call ends in time.
	logsInCall  = 16
	callsAtOnce = 6
)

// API makes a call of the admin API.
type API func(ctx context.Context, method, path string, in, out proto.Message) error

// call repeats what the cluster cannot do just now.
func (api API) call(ctx context.Context, method, path string, in, out proto.Message) error {
	for began := time.Now(); ; {
		err := api(ctx, method, path, in, out)
		failed, _ := errors.AsType[*admin.Error](err)
		mayPass := failed != nil && (failed.Status == http.StatusTooManyRequests || failed.Status > http.StatusNotImplemented)
		if !mayPass || time.Since(began) > retryFor {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryAfter):
		}
	}
}

func count(into *adminpb.BackupContents, part *adminpb.BackupPart) {
	into.Taken = cmp.Or(into.Taken, part.GetSource().GetTaken())
	for _, room := range part.GetRooms() {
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
			count(contents, part)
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
	for part, err := range parts(file) {
		if err != nil {
			return nil, err
		}
		count(contents, part)
	}
	return contents, nil
}

// Restore brings back what the cluster has lost of a file that has passed Check. It is safe to repeat.
// With missing, it does that even for shards which have not lost their disks.
func Restore(ctx context.Context, api API, file io.Reader, missing bool) (*adminpb.Restored, error) {
	var mu sync.Mutex
	total := new(adminpb.Restored)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for part, err := range parts(file) {
		if err != nil || ctx.Err() != nil {
			return total, errors.Join(err, calls.Wait())
		}
		for _, rooms := range splitIntoCalls(part.GetRooms()) {
			calls.Go(func() error {
				var more adminpb.Restored
				err := api.call(ctx, http.MethodPost, admin.RestorePath, &adminpb.Restore{Source: part.GetSource(), Rooms: rooms, Missing: missing}, &more)
				mu.Lock()
				defer mu.Unlock()
				total.Saved, total.WithRemovals, total.Lost = total.Saved+more.Saved, total.WithRemovals+more.WithRemovals, total.Lost || more.Lost
				total.Kept, total.LeftOut = append(total.Kept, more.Kept...), append(total.LeftOut, more.LeftOut...)
				return err
			})
		}
	}
	err := calls.Wait()
	return total, err
}

func splitIntoCalls(rooms []*adminpb.BackupRoom) (calls [][]*adminpb.BackupRoom) {
	size, logs := 0, 0
	for _, room := range rooms {
		more := proto.Size(room)
		if len(calls) == 0 || size+more > callSize || logs == logsInCall {
			calls, size, logs = append(calls, nil), 0, 0
		}
		calls[len(calls)-1], size = append(calls[len(calls)-1], room), size+more
		if len(room.GetRemovals()) > 0 {
			logs++
		}
	}
	return calls
}
