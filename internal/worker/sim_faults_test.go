package worker

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Blocks are room state, so a room can be given ones that run out in seconds,
// or that take the jump to its limit in one or two crashes.
var (
	shortBlocks = &logpb.Settings{Version: 1, AudioBlock: 300, VideoBlock: 600, RtxBlock: 120, RtcpBlock: 240, Guard: 64, FirstIndex: 1000}
	longJumps   = &logpb.Settings{Version: 1, AudioBlock: 300, VideoBlock: 600, RtxBlock: 120, RtcpBlock: 240, Guard: 15000, FirstIndex: 1000}
)

// newWorld starts four workers, two gateways, and a call of three for each of the
// settings. Nil stands for a room that is made as in production.
func newWorld(seed uint64, settings ...*logpb.Settings) *world {
	w := emptyWorld(seed)
	w.store = newStore(w)
	for range 4 {
		w.addWorker()
	}
	pendingBatch := roomlog.NewPendingBatch(w.store.table)
	pendingBatch.Begin(w.store.micros())
	for i, s := range settings {
		r := &simRoom{w: w, name: string(rune('a' + i)), decided: map[string]bool{}, refusals: map[string]bool{}}
		w.rooms = append(w.rooms, r)
		if owner := w.workers[i%4].self; s != nil {
			writer := roomlog.Writer{Room: r.name, Epoch: pendingBatch.PutClaim(r.name, &logpb.Claim{Owner: owner, Cause: logpb.Claim_CAUSE_CREATED, History: w.store.history}).Epoch, Worker: owner.Id}
			orPanic(pendingBatch.Append(writer, 2, [][]byte{mustMarshal(&logpb.Entry{Detail: &logpb.Entry_Opened{Opened: s}})}, roomlog.Traits{Version: 1}))
			pendingBatch.PutClaim(r.name, &logpb.Claim{Owner: owner, Cause: logpb.Claim_CAUSE_RELEASED, History: w.store.history})
		}
	}
	w.store.commit(pendingBatch.Batch())
	w.store.elect()
	w.addGateway()
	w.addGateway()
	for _, r := range w.rooms {
		for range 3 {
			w.addClient(r, true)
		}
		for i, c := range r.clients {
			c.watches = r.clients[(i+1)%3]
		}
		w.every(frameTime, nil, r.watch)
	}
	return w
}

// upset notes a fault that is no excuse for a gap, unless it meets a recovery or a handoff.
func (w *world) upset(length time.Duration) {
	w.unsettled = max(w.unsettled, w.now+length)
	for _, r := range w.rooms {
		if !r.calm() || r.handingOver() {
			r.trouble(w.now + length)
		}
	}
}

// injure notes a fault on a worker, and excuses the rooms that depend on it.
func (sw *simWorker) injure(what string, length time.Duration) {
	sw.w.tell("%s %s", sw.name, what)
	sw.hurt = max(sw.hurt, sw.w.now+length)
	sw.excuse()
}

func (sw *simWorker) excuse() {
	for _, r := range sw.w.rooms {
		if r.claim.GetOwner().GetId() == sw.self.Id || r.claim.GetPrevious().GetId() == sw.self.Id && (r.handingOver() || !r.calm()) {
			r.trouble(sw.w.now)
		}
	}
}

func (sw *simWorker) kill() {
	if !sw.dead {
		sw.injure("is killed", 0)
		sw.exit()
		sw.w.after(sw.w.upTo(time.Second), nil, sw.w.addWorker)
	}
}

