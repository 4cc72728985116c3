package owner

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A door is sent doorRepeats times, since nothing acknowledges it and the successor may be yet to start.
const doorRepeats, doorEvery = 10, time.Second

// lateDoors has the doors of a worker's replaced owners, until the store has had them to pass on.
type lateDoors struct {
	mu      sync.Mutex
	pending []*lateDoor
}

type lateDoor struct {
	shard, sent int
	due         time.Duration
	door        *clusterpb.Door
}

// SendDoors is to be called every few heartbeats.
func (h *Host) SendDoors() {
	h.doors.mu.Lock()
	defer h.doors.mu.Unlock()
	now := h.Now()
	h.doors.pending = slices.DeleteFunc(h.doors.pending, func(d *lateDoor) bool {
		if d.shard >= h.Store.Count() {
			return true
		}
		if now >= d.due && h.Store.Available(d.shard) {
			d.sent, d.due = d.sent+1, now+doorEvery
			h.Store.Send(d.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Door{Door: d.door}})
		}
		return d.sent == doorRepeats
	})
}

// leaveDoor takes the claim that stops the owner, which may be nil. Only one of a later generation can have followed a loss.
func (o *Owner) leaveDoor(claim *logpb.Claim) {
	if o.state == nil || epochs.Epoch(claim.GetEpoch()).Generation() <= epochs.Epoch(o.epoch).Generation() {
		return
	}
	// What has not committed may have been refused by the successor since.
	undecidedFrom := o.clock()
	if pending := o.journal.Uncommitted(); len(pending) > 0 {
		undecidedFrom = pending[0].At
	}
	if door := o.state.Door(undecidedFrom); door != nil {
		door.Room = o.name
		o.host.doors.mu.Lock()
		defer o.host.doors.mu.Unlock()
		o.host.doors.pending = append(o.host.doors.pending, &lateDoor{shard: o.shard, door: door})
	}
}

// TakeDoor takes that of an earlier owner.
func (o *Owner) TakeDoor(door *clusterpb.Door) {
	o.Post(func() {
		if o.phase != Running {
			return
		}
		o.journal.Together(func() {
			for _, entry := range o.state.TakeDoor(door) {
				o.meeting.propose(entry)
			}
		})
	})
}
