package session

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A write to a client costs far more than the bytes in it. So news for a crowd
// waits for more news, except on its way to whoever asked for it. The wait grows
// with the crowd, which holds a room to about 10,000 writes a second, however
// many gateways it is spread over.
const (
	crowd      = 32
	lingerEach = 100 * time.Microsecond
	maxLinger  = 150 * time.Millisecond
)

// Nobody waits to hear that somebody has joined, or how the others' connections fare. Such news lingers far
// longer, and in smaller rooms, so that it mostly leaves with the newcomer's tracks or with other newcomers.
const (
	smallCrowd    = 8
	idleNewsEach  = 10 * time.Millisecond
	maxIdleLinger = 400 * time.Millisecond
)

// guestListKey lets a list of guests replace one that has not left yet. The other keys are tracks' ids.
const guestListKey = math.MaxUint32

// Numbers yields the sessions and subscriptions that a worker's message names. All are
// of one room, so any that is still in use leads to it.
func Numbers(m *clusterpb.FromWorker) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, number := range m.GetSessions() {
			if !yield(number) {
				return
			}
		}
		for _, item := range m.GetWelcomes().GetItems() {
			if !yield(item.GetSession()) {
				return
			}
		}
		if update := m.GetRoster(); update != nil {
			yield(update.GetSubscription())
		} else if number := m.GetDelivery().GetSubscription(); number != 0 {
			yield(number)
		}
	}
}

// Recipients returns the number of sessions that a worker's message is for.
func Recipients(m *clusterpb.FromWorker) int {
	return max(len(m.GetSessions()), int(m.GetDelivery().GetListed()))
}

// Hear takes a worker's messages, and ignores the sessions in them that are over. In
// a small room, all that they hold for one client leaves in one write.
func (r *Room) Hear(now time.Time, messages ...*clusterpb.FromWorker) {
	for _, m := range messages {
		r.hear(now, m)
	}
	r.fanOut.accountAll()
	r.flush()
}

func (r *Room) hear(now time.Time, m *clusterpb.FromWorker) {
	switch kind := m.GetKind().(type) {
	case *clusterpb.FromWorker_Delivery:
		r.deliver(now, m, kind.Delivery)
	case *clusterpb.FromWorker_Message:
		r.tell(now, m, kind.Message)
	case *clusterpb.FromWorker_Welcomes:
		r.welcome(now, kind.Welcomes)
	case *clusterpb.FromWorker_Roster:
		if sub := r.subscription(kind.Roster.GetSubscription()); sub != nil {
			sub.roster.apply(kind.Roster)
		}
	case *clusterpb.FromWorker_Detach:
		for s := range r.recipients(m) {
			if kind.Detach.GetUnassigned() && !s.outdated() {
				s.fallbackUntil = now.Add(fallbackFor)
			}
			if s.state == closing || !r.Follow(now, kind.Detach.GetSuccessor()) {
				s.lose(now)
			}
		}
	}
}

func (r *Room) recipients(m *clusterpb.FromWorker) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		for _, number := range m.GetSessions() {
			if s := r.numbered[number]; s != nil && !yield(s) {
				return
			}
		}
	}
}

func audienceOf(m *clusterpb.FromWorker) int { return max(int(m.GetAudience()), Recipients(m)) }

// linger reports whether a message is for a crowd, and if so sees that a flush will follow.
func (r *Room) linger(now time.Time, m *clusterpb.FromWorker, idleNews bool) bool {
	size := audienceOf(m)
	least, wait := crowd, min(time.Duration(size)*lingerEach, maxLinger)
	if idleNews {
		least, wait = smallCrowd, min(time.Duration(size)*idleNewsEach, maxIdleLinger)
	}
	if at := now.Add(wait); size >= least && (r.flushAt.IsZero() || at.Before(r.flushAt)) {
		r.flushAt = at
	}
	return size >= least
}

// flushSoon has a session flushed by the end of the present call. A crowd's first clients do not wait for its last.
func (s *Session) flushSoon() {
	r := s.room
	s.lingering = false
	if !slices.Contains(r.unflushed, s) {
		r.unflushed = append(r.unflushed, s)
	}
	if len(r.unflushed) >= crowd {
		r.flush()
	}
}

func (r *Room) flush() {
	for _, s := range r.unflushed {
		if s.urgent {
			s.connection().FlushUrgent()
		} else {
			s.connection().Flush()
		}
		s.urgent = false
	}
	clear(r.unflushed)
	r.unflushed = r.unflushed[:0]
}

func (r *Room) flushCrowd() {
	for _, s := range r.sessions {
		if s.lingering {
			s.lingering = false
			s.connection().FlushBulk()
		}
	}
}

