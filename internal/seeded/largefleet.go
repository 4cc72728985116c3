package seeded

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Each worker of a LargeFleet has 133 rooms, whose sizes go round this list, and so 2,000 people. They make it half busy.
const roomsEach, loadEach = 133, 0.45 / 2000

var roomSizes = []uint32{2, 2, 3, 4, 5, 8, 16, 80}

// A cell has 60,000 people.
const cellWorkers, cellGateways = 30, 6

// LargeFleet is a fleet in three zones. A World runs each person's client, and cannot have millions. Here each shard's
// leader, its table, its observer and one gateway's copy of its directory are the production code. Workers and
// gateways are models of what they say to the store, and people are head counts who make no changes.
type LargeFleet struct {
	*World
	Shards []*LargeShard

	workers  []*modelWorker
	byID     map[uint64]*modelWorker
	gateways []*modelGateway
	sizes    map[string]uint32
}

// NewLargeFleet returns a fleet of one shard with no rooms, and the brief's 35 gateways for each 100 workers.
func NewLargeFleet(seed uint64, workers int) *LargeFleet {
	return newLargeFleet(seed, 1, func(f *LargeFleet) {
		f.addCell(shardlist.EveryCell, workers, workers*35/100)
	})
}

// NewCells returns a fleet of cells with no rooms.
func NewCells(seed uint64, cells int) *LargeFleet {
	return newLargeFleet(seed, cells, func(f *LargeFleet) {
		for cell := range shardlist.Cell(cells) {
			f.addCell(cell+1, cellWorkers, cellGateways)
		}
	})
}

func newLargeFleet(seed uint64, shards int, addServers func(*LargeFleet)) *LargeFleet {
	f := &LargeFleet{World: emptyWorld(seed), byID: map[uint64]*modelWorker{}, sizes: map[string]uint32{}}
	for position := range shards {
		f.Shards = append(f.Shards, newLargeShard(f, position))
	}
	f.Reset()
	addServers(f)
	for _, s := range f.Shards {
		s.start()
	}
	f.Run(3 * time.Second)
	return f
}

func (f *LargeFleet) addCell(cell shardlist.Cell, workers, gateways int) {
	for range workers {
		f.addModelWorker(cell)
	}
	for range gateways {
		f.addModelGateway(cell)
	}
}

func (f *LargeFleet) micros() int64 { return f.clock().UnixMicro() }

// Reset starts a new Tally for each shard.
func (f *LargeFleet) Reset() {
	for _, s := range f.Shards {
		s.Tally = Tally{Messages: map[string]int{}, Bytes: map[string]int{}}
	}
}

// Open has every room begin, within 5 s.
func (f *LargeFleet) Open() { f.openRooms(len(f.workers) * roomsEach) }

func (f *LargeFleet) openRooms(rooms int) {
	for number := range rooms {
		f.ask(fmt.Sprintf("room-%06d", number), roomSizes[number%len(roomSizes)])
		f.Run(5 * time.Second / time.Duration(rooms))
	}
	f.Run(5 * time.Second)
	f.Require(f.Orphans() == 0, "P6", "%d of %d rooms were not made", f.Orphans(), rooms)
}

// Crowd has more rooms begin in one shard, within 5 s.
func (f *LargeFleet) Crowd(s *LargeShard, rooms int) {
	for number, asked := len(f.sizes), 0; asked < rooms; number++ {
		if name := fmt.Sprintf("crowd-%06d", number); f.shardOf(name) == s {
			f.ask(name, roomSizes[asked%len(roomSizes)])
			f.Run(5 * time.Second / time.Duration(rooms))
			asked++
		}
	}
	f.Run(5 * time.Second)
}

// ask has a room's first person join, at a gateway of its cell.
func (f *LargeFleet) ask(room string, size uint32) {
	f.sizes[room] = size
	locate := &clusterpb.Locate{Room: room, Create: true}
	pick(f.World, f.shardOf(room).gateways...).tell(&clusterpb.ToStore{Call: 1, Kind: &clusterpb.ToStore_Locate{Locate: locate}})
}

func (f *LargeFleet) shardOf(room string) *LargeShard {
	return f.Shards[shardlist.Position(room, len(f.Shards))]
}

// LoseZone silences a third of the workers and gateways.
func (f *LargeFleet) LoseZone() {
	var lost []*modelWorker
	for i := 0; i < len(f.workers); i += 3 {
		lost = append(lost, f.workers[i])
	}
	for i, g := range f.gateways {
		g.dead = i%3 == 0
	}
	f.silence(lost...)
}

// silence has some workers fall silent, which the gateways notice.
func (f *LargeFleet) silence(lost ...*modelWorker) {
	for _, w := range lost {
		w.fallSilent()
	}
	for _, g := range f.gateways {
		f.after(250*ms+f.upTo(150*ms), &g.process, func() { g.lose(lost, time.Hour) })
	}
}

// Orphans counts the rooms that no live worker runs, or that gateways would look for elsewhere.
func (f *LargeFleet) Orphans() int {
	orphans := len(f.sizes)
	for _, s := range f.Shards {
		for _, w := range s.workers {
			for name, held := range w.rooms {
				if !w.dead && s.directory.Owner(name) == (directory.Owner{Epoch: held.Epoch, Worker: w.id()}) {
					orphans--
				}
			}
		}
	}
	return orphans
}

// Links counts those that gateways must keep to workers: to the ones that they witness, and to each that has a room of a shard that they follow.
func (f *LargeFleet) Links() (links int) {
	for _, s := range f.Shards {
		for _, g := range s.gateways {
			for id := range s.listed {
				if !g.dead && (g.duty.Covers(id) || s.table.RoomCount(id) > 0) {
					links++
				}
			}
		}
	}
	return links
}

func sortedValues[V any](m map[string]V) (values []V) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

func addressOf(number int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1+number))
}
