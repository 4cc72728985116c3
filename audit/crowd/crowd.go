// Package crowd is the audit's load: people in rooms, and the app's server.
// It drives the public Go client and the admin API, and records all that passes.
package crowd

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/token"
)

// Crowd keeps some rooms full.
type Crowd struct {
	Recorder *record.Recorder
	Gateways []string
	Key      token.Key
	// Local is the address that media sockets bind.
	Local netip.Addr
	// HD makes every camera send 360p and 720p, at the bitrates of a browser.
	HD bool
	// Surge makes the first room's first camera send 1,200 packets a second, which uses up an index block in 10 s.
	Surge atomic.Bool
	// Swell makes every layer of the large room's cameras send 100 KB a second.
	Swell atomic.Bool

	mu     sync.Mutex
	owners map[string]owner
	// standbys has the address of the last one that each room was told of.
	standbys sync.Map
	moves    chan Move
	people   sync.WaitGroup
	// calls and busy are those of Start.
	calls, busy context.Context
	// sockets stay bound until the end. A worker rightly goes on sending to somebody who has
	// vanished, and the kernel could give that port to another person.
	sockets sync.Map
}

type owner struct {
	epoch  uint64
	worker string
}

// Move is a room's change of owner, as the first of its clients heard it.
type Move struct{ From, To string }

// RoomName names the i-th room.
func RoomName(i int) string { return fmt.Sprintf("room-%02d", i) }

// Sizes draws rooms for about that many people: one with a third of them, and a long tail.
func Sizes(random *rand.Rand, people int) []int {
	sizes := []int{2, max(people/3, 2)}
	for left := people - sizes[0] - sizes[1]; left > 1; left -= sizes[len(sizes)-1] {
		sizes = append(sizes, min(left, 2+int(3*random.ExpFloat64())))
	}
	return sizes
}

// Start fills the rooms. People come, go and make requests until busy ends, and stay in their calls until ctx does.
func (c *Crowd) Start(ctx, busy context.Context, random *rand.Rand, sizes []int) {
	c.owners, c.moves = map[string]owner{}, make(chan Move, 1)
	c.calls, c.busy = ctx, busy
	for room, size := range sizes {
		talkers := 1 + random.IntN(3)
		for i := range size {
			s := seat{
				room: RoomName(room), random: rand.New(rand.NewPCG(random.Uint64(), 0)),
				microphone: i < talkers, camera: i < 6, moderate: i == 0, fullFeed: i%7 == 1,
				surges: room == 0 && i == 0, swells: room == 1, straggles: room%2 == 1 && random.IntN(2) == 0,
				// Somebody always stays, so that the room never ends and its log can be read back.
				stays: i == 0 || room == 0 || random.IntN(2) == 0,
			}
			c.people.Go(func() {
				for sleep(busy, between(s.random, 0, time.Second)) {
					c.newPerson(s).attend(ctx, busy)
				}
			})
		}
	}
	c.people.Go(func() {
		for due := c.Recorder.Now(); ctx.Err() == nil; due = c.Recorder.Now() {
			time.Sleep(2 * time.Millisecond)
			c.Recorder.Due(due + 2*time.Millisecond)
		}
	})
}

// Rush has that many viewers join a room in the same instant, and leave some seconds later.
func (c *Crowd) Rush(room, people int, random *rand.Rand) {
	for range people {
		s := seat{room: RoomName(room), random: rand.New(rand.NewPCG(random.Uint64(), 0)), brief: true}
		c.people.Go(func() { c.newPerson(s).attend(c.calls, c.busy) })
	}
}

// Wait returns when every client has ended.
func (c *Crowd) Wait() {
	c.people.Wait()
	for socket := range c.sockets.Range {
		_ = socket.(io.Closer).Close()
	}
}

// Owner is the worker that a room's clients last heard from.
func (c *Crowd) Owner(room string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.owners[room].worker
}

// Moves starts a fresh stream of moves. It drops those that nobody waits for.
func (c *Crowd) Moves() <-chan Move {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.moves = make(chan Move, 16)
	return c.moves
}

func (c *Crowd) attached(room string, now owner) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if was := c.owners[room]; now.epoch > was.epoch {
		c.owners[room] = now
		select {
		case c.moves <- Move{was.worker, now.worker}:
		default:
		}
	}
}

func (c *Crowd) sign(claims token.Claims) string {
	claims.Expires = time.Now().Add(time.Hour)
	signed, err := token.Sign(c.Key, claims)
	if err != nil {
		panic(err) // The key is lantern's own, and the claims are fixed.
	}
	return signed
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

// sleep reports whether ctx is still live after d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Await polls until done says yes, and reports whether it did so in time.
func Await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}
