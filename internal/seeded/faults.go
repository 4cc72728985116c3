package seeded

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Blocks are room state, so a room can be given ones that run out in seconds,
// or that take the jump to its limit in one or two crashes.
var (
	ShortBlocks = &logpb.Settings{Version: 1, AudioBlock: 300, VideoBlock: 600, RtxBlock: 120, RtcpBlock: 240, Guard: 64, FirstIndex: 1000}
	LongJumps   = &logpb.Settings{Version: 1, AudioBlock: 300, VideoBlock: 600, RtxBlock: 120, RtcpBlock: 240, Guard: 15000, FirstIndex: 1000}
)

// New starts four workers, two gateways, and a call of three for each of the
// settings. Nil stands for a room that is made as in production.
func New(seed uint64, settings ...*logpb.Settings) *World { return newAcross(0, seed, settings...) }

// newAcross is New with a one-way delay between any two servers.
func newAcross(distance time.Duration, seed uint64, settings ...*logpb.Settings) *World {
	w := emptyWorld(seed)
	w.distance = distance
	w.Store = newStore(w)
	for range 4 {
		w.addWorker()
	}
	pendingBatch := roomlog.NewPendingBatch(w.Store.table)
	pendingBatch.Begin(w.Store.micros())
	for i, s := range settings {
		r := &Room{w: w, name: string(rune('a' + i)), decided: map[string]bool{}, refusals: map[string]bool{}}
		w.Rooms = append(w.Rooms, r)
		if owner := w.Workers[i%4].self; s != nil {
			writer := roomlog.Writer{Room: r.name, Epoch: pendingBatch.PutClaim(r.name, &logpb.Claim{Owner: owner, Cause: logpb.Claim_CAUSE_CREATED, Lineage: w.Store.lineage}).Epoch, Worker: owner.Id}
			orPanic(pendingBatch.Append(writer, 2, [][]byte{mustMarshal(&logpb.Entry{Detail: &logpb.Entry_Opened{Opened: s}})}, roomlog.Traits{Version: 1}))
			pendingBatch.PutClaim(r.name, &logpb.Claim{Owner: owner, Cause: logpb.Claim_CAUSE_RELEASED, Lineage: w.Store.lineage})
		}
	}
	w.Store.commit(pendingBatch.Batch())
	w.Store.elect()
	w.addGateway()
	w.addGateway()
	for _, r := range w.Rooms {
		for range 3 {
			w.addClient(r, true)
		}
		for i, c := range r.Clients {
			c.watches = r.Clients[(i+1)%3]
		}
		w.every(frameTime, nil, r.watch)
	}
	return w
}

// upset notes a fault that is no excuse for a gap, unless it meets a recovery or a handoff.
func (w *World) upset(length time.Duration) {
	w.unsettled = max(w.unsettled, w.Now+length)
	for _, r := range w.Rooms {
		if !r.calm() || r.handingOver() {
			r.trouble(w.Now + length)
		}
	}
}

// injure notes a fault on a worker, and excuses the rooms that depend on it.
func (sw *Worker) injure(what string, length time.Duration) {
	sw.w.tell("%s %s", sw.Name, what)
	sw.hurt = max(sw.hurt, sw.w.Now+length)
	sw.excuse()
}

func (sw *Worker) excuse() {
	for _, r := range sw.w.Rooms {
		if r.Claim.GetOwner().GetId() == sw.self.Id || r.Claim.GetPrevious().GetId() == sw.self.Id && (r.handingOver() || !r.calm()) {
			r.trouble(sw.w.Now)
		}
	}
}

// Kill ends the worker at once. Another starts within a second.
func (sw *Worker) Kill() {
	if !sw.dead {
		sw.injure("is killed", 0)
		sw.exit()
		sw.w.after(sw.w.upTo(time.Second), nil, sw.w.addWorker)
	}
}

