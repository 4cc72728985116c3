package gateway

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// localRoom runs the sessions of a room that has clients on this gateway. It gives
// them a lock, a clock and a timer, and is their [session.Host].
type localRoom struct {
	g     *gateway
	name  string
	users int // Guarded by the lock of all rooms.
	// assumed is the store that the room's first ticket named while the gateway did not know its own, or 0.
	assumed atomic.Uint64
	// found is the shard that was last known to answer for the room, or noShard. It changes only under the room's lock.
	found atomic.Int32

	// channelsMu guards channels, which has those that are open.
	channelsMu sync.Mutex
	channels   []*channel

	// turns has the room's lock, which guards the rest.
	turns    serializer
	sessions *session.Room
	// epoch is that of the last owner that the sessions followed, or 0 if the room has none.
	epoch uint64
	// awaited is the shard that the last question about the room ended at, or noShard.
	awaited int
	// timer is set for due, unless that is zero.
	timer *time.Timer
	due   time.Time
}

func newLocalRoom(g *gateway, name string) *localRoom {
	r := &localRoom{g: g, name: name, awaited: noShard}
	r.found.Store(noShard)
	r.sessions = session.NewRoom(name, r)
	return r
}

// action is the only way to a room's sessions. It runs under the room's lock, after all that came before it.
type action func(now time.Time, sessions *session.Room)

// do returns when an action has run. It is not for the poller's turns, nor for anything else that other rooms wait for.
func (r *localRoom) do(a action) { r.turns.await(func() { r.run(a) }) }

// post has an action run now or soon.
func (r *localRoom) post(a action) { r.postMessage(0, a) }

// postMessage is post for an action that holds a message of some size.
func (r *localRoom) postMessage(size int, a action) { r.turns.post(size, func() { r.run(a) }) }

// congested reports that the room's mail or one of its links is full. It does not need the room's lock.
func (r *localRoom) congested() bool {
	r.channelsMu.Lock()
	defer r.channelsMu.Unlock()
	return r.turns.full() || slices.ContainsFunc(r.channels, (*channel).Full)
}

func (r *localRoom) addChannel(c *channel) {
	r.channelsMu.Lock()
	defer r.channelsMu.Unlock()
	r.channels = append(r.channels, c)
}

func (r *localRoom) removeChannel(c *channel) {
	r.channelsMu.Lock()
	defer r.channelsMu.Unlock()
	r.channels = slice.Without(r.channels, c)
}

func (r *localRoom) run(a action) {
	now := time.Now()
	a(now, r.sessions)
	r.countHandoff()
	if due := r.sessions.Due(); !due.IsZero() && (r.due.IsZero() || due.Before(r.due)) && r.g.ctx.Err() == nil {
		r.due = due
		if r.timer == nil {
			r.timer = time.AfterFunc(due.Sub(now), r.tick)
		} else {
			r.timer.Reset(due.Sub(now))
		}
	}
}

func (r *localRoom) tick() {
	r.do(func(now time.Time, sessions *session.Room) {
		r.due = time.Time{}
		sessions.Tick(now)
	})
}

func (r *localRoom) countHandoff() {
	claim, before := r.sessions.Claim(), r.epoch
	r.epoch = claim.GetEpoch()
	if claim.GetOwner() == nil {
		r.epoch = 0
	} else if before != 0 && before != r.epoch {
		handoffs.Inc()
		slog.Debug("following a room", "room", r.name, "epoch", r.epoch, "worker", claim.GetOwner().GetName())
	}
}

func (r *localRoom) Store() session.Store {
	h, shard, needed := &r.g.health, r.shard(), r.needed()
	v, available := h.verdict(needed), r.g.store.Available(needed)
	// Until the gateway finds the store down, it may be cut off together with the worker, and the client will move.
	store := session.Store{Expected: available || h.judging.Load() && !v.refuses(), EraStart: r.g.rooms.eraStart[shard].Load()}
	store.NoWorker = r.g.noWorker(needed)
	leader := r.g.store.LastHeartbeat(shard)
	store.ID, store.Lineage = leader.GetStore(), leader.GetLineage()
	store.NothingSurvived = leader.GetFounded() && leader.GetEra() == r.g.rooms.firstEra[shard].Load()
	if store.EraStart != 0 { // Otherwise the store has never been heard.
		store.Clock = r.g.store.Time(shard)
	}
	if v.refuses() && !available { // The verdict lags the store's return.
		store.Outage, store.InDoubt = v.refusal(), v.unsure()
	}
	return store
}

func (r *localRoom) Locate(question *clusterpb.Locate) {
	known := r.sessions.Claim()
	go func() {
		reply, shard, err := r.g.store.Ask(r.g.ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: question}})
		if err != nil {
			reply = nil
		}
		r.g.rooms.noteEra(shard, reply.GetEra())
		r.do(func(now time.Time, sessions *session.Room) {
			r.awaited = shard
			if reply != nil && sessions.Claim() == known { // No news has overtaken the answer.
				r.findIn(shard)
			}
			r.noteClaim(shard, reply.GetClaim())
			sessions.Located(now, reply)
			r.g.rooms.noteQuarantine(sessions.QuarantinedUntil())
		})
	}()
}

func (r *localRoom) Subscribe(owner *logpb.Worker) session.Channel {
	return r.g.fleet.worker(owner).subscribe(r)
}

func (r *localRoom) Lost(owner *logpb.Worker) bool { return r.g.fleet.worker(owner).lost() }

func (r *localRoom) Ticket(claim *logpb.Claim) []byte {
	return r.g.sealTicket(r.name, r.shard(), claim, r.assumed.Load())
}

func (r *localRoom) Relays(ufrag string) []*signalpb.IceServer {
	return r.g.turn.servers(ufrag, time.Now())
}

func (r *localRoom) RedialSpreadMs() uint32 { return r.g.clients.redialSpreadMs() }

func (*localRoom) Jitter(limit time.Duration) time.Duration { return rand.N(limit) }
