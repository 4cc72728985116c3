package replica

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Parallel runs tasks, in any order or side by side, and returns when all are done.
type Parallel func(tasks []func())

// InTurn is the Parallel that needs no goroutine.
func InTurn(tasks []func()) {
	for _, task := range tasks {
		task()
	}
}

// taskBytes take about half a millisecond to decode.
const taskBytes = 32 << 10

var membersField = (*logpb.State)(nil).ProtoReflect().Descriptor().Fields().ByName("members").Number()

// decoder collects messages to decode side by side. That is most of the work of loading
// a large room, and after a kill everybody in it is waiting.
type decoder struct {
	jobs []decodeJob
}

type decodeJob struct {
	encoded []byte
	into    proto.Message
	// position is 0 for a part of the snapshot.
	position uint64
}

// snapshot returns a state that run fills in. Each member is a job of its own.
func (d *decoder) snapshot(encoded []byte) *logpb.State {
	state := &logpb.State{}
	var rest []byte
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break // The last job reports it.
		}
		if number == membersField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tag:])
			member := &logpb.Member{}
			state.Members, d.jobs = append(state.Members, member), append(d.jobs, decodeJob{encoded: value, into: member})
		} else {
			rest = append(rest, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	d.jobs = append(d.jobs, decodeJob{encoded: append(rest, encoded...), into: state})
	return state
}

// entries returns an entry that run fills in for each record from a position on.
func (d *decoder) entries(first uint64, records []*logpb.Record) []*logpb.Entry {
	entries := make([]*logpb.Entry, len(records))
	for i, record := range records {
		entries[i] = &logpb.Entry{}
		d.jobs = append(d.jobs, decodeJob{record.GetEntry(), entries[i], first + uint64(i)})
	}
	return entries
}

func (d *decoder) run(parallel Parallel) error {
	var tasks []func()
	var failures []error
	for jobs := d.jobs; len(jobs) > 0; {
		count := 0
		for size := 0; count < len(jobs) && size < taskBytes; count++ {
			size += len(jobs[count].encoded)
		}
		task, share := len(tasks), jobs[:count]
		tasks, failures, jobs = append(tasks, func() { failures[task] = decodeAll(share) }), append(failures, nil), jobs[count:]
	}
	parallel(tasks)
	return errors.Join(failures...)
}

func decodeAll(jobs []decodeJob) error {
	for _, job := range jobs {
		switch err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(job.encoded, job.into); {
		case err == nil:
		case job.position == 0:
			return fmt.Errorf("snapshot: %w", err)
		default:
			return fmt.Errorf("position %d: %w", job.position, err)
		}
	}
	return nil
}