// Pause stops the worker for a time, with its links open.
func (sw *Worker) Pause(length time.Duration) {
	if sw.dead || sw.paused {
		return
	}
	w := sw.w
	sw.injure(fmt.Sprint("is paused for ", length), length)
	sw.paused = true
	w.after(length, nil, func() {
		sw.paused, sw.left = false, map[*simTransport]uint64{}
		sw.excuse()
		if length > plane.StallTimeout {
			sw.mustLeaveAlone(func(*Room) bool { return true })
		} else {
			w.after(newsTime, nil, sw.mustHaveHeard)
		}
		for _, run := range sw.backlog {
			w.after(0, &sw.process, run)
		}
		sw.backlog = nil
	})
}

// newsTime is how long a worker has to hear from the store that it was replaced.
const newsTime = 100 * ms

// mustLeaveAlone forbids the worker to send an old epoch to those of some rooms who have moved on.
func (sw *Worker) mustLeaveAlone(among func(*Room) bool) {
	w := sw.w
	for _, c := range w.clients {
		if t := c.transport; among(c.room) && t.answered && w.sockets[t.target].of != sw && w.Now > c.room.claimed+newsTime {
			sw.left[t] = c.mark
		}
	}
}

// mustHaveHeard follows a pause that was too short for the worker to notice. It sends on when
// it wakes, and P3 rests on the clients, but only until the store has told it.
func (sw *Worker) mustHaveHeard() {
	w := sw.w
	if sw.healthy() && w.Store.fell == 0 { // After a change of leader the news takes longer.
		sw.mustLeaveAlone(func(r *Room) bool {
			return r.Claim.GetCause() == logpb.Claim_CAUSE_FAILED && r.Claim.GetPrevious().GetId() == sw.self.Id
		})
	}
}

// Isolate cuts a worker off from the store, and not from its clients.
func (sw *Worker) Isolate(length time.Duration) {
	if sw.healthy() {
		sw.injure(fmt.Sprint("is cut off from the store for ", length), length)
		sw.shards.isolated = true
		sw.shards.dial()
		sw.w.after(length, nil, func() {
			sw.shards.isolated = false
			sw.shards.dial()
			sw.excuse()
		})
	}
}

// Drain tells the worker to stop, and starts another.
func (sw *Worker) Drain() {
	if !sw.dead && !sw.Stopping.Load() {
		sw.w.tell("%s is told to stop", sw.Name)
		sw.Stopping.Store(true)
		sw.w.addWorker()
	}
}

// Disconnect keeps the client from every gateway for a time.
func (c *Client) Disconnect(length time.Duration) {
	c.w.tell("%s loses its connection for %v", c.name, length)
	c.w.upset(length)
	c.absence = length
	c.conn.Close()
}

// vanish ends a client's signalling and media for good, without a goodbye.
func (c *Client) vanish() {
	c.absence, c.transport.route = time.Hour, nil
	c.conn.Close()
}

// Deafen drops all datagrams to the client for a time.
func (c *Client) Deafen(length time.Duration) {
	c.w.tell("%s gets no datagrams for %v", c.name, length)
	t := c.transport
	t.deaf = true
	c.trouble(length)
	c.w.after(length, nil, func() { t.deaf = false })
}

// Isolate leaves a gateway's clients with the owners that it knows, zombies or not.
func (g *Gateway) Isolate(length time.Duration) {
	if !g.shards.isolated {
		g.w.tell("%s is cut off from the store for %v", g.shards.hello.Gateway, length)
		g.w.upset(length)
		g.shards.isolated = true
		g.shards.dial()
		g.w.after(length, nil, func() {
			g.shards.isolated = false
			g.shards.dial()
		})
	}
}

// Visit has somebody join who only watches.
func (r *Room) Visit() *Client {
	r.w.tell("somebody joins %s", r.name)
	c := r.w.addClient(r, false)
	c.watches = r.Clients[0]
	return c
}

// running returns the room's owner, if that has heard of its claim.
func (r *Room) running() *owner.Owner { return r.Owner().Owner(r.name, r.Claim.Epoch) }

// Owner returns the worker of the room's newest claim.
func (r *Room) Owner() *Worker { return r.w.workerOf(r.Claim.Owner) }

