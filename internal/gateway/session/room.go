package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// Sessions that are not live are tried again at doubling intervals.
	firstRetry = 5 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
	// locateEvery spaces out the questions about a room whose owner is known
	// but does not serve it. The first waits until the retries have slowed to
	// lastRetry: a failover is normally over by then, and has cost the store no reads.
	locateEvery = time.Second
	// fallbackFor is how long a session stays with the last owner before it tries the next again. That
	// one normally sends it on as soon as the next has started.
	fallbackFor = 10 * time.Second
	// lastEventsGrace is how long the directory may outrun a deleted room's last events.
	lastEventsGrace = 2 * time.Second
)

// Room holds one gateway's sessions in one room. After any call, on it or on one of
// its sessions, [Room.Due] says when it next needs a [Room.Tick].
type Room struct {
	host Host
	name string

	sessions []*Session
	// numbered has the sessions that a worker has, by their numbers on the link.
	numbered map[uint64]*Session
	// There is one subscription, or in an outage two.
	subscriptions []*subscription
	// unflushed has the sessions that the present call must flush before it returns.
	unflushed []*Session
	fanOut    fanOut

	// claim is the newest one heard of, from anybody. It has no owner if the
	// room was deleted since.
	claim    *logpb.Claim
	ticket   []byte
	followed time.Time

	backoff time.Duration
	// Each of these is zero unless its work is waiting.
	retryAt, flushAt, closeAt, renewAt time.Time

	// locating is set while the store has a question, which was asked at located, under the claim known.
	locating bool
	located  time.Time
	known    *logpb.Claim
	// announced is the largest expected size that the store has been told under this claim.
	announced uint32
	// quarantinedUntil is when the store will next give the room an owner, if it is holding it back.
	quarantinedUntil time.Time
}

// NewRoom returns a room with no sessions and no known owner.
func NewRoom(name string, host Host) *Room {
	return &Room{host: host, name: name, numbered: map[uint64]*Session{}}
}

// Claim returns the newest claim that the room has heard of, or nil.
func (r *Room) Claim() *logpb.Claim { return r.claim }

// QuarantinedUntil returns when the store will next give the room an owner, if it is holding it back.
func (r *Room) QuarantinedUntil() time.Time { return r.quarantinedUntil }

// Enter starts a client's session.
func (r *Room) Enter(now time.Time, client Client, hello Hello) *Session {
	if r.Follow(now, hello.Ticket) {
		r.Locate(now) // The directory lags, or the room has been deleted since.
	}
	s := &Session{
		room: r, client: client, index: len(r.sessions), entered: now,
		secret: hello.Secret, admission: hello.Admission, expectedSize: hello.ExpectedSize,
		asked: hello.Asked, expired: hello.Expired, unverified: hello.Unverified, withdrawn: hello.Withdrawn,
		probe: hello.Probe, cannotRejoin: hello.CannotRejoin, meetingID: cmp.Or(hello.MeetingID, hello.Ticket.GetEpoch()),
		participant: hello.Participant, position: hello.Position,
		route: routeMemory{ssrcs: hello.SSRCs, sequence: hello.Sequence},
		epoch: hello.Ticket.GetEpoch(), served: hello.Ticket, storeID: hello.StoreID, lineage: hello.Lineage,
	}
	r.sessions = append(r.sessions, s)
	r.connect(now, s)
	r.sendResumes()
	return s
}

func (r *Room) remove(s *Session) {
	last := len(r.sessions) - 1
	r.sessions[s.index], r.sessions[last].index = r.sessions[last], s.index
	r.sessions[last], r.sessions = nil, r.sessions[:last]
}

// all returns the sessions, for a loop that may end some.
func (r *Room) all() []*Session { return slices.Clone(r.sessions) }

// Follow moves every session to the owner under a claim, and reports whether that was news.
func (r *Room) Follow(now time.Time, claim *logpb.Claim) bool {
	if claim.GetEpoch() <= r.claim.GetEpoch() || claim.GetOwner() == nil {
		return false
	}
	moving := r.claim.GetOwner() != nil
	if moving {
		r.announced = 0
	}
	r.claim, r.ticket = claim, r.host.Ticket(claim)
	r.followed, r.backoff, r.quarantinedUntil = now, 0, time.Time{}
	for _, s := range r.all() {
		if s.state != closing {
			s.handedOff, s.fallbackUntil = moving, time.Time{}
			s.detach()
			r.connect(now, s)
		}
	}
	r.sendResumes()
	return true
}

// connect does what can be done now for a session that is not live with the room's owner.
func (r *Room) connect(now time.Time, s *Session) {
	store := r.host.Store()
	fallsBack := store.Outage != nil || now.Before(s.fallbackUntil)
	s.carryOver(store)
	if !fallsBack && s.outdated() {
		s.detach()
	}
	switch {
	case s.fromEarlierEra(store) && s.served != nil && r.claim.GetEpoch() < store.EraStart:
		s.detach()
		if store.Outage == nil {
			r.Locate(now)
		}
	case s.served.GetEpoch() > r.claim.GetEpoch() && r.claim.GetOwner() != nil: // The store has lost that claim, and has been asked for a higher one.
	case s.state != detached:
	case r.claim.GetOwner() == nil:
		if store.Outage == nil {
			r.Locate(now)
		}
	case store.Outage == nil && (!fallsBack || s.joining()):
		// A meeting that starts in the last one's log has had no say in the room's size.
		if s.joining() && s.expectedSize > r.announced && s.whyNotStart(now) == nil {
			r.Locate(now)
		}
		r.attach(now, s, r.claim, store)
	// In an outage, a join that went to a worker could not be refused if that went silent.
	case !s.freshJoin():
		r.attach(now, s, r.fallback(s, store), store)
	}
	if store.Outage != nil {
		s.refuseUnsent(store)
	}
	r.retryLater(now)
}