func (sw *simWorker) pause(length time.Duration) {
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
			sw.mustLeaveAlone(func(*simRoom) bool { return true })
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
func (sw *simWorker) mustLeaveAlone(among func(*simRoom) bool) {
	w := sw.w
	for _, c := range w.clients {
		if t := c.transport; among(c.room) && t.answered && w.sockets[t.target].of != sw && w.now > c.room.claimed+newsTime {
			sw.left[t] = c.mark
		}
	}
}

// mustHaveHeard follows a pause that was too short for the worker to notice. It sends on when
// it wakes, and P3 rests on the clients, but only until the store has told it.
func (sw *simWorker) mustHaveHeard() {
	w := sw.w
	if sw.healthy() && w.store.fell == 0 { // After a change of leader the news takes longer.
		sw.mustLeaveAlone(func(r *simRoom) bool {
			return r.claim.GetCause() == logpb.Claim_CAUSE_FAILED && r.claim.GetPrevious().GetId() == sw.self.Id
		})
	}
}

// isolate cuts a worker off from the store, and not from its clients.
func (sw *simWorker) isolate(length time.Duration) {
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

func (sw *simWorker) drain() {
	if !sw.dead && !sw.stopping.Load() {
		sw.w.tell("%s is told to stop", sw.name)
		sw.stopping.Store(true)
		sw.w.addWorker()
	}
}

func (c *simClient) disconnect(length time.Duration) {
	c.w.tell("%s loses its connection for %v", c.name, length)
	c.w.upset(length)
	c.absence = length
	c.conn.Close()
}

// vanish ends a client's signalling and media for good, without a goodbye.
func (c *simClient) vanish() {
	c.absence, c.transport.route = time.Hour, nil
	c.conn.Close()
}

func (c *simClient) deafen(length time.Duration) {
	c.w.tell("%s gets no datagrams for %v", c.name, length)
	t := c.transport
	t.deaf = true
	c.trouble(length)
	c.w.after(length, nil, func() { t.deaf = false })
}

// isolate leaves a gateway's clients with the owners that it knows, zombies or not.
func (g *simGateway) isolate(length time.Duration) {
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

func (r *simRoom) visit() *simClient {
	r.w.tell("somebody joins %s", r.name)
	c := r.w.addClient(r, false)
	c.watches = r.clients[0]
	return c
}

// running returns the room's owner, if that has heard of its claim.
func (r *simRoom) running() *owner { return r.owner().owner(r.name, r.claim.Epoch) }

func (r *simRoom) owner() *simWorker { return r.w.workerOf(r.claim.Owner) }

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

func (r *simRoom) at(s step, spring func()) { r.w.traps = append(r.w.traps, &trap{r.name, s, spring}) }

func (w *world) reach(s step, room string) {
	for _, t := range slices.Clone(w.traps) {
		if t.step == s && t.room == room {
			w.traps = slice.Without(w.traps, t)
			w.tell("%s: %s", room, s)
			t.spring()
		}
	}
}

func (w *world) entered(o *owner) {
	if o.phase == running && w.plant != nil {
		w.plant(o)
	}
	if s, ok := map[phase]step{running: successorRuns, replaced: ownerReplaced, relaying: ownerCut}[o.phase]; ok {
		w.reach(s, o.name)
	}
}

// mishap is a fault that can strike a room in the middle of a handoff.
type mishap struct {
	name   string
	inject func(*simRoom)
}

func (r *simRoom) previous() *simWorker {
	if r.claim.Previous == nil {
		return r.owner()
	}
	return r.w.workerOf(r.claim.Previous)
}

var mishaps = []mishap{
	{"old owner killed", func(r *simRoom) { r.previous().kill() }},
	{"successor killed", func(r *simRoom) { r.owner().kill() }},
	{"old owner paused", func(r *simRoom) { r.previous().pause(100*ms + r.w.upTo(3*time.Second)) }},
	{"successor paused", func(r *simRoom) { r.owner().pause(100*ms + r.w.upTo(3*time.Second)) }},
	{"successor cut off", func(r *simRoom) { r.owner().isolate(100*ms + r.w.upTo(3*time.Second)) }},
	{"leader lost", func(r *simRoom) { r.w.store.depose(10*ms + r.w.upTo(2*time.Second)) }},
	{"links cut", func(r *simRoom) { r.owner().cutLinks() }},
}

// cutLinks breaks a worker's links, and loses the requests and replies on them.
func (sw *simWorker) cutLinks() {
	sw.w.tell("%s loses its links", sw.name)
	sw.w.upset(100 * ms)
	for _, c := range sw.conns {
		c.Close()
	}
	sw.conns = nil
	sw.w.after(sw.w.upTo(50*ms), nil, sw.shards.dial)
}

// inject draws one fault.
func (w *world) inject() {
	r, c := pick(w, w.rooms...), pick(w, w.clients...)
	if r.claim == nil {
		return
	}
	sw := r.owner()
	switch w.random.IntN(18) {
	case 0, 1:
		sw.kill()
	case 2:
		sw.pause(w.upTo(pick(w, 500*ms, 5*time.Second)))
	case 3:
		sw.isolate(w.upTo(pick(w, 500*ms, 12*time.Second)))
	case 4:
		sw.drain()
	case 5, 6:
		r.at(pick(w, steps...), func() { pick(w, mishaps...).inject(r) })
		pick(w, sw.drain, sw.drain, sw.kill)()
	case 7:
		w.store.depose(10*ms + w.upTo(600*ms))
	case 8:
		w.seen["long outages"]++
		w.store.depose(time.Second + w.upTo(20*time.Second))
	case 9:
		sw.cutLinks()
	case 10:
		length := w.upTo(400 * ms)
		w.tell("a link of %s stalls for %v", sw.name, length)
		w.upset(length)
		if open := slices.DeleteFunc(slices.Clone(sw.conns), func(c *simConn) bool { return !c.open() }); len(open) > 0 {
			link := pick(w, open...)
			pick(w, link, link.other).stall(length)
		}
	case 11:
		c.disconnect(w.upTo(400 * ms))
	case 12:
		c.deafen(w.upTo(6 * time.Second))
	case 13:
		if c.id != 0 {
			w.tell("%s replaces its transport", c.name)
			c.reconnect()
		}
	case 14:
		r.visit()
	case 15:
		w.tell("some loops fill up")
		for _, sw := range w.workers {
			sw.crowd(w.random.IntN(2))
		}
	case 16:
		pick(w, w.gateways...).isolate(w.upTo(4 * time.Second))
	case 17:
		r.at(pick(w, joinCommitted, keysCommitted, checkpointCommitted), func() { pick(w, mishaps...).inject(r) })
	}
}

// finish lets the faults pass, and then asks that nothing is left undone.
func (w *world) finish() {
	w.traps = nil
	settled := func() bool {
		return w.store.term != nil && w.now > w.unsettled+recovery &&
			!slices.ContainsFunc(w.workers, func(sw *simWorker) bool { return w.now < sw.hurt+recovery }) &&
			!slices.ContainsFunc(w.clients, func(c *simClient) bool { return !c.room.calm() || w.now <= c.troubled+recovery })
	}
	for end := w.now + 2*time.Minute; !settled() && w.broken == ""; w.run(500 * ms) {
		w.require(w.now < end, "P6", "the cluster never settles")
	}
	w.chatty = false
	w.run(recovery)
	if w.broken != "" {
		return
	}
	for _, c := range w.clients {
		w.require(len(c.undecided) == 0, "P1", "%s is left with undecided requests", c.name)
		unseen := slices.IndexFunc(c.room.events[c.position:], c.sees)
		w.require(unseen < 0, "P2", "%s never hears of position %d", c.name, c.position+uint64(unseen)+1)
	}
	for _, r := range w.rooms {
		r.compare(w.store.table.Room(r.name))
	}
}

// randomRun plays the schedule of a seed, with the faults that inject draws.
func randomRun(seed uint64, inject func(*world)) *world {
	kinds := []*logpb.Settings{shortBlocks, longJumps, shortBlocks, nil}
	w := newWorld(seed, kinds[seed%4], kinds[seed/4%4])
	w.loss, w.jitter = pick(w, 0, 0.005), pick(w, 0, 4*ms)
	w.run(w.upTo(pick(w, 300*ms, 4*time.Second)))
	for faults := 4 + w.random.IntN(10); faults > 0 && w.broken == ""; faults-- {
		inject(w)
		w.run(w.upTo(pick(w, 20*ms, 500*ms, 3*time.Second, 8*time.Second)))
	}
	w.finish()
	return w
}
