package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// commandRecheck is how often a command that waits looks for a new owner.
const commandRecheck = 50 * time.Millisecond

// noMeeting is a life that every meeting follows.
const noMeeting = 1

// command has a room's owner decide a change. It is for the meeting that is running when the room is first
// found, or that this gateway knew of at an earlier try under its key. The owner of a later meeting refuses it.
func (g *gateway) command(ctx context.Context, m *clusterpb.Command) (*clusterpb.FromWorker, error) {
	m.LifeImplied = m.GetLife() == 0
	if m.GetDigest() == 0 || m.GetLife() != 0 || m.GetCreate() {
		return g.pursue(ctx, m)
	}
	earlier := g.undecided.meeting(m.GetId())
	m.Life, m.LifeImplied = earlier, earlier != noMeeting
	g.undecided.remember(m.GetId(), cmp.Or(earlier, g.rooms.epoch(m.GetRoom())))
	reply, err := g.pursue(ctx, m)
	failed, _ := errors.AsType[*admin.Error](err)
	switch outcome := reply.GetOutcome(); {
	case failed != nil && failed.Status == admin.ErrPending.Status:
		if m.GetLife() != 0 {
			g.undecided.remember(m.GetId(), m.GetLife())
		}
	case errors.Is(err, admin.ErrNoRoom), outcome.GetPosition() == 0 && outcome.GetRejected().GetCode() == signalpb.Error_CODE_NOT_FOUND:
		g.undecided.remember(m.GetId(), noMeeting) // No log has this answer.
	case earlier == 0, outcome.GetPosition() != 0 && outcome.GetRejected().GetRetryAfterMs() == 0:
		g.undecided.forget(m.GetId())
	}
	return reply, err
}

// pursue follows a room from owner to owner until one of them decides a
// change. It refuses the change only while nothing can come of it.
func (g *gateway) pursue(ctx context.Context, m *clusterpb.Command) (*clusterpb.FromWorker, error) {
	locate := &clusterpb.Locate{Room: m.GetRoom(), Create: m.GetCreate(), ExpectedSize: m.GetExpectedSize()}
	question := &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: locate}}
	if m.GetCreate() && !m.GetRetry() {
		if err := g.store.Outage(g.store.For(m.GetRoom())); err != nil {
			return nil, err
		}
		m.Retry = true // The question alone may make the room.
	}
	for {
		reply, err := g.store.Call(ctx, g.store.For(m.GetRoom()), question)
		switch {
		case err != nil && !m.GetRetry():
			return nil, err
		case errors.Is(err, shards.ErrUnavailable):
			pending := *admin.ErrPending
			pending.Message += ": " + err.Error()
			return nil, &pending
		case err != nil:
		case reply.GetFailure() == clusterpb.Reply_FAILURE_FULL:
			return refused(session.FleetFull()), nil
		case reply.GetClaim() == nil:
			return nil, admin.ErrNoRoom
		default:
			if m.GetLife() == 0 && !m.GetCreate() {
				m.Life = reply.GetClaim().GetEpoch()
			}
			if outcome := g.attempt(ctx, reply.GetClaim(), m); outcome != nil {
				return outcome, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, admin.ErrPending
		case <-time.After(commandRecheck):
		}
	}
}

func refused(why *signalpb.Error) *clusterpb.FromWorker {
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Outcome{Outcome: room.Rejection(why)}}
}

// attempt returns nil if the owner is lost or replaced, or the store is, before it answers.
func (g *gateway) attempt(ctx context.Context, claim *logpb.Claim, m *clusterpb.Command) *clusterpb.FromWorker {
	m.Epoch = claim.GetEpoch()
	w, outcome := g.fleet.worker(claim.GetOwner()), make(answer, 1)
	// The store has just answered a call.
	number := w.open(outcome, m.GetRoom(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: m}, StoreAvailable: true})
	if number == 0 {
		return nil
	}
	defer w.forget(number)
	m.Retry = true
	for g.rooms.epoch(m.GetRoom()) <= m.GetEpoch() && g.store.Available(g.store.For(m.GetRoom())) {
		select {
		case reply := <-outcome:
			return reply
		case <-ctx.Done():
			return nil
		case <-time.After(commandRecheck):
		}
	}
	return nil
}

// answer takes a session's first message: an outcome or connections, or nil for anything else.
type answer chan *clusterpb.FromWorker

func (a answer) hear(m *clusterpb.FromWorker) {
	if m.GetOutcome() == nil && m.GetConnections() == nil {
		a.put(nil)
	} else {
		a.put(&clusterpb.FromWorker{Kind: m.GetKind()})
	}
}

func (a answer) linkLost(uint64) { a.put(nil) }

func (a answer) put(reply *clusterpb.FromWorker) {
	select {
	case a <- reply:
	default:
	}
}
