package room

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// taskBytes of entries take a millisecond or two to decode.
const taskBytes = 32 << 10

// Load returns the state at the end of a log.
func Load(log *logpb.Log) (*State, error) {
	inTurn := func(tasks []func()) {
		for _, task := range tasks {
			task()
		}
	}
	return Replay(log, inTurn, func(uint64, *signalpb.Event) {})
}

// Replay is Load, which also shows each event after the snapshot as it goes, or nil
// for a position that has none. Most of the work is decoding, which it hands to run
// as tasks that may go side by side.
func Replay(log *logpb.Log, run func(tasks []func()), show func(position uint64, event *signalpb.Event)) (*State, error) {
	tail, position := log.GetRecords(), log.GetSnapshotPosition()
	if len(tail) > 0 {
		if log.First > position+1 {
			return nil, fmt.Errorf("the log has a hole between positions %d and %d", position, log.First)
		}
		tail = tail[min(position+1-log.First, uint64(len(tail))):]
	}
	snapshot, entries, err := decode(log.GetSnapshot(), tail, position+1, run)
	if err != nil {
		return nil, err
	}
	if snapshot.Position != position {
		return nil, fmt.Errorf("the snapshot is of position %d, not %d", snapshot.Position, position)
	}
	s := restore(snapshot)
	s.follow(tail, entries, show)
	return s, nil
}

// Continue is Replay for the records that directly follow a state.
func (s *State) Continue(records []*logpb.Record, run func(tasks []func()), show func(position uint64, event *signalpb.Event)) error {
	_, entries, err := decode(nil, records, s.position+1, run)
	if err == nil {
		s.follow(records, entries, show)
	}
	return err
}

func (s *State) follow(records []*logpb.Record, entries []*logpb.Entry, show func(uint64, *signalpb.Event)) {
	for i, record := range records {
		if claim := record.GetClaim(); claim != nil {
			s.Claim(claim)
			show(s.position, moved(s.position, claim))
		} else {
			s.absorb(entries[i])
			show(s.position, entries[i].Event)
		}
	}
}

// decode returns a snapshot, and the entries of the records from a position on.
func decode(snapshot []byte, records []*logpb.Record, first uint64, run func([]func())) (*logpb.State, []*logpb.Entry, error) {
	state, entries := &logpb.State{}, make([]*logpb.Entry, len(records))
	failures := make([]error, 1)
	tasks := []func(){func() {
		if err := proto.Unmarshal(snapshot, state); err != nil {
			failures[0] = fmt.Errorf("snapshot: %w", err)
		}
	}}
	for next := 0; next < len(records); {
		task, from := len(tasks), next
		for size := 0; next < len(records) && size < taskBytes; next++ {
			size += len(records[next].GetEntry())
		}
		to := next
		failures, tasks = append(failures, nil), append(tasks, func() {
			for i := from; i < to; i++ {
				entries[i] = &logpb.Entry{}
				if err := proto.Unmarshal(records[i].GetEntry(), entries[i]); err != nil {
					failures[task] = fmt.Errorf("position %d: %w", first+uint64(i), err)
					return
				}
			}
		})
	}
	run(tasks)
	return state, entries, errors.Join(failures...)
}