// Standby returns the worker that the store has named to take the room over, or nil.
func (r *Room) Standby() *Worker {
	if stored := r.w.Store.table.Room(r.name); stored != nil && stored.Standby != nil {
		return r.w.workerOf(stored.Standby)
	}
	return nil
}

// step is a moment in a handoff, or one at which a commit has yet to be heard of.
type step string

const (
	claimCommitted      step = "claim committed"
	ownerReplaced       step = "old owner told"
	handoffStateAsked   step = "gift asked for"
	precopyArrived      step = "preview arrived"
	ownerCut            step = "old owner cut"
	handoffStateArrived step = "gift arrived"
	successorRuns       step = "successor running"
	clientMoved         step = "client moved"

	joinCommitted       step = "join committed"
	keysCommitted       step = "keys committed"
	checkpointCommitted step = "checkpoint committed"
)

var steps = []step{claimCommitted, ownerReplaced, handoffStateAsked, precopyArrived, ownerCut, handoffStateArrived, successorRuns, clientMoved}

// trap is a fault that waits for a step.
type trap struct {
	room   string
	step   step
	spring func()
}

func (r *Room) at(s step, spring func()) { r.w.traps = append(r.w.traps, &trap{r.name, s, spring}) }

func (w *World) reach(s step, room string) {
	for _, t := range slices.Clone(w.traps) {
		if t.step == s && t.room == room {
			w.traps = slice.Without(w.traps, t)
			w.tell("%s: %s", room, s)
			t.spring()
		}
	}
}

func (w *World) entered(o *owner.Owner) {
	if o.Phase() == owner.Running && w.plant != nil {
		w.plant(o)
	}
	if s, ok := map[owner.Phase]step{owner.Running: successorRuns, owner.Replaced: ownerReplaced, owner.Relaying: ownerCut}[o.Phase()]; ok {
		w.reach(s, o.Room())
	}
}

// mishap is a fault that can strike a room in the middle of a handoff.
type mishap struct {
	name   string
	inject func(*Room)
}

func (r *Room) previous() *Worker {
	if r.Claim.Previous == nil {
		return r.Owner()
	}
	return r.w.workerOf(r.Claim.Previous)
}

var mishaps = []mishap{
	{"old owner killed", func(r *Room) { r.previous().Kill() }},
	{"successor killed", func(r *Room) { r.Owner().Kill() }},
	{"old owner paused", func(r *Room) { r.previous().Pause(100*ms + r.w.upTo(3*time.Second)) }},
	{"successor paused", func(r *Room) { r.Owner().Pause(100*ms + r.w.upTo(3*time.Second)) }},
	{"successor cut off", func(r *Room) { r.Owner().Isolate(100*ms + r.w.upTo(3*time.Second)) }},
	{"leader lost", func(r *Room) { r.w.Store.Depose(10*ms + r.w.upTo(2*time.Second)) }},
	{"links cut", func(r *Room) { r.Owner().CutLinks() }},
}

// CutLinks breaks a worker's links, and loses the requests and replies on them.
func (sw *Worker) CutLinks() {
	sw.w.tell("%s loses its links", sw.Name)
	sw.w.upset(100 * ms)
	for _, c := range sw.conns {
		c.Close()
	}
	sw.conns = nil
	sw.w.after(sw.w.upTo(50*ms), nil, sw.shards.dial)
}

