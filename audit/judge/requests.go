package judge

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// noticeTime is how long the servers may take to notice an outage, and refusalLimit to refuse after that.
	noticeTime, refusalLimit = time.Second, time.Second
	// answerLimit allows for a worker that has lost only the store, and keeps its rooms for 3 s.
	answerLimit = 3*time.Second + recoveryLimit
	// resumeWindow is how long a participant without a connection is kept.
	resumeWindow = 30 * time.Second
)

// checkEffects goes from the log to the requests: each entry was asked for, once, and was not refused.
func (t *trial) checkEffects(r *room) {
	counters, joins := map[uint32]uint64{}, map[string]bool{}
	for position := uint64(1); position <= r.last; position++ {
		e, at := r.log[position].GetEvent(), r.seenAt(position)
		if joined := e.GetJoined(); joined != nil {
			if joins[joined.Identity] {
				t.fail(Once, at, "%s joined %s twice", joined.Identity, r.name)
			}
			joins[joined.Identity] = true
		}
		if left := e.GetLeft(); left != nil {
			t.checkDeparture(r.byID[left.Participant], left, at)
		}
		if e.GetEnded() != nil {
			t.fail(CallKept, at, "%s ended", r.name)
		}
		if e.GetActor() == 0 || e.GetCounter() == 0 {
			continue
		}
		if e.Counter <= counters[e.Actor] {
			t.fail(Once, at, "%s has {%v} after that actor's request %d", r.name, e, counters[e.Actor])
		}
		counters[e.Actor] = e.Counter
		s := r.byID[e.Actor]
		if s == nil || s.requests[e.Counter] == nil || !s.caused(s.requests[e.Counter].change, e) {
			t.fail(State, at, "%s has {%v}, which does not follow from any request", r.name, e)
			continue
		}
		asked := s.requests[e.Counter]
		if e.GetRejected() == nil && (asked.refusal != nil || asked.told != nil && asked.told.Kind == record.Refused) {
			t.fail(Refusal, at, "%v was refused {%v}, which took effect", s, e)
		}
	}
}

// caused reports whether an event is what a change should have led to.
func (s *session) caused(change *signalpb.Change, e *signalpb.Event) bool {
	rejected := e.GetRejected() != nil
	switch k := change.GetKind().(type) {
	case *signalpb.Change_Message:
		return proto.Equal(k.Message, e.GetMessage()) || rejected && k.Message.To != 0 // The recipient may have left.
	case *signalpb.Change_Subscribe:
		return proto.Equal(k.Subscribe, e.GetSubscribed()) || rejected // The track may have ended.
	case *signalpb.Change_Metadata:
		return s.Moderate && proto.Equal(k.Metadata, e.GetMetadata()) || !s.Moderate && e.GetRejected().GetCode() == signalpb.Error_CODE_FORBIDDEN
	case *signalpb.Change_Attributes:
		return proto.Equal(&signalpb.Attributes{Participant: s.id, Values: k.Attributes.Values}, e.GetAttributes())
	case *signalpb.Change_Publish:
		want := proto.CloneOf(k.Publish)
		want.Id, want.Participant = e.GetPublished().GetId(), s.id
		return proto.Equal(want, e.GetPublished())
	case *signalpb.Change_Unpublish:
		return proto.Equal(k.Unpublish, e.GetUnpublished())
	case *signalpb.Change_Mute:
		return proto.Equal(k.Mute, e.GetMuted())
	case *signalpb.Change_Leave:
		return e.GetLeft().GetParticipant() == s.id
	case *signalpb.Change_Reconnect:
		return e.GetReconnected() != nil
	}
	return false
}

func (t *trial) checkDeparture(s *session, left *signalpb.Leave, at moment) {
	switch {
	case s == nil:
		t.fail(CallKept, at, "{%v} left without ever having been told that it had joined", left)
	case left.Reason == signalpb.Leave_REASON_LEFT && s.leaving:
	case left.Reason == signalpb.Leave_REASON_TIMED_OUT && s.vanished && at-s.lastHeard() >= resumeWindow:
		t.count("people timed out", 1)
	default:
		t.fail(CallKept, at, "%v was put out: {%v}", s, left)
	}
}

// lastHeard is when the session certainly still had a connection.
func (s *session) lastHeard() (at moment) {
	for _, r := range s.requests {
		if r.event != nil {
			at = max(at, r.sent())
		}
	}
	return at
}

