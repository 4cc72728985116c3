package lead

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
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
	unheard, _, _ := t.witnesses.count(stored.Deposed()) // The snapshot hides these from withhold.
	lowered, err := t.replayLowered(stored.Log(0, true), stored.End, version, unheard > 0)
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

// replayLowered takes a log whose records are still encoded. One that has killed its owners must not kill the leader.
func (t *Term) replayLowered(sent *logpb.Log, through uint64, version uint32, unheard bool) (_ room.Lowered, err error) {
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
	return room.Lower(log, version, room.Evidence{History: t.cfg.History, Unheard: unheard}, time.Duration(t.pendingBatch.Header.Time)*time.Microsecond)
}
