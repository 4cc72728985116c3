// Package readings carries people's counts of bytes from each room's owner to its standby, far more often than a log could take them.
//
// A reading is a session's whole count. So one that is lost, late or repeated is harmless, and nothing is acknowledged.
// journal/usage.md has the reasons for the design.
package readings

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/liveness"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// RoundEvery is how often everybody's meter is read, however little it has moved.
	RoundEvery = time.Second
	// keepFor is how long a reading outlasts the later ones of its room, or a room's outlast the worker's duty as its standby.
	keepFor = 5 * time.Second
	// maxPlain leaves a datagram space for its seal and for any tunnel's headers. The readings of peoplePerPart fit in that, with any room's name.
	maxPlain, peoplePerPart = 1200, 16
	// maxUnopened is several rounds of a worker with 20,000 people.
	maxUnopened = 2048
)

var sealContext = []byte("lantern readings")

// Reading is a person's count, and when and under which epoch it was taken.
type Reading struct {
	*clusterpb.Reading
	Epoch uint64
	// Time is on the room's clock.
	Time time.Duration
}

// IsCount is false of the zero value, and of the reading that ends a session.
func (r Reading) IsCount() bool { return r.GetFromMs() != 0 }

// NextDue is when its owner meant to have sent another.
func (r Reading) NextDue() time.Duration {
	return r.Time + time.Duration(r.GetNextWithinMs())*time.Millisecond
}

// Usage returns the count as a tally has it.
func (r Reading) Usage() *logpb.Usage {
	return &logpb.Usage{Uplink: r.Uplink, Downlink: r.Downlink, Estimated: r.Estimated, FromMs: r.FromMs}
}

// Exchange sends a worker's readings, and holds those of the rooms that it stands by for. Any goroutine may use it.
type Exchange struct {
	// Send must not block. Any goroutine may call it.
	Send func(to *logpb.Worker, datagram []byte)

	keys     liveness.Sealer
	now      func() time.Duration
	unopened chan []byte

	mu       sync.Mutex
	outboxes map[uint64]*outbox
	rooms    map[string]*held
	partings map[string]parting
}

// outbox has what one worker is yet to be sent, in datagrams of which the last has this size.
type outbox struct {
	to        *logpb.Worker
	datagrams []*clusterpb.Readings
	size      int
}

// held has the latest reading of each of a room's people.
type held struct {
	people map[uint32]Reading
	// newest is the time of the latest, and used when the room was last heard of or needed, on the worker's clock.
	newest, used time.Duration
	// Owners before this epoch were replaced at this time.
	epoch    uint64
	replaced time.Duration
}

// NewExchange takes the workers' key, and the worker's monotonic clock. The caller must still set Send.
func NewExchange(keys liveness.Sealer, now func() time.Duration) *Exchange {
	return &Exchange{keys: keys, now: now, unopened: make(chan []byte, maxUnopened), outboxes: map[uint64]*outbox{}, rooms: map[string]*held{}, partings: map[string]parting{}}
}

// Add has the next Flush send a room's readings to a worker.
func (e *Exchange) Add(to *logpb.Worker, m *clusterpb.RoomReadings) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.add(to, m)
}

func (e *Exchange) add(to *logpb.Worker, m *clusterpb.RoomReadings) {
	for people := range slices.Chunk(m.People, peoplePerPart) {
		out := e.outboxes[to.Id]
		if out == nil {
			out = &outbox{to: to, size: maxPlain}
			e.outboxes[to.Id] = out
		}
		part := &clusterpb.RoomReadings{Room: m.Room, Epoch: m.Epoch, TimeMs: m.TimeMs, People: people}
		size := proto.Size(&clusterpb.Readings{Rooms: []*clusterpb.RoomReadings{part}})
		if out.size+size > maxPlain {
			out.datagrams, out.size = append(out.datagrams, &clusterpb.Readings{}), 0
		}
		last := out.datagrams[len(out.datagrams)-1]
		last.Rooms, out.size = append(last.Rooms, part), out.size+size
	}
}

// Flush sends all that was added, and opens all that has come. One goroutine calls it, at every heartbeat.
func (e *Exchange) Flush() {
	e.mu.Lock()
	e.open()
	e.mu.Unlock()
	e.Hurry()
}

// Hurry sends all that was added.
func (e *Exchange) Hurry() {
	e.mu.Lock()
	outboxes := slices.Collect(maps.Values(e.outboxes))
	clear(e.outboxes)
	e.mu.Unlock()
	for _, out := range outboxes {
		for _, m := range out.datagrams {
			if plain, err := proto.Marshal(m); err == nil { // A room's name came out of another message, and so is valid.
				e.Send(out.to, append([]byte{liveness.KindReadings}, e.keys.Seal(plain, sealContext)...))
			}
		}
	}
}

// Receive takes a datagram of this kind, which anybody may have sent. It does not block.
func (e *Exchange) Receive(datagram []byte) {
	select {
	case e.unopened <- bytes.Clone(datagram[1:]):
	default:
	}
}

func (e *Exchange) open() {
	for range len(e.unopened) {
		var m clusterpb.Readings
		if plain, err := e.keys.Open(<-e.unopened, sealContext); err == nil && proto.Unmarshal(plain, &m) == nil {
			for _, part := range m.Rooms {
				e.room(part.Room).take(part)
			}
		}
	}
}

func (e *Exchange) room(name string) *held {
	h := e.rooms[name]
	if h == nil {
		h = &held{people: map[uint32]Reading{}}
		e.rooms[name] = h
	}
	h.used = e.now()
	return h
}

func (h *held) take(m *clusterpb.RoomReadings) {
	at := time.Duration(m.TimeMs) * time.Millisecond
	if m.Epoch < h.epoch && at > h.replaced { //mutant:zombie-reading
		return
	}
	h.newest = max(h.newest, at)
	for _, r := range m.People {
		if last := h.people[r.Participant]; cmp.Or(cmp.Compare(m.Epoch, last.Epoch), cmp.Compare(at, last.Time)) >= 0 {
			h.people[r.Participant] = Reading{r, m.Epoch, at}
		}
	}
}

// Replaced notes that a room has come here under an epoch. What earlier owners count after that time is nobody's to pay.
func (e *Exchange) Replaced(room string, epoch uint64, at time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	h := e.room(room)
	h.epoch, h.replaced = epoch, at
}

// Latest returns a person's reading, or the zero value.
func (e *Exchange) Latest(room string, participant uint32) Reading {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open()
	return e.room(room).people[participant]
}

// Newest returns the time of a room's latest reading.
func (e *Exchange) Newest(room string) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.room(room).newest
}

// PassOn sends a room's readings to a worker that takes this one's place.
func (e *Exchange) PassOn(room string, to *logpb.Worker) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open()
	for _, r := range e.room(room).people {
		e.add(to, &clusterpb.RoomReadings{Room: room, Epoch: r.Epoch, TimeMs: r.Time.Milliseconds(), People: []*clusterpb.Reading{r.Reading}})
	}
}

// Expire forgets people who have left, and the rooms that the worker no longer stands by for.
func (e *Exchange) Expire(standsBy func(room string) bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := e.now()
	maps.DeleteFunc(e.partings, func(_ string, p parting) bool { return now-p.at > keepFor })
	for name, h := range e.rooms {
		if standsBy(name) {
			h.used = now
		} else if now-h.used > keepFor {
			delete(e.rooms, name)
		}
		maps.DeleteFunc(h.people, func(_ uint32, r Reading) bool { return h.newest-r.Time > keepFor })
	}
}