// Inject draws one fault.
func (w *World) Inject() {
	r, c := pick(w, w.Rooms...), pick(w, w.clients...)
	if r.Claim == nil {
		return
	}
	sw := r.Owner()
	switch w.random.IntN(18) {
	case 0, 1:
		sw.Kill()
	case 2:
		sw.Pause(w.upTo(pick(w, 500*ms, 5*time.Second)))
	case 3:
		sw.Isolate(w.upTo(pick(w, 500*ms, 12*time.Second)))
	case 4:
		sw.Drain()
	case 5, 6:
		r.at(pick(w, steps...), func() { pick(w, mishaps...).inject(r) })
		pick(w, sw.Drain, sw.Drain, sw.Kill)()
	case 7:
		w.Store.Depose(10*ms + w.upTo(600*ms))
	case 8:
		w.Seen["long outages"]++
		w.Store.Depose(time.Second + w.upTo(20*time.Second))
	case 9:
		sw.CutLinks()
	case 10:
		length := w.upTo(400 * ms)
		w.tell("a link of %s stalls for %v", sw.Name, length)
		w.upset(length)
		if open := slices.DeleteFunc(slices.Clone(sw.conns), func(c *simConn) bool { return !c.open() }); len(open) > 0 {
			link := pick(w, open...)
			pick(w, link, link.other).stall(length)
		}
	case 11:
		c.Disconnect(w.upTo(400 * ms))
	case 12:
		c.Deafen(w.upTo(6 * time.Second))
	case 13:
		if c.id != 0 {
			w.tell("%s replaces its transport", c.name)
			c.reconnect()
		}
	case 14:
		r.Visit()
	case 15:
		w.tell("some partitions fill up")
		for _, sw := range w.Workers {
			sw.crowd(w.random.IntN(2))
		}
	case 16:
		pick(w, w.Gateways...).Isolate(w.upTo(4 * time.Second))
	case 17:
		r.at(pick(w, joinCommitted, keysCommitted, checkpointCommitted), func() { pick(w, mishaps...).inject(r) })
	}
}

// Finish lets the faults pass, and then asks that nothing is left undone.
func (w *World) Finish() {
	w.traps = nil
	settled := func() bool {
		return w.Store.term != nil && w.Now > w.unsettled+recovery &&
			!slices.ContainsFunc(w.Workers, func(sw *Worker) bool { return w.Now < sw.hurt+recovery }) &&
			!slices.ContainsFunc(w.clients, func(c *Client) bool { return !c.room.calm() || w.Now <= c.troubled+recovery })
	}
	for end := w.Now + 2*time.Minute; !settled() && w.broken == ""; w.Run(500 * ms) {
		w.Require(w.Now < end, "P6", "the cluster never settles")
	}
	w.chatty = false
	w.Run(recovery)
	if w.broken != "" {
		return
	}
	for _, c := range w.clients {
		w.Require(len(c.undecided) == 0, "P1", "%s is left with undecided requests", c.name)
		unseen := slices.IndexFunc(c.room.events[c.position:], c.sees)
		w.Require(unseen < 0, "P2", "%s never hears of position %d", c.name, c.position+uint64(unseen)+1)
	}
	for _, r := range w.Rooms {
		r.compare(w.Store.table.Room(r.name))
	}
}

// RandomRun plays the schedule of a seed, with the faults that inject draws.
func RandomRun(seed uint64, inject func(*World)) *World { return randomRun(seed, 0, 0, inject) }

// RandomRunWithStandbys is RandomRun in which all clients, or half of them, keep a pair to their standby.
func RandomRunWithStandbys(seed uint64, inject func(*World)) *World {
	return randomRun(seed, []float64{1, 1, 0.5}[seed%3], 0, inject)
}

// RandomRunAcrossRegions is RandomRun with servers that are 12 or 35 ms apart.
func RandomRunAcrossRegions(seed uint64, inject func(*World)) *World {
	return randomRun(seed, 0.5, []time.Duration{12 * ms, 35 * ms, 35 * ms}[seed%3], inject)
}

func randomRun(seed uint64, controlled float64, distance time.Duration, inject func(*World)) *World {
	kinds := []*logpb.Settings{ShortBlocks, LongJumps, ShortBlocks, nil}
	w := newAcross(distance, seed, kinds[seed%4], kinds[seed/4%4])
	w.Controlled = controlled
	w.loss, w.jitter = pick(w, 0, 0.005), pick(w, 0, 4*ms)
	w.Run(w.upTo(pick(w, 300*ms, 4*time.Second)))
	for faults := 4 + w.random.IntN(10); faults > 0 && w.broken == ""; faults-- {
		inject(w)
		w.Run(w.upTo(pick(w, 20*ms, 500*ms, 3*time.Second, 8*time.Second)))
	}
	w.Finish()
	return w
}
