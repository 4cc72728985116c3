// Package seeded is a whole cluster in virtual time, on one goroutine, driven by a seed. It is for tests.
//
// Workers, the gateways' sessions and directories, the room log, placement and the store's leader are the
// production code. The network, Raft and the clients are models that follow docs/protocol.md.
// The run checks every promise of docs/promises.md as it goes. journal/simulation.md says what that can show.
//
// A test makes a World with New, lets it Run, injects faults such as Worker.Kill, and ends with Finish and Verdict.
package seeded

import (
	"container/heap"
	"errors"
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
)

const (
	ms = time.Millisecond
	// simOrigin is the wall clock at the start, since 1970.
	simOrigin = 1_800_000_000 * time.Second
)

// World is a cluster, its clients and their clock.
type World struct {
	random *rand.Rand
	Now    time.Duration
	queue  agenda
	events uint64
	// digest covers the time of every event and the size of every message.
	digest hash.Hash64
	story  []string
	// broken is the first promise that failed, and stops the run.
	broken string

	// loss is the share of datagrams dropped, and jitter their largest extra delay.
	loss   float64
	jitter time.Duration
	// distance is the one-way delay between any two servers.
	distance time.Duration
	// Controlled is the share of new transports that keep a pair to their standby, and let workers nominate.
	Controlled float64
	// chatty has clients ask for changes all the time.
	chatty bool
	// losesReadings drops all that owners tell their standbys of people's bytes.
	losesReadings bool
	// screens has them publish screens, in packets of full size, in place of cameras.
	screens bool
	traps   []*trap
	// plant is called with each owner that has begun to run.
	plant func(*owner.Owner)
	// unsettled is when the last fault in a link ended, or will.
	unsettled time.Duration
	// heals is when the last partition ended, or will, and strained the same for any strain.
	heals, strained time.Duration
	// shardLag is how far the shard's clock is behind the time of day.
	shardLag time.Duration
	// Seen counts what happened, so that a test can tell that it reached its case.
	Seen map[string]int

	Store      *Store
	Workers    []*Worker
	Gateways   []*Gateway
	Rooms      []*Room
	clients    []*Client
	sockets    map[netip.AddrPort]*simSocket
	transports map[netip.AddrPort]*simTransport
}

// process is what a fault can kill or pause.
type process struct {
	dead, paused bool
	backlog      []func()
	conns        []*simConn
	// A slow process takes up to cost for each event, and the others wait in behind.
	cost   time.Duration
	behind []func()
	// far means that it is on the far side of a partition, if there is one.
	far bool
	// clockError is how far its wall clock is ahead of the time of day.
	clockError time.Duration
	// settle runs after each of the process's events.
	settle func()
}

type happening struct {
	at    time.Duration
	order uint64
	in    *process
	run   func()
}

type agenda []*happening

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(h any)   { *a = append(*a, h.(*happening)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func emptyWorld(seed uint64) *World {
	return &World{
		random: rand.New(rand.NewPCG(seed, 0)), digest: fnv.New64a(), chatty: true, Seen: map[string]int{},
		sockets: map[netip.AddrPort]*simSocket{}, transports: map[netip.AddrPort]*simTransport{},
	}
}

// after schedules work in a process, or outside all of them if that is nil.
func (w *World) after(wait time.Duration, in *process, run func()) {
	w.events++
	heap.Push(&w.queue, &happening{w.Now + wait, w.events, in, run})
}

func (w *World) every(interval time.Duration, in *process, run func()) {
	var again func()
	again = func() {
		run()
		w.after(interval, in, again)
	}
	w.after(w.upTo(interval), in, again)
}

// Run lets some time pass. It stops early if a promise breaks.
func (w *World) Run(length time.Duration) {
	end := w.Now + length
	for w.broken == "" && w.queue[0].at <= end {
		h := heap.Pop(&w.queue).(*happening)
		w.Now = h.at
		w.note(uint64(h.at))
		switch p := h.in; {
		case p == nil:
			h.run()
		case p.cost > 0 || len(p.behind) > 0:
			p.behind = append(p.behind, h.run)
			if len(p.behind) == 1 {
				w.workOff(p)
			}
		default:
			p.do(h.run)
		}
	}
	if w.broken == "" {
		w.Now = end
	}
}

func (p *process) do(run func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, run)
	default:
		run()
		if p.settle != nil {
			p.settle()
		}
	}
}

// workOff runs a slow process's events in their order.
func (w *World) workOff(p *process) {
	w.after(w.upTo(p.cost), nil, func() {
		w.Seen["events in slow processes"]++
		p.do(p.behind[0])
		p.behind = p.behind[1:]
		if len(p.behind) > 0 {
			w.workOff(p)
		}
	})
}

// Until runs to the moment at which something holds.
func (w *World) Until(holds func() bool) {
	for end := w.Now + time.Minute; w.broken == "" && !holds(); w.Run(ms / 10) {
		w.Require(w.Now < end, "schedule", "what it waits for never happens")
	}
}

func (w *World) note(n uint64) {
	_, _ = w.digest.Write([]byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)})
}

func (w *World) clock() time.Time      { return time.Unix(0, int64(simOrigin+w.Now)) }
func (w *World) chance(p float64) bool { return w.random.Float64() < p }
func (w *World) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func pick[T any](w *World, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *World) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("%9.3f  ", w.Now.Seconds())+fmt.Sprintf(format, args...))
}

// Require ends the run unless a promise holds.
func (w *World) Require(holds bool, promise, format string, args ...any) {
	if !holds && w.broken == "" {
		w.broken = promise + " broken: " + fmt.Sprintf(format, args...)
		w.tell("%s", w.broken)
	}
}

// Transcript returns the faults and handoffs so far, one a line.
func (w *World) Transcript() string { return strings.Join(w.story, "\n") }

// Err returns the first promise that broke, or nil.
func (w *World) Err() error {
	if w.broken == "" {
		return nil
	}
	return errors.New(w.broken)
}

// Verdict fails the test if a promise broke, or the run missed what it was for.
func (w *World) Verdict(t *testing.T, reached ...string) {
	t.Helper()
	if w.broken != "" {
		t.Fatalf("%s\n%s", w.broken, w.Transcript())
	}
	for _, what := range reached {
		if w.Seen[what] == 0 {
			t.Fatalf("the schedule had no %s\n%s", what, w.Transcript())
		}
	}
}
