package gateway

import (
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// strandedAfter is longer than a failover. An owner that the store still lists
// so long after the gateway lost it is one that other gateways can reach.
const strandedAfter = time.Second

// staleVouch is how much longer than the gateway a worker that has stalled may take to miss a store that is down for both.
const staleVouch = 500 * time.Millisecond

// notifier tells clients why their changes wait, and when to try another gateway.
type notifier struct {
	g *gateway
	// troubled holds the rooms whose clients may have a notice in force.
	troubled map[*localRoom]bool
	// notCutOff is when the gateway last took itself to be cut off from no shard.
	notCutOff time.Time
}

func newNotifier(g *gateway) *notifier { return &notifier{g: g, troubled: map[*localRoom]bool{}} }

// sweep brings every client's notices up to date.
func (n *notifier) sweep(now time.Time, s *survey) {
	if refusal := n.g.store.Refusal(); refusal != nil {
		for _, c := range n.g.clients.all() {
			if c.room.Load() != nil {
				c.evict(refusal.Error())
			}
		}
		return
	}
	rations := &n.g.rations
	cutOff := n.cutOff()
	if !cutOff {
		n.notCutOff = now
	}
	rations.refill(now, n.g.clients.count(), len(n.troubled) > 0, cutOff)
	if len(n.troubled) == 0 && n.calm(now, s) {
		return
	}
	before := n.troubled
	n.troubled = map[*localRoom]bool{}
	for _, r := range n.g.rooms.all() {
		r.do(func(now time.Time, sessions *session.Room) {
			if s.links[sessions.Claim().GetOwner().GetId()].lostFor > strandedAfter && n.g.store.Prompt(r.shard()) {
				sessions.LocateIfDue(now) // The store may be holding the room back.
			}
			notice := n.assess(now, r, s)
			if notice.Wait == (session.Wait{}) && n.g.noWorker(r.shard()) {
				notice.Wait = session.Wait{Reason: signalpb.Waiting_REASON_OUTAGE, Message: session.NoWorker}
			}
			if notice != (session.Notice{}) {
				n.troubled[r] = true
			}
			if n.troubled[r] || before[r] {
				advice.Add(float64(sessions.Notify(now, notice, &rations.waitings, &rations.moves)))
			}
		})
	}
}

func (n *notifier) cutOff() bool {
	for shard := range n.g.store.Count() {
		if n.g.health.verdict(shard) == shardCutOff {
			return true
		}
	}
	return false
}

// calm reports that no room can be in trouble, which spares a look at each.
func (n *notifier) calm(now time.Time, s *survey) bool {
	for shard := range n.g.rooms.followed().All() {
		if !n.g.store.Prompt(shard) {
			return false
		}
		for _, link := range s.links {
			if link.lostFor > strandedAfter || link.listedBy.Has(shard) && link.lacks(shard) {
				return false
			}
		}
	}
	return !n.g.rooms.anyQuarantined(now) && n.g.health.noWorker.Load() == 0
}

// assess needs the room's lock.
func (n *notifier) assess(now time.Time, r *localRoom, s *survey) session.Notice {
	outage := func(message string) session.Wait {
		return session.Wait{Reason: signalpb.Waiting_REASON_OUTAGE, Message: message}
	}
	id, quarantinedUntil := r.sessions.Claim().GetOwner().GetId(), r.sessions.QuarantinedUntil()
	owner, linked := s.links[id]
	v := n.g.health.verdict(r.shard())
	switch available := n.g.store.Available(r.shard()); {
	// Changes still commit, though the gateway would miss a handoff.
	case !available && owner.vouches(r.shard()) && v == shardCutOff:
		return session.Notice{Evict: cutOffMessage}
	case !available && owner.vouches(r.shard()):
		return session.Notice{}
	case v == shardCutOff:
		mayBeDown := !s.vouched[r.shard()] || owner.dead && now.Sub(n.notCutOff) < staleVouch
		return session.Notice{Wait: outage(v.reason()), Advise: true, Evict: cutOffMessage, MayBeDown: mayBeDown}
	case v.unsure(), v == shardDown && s.byShard[r.shard()].lost() > 0:
		// The room may have moved to a worker that cannot be heard from here.
		return session.Notice{Wait: outage(v.reason()), Advise: true}
	case !available:
		return session.Notice{Wait: outage(v.reason())}
	case !n.g.store.Prompt(r.shard()):
		return session.Notice{Wait: outage("the store is slow to commit")}
	case now.Before(quarantinedUntil):
		const why = "the room's last servers failed one after another, so it waits before it gets the next"
		return session.Notice{Wait: session.Wait{Reason: signalpb.Waiting_REASON_QUARANTINE, Message: why, Until: quarantinedUntil}}
	case owner.lostFor > strandedAfter && n.g.fleet.listed(id, r.shard()):
		return session.Notice{Advise: true}
	case linked && owner.lacks(r.shard()):
		return session.Notice{Wait: outage("the room's worker cannot reach the store")}
	}
	return session.Notice{}
}
