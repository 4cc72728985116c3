package gateway

import (
	"log/slog"
	"sync"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// Clients without a worker are tried again at doubling intervals.
	firstRetry = 5 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
	// locateEvery spaces out the questions about a room whose owner is known
	// but does not serve it. The first waits until the retries have slowed to
	// lastRetry: a failover is normally over by then, and has cost the store no reads.
	locateEvery = time.Second
	// lastEventsGrace is how long the directory may outrun a deleted room's last events.
	lastEventsGrace = 2 * time.Second
)

// localRoom is a room that has clients on this gateway.
type localRoom struct {
	g     *gateway
	name  string
	shard int
	users int // Guarded by the lock of all rooms.

	mu             sync.Mutex
	clientSessions map[*clientSession]struct{}
	// claim is the newest one heard of, from anybody. It has no owner if the
	// room was deleted since.
	claim    *logpb.Claim
	ticket   []byte
	followed time.Time

	retrying bool
	backoff  time.Duration
	locating bool
	located  time.Time
	// quarantinedUntil is when the store will next give the room an owner, if it is holding it back.
	quarantinedUntil time.Time
}

func gone() *signalpb.Error { return failure(signalpb.Error_CODE_GONE, "the room has ended") }

func fleetFull() *signalpb.Error {
	return failure(signalpb.Error_CODE_FULL, "no worker has room for another meeting")
}

// expectsStore tells a worker to hold a change although it has lost the store. Until
// the gateway finds the store down, the two may be cut off together, and the client will move.
func (r *localRoom) expectsStore() bool {
	h := &r.g.health
	return r.g.store.Available(r.shard) || h.judging.Load() && !h.verdict(r.shard).refuses()
}

// dismissForgotten ends a client session that dates from an earlier era of the store.
func (r *localRoom) dismissForgotten(s *clientSession) bool {
	forgotten := s.admission == nil && s.epoch != 0 && s.epoch < r.g.rooms.eraStart[r.shard].Load()
	if forgotten {
		s.end(failure(signalpb.Error_CODE_REJOIN, "the store began a new era"))
	}
	return forgotten
}

// follow moves every client session to the owner under claim, if that is news.
func (r *localRoom) follow(claim *logpb.Claim) bool {
	if claim.GetEpoch() <= r.claim.GetEpoch() || claim.GetOwner() == nil {
		return false
	}
	moving := r.claim.GetOwner() != nil
	r.claim, r.ticket = claim, r.g.sealTicket(r.name, claim)
	r.followed, r.backoff, r.quarantinedUntil = time.Now(), 0, time.Time{}
	for s := range r.clientSessions {
		if !s.roomDeleted {
			s.handedOff = moving
			s.endSession()
			r.connect(s)
		}
	}
	if moving {
		handoffs.Inc()
		slog.Debug("following a room", "room", r.name, "epoch", claim.GetEpoch(), "worker", claim.GetOwner().GetName(), "clients", len(r.clientSessions))
	}
	return true
}

// connect does what can be done now for a client session that is not live with the room's owner.
func (r *localRoom) connect(s *clientSession) {
	v := r.g.health.verdict(r.shard)
	down := v.refuses()
	if !down && s.behind() {
		s.endSession()
	}
	switch {
	case r.dismissForgotten(s):
		return
	case s.session != 0:
	case r.claim.GetOwner() == nil:
		if !down {
			r.locate()
		}
	case !down:
		s.attach(r.claim)
	// In an outage, a join that went to a worker could not be refused if that went silent.
	case !s.fresh():
		s.attach(s.fallback())
	}
	if down {
		for _, refusal := range s.unsent {
			refusal.Error = v.refusal()
			s.refuse(refusal)
		}
		s.unsent = nil
		if s.fresh() {
			s.end(v.refusal())
		}
	}
	r.retryLater()
}

func (r *localRoom) retryLater() {
	if !r.retrying {
		r.retrying = true
		r.backoff = min(max(2*r.backoff, firstRetry), lastRetry)
		time.AfterFunc(r.backoff, r.retry)
	}
}

func (r *localRoom) retry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.retrying = false
	if r.g.ctx.Err() != nil {
		return
	}
	for s := range r.clientSessions {
		if s.live && !s.behind() || s.roomDeleted {
			continue
		}
		if r.backoff == lastRetry && s.session == 0 {
			r.locateIfDue()
		}
		r.connect(s)
	}
	if !r.retrying {
		r.backoff = 0
	}
}

func (r *localRoom) locateIfDue() {
	if time.Since(r.located) > locateEvery {
		r.locate()
	}
}

// locate asks the store for the room's owner, and has it make the room if somebody is joining.
func (r *localRoom) locate() {
	if r.locating {
		return
	}
	r.locating, r.located = true, time.Now()
	question, known := &clusterpb.Locate{Room: r.name}, r.claim
	for s := range r.clientSessions {
		if s.admission != nil {
			question.Create, question.ExpectedSize = true, max(question.GetExpectedSize(), s.expectedSize)
		}
	}
	go func() {
		reply, err := r.g.store.Call(r.g.ctx, r.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: question}})
		r.mu.Lock()
		defer r.mu.Unlock()
		r.locating = false
		r.g.rooms.noteEra(r.shard, reply.GetEra())
		switch {
		case err != nil: // The next retry asks again, or refuses.
		case reply.GetClaim() != nil:
			r.follow(reply.GetClaim())
			r.noteQuarantine(reply)
		case r.claim != known: // Later news has overtaken the answer.
		case reply.GetFailure() == clusterpb.Reply_FAILURE_FULL:
			r.deleted(known.GetEpoch())
			r.full()
		default:
			r.deleted(known.GetEpoch())
		}
	}()
}

// noteQuarantine keeps the first answer about each wait, so that clients are told once.
func (r *localRoom) noteQuarantine(reply *clusterpb.Reply) {
	now, wait := time.Now(), time.Duration(reply.GetQuarantineMs())*time.Millisecond
	if wait > 0 && reply.GetClaim().GetEpoch() == r.claim.GetEpoch() && !now.Before(r.quarantinedUntil) {
		r.quarantinedUntil = now.Add(wait)
		r.g.rooms.noteQuarantine(r.quarantinedUntil)
	}
}

func (r *localRoom) full() {
	for s := range r.clientSessions {
		if s.fresh() {
			s.end(fleetFull())
		}
	}
}

// deleted takes word that the room ended under an epoch, or is not in the
// store's present era. Those who were joining it will make a new one.
func (r *localRoom) deleted(epoch uint64) {
	if epoch < r.claim.GetEpoch() {
		return
	}
	for s := range r.clientSessions {
		switch {
		case s.roomDeleted:
		case s.admission != nil:
			s.endSession()
			r.retryLater()
		case r.dismissForgotten(s):
		case s.session == 0:
			s.end(gone())
		default:
			s.roomDeleted = true
			time.AfterFunc(lastEventsGrace, func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				s.end(gone())
			})
		}
	}
	r.claim = &logpb.Claim{Epoch: epoch}
}
