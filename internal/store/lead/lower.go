package lead

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Lowering is an attempt to make a room fit for older workers.
type Lowering struct {
	Room    string
	Version uint32
	Err     error
}

// lowerBatch is the size at which a batch takes no more snapshots. Each goes in whole, and Raft's entries have a limit.
const lowerBatch = 1 << 20

var errChanging = errors.New("its log is changing")

// lowerRooms serves the rooms that are too new for every worker. Only in this file does the
// store read entries: no worker that is left could, and a store is at least as new as any.
func (t *Term) lowerRooms() {
	t.tooNew = append(t.tooNew, t.round.TooNew...)
	for ; len(t.tooNew) > 0 && t.pendingBatch.Size() < lowerBatch; t.tooNew = t.tooNew[1:] {
		name, version := t.tooNew[0], t.Placer.NewestVersion()
		if traits, _ := t.pendingBatch.Traits(name); version != 0 && version < traits.Version {
			t.round.Lowerings = append(t.round.Lowerings, Lowering{name, version, t.lower(name, version)})
		}
	}
}

func (t *Term) lower(name string, version uint32) (err error) {
	stored := t.table.Room(name)
	if stored == nil {
		return errChanging
	}
	lowered, err := t.replayLowered(stored.Log(0, true), stored.End, version)
	if err != nil {
		return err
	}
	if !t.pendingBatch.Lower(name, lowered.Version, lowered.Snapshot, lowered.KeepFrom) {
		return errChanging
	}
	traits, _ := t.pendingBatch.Traits(name)
	t.Placer.Update(name, traits)
	return nil
}

// showBreak is for a worker that knows of no breaks, and takes a room over after a crash. If the log has
// one, it returns a snapshot without the keys, of the position before the claim. Otherwise it returns nil.
func (t *Term) showBreak(stored *roomlog.Room, version uint32) []byte {
	if room.HeedsBreaks(version) || t.cfg.History == 0 || stored.Claim.GetPrevious() == nil || stored.Claim.GetCause() == logpb.Claim_CAUSE_DRAINED {
		return nil
	}
	// The worker could not load a log that fails here either.
	if lowered, err := t.replayLowered(stored.Log(stored.End, true), stored.End-1, version); err == nil && lowered.Broken {
		return lowered.Snapshot
	}
	return nil
}

// replayLowered takes a log whose records are still encoded. One that has killed its owners must not kill the leader.
func (t *Term) replayLowered(sent *logpb.Log, through uint64, version uint32) (_ room.Lowered, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = actor.Panicked(cause)
		}
	}()
	log := new(logpb.Log)
	encoded, err := proto.Marshal(sent)
	if err = errors.Join(err, proto.Unmarshal(encoded, log)); err != nil {
		return room.Lowered{}, err
	}
	log.Records = log.Records[:through+1-log.First]
	return room.Lower(log, version, t.cfg.History, time.Duration(t.pendingBatch.Header.Time)*time.Microsecond)
}