// tell passes a message on. Only an Attached and a Route need anything from the gateway.
func (r *Room) tell(now time.Time, m *clusterpb.FromWorker, message *signalpb.ServerMessage) {
	var encoded []byte
	idleNews := message.GetQualities() != nil
	lingers := (idleNews || message.GetTalkers() != nil || message.GetLossy() != nil) && r.linger(now, m, idleNews)
	for s := range r.recipients(m) {
		switch kind := message.GetKind().(type) {
		case *signalpb.ServerMessage_Attached:
			s.attached(now, message.GetEpoch(), kind.Attached, m.GetSubscription() != 0)
		case *signalpb.ServerMessage_Route:
			s.completeRoute(now, kind.Route)
			s.urgent = true
			s.send(message)
		// A publisher that heard of a pause which has been called off would stop a layer that is being watched.
		case *signalpb.ServerMessage_Demand:
			s.urgent = true
			s.connection().Replace(kind.Demand.GetTrack(), Encode(message))
			s.flushSoon()
		case *signalpb.ServerMessage_Closed:
			if m.GetTransferToken() != nil {
				message.Pass = r.host.TransferToken(m.GetTransferToken())
			}
			s.finish(message)
		case *signalpb.ServerMessage_WaitingRoom:
			s.wait()
			kind.WaitingRoom.Store = r.host.Store().ID
			s.send(message)
		default:
			if encoded == nil {
				encoded = Encode(message)
			}
			switch {
			case message.GetLossy() != nil:
				s.connection().Offer(encoded)
			case message.GetGuests() != nil:
				s.connection().Replace(guestListKey, encoded)
			default:
				s.connection().Queue(encoded)
			}
			s.lingering = true
			if !lingers {
				s.flushSoon()
			}
		}
	}
}

func (r *Room) welcome(now time.Time, m *clusterpb.Welcomes) {
	for _, item := range m.GetItems() {
		if s := r.numbered[item.GetSession()]; s != nil {
			attached := &signalpb.Attached{Participant: item.GetParticipant(), Route: item.GetRoute()}
			proto.Merge(attached, m.GetCommon())
			s.attached(now, m.GetEpoch(), attached, false)
		}
	}
}

// attached completes an Attached and sends it, which makes the session live.
func (s *Session) attached(now time.Time, epoch uint64, m *signalpb.Attached, sharedRoster bool) {
	s.account()
	r := s.room
	var handoff time.Duration
	joined := s.joining()
	if joined {
		s.admission, s.participant, s.position = nil, m.GetParticipant(), m.GetRoster().GetPosition()
	} else if s.handedOff {
		handoff = now.Sub(r.followed)
	}
	// Media waits for a route, and a client that hears nothing on a new connection would leave that too.
	s.urgent = true
	if s.state == attaching {
		s.state = live
	}
	for _, dropped := range s.dropped {
		s.expectRepeat(dropped.GetCounter())
	}
	s.attachment++
	store := r.host.Store()
	s.meetingID, s.lineage, s.storeID = cmp.Or(m.GetLife(), s.meetingID, epoch), store.Lineage, cmp.Or(store.ID, s.storeID)
	s.handedOff, s.dropped, s.served = false, nil, s.tried
	// A ticket needs a key that may since have been rotated, so a connection's first is fresh.
	if s.attachment == 1 && !s.outdated() {
		r.ticket = r.host.Ticket(s.served)
	}
	m.Attachment, m.Ticket = s.attachment, r.ticket
	if s.outdated() {
		m.Ticket = r.host.Ticket(s.served)
	}
	m.Store, m.RedialSpreadMs = r.host.Store().ID, r.host.RedialSpreadMs()
	if m.GetRoute() != nil {
		s.completeRoute(now, m.GetRoute())
	}
	// A drain's media may be at the client already, which would drop the last owner's feed and hang up.
	// The new owner has the same log, and would send the same events.
	if m.GetSeamless() {
		s.connection().Restamp(epoch)
	}
	if sharedRoster {
		head, tail := s.subscription.roster.complete(epoch, m)
		s.connection().Queue(head, tail...)
		s.flushSoon()
	} else {
		s.send(&signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Attached{Attached: m}})
	}
	s.subscription.Reach(s.number, s.participant, false)
	s.connection().Attached(s.participant, handoff)
	if s.readThrough != 0 {
		s.tellReadThrough()
	}
}

func (s *Session) completeRoute(now time.Time, m *signalpb.Route) {
	s.offerTURN(now, m)
	s.route.note(m)
}

// routeMemory is what the next owner must know of the Routes that a client has had.
type routeMemory struct {
	// transport is that of the last Route plus one, or 0 before the first.
	transport uint64
	sequence  uint32
	keyless   bool
	// ssrcs has the highest that each slot has been given under the present keys.
	ssrcs []uint32
}

func (r *routeMemory) note(m *signalpb.Route) {
	sameTransport := r.transport == 0 || r.transport == m.GetTransport()+1
	r.transport, r.sequence = m.GetTransport()+1, m.GetTransportSequence()
	newKeys := r.keyless && m.GetKeyed()
	r.keyless = !m.GetKeyed()
	if !sameTransport || newKeys || len(r.ssrcs) != len(m.GetSsrcs()) {
		r.ssrcs = make([]uint32, len(m.GetSsrcs()))
	}
	for slot, ssrc := range m.GetSsrcs() {
		r.ssrcs[slot] = max(r.ssrcs[slot], ssrc)
	}
}
