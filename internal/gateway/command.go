package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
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

// command has a room's owner decide a change. It only dates the call: the room decides what that is for.
// A call with a key comes with what its caller says of earlier tries, to which this adds what the gateway remembers.
func (g *gateway) command(ctx context.Context, m *clusterpb.Command, try *admin.Try) (*clusterpb.FromWorker, error) {
	m.MeetingIdImplied = m.GetMeetingId() == 0
	if m.GetDigest() == 0 {
		return g.pursue(ctx, m, admin.Try{First: time.Now()})
	}
	call := m.GetId() ^ m.GetDigest() // The same key with another body repeats nothing.
	first, remembered := g.undecided.begin(call, try.First)
	try.Repeat = try.Repeat || remembered
	if first.Before(try.First) || try.Undated() {
		try.First = first
	}
	reply, err := g.pursue(ctx, m, *try)
	// An answer that asks for another try settles only this one.
	if outcome := reply.GetOutcome(); outcome != nil && (outcome.GetRejected().GetRetryAfterMs() == 0 || !try.Repeat) {
		g.undecided.forget(call)
	}
	return reply, err
}

// pursue follows a room from owner to owner until one of them decides a
// change. It refuses the change only while nothing can come of it.
func (g *gateway) pursue(ctx context.Context, m *clusterpb.Command, try admin.Try) (*clusterpb.FromWorker, error) {
	question := &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: room.Question(m)}}
	if m.GetCreate() && !m.GetRetry() {
		if err := g.outageOf(ctx, m.GetRoom()); err != nil {
			return nil, err
		}
		m.Retry = true // The question alone may make the room.
	}
	for timedBy := 0; ; {
		reply, shard, err := g.store.Ask(ctx, question)
		switch {
		case err != nil && !m.GetRetry():
			return nil, err
		case errors.Is(err, shards.ErrUnavailable):
			pending := *admin.ErrPending
			pending.Message += ": " + err.Error()
			return nil, &pending
		case err != nil:
		case reply.GetFailure() == clusterpb.Reply_FAILURE_FULL:
			return refused(session.Full(reply, g.noWorker(shard))), nil
		case reply.GetFailure() == clusterpb.Reply_FAILURE_BUSY:
			return refused(tooManyAnswers()), nil
		case reply.GetClaim() == nil:
			return nil, admin.ErrNoRoom
		default:
			if m.GetFirstTriedUs() == 0 || shard != timedBy {
				if !try.Repeat && m.GetFirstTriedUs() == 0 {
					m.Position = reply.GetEnd()
				}
				m.MeetingId = cmp.Or(m.GetMeetingId(), reply.GetClaim().GetEpoch())
				m.FirstTriedUs, timedBy = (g.store.Time(shard) - time.Since(try.First)).Microseconds(), shard // Each shard has its own clock.
				if m.GetPosition() != 0 {                                                                     // The time may overrule that, so it must not be too early.
					m.FirstTriedUs += g.store.MaxLag(shard).Microseconds()
				}
			}
			m.ClockSkewUs = time.Now().UnixMicro() - g.store.Time(shard).Microseconds()
			if outcome := g.attempt(ctx, shard, reply.GetClaim(), m); outcome != nil {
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

// outageOf returns the outage that keeps the store from answering for a room, or nil. It makes nothing.
func (g *gateway) outageOf(ctx context.Context, name string) error {
	err := g.store.Outage(g.rooms.needed(name))
	if err != nil && slices.ContainsFunc(g.store.Chain(name), g.store.Available) { // The room may be saved there.
		_, _, err = g.store.Ask(ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: name}}})
	}
	return err
}

func refused(why *signalpb.Error) *clusterpb.FromWorker {
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Outcome{Outcome: room.Rejection(why)}}
}

func tooManyAnswers() *signalpb.Error {
	const why = "there is no such room, and too many calls with an Idempotency-Key have lately been about such rooms for this answer to be kept"
	return &signalpb.Error{Code: signalpb.Error_CODE_LIMIT, Message: why, RetryAfterMs: 10_000}
}

// attempt returns nil if the owner is lost or replaced, or the store is, before it answers.
func (g *gateway) attempt(ctx context.Context, shard int, claim *logpb.Claim, m *clusterpb.Command) *clusterpb.FromWorker {
	m.Epoch = claim.GetEpoch()
	w, outcome := g.fleet.worker(claim.GetOwner()), make(answer, 1)
	select {
	case <-w.dialled:
	case <-time.After(commandRecheck):
	}
	// The store has just answered a call.
	number := w.open(outcome, m.GetRoom(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: m}, StoreAvailable: true})
	if number == 0 {
		return nil
	}
	defer w.forget(number)
	m.Retry = true
	for g.rooms.epoch(m.GetRoom()) <= m.GetEpoch() && g.store.Available(shard) {
		select {
		case reply := <-outcome:
			return reply
		case <-ctx.Done():
			return nil
		case <-time.After(commandRecheck):
			g.rooms.visit(shard) // Only the directory tells of a successor.
		}
	}
	return nil
}

// answer takes a session's first message: an outcome, connections, an assignment, jobs or invitations, or nil for anything else.
type answer chan *clusterpb.FromWorker

func (a answer) hear(m *clusterpb.FromWorker) {
	switch m.GetKind().(type) {
	case *clusterpb.FromWorker_Outcome, *clusterpb.FromWorker_Connections, *clusterpb.FromWorker_Assignment, *clusterpb.FromWorker_AgentAnswer, *clusterpb.FromWorker_Invited:
		a.put(&clusterpb.FromWorker{Kind: m.GetKind(), MeetingId: m.GetMeetingId()})
	default:
		a.put(nil)
	}
}

func (a answer) linkLost(uint64) { a.put(nil) }

func (a answer) put(reply *clusterpb.FromWorker) {
	select {
	case a <- reply:
	default:
	}
}
