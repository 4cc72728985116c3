package owner

import (
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A room's messages, attributes, metadata and saved settings may come at roomRate bytes a second, which
	// lets RetentionWindow of them fit in its log, after a burst of RoomBurst.
	roomRate = 256 << 10
	// RoomBurst is in bytes.
	RoomBurst = 12 << 20
	// When that is used up, those who have sent less than ownRate share roomReserve.
	ownRate, ownBurst, roomReserve = 2 << 10, 32 << 10, 2 << 20
	// A new owner may bring a burst of up to unloggedUse, which spares the entries of quiet rooms some bytes.
	unloggedUse = time.Second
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
	room meter
	// admin is the admin API's own allowance, as each participant has one.
	admin meter
}

// spend takes bytes from the budget, or else returns why it cannot.
func (b *budget) spend(own *meter, size int, now time.Duration) *signalpb.Error {
	burst := RoomBurst
	ownNext, ownOver := own.with(size, ownRate, ownBurst, now)
	if ownOver <= 0 {
		burst += roomReserve
	} else if short := b.shortage().GetResource(); short != "" { // Heavy senders go first.
		refusedStoreSpace.Inc()
		return room.StoreShort(short)
	}
	next, over := max(b.room, meter(b.state.BudgetUntil())).with(size, roomRate, burst, now)
	if over > 0 {
		refusedRoomRate.Inc()
		return &signalpb.Error{
			Code: signalpb.Error_CODE_LIMIT, RetryAfterMs: uint32(over.Milliseconds() + 1),
			Message: fmt.Sprintf("the room is over its limit of %d KiB a second for messages, attributes, metadata and saved settings", roomRate>>10),
		}
	}
	b.room, *own = next, ownNext-meter(max(ownOver, 0))
	return nil
}

// charge turns the last entry of a decision that the room has no budget for into a rejection.
// That is logged like any other, so every copy of the request has the same fate.
func (b *budget) charge(own *meter, entries ...*logpb.Entry) {
	entry, size := entries[len(entries)-1], 0
	for _, part := range entries {
		if cost := b.state.Cost(part); !cost.Essential {
			size += cost.Bulk
		}
	}
	if size == 0 || entry.Event.GetRejected() != nil {
		return
	}
	if refusal := b.spend(own, size, b.clock()); refusal != nil {
		overBudget.Inc()
		room.Reject(entry, refusal)
	} else if until := time.Duration(b.room); until > b.clock()+unloggedUse {
		entry.BudgetUntilUs = until.Microseconds()
	}
}
