package seeded

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// Media must be back recovery after a crash, and otherwise never pause for longestGap.
	recovery   = 2 * time.Second
	longestGap = 200 * ms
)

// Room is the truth about a room: its whole committed log, and whether any
// fault excuses a gap in it.
type Room struct {
	w       *World
	name    string
	Clients []*Client

	records []*logpb.Record
	events  []*signalpb.Event
	claims  []*logpb.Claim
	Claim   *logpb.Claim
	claimed time.Duration
	// decided and refusals hold requests and join secrets, and must never meet.
	decided, refusals map[string]bool
	// troubled is until when a fault is the reason for a gap.
	troubled time.Duration
	// strained is until when its links are full.
	strained time.Duration
	// refusedAt is when the store last found no worker for it, as its log says.
	refusedAt time.Duration
	// mayLeave is the one participant, if any, that a schedule sends away.
	mayLeave uint32
}

func requestKey(actor uint32, counter uint64) string {
	return fmt.Sprintf("request %d of participant %d", counter, actor)
}

func joinKey(secretHash []byte) string { return fmt.Sprintf("join %.4x", secretHash) }

// received is a log as a peer of the store reads it.
func received(sent *logpb.Log) *logpb.Log {
	log := &logpb.Log{}
	mustUnmarshal(mustMarshal(sent), log)
	return log
}

// follow takes what has just committed.
func (r *Room) follow(stored *roomlog.Room) {
	if stored == nil || stored.End == uint64(len(r.records)) {
		return
	}
	for _, record := range received(stored.Log(uint64(len(r.records))+1, false)).Records {
		r.records = append(r.records, record)
		event, err := replica.OpenEvent(r.name, uint64(len(r.records)), record, plainKeys{})
		r.w.Require(err == nil, "P1", "the log of %s has an entry that was written for another position: %v", r.name, err)
		r.events = append(r.events, event)
		entry := &logpb.Entry{}
		mustUnmarshal(record.Entry, entry)
		switch {
		case record.Claim != nil:
			r.moved(record.Claim)
		case entry.RefusedUs != 0:
			r.refusedAt = time.Duration(entry.RefusedUs)*time.Microsecond - simOrigin
			r.w.Require(r.refusedAt <= r.w.Store.lastFull, "P1", "the log of %s tells of a refusal that the store never made", r.name)
		case event.GetJoined() != nil:
			r.decide(joinKey(entry.GetCredentials().SecretHash))
			r.w.reach(joinCommitted, r.name)
		case entry.GetKeys() != nil:
			r.w.reach(keysCommitted, r.name)
		case entry.GetCheckpoint() != nil:
			r.w.reach(checkpointCommitted, r.name)
		case event.GetCounter() != 0:
			r.decide(requestKey(event.Actor, event.Counter))
		}
		r.w.Require((event.GetLeft() == nil || event.GetLeft().Participant == r.mayLeave) && event.GetEnded() == nil, "P1", "in %s nobody asked for %v", r.name, event)
	}
}

func (r *Room) decide(key string) {
	r.w.Require(!r.decided[key], "P1", "%s takes effect twice in %s", key, r.name)
	r.w.Require(!r.refusals[key], "P1", "%s was refused in %s, and then commits", key, r.name)
	r.decided[key] = true
}

func (r *Room) refuse(key string) {
	r.w.Require(!r.decided[key], "P1", "%s has committed in %s, and is refused", key, r.name)
	r.refusals[key] = true
}

// compare checks that a new leader's copy adds up to what the whole log does.
func (r *Room) compare(stored *roomlog.Room) {
	if len(r.records) == 0 {
		return
	}
	var state *room.State
	err := fmt.Errorf("%s is missing", r.name)
	if stored != nil {
		state, err = replica.Load(received(stored.Log(0, true)))
	}
	r.w.Require(err == nil && proto.Equal(state.Snapshot(), r.replay(uint64(len(r.records))).Snapshot()),
		"P1", "the store's snapshot and tail of %s differ from its log (%v)", r.name, err)
}

func (r *Room) replay(through uint64) *room.State {
	return orPanic(replica.Load(&logpb.Log{First: 1, Records: r.records[:through]}))
}

func (r *Room) checkRoster(roster *signalpb.Roster) {
	r.w.Require(roster.Position <= uint64(len(r.records)) && proto.Equal(roster, r.replay(roster.Position).Roster()),
		"P1", "a roster of %s is not that of its committed log", r.name)
}

