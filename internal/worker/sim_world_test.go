package worker

// The sim_ files are a cluster in virtual time, on one goroutine, driven by a
// seed. Workers, the room log, placement and the store's leader are the
// production code. The network, etcd, gateways and clients are models that
// follow docs/protocol.md. journal/simulation.md says what that can show.

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"net/netip"
	"strings"
	"time"
)

const (
	ms = time.Millisecond
	// simOrigin is the wall clock at the start, since 1970.
	simOrigin = 1_800_000_000 * time.Second
)

type world struct {
	random *rand.Rand
	now    time.Duration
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
	// chatty has clients ask for changes all the time.
	chatty bool
	// screens has them publish screens, in packets of full size, in place of cameras.
	screens bool
	traps   []*trap
	// plant is called with each owner that has begun to run.
	plant func(*owner)
	// unsettled is when the last fault in a link ended, or will.
	unsettled time.Duration
	// heals is when the last partition ended, or will, and strained the same for any strain.
	heals, strained time.Duration
	// seen counts what happened, so that a test can tell that it reached its case.
	seen map[string]int

	store      *simStore
	workers    []*simWorker
	gateways   []*simGateway
	rooms      []*simRoom
	clients    []*simClient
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

func emptyWorld(seed uint64) *world {
	return &world{
		random: rand.New(rand.NewPCG(seed, 0)), digest: fnv.New64a(), chatty: true, seen: map[string]int{},
		sockets: map[netip.AddrPort]*simSocket{}, transports: map[netip.AddrPort]*simTransport{},
	}
}

// after schedules work in a process, or outside all of them if that is nil.
func (w *world) after(wait time.Duration, in *process, run func()) {
	w.events++
	heap.Push(&w.queue, &happening{w.now + wait, w.events, in, run})
}

func (w *world) every(interval time.Duration, in *process, run func()) {
	var again func()
	again = func() {
		run()
		w.after(interval, in, again)
	}
	w.after(w.upTo(interval), in, again)
}

func (w *world) run(length time.Duration) {
	end := w.now + length
	for w.broken == "" && w.queue[0].at <= end {
		h := heap.Pop(&w.queue).(*happening)
		w.now = h.at
		w.note(uint64(h.at))
		switch p := h.in; {
		case p == nil:
			h.run()
		case p.cost > 0 || len(p.behind) > 0:
			if p.behind = append(p.behind, h.run); len(p.behind) == 1 {
				w.workOff(p)
			}
		default:
			p.do(h.run)
		}
	}
	if w.broken == "" {
		w.now = end
	}
}

func (p *process) do(run func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, run)
	default:
		if run(); p.settle != nil {
			p.settle()
		}
	}
}

// workOff runs a slow process's events in their order.
func (w *world) workOff(p *process) {
	w.after(w.upTo(p.cost), nil, func() {
		w.seen["events in slow processes"]++
		p.do(p.behind[0])
		if p.behind = p.behind[1:]; len(p.behind) > 0 {
			w.workOff(p)
		}
	})
}

// until runs to the moment at which something holds.
func (w *world) until(holds func() bool) {
	for end := w.now + time.Minute; w.broken == "" && !holds(); w.run(ms / 10) {
		w.require(w.now < end, "schedule", "what it waits for never happens")
	}
}

func (w *world) note(n uint64) {
	_, _ = w.digest.Write([]byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)})
}

func (w *world) clock() time.Time      { return time.Unix(0, int64(simOrigin+w.now)) }
func (w *world) chance(p float64) bool { return w.random.Float64() < p }
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *world) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("%9.3f  ", w.now.Seconds())+fmt.Sprintf(format, args...))
}

// require ends the run unless a promise holds.
func (w *world) require(holds bool, promise, format string, args ...any) {
	if !holds && w.broken == "" {
		w.broken = promise + " broken: " + fmt.Sprintf(format, args...)
		w.tell("%s", w.broken)
	}
}

func (w *world) transcript() string { return strings.Join(w.story, "\n") }
