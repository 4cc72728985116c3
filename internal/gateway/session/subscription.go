package session

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// maxResumes keeps a batch small enough for the owner to answer the first while the rest arrive.
const maxResumes = 256

// subscription is a room's channel to the owner of one epoch. It lasts as long as it has sessions.
type subscription struct {
	Channel
	epoch    uint64
	sessions int
	roster   roster
	lists    [4]recipientList
	// resumes holds the attaches that wait for the end of the present call, to leave together.
	resumes []*clusterpb.Resumption
}

// subscription returns nil for one that is over.
func (r *Room) subscription(number uint64) *subscription {
	for _, sub := range r.subscriptions {
		if sub.ID() == number {
			return sub
		}
	}
	return nil
}

// subscribe returns nil if the link to the claim's owner is down.
func (r *Room) subscribe(claim *logpb.Claim) *subscription {
	for _, sub := range r.subscriptions {
		if sub.epoch == claim.GetEpoch() {
			return sub
		}
	}
	channel := r.host.Subscribe(claim.GetOwner())
	if channel == nil {
		return nil
	}
	sub := &subscription{Channel: channel, epoch: claim.GetEpoch()}
	r.subscriptions = append(r.subscriptions, sub)
	return sub
}

func (r *Room) unsubscribe(s *Session) {
	sub := s.subscription
	sub.Forget(s.number)
	delete(r.numbered, s.number)
	s.subscription, s.number = nil, 0
	sub.sessions--
	r.dropIfUnused(sub)
}

func (r *Room) dropIfUnused(sub *subscription) {
	if sub.sessions == 0 {
		sub.Close()
		r.subscriptions = slice.Without(r.subscriptions, sub)
	}
}

// attach offers a session to a claim's owner. If the link is down, or too full for a join,
// the session stays detached.
func (r *Room) attach(now time.Time, s *Session, claim *logpb.Claim, store Store) {
	s.tried = claim
	sub := r.subscribe(claim)
	if sub == nil {
		return
	}
	if s.joining() && sub.Full() {
		r.dropIfUnused(sub)
		return
	}
	s.state, s.subscription, s.number, s.epoch = attaching, sub, sub.Open(), sub.epoch
	r.numbered[s.number] = s
	sub.sessions++
	if !s.joining() {
		sub.resumes = append(sub.resumes, &clusterpb.Resumption{
			Session: s.number, Secret: s.secret, MeetingId: s.meetingID, Participant: s.participant,
			Position: s.position, Served: s.served.GetEpoch(), ServedBy: s.served.GetOwner().GetId(), Fallback: claim != r.claim, Recoverable: s.recoverable(store),
			Ssrcs: s.route.ssrcs, TransportSequence: s.route.sequence,
		})
		return
	}
	join := s.join(now, store)
	join.Room, join.Epoch, join.Subscription = r.name, sub.epoch, sub.ID()
	sub.Send(&clusterpb.ToWorker{Session: s.number, Kind: &clusterpb.ToWorker_Attach{Attach: join}, StoreAvailable: store.Expected, Subscription: sub.ID()})
	s.admission.Retry = true
}

// sendResumes ends every call that may have attached a participant.
func (r *Room) sendResumes() {
	for _, sub := range r.subscriptions {
		for batch := range slices.Chunk(sub.resumes, maxResumes) {
			m := resumeMessage(r.name, sub.epoch, batch)
			m.StoreAvailable, m.Subscription = r.host.Store().Expected, sub.ID()
			sub.Send(m)
		}
		sub.resumes = nil
	}
}

func resumeMessage(name string, epoch uint64, batch []*clusterpb.Resumption) *clusterpb.ToWorker {
	if len(batch) > 1 {
		return &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Resumes{Resumes: &clusterpb.Resumes{Room: name, Epoch: epoch, Items: batch}}}
	}
	one := batch[0]
	return &clusterpb.ToWorker{Session: one.GetSession(), Kind: &clusterpb.ToWorker_Attach{Attach: &clusterpb.Attach{
		Room: name, Epoch: epoch, Secret: one.GetSecret(), MeetingId: one.GetMeetingId(), Participant: one.GetParticipant(),
		Position: one.GetPosition(), Served: one.GetServed(), ServedBy: one.GetServedBy(), Fallback: one.GetFallback(), Recoverable: one.GetRecoverable(),
		Ssrcs: one.GetSsrcs(), TransportSequence: one.GetTransportSequence(),
	}}}
}

// LinkLost takes the end of the link that carried a channel.
func (r *Room) LinkLost(now time.Time, channel Channel) {
	for _, s := range r.all() {
		if s.subscription != nil && s.subscription.Channel == channel {
			s.lose(now)
		}
	}
}

// lose takes the end of a worker's session that the gateway did not ask for.
func (s *Session) lose(now time.Time) {
	if s.state == closing {
		s.finish(Goodbye(s.whyNoRoom()))
		return
	}
	s.detach()
	s.room.retryLater(now)
}
