package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/room/restoring"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// restoreTime leaves a call the time to say which rooms it has not got to.
	restoreTime = callTimeout * 4 / 5
	// ownersAtOnce is how many rooms of a call are offered to their owners at a time, so that one which is stuck holds up no other.
	ownersAtOnce = 8
)

var (
	errSavedFull     = errors.New("saved rooms take all the space that the store has for them: give its nodes more memory, or delete some")
	errNeverStored   = errors.New("it has a name or settings that no cluster can have stored")
	errSourceUnknown = refusal(signalpb.Error_CODE_UNAVAILABLE, "the shard that it was backed up from cannot be reached now")
)

// restoration is one call of a restore. A room that fails is named in the answer, and costs no other.
type restoration struct {
	*call
	basis  *clusterpb.RestoreBasis
	owners errgroup.Group

	mu           sync.Mutex
	answer       *adminpb.Restored
	withRemovals map[string]bool
}

// restore brings back some of a backup's rooms. It is safe to repeat.
func (c *call) restore() (*adminpb.Restored, error) {
	var m adminpb.Restore
	if err := c.decode(&m); err != nil {
		return nil, err
	}
	if m.GetSource().GetTaken() == nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "the backup does not say when it was taken")
	}
	ctx, cancel := context.WithTimeout(c.Context(), restoreTime)
	defer cancel()
	r := &restoration{call: c, basis: restoring.Basis(m.GetSource(), c.heartbeats(), m.GetMissing()), withRemovals: map[string]bool{}}
	r.answer = &adminpb.Restored{Lost: r.basis.GetEmptied()}
	r.owners.SetLimit(ownersAtOnce)
	r.restoreRooms(ctx, m.GetRooms())
	_ = r.owners.Wait() // Failures are in the answer.
	r.answer.WithRemovals = uint32(len(r.withRemovals))
	if failed := r.answer.GetFailed(); len(failed) > 0 && !c.takesBinary() { // That command would overlook them, and report success.
		return nil, pending(fmt.Sprintf("the room %q was not restored", failed[0].GetRoom()), errors.New(failed[0].GetReason()))
	}
	return r.answer, nil
}

// heartbeats returns each shard's last, or nil for one that cannot be reached.
func (c *call) heartbeats() []*clusterpb.LeaderHeartbeat {
	all := make([]*clusterpb.LeaderHeartbeat, c.Store.Count())
	for shard := range all {
		if c.Store.Available(shard) {
			all[shard] = c.Store.LastHeartbeat(shard)
		}
	}
	return all
}

func (r *restoration) restoreRooms(ctx context.Context, rooms []*adminpb.BackupRoom) {
	var offered []*clusterpb.SavedRoom
	for _, backup := range rooms {
		name, saved := backup.GetName(), backup.GetSaved()
		switch {
		case r.basis == nil:
			r.fail(name, errSourceUnknown)
		case room.CheckName(name) != nil || room.CheckPolicy(saved.GetPolicy()) != nil || len(saved.GetMetadata()) > room.MaxMetadata:
			r.failForGood(name, errNeverStored)
		default:
			if saved != nil {
				offered = append(offered, r.offerOf(backup))
			}
			r.restoreRemovals(ctx, backup)
		}
	}
	results := r.Store.Restore(ctx, r.basis, offered)
	for _, saved := range offered {
		switch name, result := saved.GetRoom(), results[saved.GetRoom()]; {
		case result.Err != nil:
			r.fail(name, result.Err)
		case result.Outcome == clusterpb.RestoreRooms_OUTCOME_HAS_LOG:
			r.askOwner(ctx, name, &clusterpb.RestoreLog{Saved: saved.GetSaved(), Basis: r.basis}, r.noteSaved)
		default:
			r.noteSaved(name, result.Outcome)
		}
	}
}

func (r *restoration) offerOf(backup *adminpb.BackupRoom) *clusterpb.SavedRoom {
	name, saved := backup.GetName(), backup.GetSaved()
	expires := time.UnixMicro(r.basis.GetTakenUs()).Add(roomlog.SavedFor) // It was in use.
	if saved.GetExpires() != nil {
		expires = saved.GetExpires().AsTime()
	}
	settings := &logpb.Saved{Metadata: saved.GetMetadata(), Policy: saved.GetPolicy(), ExpectedSize: saved.GetExpectedSize()}
	if backup.GetSavedUs() != 0 && r.keepsDates(name) {
		settings.Timeline = &logpb.Timeline{SavedUs: backup.GetSavedUs()}
	}
	return &clusterpb.SavedRoom{Room: name, Saved: settings, ExpiresUs: expires.UnixMicro()}
}

