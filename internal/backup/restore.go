package backup

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// callSize bounds a call's rooms, each with framing for the names of its fields. Their JSON may take six times as much, and a gateway takes 128 KiB.
	callSize, framing = 20 << 10, 32
	// logsInCall bounds those that need a commit each, so that the call ends in time.
	logsInCall  = 16
	callsAtOnce = 8
)

// restoration adds up the answers of a restore.
type restoration struct {
	api API

	mu    sync.Mutex
	total *adminpb.Restored
	// again has the rooms of this pass that another may restore, and why they have failed.
	again    []*adminpb.Restore
	failures []*adminpb.RestoreFailure
}

// Restore brings back what the cluster has lost of a file that has passed Check. It is safe to repeat.
// With missing, it does that even for shards which have not lost their disks.
// It goes on past rooms that fail, and tries those again until that has gained nothing for retryFor. The answer names any that are left.
func Restore(ctx context.Context, api API, file io.Reader, missing bool) (*adminpb.Restored, error) {
	r := &restoration{api: api, total: new(adminpb.Restored)}
	var unreadable error
	err := r.pass(ctx, func(yield func(*adminpb.Restore) bool) {
		unreadable = readCalls(file, missing, yield)
	})
	for gained := time.Now(); err == nil && len(r.again) > 0 && time.Since(gained) < retryFor; {
		left := len(r.failures)
		if err = pause(ctx); err == nil {
			err = r.pass(ctx, slices.Values(r.again))
		}
		if len(r.failures) < left {
			gained = time.Now()
		}
	}
	return r.summary(), cmp.Or(unreadable, err)
}

// readCalls yields the rooms of a file, a call's worth at a time.
func readCalls(file io.Reader, missing bool, yield func(*adminpb.Restore) bool) error {
	var call *adminpb.Restore
	size, logs := 0, 0
	for next, err := range items(file) {
		if err != nil {
			return err
		}
		if next.room == nil {
			continue
		}
		more := proto.Size(next.room) + framing
		if call != nil && (call.GetSource() != next.source || size+more > callSize || logs == logsInCall) {
			if !yield(call) {
				return nil
			}
			call = nil
		}
		if call == nil {
			call, size, logs = &adminpb.Restore{Source: next.source, Missing: missing}, 0, 0
		}
		call.Rooms, size = append(call.Rooms, next.room), size+more
		if len(next.room.GetRemovals()) > 0 {
			logs++
		}
	}
	if call != nil {
		yield(call)
	}
	return nil
}

// pass makes each call once. It stops only if a gateway refuses a whole call, or none answers.
func (r *restoration) pass(ctx context.Context, all iter.Seq[*adminpb.Restore]) error {
	r.again, r.failures = nil, nil
	calls, live := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for call := range all {
		if live.Err() != nil {
			break
		}
		calls.Go(func() error {
			answer := new(adminpb.Restored)
			err := r.api.call(live, http.MethodPost, admin.RestorePath, call, answer)
			r.note(call, answer)
			return err
		})
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}

func (r *restoration) note(call *adminpb.Restore, answer *adminpb.Restored) {
	r.mu.Lock()
	defer r.mu.Unlock()
	mayPass := map[string]bool{}
	answer.Failed = slices.DeleteFunc(answer.GetFailed(), func(failure *adminpb.RestoreFailure) bool {
		if failure.GetTemporary() {
			mayPass[failure.GetRoom()], r.failures = true, append(r.failures, failure)
		}
		return failure.GetTemporary()
	})
	admin.AddRestored(r.total, answer)
	if len(mayPass) > 0 {
		rooms := slices.DeleteFunc(slices.Clone(call.GetRooms()), func(room *adminpb.BackupRoom) bool { return !mayPass[room.GetName()] })
		r.again = append(r.again, &adminpb.Restore{Source: call.GetSource(), Rooms: rooms, Missing: call.GetMissing()})
	}
}

// summary names each room once in each list, in order.
func (r *restoration) summary() *adminpb.Restored {
	t := r.total
	once := func(rooms []string) []string { return slices.Compact(slices.Sorted(slices.Values(rooms))) }
	t.Kept, t.LeftOut = once(t.GetKept()), once(t.GetLeftOut())
	t.Failed = append(t.GetFailed(), r.failures...)
	slices.SortStableFunc(t.GetFailed(), func(a, b *adminpb.RestoreFailure) int { return strings.Compare(a.GetRoom(), b.GetRoom()) })
	t.Failed = slices.CompactFunc(t.GetFailed(), func(a, b *adminpb.RestoreFailure) bool { return a.GetRoom() == b.GetRoom() })
	return t
}
