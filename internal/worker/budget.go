package worker

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A room's messages, attributes and metadata may come at roomRate bytes a second, which
	// lets historyWindow of them fit in its log, after a burst of roomBurst.
	roomRate, roomBurst = 256 << 10, 12 << 20
	// When that is used up, those who have sent less than ownRate share roomReserve.
	ownRate, ownBurst, roomReserve = 2 << 10, 32 << 10, 2 << 20
	// A new owner may bring a burst of up to unloggedUse, which spares the entries of quiet rooms some bytes.
	unloggedUse = time.Second
	// maxState is the size of snapshot at which a room takes nothing that would add to it.
	maxState = 20 << 20
)

// meter is a leaky bucket: the time at which it will be empty.
type meter time.Duration

// with returns the meter after some more bytes, and by how long it would then be over a burst.
func (m meter) with(size, rate, burst int, now time.Duration) (next meter, over time.Duration) {
	drain := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(rate) }
	empty := max(time.Duration(m), now) + drain(size)
	return meter(empty), empty - now - drain(burst)
}

// budget bounds how fast a room's log grows, so that a few senders cannot fill it or shut the others out.
type budget struct {
	*ownership
	history *history
	room    meter
	// admin is the admin API's own allowance, as each participant has one.
	admin meter
}

// spend takes bytes from the budget, or else returns how long the sender should wait.
func (b *budget) spend(own *meter, size int, now time.Duration) (wait time.Duration) {
	burst := roomBurst
	ownNext, ownOver := own.with(size, ownRate, ownBurst, now)
	if ownOver <= 0 {
		burst += roomReserve
	}
	next, over := max(b.room, meter(b.state.BudgetUntil())).with(size, roomRate, burst, now)
	if over > 0 {
		return over
	}
	b.room, *own = next, ownNext-meter(max(ownOver, 0))
	return 0
}

// charge turns an entry that the room has no space for into a rejection. That is
// logged like any other, so every copy of the request has the same fate.
func (b *budget) charge(own *meter, entry *logpb.Entry) {
	var refusal *signalpb.Error
	event := entry.Event
	if event.GetAttributes() != nil || event.GetPublished() != nil {
		refusal = b.refuseGrowth()
	}
	if refusal == nil && (event.GetMessage() != nil || event.GetAttributes() != nil || event.GetMetadata() != nil) {
		if wait := b.spend(own, proto.Size(entry), b.clock()); wait > 0 {
			refusedRoomRate.Inc()
			refusal = &signalpb.Error{
				Code: signalpb.Error_CODE_LIMIT, RetryAfterMs: uint32(wait.Milliseconds() + 1),
				Message: fmt.Sprintf("the room is over its limit of %d KiB a second for messages, attributes and metadata", roomRate>>10),
			}
		} else if until := time.Duration(b.room); until > b.clock()+unloggedUse {
			entry.BudgetUntilUs = until.Microseconds()
		}
	}
	if refusal != nil {
		overBudget.Inc()
		room.Reject(entry, refusal)
	}
}

// refuseGrowth returns an error if the room's state is as large as it may be.
func (b *budget) refuseGrowth() *signalpb.Error {
	if b.history.stateBound() < maxState {
		return nil
	}
	refusedRoomSize.Inc()
	return &signalpb.Error{
		Code: signalpb.Error_CODE_LIMIT, Message: fmt.Sprintf("the room's participants, attributes and tracks are at their limit of %d MiB", maxState>>20),
	}
}
