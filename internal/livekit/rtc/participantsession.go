package rtc

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room/roster"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// participantSession is what all parts of a call share. It belongs to the call's steps, and others use only its context and input.
type participantSession struct {
	ctx  context.Context
	mail *actor.Mailbox[func()]
	// wake asks for a step.
	wake    func()
	server  *Server
	hello   *hello
	session *delegate.Delegate

	// now is the time of the present step, and alarms are in order of theirs.
	now    time.Time
	alarms []alarm

	meeting model.Meeting
	roster  roster.Roster
	// position is how far the feed has been taken. The session may have brought more.
	position uint64
	// self is the participant, who is not in the roster if she is hidden.
	self *signalpb.Participant
	// socket is nil while the client has none.
	socket *socket
	ending *ending

	// Once the client has left, the call goes on until its packets have committed.
	left bool
	// save sends the client a token with the call as it is now, and unsaved says that one is due.
	save    func()
	unsaved bool
	// vouched is when the owner was last told that a bot is alive.
	vouched time.Time
}

type alarm struct {
	at time.Time
	f  func()
}

// input gives f to the call's next step, unless the call is over. Any goroutine may call it.
func (s *participantSession) input(f func()) {
	if s.ctx.Err() == nil {
		s.mail.PostQuietly(f)
		s.wake()
	}
}

// after has a later step run f. Alarms of one time ring in the order in which they were set.
func (s *participantSession) after(wait time.Duration, f func()) {
	at := s.now.Add(max(wait, 0))
	i := sort.Search(len(s.alarms), func(i int) bool { return s.alarms[i].at.After(at) })
	s.alarms = slices.Insert(s.alarms, i, alarm{at, f})
}

// post has the next step run f. By then the call has taken all that the room has sent so far.
func (s *participantSession) post(f func()) { s.after(0, f) }

// ring runs the alarms that are due, but none that those set.
func (s *participantSession) ring() {
	count := sort.Search(len(s.alarms), func(i int) bool { return s.alarms[i].at.After(s.now) })
	for i := range count {
		s.alarms[i].f()
	}
	s.alarms = slices.Delete(s.alarms, 0, count)
}

func (s *participantSession) since(t time.Time) time.Duration { return s.now.Sub(t) }

// version returns the one that the cluster is known to have.
func (s *participantSession) version() uint32 { return s.server.Version(s.meeting.Name) }

// sender returns nil for the app's server. Somebody hidden must not pass for that.
func (s *participantSession) sender(id uint32) *signalpb.Participant {
	if p := s.roster.Participant(id); p != nil || id == 0 {
		return p
	}
	return &signalpb.Participant{Id: id, Identity: s.meeting.ParticipantSID(id)}
}

func (s *participantSession) send(m *livekitpb.ToClient) { s.socket.send(m) }

// whenRead has a later step run f, once the client has read all that it has been sent. If the socket is lost first, none does.
func (s *participantSession) whenRead(f func()) {
	if s.socket != nil {
		s.socket.Ping(func() { s.input(f) })
	}
}

// end takes the first of a call's reasons to end.
func (s *participantSession) end(e *ending) { s.ending = cmp.Or(s.ending, e) }

// ending is how a call ends: what its client is told, and what the log says.
type ending struct {
	reason livekitpb.DisconnectReason
	next   livekitpb.Leave_Next
	why    string
	// moved says that the session goes on at another gateway, where the client is to resume.
	moved bool
}

func moved(why string) *ending { return &ending{why: why, moved: true} }

func stop(reason livekitpb.DisconnectReason, why string) *ending {
	return &ending{reason: reason, next: livekitpb.Leave_NEXT_STOP, why: why}
}

func rejoin(reason livekitpb.DisconnectReason, why string) *ending {
	return &ending{reason: reason, next: livekitpb.Leave_NEXT_REJOIN, why: why}
}

func (e *ending) message() *livekitpb.ToClient {
	leave := &livekitpb.Leave{Reason: e.reason, Next: e.next, Rejoin: e.next != livekitpb.Leave_NEXT_STOP}
	return &livekitpb.ToClient{Kind: &livekitpb.ToClient_Leave{Leave: leave}}
}

func (s *participantSession) tellOutcome(outcome *livekitpb.Outcome) {
	s.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Outcome{Outcome: outcome}})
}

// maxQueued is far more changes than a client makes in an outage.
const maxQueued = 2000

var overwhelmed = rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "too many of the client's changes are waiting")

// queue asks for changes one after another. LiveKit's clients take most of their requests for granted, and never
// repeat one. So a change that is refused for a while, as in a store outage, is asked for again, and none overtakes it.
type queue struct {
	*participantSession
	asker   *delegate.Delegate
	waiting []queued
}

type queued struct {
	// change is called when its turn has come, and returns nil if there is nothing left to do.
	change func() *signalpb.Change
	answer delegate.Answer
}

func (s *participantSession) newQueue(asker *delegate.Delegate) *queue {
	return &queue{participantSession: s, asker: asker}
}

func (q *queue) add(change func() *signalpb.Change, answer delegate.Answer) {
	q.waiting = append(q.waiting, queued{change, answer})
	if len(q.waiting) == 1 {
		q.ask()
	} else if len(q.waiting) > maxQueued {
		q.end(overwhelmed)
	}
}

func (q *queue) ask() {
	for ; len(q.waiting) > 0; q.waiting = q.waiting[1:] {
		if change := q.waiting[0].change(); change != nil {
			q.asker.Request(change, q.decided)
			return
		}
	}
}

func (q *queue) decided(event *signalpb.Event, why *signalpb.Error) {
	if why.GetRetryAfterMs() != 0 {
		q.after(retryAfter(why), q.ask)
		return
	}
	q.waiting[0].answer(event, why)
	// By then the roster has the event.
	q.post(func() {
		q.waiting = q.waiting[1:]
		q.ask()
	})
}

func retryAfter(why *signalpb.Error) time.Duration {
	return time.Duration(why.GetRetryAfterMs()) * time.Millisecond
}