// checkRequests goes from the requests to the log, and holds each answer to the state of the store.
func (t *trial) checkRequests(s *session) {
	for _, r := range s.requests {
		during := span{From: r.sent(), To: r.answered}
		if told := r.told != nil && r.told.Kind == record.Acknowledged; told || r.acknowledged() {
			t.count("changes acknowledged", 1)
			if !r.acknowledged() || !proto.Equal(r.event, s.room.event(r.event.Position)) {
				t.fail(Durable, r.sent(), "%v had {%v} acknowledged, and the log lacks it", s, r.change)
			}
		}
		if len(r.copies) > 1 {
			t.count("changes sent again", 1)
		}
		if r.answered == never && (s.vanished || s.leaving && r.sent() > s.until) {
			continue
		}
		if r.answered == never {
			t.late(Available, span{From: r.sent(), To: t.End}, t.End-r.sent()-recoveryLimit, "%v never got an answer to request %d {%v}", s, r.counter, r.change)
			continue
		}
		if r.refusal != nil {
			t.count("changes refused", 1)
		}
		t.checkAnswer(s, during, r.event != nil, t.lostWithItsGateway(s, r), r.refusal)
	}
}

// lostWithItsGateway reports a request whose first copy went to a gateway that was struck before
// a refusal was due. Nobody can know that it was not passed on, so its retry must stay pending.
func (t *trial) lostWithItsGateway(s *session, r *request) bool {
	hungUp, ended := s.hangups[r.copies[0].connection]
	return ended && hungUp < r.sent()+refusalLimit && slices.ContainsFunc(t.faults, func(f record.Fault) bool {
		return f.Role == record.Gateway && f.From <= hungUp && hungUp < f.From+refusalLimit
	})
}

// checkAnswer holds one join or change to P7, and to its converse.
func (t *trial) checkAnswer(s *session, during span, committed, mustPend bool, refusal *signalpb.Error) {
	if refusal != nil && (refusal.Code != signalpb.Error_CODE_UNAVAILABLE || !t.mayRefuse(during)) {
		before := span{From: during.From - time.Second, To: during.To}
		t.late(Available, before, failureTimeout, "%v was refused at %v, with the store well: {%v}", s, ms(during.To), refusal)
	}
	inOutage := slices.ContainsFunc(t.outages, func(o outage) bool { return o.Overlaps(during) })
	if during.Length() > answerLimit && !inOutage {
		t.late(Available, during, during.Length()-answerLimit, "%v waited %v for an answer", s, ms(during.Length()))
	}
	for _, o := range t.outages {
		if during.From < o.From || during.From > o.To {
			continue
		}
		wait := common(during, o.span)
		switch {
		case committed && during.To < o.To:
			t.fail(Outage, during.From, "%v had a request acknowledged with no quorum", s)
		case !mustPend && during.From > o.From+noticeTime && wait.Length() > refusalLimit:
			t.missed(Outage, wait, wait.Length()-refusalLimit, 0, s.String()+" waited "+ms(wait.Length()).String()+" to be refused")
		case refusal != nil && refusal != overtaken && refusal.RetryAfterMs == 0:
			t.fail(Outage, during.From, "%v was refused with no hint: {%v}", s, refusal)
		}
	}
}

// checkJoin holds each attempt to join to the same rules as a change.
func (t *trial) checkJoin(s *session) {
	var first moment
	attempts := map[uint32]message{}
	for _, m := range s.messages {
		if m.out.GetJoin() != nil {
			attempts[m.connection] = m
			if !m.out.GetJoin().Retry {
				first = m.at
			}
		}
		closed := m.in.GetClosed()
		if closed.GetCode() == signalpb.Error_CODE_REJOIN {
			t.fail(CallKept, m.at, "%v was told to join again: {%v}", s, closed)
		}
		attempt, open := attempts[m.connection]
		if !open || closed == nil && m.in.GetAttached() == nil {
			continue
		}
		delete(attempts, m.connection)
		// A retry stays pending through an outage, since the attempt before it may have committed.
		if !attempt.out.GetJoin().Retry && closed.GetCode() != signalpb.Error_CODE_RESUME {
			t.checkAnswer(s, span{From: attempt.at, To: m.at}, closed == nil, false, closed)
		}
		if closed.GetCode() == signalpb.Error_CODE_UNAVAILABLE {
			t.count("joins refused", 1)
		}
	}
	if s.roster == nil {
		t.late(Available, span{From: first, To: t.End}, t.End-first-recoveryLimit, "%v never got in", s)
		return
	}
	// Attempts before the last fresh one were all refused, so none of them may be the one in the log.
	for position := s.roster.Position; position > 0; position-- {
		if joined := s.room.event(position).GetJoined(); joined.GetId() == s.id && joined.Identity == s.Identity {
			if at := s.room.seenAt(position); at < first {
				t.fail(Refusal, at, "%v was refused a join that took effect", s)
			}
			return
		}
	}
	t.fail(Durable, s.joinedAt, "%v was let in as participant %d, and the log lacks it", s, s.id)
}