// fallback returns the claim to try if the room's new owner may not know that it is. The store may
// have fallen, or been cut off from it, while the last one forwards on and needs its clients
// to change SSRCs. So attempts alternate between the two.
func (r *Room) fallback(s *Session, store Store) *logpb.Claim {
	if last := s.served; s.tried == r.claim && last != nil && !s.fromEarlierEra(store) && last.GetEpoch() < r.claim.GetEpoch() && !r.host.Lost(last.GetOwner()) {
		return last
	}
	return r.claim
}

// Linked says that a link is up for which [Host.Subscribe] had no channel, so the sessions need not wait for their next try.
func (r *Room) Linked(now time.Time) {
	for _, s := range r.sessions {
		if s.state == detached {
			s.tried = nil // That attempt reached nobody.
		}
	}
	r.retry(now)
}

func (r *Room) retryLater(now time.Time) {
	if r.retryAt.IsZero() {
		r.backoff = min(max(2*r.backoff, firstRetry), lastRetry)
		r.retryAt = now.Add(r.backoff)
	}
}

func (r *Room) retry(now time.Time) {
	for _, s := range r.all() {
		if s.state == live && !s.outdated() || s.state == closing {
			continue
		}
		if r.backoff == lastRetry && s.state == detached {
			r.LocateIfDue(now)
		}
		r.connect(now, s)
	}
	r.sendResumes()
	if r.retryAt.IsZero() {
		r.backoff = 0
	}
}

// Due returns when the room next needs a Tick, or the zero time if it needs none.
func (r *Room) Due() (due time.Time) {
	for _, at := range [...]time.Time{r.retryAt, r.flushAt, r.closeAt, r.renewAt} {
		if !at.IsZero() && (due.IsZero() || at.Before(due)) {
			due = at
		}
	}
	return due
}

// Tick does the work that is due.
func (r *Room) Tick(now time.Time) {
	expired := func(at *time.Time) bool {
		if at.IsZero() || now.Before(*at) {
			return false
		}
		*at = time.Time{}
		return true
	}
	if expired(&r.flushAt) {
		r.flushCrowd()
	}
	if expired(&r.closeAt) {
		for _, s := range r.all() {
			if s.state == closing {
				s.End(s.whyNoRoom())
			}
		}
	}
	if expired(&r.renewAt) {
		r.renewTURN(now)
	}
	if expired(&r.retryAt) {
		r.retry(now)
	}
}

// LocateIfDue is Locate at a pace that suits a room which is in trouble for long.
func (r *Room) LocateIfDue(now time.Time) {
	if now.Sub(r.located) > locateEvery {
		r.Locate(now)
	}
}

// Locate asks the store for the room's owner, and has it make the room if somebody may start a meeting.
func (r *Room) Locate(now time.Time) {
	if r.locating {
		return
	}
	r.locating, r.located, r.known = true, now, r.claim
	question, store := &clusterpb.Locate{Room: r.name, KnownEpoch: r.claim.GetEpoch()}, r.host.Store()
	for _, s := range r.sessions {
		if s.joining() && s.whyNotStart(now) == nil {
			question.Create, question.ExpectedSize = true, max(question.GetExpectedSize(), s.expectedSize)
		} else if s.joining() {
			question.RefusesJoin = true
		}
		question.Create = question.GetCreate() || s.awaitsRecovery(store)
		question.KnownEpoch = max(question.GetKnownEpoch(), s.served.GetEpoch())
	}
	r.announced = max(r.announced, question.GetExpectedSize())
	r.host.Locate(question)
}

// Located takes the store's answer, or nil if it gave none.
func (r *Room) Located(now time.Time, reply *clusterpb.Reply) {
	r.locating = false
	switch {
	case reply == nil: // The next retry asks again, or refuses.
	case reply.GetClaim() != nil:
		if r.claim == r.known {
			r.fallBackTo(now, reply.GetClaim())
		}
		r.Follow(now, reply.GetClaim())
		// The first answer about each wait is kept, so that clients are told once.
		wait := time.Duration(reply.GetQuarantineMs()) * time.Millisecond
		if wait > 0 && reply.GetClaim().GetEpoch() == r.claim.GetEpoch() && !now.Before(r.quarantinedUntil) {
			r.quarantinedUntil = now.Add(wait)
		}
	case r.claim == r.known: // Otherwise later news has overtaken the answer.
		r.vacate(now, r.claim.GetEpoch())
		r.refuseJoins(now, reply)
	}
}

// Deleted takes word that the room ended under an epoch.
func (r *Room) Deleted(now time.Time, epoch uint64) {
	if epoch < r.claim.GetEpoch() {
		return
	}
	for _, s := range r.sessions {
		s.lineage = 0
	}
	r.vacate(now, epoch)
}

// vacate takes word that the store has no such room after an epoch. Those who were joining it ask the store again.
func (r *Room) vacate(now time.Time, epoch uint64) {
	store := r.host.Store()
	for _, s := range r.all() {
		switch {
		case s.state == closing:
		case s.joining(), epoch < store.EraStart && s.awaitsRecovery(store):
			s.detach()
			r.retryLater(now)
		case s.state == detached:
			s.End(s.whyNoRoom())
		default:
			s.state, r.closeAt = closing, now.Add(lastEventsGrace)
		}
	}
	r.claim, r.announced = &logpb.Claim{Epoch: epoch}, 0
}