// mayCarry reports whether a worker owned an epoch, or is joined to its owner by
// drains, and so may relay for it.
func (r *Room) mayCarry(sw *Worker, epoch uint32) bool {
	for i := slices.IndexFunc(r.claims, func(c *logpb.Claim) bool { return uint32(c.Epoch) == epoch }); i >= 0; i-- {
		if c := r.claims[i]; c.Owner.Id == sw.self.Id || c.Cause != logpb.Claim_CAUSE_DRAINED {
			return c.Owner.Id == sw.self.Id
		}
	}
	return false
}

func (r *Room) moved(claim *logpb.Claim) {
	w := r.w
	w.tell("%s goes to %s in epoch %d: %v", r.name, claim.Owner.Name, uint32(claim.Epoch), claim.Cause)
	w.Seen[claim.Cause.String()]++
	w.Require(claim.Epoch > r.Claim.GetEpoch(), "P3", "%s repeats epoch %d", r.name, uint32(claim.Epoch))
	calm := r.calm()
	r.claims, r.Claim, r.claimed = append(r.claims, claim), claim, w.Now
	if claim.Previous == nil || w.Store.number == 0 {
		return
	}
	// A verdict on a worker that was hurt but lives may come late, and then costs a handoff.
	previous, owner := w.workerOf(claim.Previous), w.workerOf(claim.Owner)
	hurt := !previous.dead && w.Now < previous.hurt+5*time.Second
	drained := claim.Cause == logpb.Claim_CAUSE_DRAINED
	w.Require(drained || hurt || !calm, "P6", "%s is taken from %s, which is healthy", r.name, previous.Name)
	if !owner.healthy() || w.Now < owner.hurt+time.Second || hurt && (!drained || w.Now < previous.hurt+time.Second) || w.Now < w.unsettled {
		r.trouble(max(w.Now, w.unsettled))
	}
	w.reach(claimCommitted, r.name)
}

func (r *Room) trouble(until time.Duration) { r.troubled = max(r.troubled, until) }
func (r *Room) calm() bool                  { return r.w.Now > r.troubled+recovery }

// handingOver reports that the room may still depend on its last owner.
func (r *Room) handingOver() bool { return r.w.Now < r.claimed+time.Second }

// stuck reports one of the stated limits of P6, which stop the clock on a recovery.
func (r *Room) stuck() bool {
	term := r.w.Store.term
	if term == nil || !slices.ContainsFunc(r.w.Workers, (*Worker).healthy) {
		return true
	}
	// In a mass silence a verdict waits for the gateways' word.
	unwitnessed := !slices.ContainsFunc(r.w.Gateways, func(g *Gateway) bool { return !g.shards.isolated })
	return r.Claim != nil && r.failing() && (term.Placer.Quarantined(r.name) || term.Placer.Census().Guarded && (r.Owner().shards.isolated || unwitnessed))
}

// watch holds P6 and P7.
func (r *Room) watch() {
	if r.w.Rooms == nil { // A test has gone on to what the checkers do not know.
		return
	}
	w := r.w
	down := w.Store.term == nil
	if !r.calm() && r.stuck() {
		r.trouble(w.Now)
	}
	for _, c := range r.Clients {
		if (down || !r.calm()) && w.Now <= c.troubled+recovery {
			c.troubled = max(c.troubled, w.Now, r.troubled)
		}
		// Joins and new transports need signalling, so they wait for as long as its path is strained.
		if w.Now <= c.strained() && w.Now <= c.troubled+recovery {
			c.trouble(0)
		}
	}
	if !r.calm() {
		return
	}
	promise := "P6"
	if down {
		promise = "P7"
	}
	for _, c := range r.Clients {
		if w.Now <= max(c.troubled, c.watches.troubled)+recovery {
			continue
		}
		w.Seen["checks of "+promise]++
		for i, played := range c.played {
			w.Require(w.Now-played < longestGap, promise, "%s has had nothing of track %q since %.3f", c.name, c.watches.tracks[i].mid(), played.Seconds())
		}
		for _, request := range c.undecided {
			// A gateway that is behind reads the last heartbeats late, and what it passes on meanwhile stays pending.
			asked := request.sends > 0 && (!down || request.asked > max(w.Store.fell, c.strained())+800*ms)
			w.Require(!asked || w.Now < max(request.sent, w.unsettled)+recovery || r.cutOff(), promise, "request %d of %s has no answer", request.counter, c.name)
		}
	}
}

// failing reports that the room is between owners.
func (r *Room) failing() bool {
	o := r.running()
	return !r.Owner().healthy() || o == nil || o.Phase() != owner.Running
}

// cutOff reports that the owner has lately been without the store, on its own.
func (r *Room) cutOff() bool { return r.w.Now < r.Owner().hurt+recovery }