// restoreRemovals checks no identity, since a removal takes ones that no token may have.
func (r *restoration) restoreRemovals(ctx context.Context, backup *adminpb.BackupRoom) {
	if !restoring.WantsRemovals(r.basis) {
		return
	}
	name, m := backup.GetName(), &clusterpb.RestoreLog{LogId: backup.GetLogId(), Basis: r.basis}
	for _, each := range backup.GetRemovals() {
		removal := new(logpb.Removal)
		if err := proto.Unmarshal(each, removal); err != nil || len(removal.GetIdentity()) > room.MaxIdentity {
			r.failForGood(name, errors.New("it has a removal that no cluster can have stored"))
		} else if joining.CarriesOver(removal, r.clock(name).Microseconds()) {
			m.Removals = append(m.Removals, removal)
		}
	}
	if len(m.GetRemovals()) > 0 {
		r.askOwner(ctx, name, m, r.noteRemovals)
	}
}

// keepsDates is false while a shard that may have a room is at version 6.
func (r *restoration) keepsDates(name string) bool {
	return !slices.ContainsFunc(r.Store.Chain(name), func(shard int) bool { return r.Store.Version(shard) < version.RestoreDates })
}

// askOwner has a room's owner decide, in the background.
func (r *restoration) askOwner(ctx context.Context, name string, m *clusterpb.RestoreLog, note func(string, clusterpb.RestoreRooms_Outcome)) {
	if !r.keepsDates(name) {
		m.TakenUs = r.basis.GetTakenUs()
	}
	r.owners.Go(func() error {
		reply, err := r.Command(ctx, &clusterpb.Command{Room: name, Id: hash(rand.Text()), Restore: m}, nil)
		switch refused := reply.GetOutcome().GetRejected(); {
		case err != nil:
			r.fail(name, err)
		case refused == nil:
			note(name, clusterpb.RestoreRooms_OUTCOME_SAVED)
		case refused.GetCode() == signalpb.Error_CODE_CONFLICT:
			note(name, clusterpb.RestoreRooms_OUTCOME_KEPT)
		case refused.GetCode() == signalpb.Error_CODE_NOT_FOUND:
			note(name, clusterpb.RestoreRooms_OUTCOME_LEFT_OUT)
		case MayPass(rejection(refused)):
			r.fail(name, rejection(refused))
		default:
			r.failForGood(name, rejection(refused))
		}
		return nil
	})
}

// MayPass reports whether a call that has failed so may succeed if it is made again.
func MayPass(err error) bool {
	failed, _ := errors.AsType[*Error](err)
	return failed != nil && (failed.Status == http.StatusTooManyRequests || failed.Status > http.StatusNotImplemented)
}

func (r *restoration) noteSaved(name string, outcome clusterpb.RestoreRooms_Outcome) {
	switch outcome {
	case clusterpb.RestoreRooms_OUTCOME_SAVED:
		r.add(&adminpb.Restored{Saved: 1})
	case clusterpb.RestoreRooms_OUTCOME_KEPT:
		r.add(&adminpb.Restored{Kept: []string{name}})
	case clusterpb.RestoreRooms_OUTCOME_LEFT_OUT:
		r.add(&adminpb.Restored{LeftOut: []string{name}})
	case clusterpb.RestoreRooms_OUTCOME_FULL:
		r.failForGood(name, errSavedFull)
	default:
	}
}

func (r *restoration) noteRemovals(name string, outcome clusterpb.RestoreRooms_Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if outcome == clusterpb.RestoreRooms_OUTCOME_SAVED {
		r.withRemovals[name] = true
	}
}

func (r *restoration) fail(name string, why error) {
	r.add(&adminpb.Restored{Failed: []*adminpb.RestoreFailure{{Room: name, Reason: explain(why).Message, Temporary: true}}})
}

func (r *restoration) failForGood(name string, why error) {
	r.add(&adminpb.Restored{Failed: []*adminpb.RestoreFailure{{Room: name, Reason: why.Error()}}})
}

func (r *restoration) add(more *adminpb.Restored) {
	r.mu.Lock()
	defer r.mu.Unlock()
	AddRestored(r.answer, more)
}

// AddRestored adds one answer of a restore to others.
func AddRestored(total, more *adminpb.Restored) {
	saved, withRemovals := total.GetSaved()+more.GetSaved(), total.GetWithRemovals()+more.GetWithRemovals()
	proto.Merge(total, more)
	total.Saved, total.WithRemovals = saved, withRemovals
}
