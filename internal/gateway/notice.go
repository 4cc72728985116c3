package gateway

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// stayFor keeps clients from racing between gateways that are all cut off.
	stayFor = 250 * time.Millisecond
	// strandedAfter is longer than a failover. An owner that the store still lists
	// so long after the gateway lost it is one that other gateways can reach.
	strandedAfter = time.Second

	// Each TryElsewhere costs some gateway a handshake. A gateway that is cut off
	// sends them at the pace of a graceful stop. One that is only unsure sends few,
	// since in a real outage every gateway is unsure and no attempt can succeed.
	unsureRate  = 200
	unsureBurst = 1000
	// A client is asked again soon at first, as a balancer may have sent it back here.
	firstAdviceGap = 100 * time.Millisecond
	lastAdviceGap  = 5 * time.Second
)

var tryElsewhere = encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_TryElsewhere{TryElsewhere: &signalpb.TryElsewhere{}}})

// wait is the content of a Waiting. Its zero value says that nothing waits.
type wait struct {
	reason  signalpb.Waiting_Reason
	message string
	until   time.Time
}

// plight is what a room's clients should be told, and whether they should move.
type plight struct {
	wait wait
	// advise paces TryElsewhere, and is nil if no other gateway could do better.
	advise *rate.Limiter
	// evict sends away those who have no working session, and so nothing to keep.
	evict bool
}

// notices is what one client has been told.
type notices struct {
	wait                     wait
	advisedSince, nextAdvice time.Time
}

// notifier tells clients why their changes wait, and when to try another gateway.
type notifier struct {
	g              *gateway
	cutOff, unsure *rate.Limiter
	// troubled holds the rooms whose clients may have a notice in force.
	troubled map[*localRoom]bool
}

func newNotifier(g *gateway) *notifier {
	return &notifier{
		g:        g,
		cutOff:   rate.NewLimiter(rate.Every(evictionGap), int(2*watchEvery/evictionGap)),
		unsure:   rate.NewLimiter(unsureRate, unsureBurst),
		troubled: map[*localRoom]bool{},
	}
}

// sweep brings every client's notices up to date.
func (n *notifier) sweep(now time.Time, s *survey) {
	if refusal := n.g.store.Refusal(); refusal != nil {
		for _, c := range n.g.connected() {
			if c.clientSession.Load() != nil {
				c.evict(refusal.Error())
			}
		}
		return
	}
	if len(n.troubled) == 0 && n.calm(now, s) {
		return
	}
	before := n.troubled
	n.troubled = map[*localRoom]bool{}
	for _, r := range n.g.rooms.all() {
		r.mu.Lock()
		if s.links[r.claim.GetOwner().GetId()].lostFor > strandedAfter && n.g.store.Prompt(r.shard) {
			r.locateIfDue() // The store may be holding the room back.
		}
		p := n.assess(now, r, s)
		if p != (plight{}) {
			n.troubled[r] = true
		}
		if n.troubled[r] || before[r] {
			for session := range r.clientSessions {
				session.notify(now, p)
			}
		}
		r.mu.Unlock()
	}
}

// calm reports that no room can be in trouble, which spares a look at each.
func (n *notifier) calm(now time.Time, s *survey) bool {
	for shard := range n.g.store.Count() {
		if !n.g.store.Prompt(shard) {
			return false
		}
		for _, link := range s.links {
			if link.lostFor > strandedAfter || !link.lost() && !link.vouches(shard) {
				return false
			}
		}
	}
	return !n.g.rooms.anyQuarantined(now)
}

// assess needs the room's lock.
func (n *notifier) assess(now time.Time, r *localRoom, s *survey) plight {
	outage := func(message string) wait { return wait{reason: signalpb.Waiting_REASON_OUTAGE, message: message} }
	id := r.claim.GetOwner().GetId()
	owner, linked := s.links[id]
	v := n.g.health.verdict(r.shard)
	switch available := n.g.store.Available(r.shard); {
	case !available && owner.vouches(r.shard):
		// Changes still commit, though the gateway would miss a handoff.
		return plight{evict: v == shardCutOff}
	case v == shardCutOff:
		return plight{wait: outage(v.reason()), advise: n.cutOff, evict: true}
	case v == shardUnreachable, v == shardDown && s.lost() > 0:
		// The room may have moved to a worker that cannot be heard from here.
		return plight{wait: outage(v.reason()), advise: n.unsure}
	case !available:
		return plight{wait: outage(v.reason())}
	case !n.g.store.Prompt(r.shard):
		return plight{wait: outage("the store is slow to commit")}
	case now.Before(r.quarantinedUntil):
		const why = "the room's last servers failed one after another, so it waits before it gets the next"
		return plight{wait: wait{signalpb.Waiting_REASON_QUARANTINE, why, r.quarantinedUntil}}
	case owner.lostFor > strandedAfter && n.g.fleet.listed(id, r.shard):
		return plight{advise: n.unsure}
	case linked && !owner.lost() && !owner.vouches(r.shard):
		return plight{wait: outage("the room's worker cannot reach the store")}
	}
	return plight{}
}

// notify tells the client whatever is new in its room's plight.
func (s *clientSession) notify(now time.Time, p plight) {
	if p.evict && (!s.live || s.worker.lost()) && now.Sub(s.client.connected) >= stayFor {
		s.evict(cutOffMessage)
		return
	}
	told := &s.notices
	if p.wait != told.wait {
		told.wait = p.wait
		m := &signalpb.Waiting{Reason: p.wait.reason, Message: p.wait.message, ForMs: uint32(max(p.wait.until.Sub(now), 0).Milliseconds())}
		s.client.socket.Send(encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Waiting{Waiting: m}}), 0)
	}
	switch {
	case p.advise == nil:
		told.advisedSince, told.nextAdvice = time.Time{}, time.Time{}
	case s.admission == nil && !now.Before(told.nextAdvice) && p.advise.AllowN(now, 1):
		if told.advisedSince.IsZero() {
			told.advisedSince = now
		}
		gap := min(max(now.Sub(told.advisedSince)/3, firstAdviceGap), lastAdviceGap)
		told.nextAdvice = now.Add(gap - rand.N(gap/2))
		advice.Inc()
		s.client.socket.Send(tryElsewhere, 0)
	}
}
