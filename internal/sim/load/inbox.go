package load

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/load/poll"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const (
	// readMargin is the part of a path's delay that is left for a loop that comes late to a socket.
	readMargin = 8 * time.Millisecond
	// routineDelayFactor is how many times as long routine media may then wait for its client.
	routineDelayFactor = 3
)

// readDelayOf is how long a group's datagrams may wait to be read.
// Faults that act on datagrams as they arrive need them at once.
func readDelayOf(played *scenario.Scenario, group *scenario.Group) time.Duration {
	for _, f := range played.Faults {
		if f.Do == scenario.Congest || f.Do == scenario.Isolate && f.From == scenario.FromClients {
			return 0
		}
	}
	return min(max(group.Network.Delay-readMargin, 0), poll.MaxReadDelay)
}

// inbox holds the datagrams on their way to a client.
//
// Most of the cost of a datagram is fetching its client's memory, so they are handed over in batches. The client
// cannot tell: it is told when each one landed, a datagram that it may answer is handed over on time, and so is
// everything that has landed before the client does anything else. Only routine media waits.
type inbox struct {
	mu sync.Mutex
	queue
	readDelay time.Duration
	streams   []streamPosition
}

// streamPosition is the last RTP packet of a stream that was not lost.
type streamPosition struct {
	ssrc, epoch uint32
	sequence    uint16
}

// put takes a datagram that has yet to land.
func (in *inbox) put(datagram []byte, p passage) {
	in.mu.Lock()
	defer in.mu.Unlock()
	deadline := p.lands
	if in.routine(datagram) {
		deadline += in.readDelay
	}
	in.add(datagram, p, deadline)
}

// routine reports whether a datagram is the next RTP packet of its stream, from the same owner as the last.
func (in *inbox) routine(d []byte) bool {
	const versionAndCount, twoOrThreeCSRCs, firstRTCPType, lastRTCPType = 0xce, 0x82, 192, 223
	if len(d) < 20 || d[0]&versionAndCount != twoOrThreeCSRCs || d[1] >= firstRTCPType && d[1] <= lastRTCPType {
		return false
	}
	now := streamPosition{ssrc: binary.BigEndian.Uint32(d[8:]), epoch: binary.BigEndian.Uint32(d[12:]), sequence: binary.BigEndian.Uint16(d[2:])}
	for i, last := range in.streams {
		if last.ssrc == now.ssrc {
			in.streams[i] = now
			return now.epoch == last.epoch && now.sequence == last.sequence+1
		}
	}
	in.streams = append(in.streams, now)
	return false
}

// catchUp hands over what has landed by now.
func (in *inbox) catchUp(now time.Duration, deliver func([]byte, passage)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	landed := in.landed(now)
	for i := range landed {
		deliver(landed[i].bytes(), landed[i].passage)
	}
	in.release(landed, now)
}
