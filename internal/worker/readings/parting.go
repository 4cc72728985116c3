package readings

import (
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// parting has the last readings of an owner that ran on until a takeover. If the room had no standby, nobody else knows them.
type parting struct {
	readings *clusterpb.RoomReadings
	// standby is the worker that was sent the earlier ones, or 0.
	standby uint64
	at      time.Duration
}

// Part keeps a replaced owner's last readings until its successor is known. The standby may be nil.
func (e *Exchange) Part(m *clusterpb.RoomReadings, standby *logpb.Worker) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.partings[m.Room] = parting{m, standby.GetId(), e.now()}
}

// SendParting has the next Flush send those to the owner of a later claim, unless that has had the room's readings all along.
func (e *Exchange) SendParting(room string, claim *logpb.Claim) {
	e.mu.Lock()
	defer e.mu.Unlock()
	p, found := e.partings[room]
	if to := claim.GetOwner(); found && to != nil && to.Id != p.standby && claim.Epoch > p.readings.Epoch {
		e.add(to, p.readings)
	}
}
