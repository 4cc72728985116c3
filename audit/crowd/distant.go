package crowd

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// StartDistantRoom fills a room whose people stay to the end. Two of the four are far away and lose packets, so
// their cameras need parity both ways. Two talk with DTX, so one audio slot is never used. All play VP9.
func (c *Crowd) StartDistantRoom(room string, random *rand.Rand) {
	for i := range 4 {
		far := i%2 == 1
		s := seat{
			room: room, random: rand.New(rand.NewPCG(random.Uint64(), 0)), stays: true,
			microphone: i < 2, dtx: true, camera: true, playsVP9: true, distant: far, straggles: far, splitsFrames: !far,
		}
		c.people.Go(func() { c.newPerson(s).attend(c.calls, c.busy) })
	}
}

// longPath delays datagrams by half of record.DistantTrip, and keeps their order.
type longPath struct {
	mu       sync.Mutex
	underWay []func()
	// arriving lets one datagram arrive at a time.
	arriving sync.Mutex
}

func (p *longPath) carry(datagram []byte, deliver func([]byte)) {
	held := slices.Clone(datagram)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.underWay = append(p.underWay, func() { deliver(held) })
	time.AfterFunc(record.DistantTrip/2, p.deliverOldest)
}

func (p *longPath) deliverOldest() {
	p.arriving.Lock()
	defer p.arriving.Unlock()
	p.mu.Lock()
	deliver := p.underWay[0]
	p.underWay = p.underWay[1:]
	p.mu.Unlock()
	deliver() // The client may answer at once.
}
