package judge

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const never = moment(math.MaxInt64)

// session is one person's tape, less the media.
type session struct {
	*record.Person
	room *room

	id        uint32
	roster    *signalpb.Roster
	transport *signalpb.Transport
	// keyedAt is when its first handshake finished.
	joinedAt, keyedAt moment
	// until is when it vanished or first asked to leave, or else the end of the audit.
	until             moment
	vanished, leaving bool

	messages []message
	hangups  map[uint32]moment
	requests map[uint64]*request
	keys     [][]byte
	// rekeyed is when it finished other handshakes, after its first packet.
	rekeyed []moment
	// keyless runs from each claim that dropped its keys to its next handshake.
	keyless  []span
	events   []*signalpb.Event
	captures map[signalpb.Source][]span
	// spokeAgain has the start of each capture that follows a silence, and gives that of the capture before.
	spokeAgain map[moment]moment
}

// message is one WebSocket frame, in one direction or the other.
type message struct {
	at         moment
	connection uint32
	raw        []byte
	in         *signalpb.ServerMessage
	out        *signalpb.ClientMessage
}

type request struct {
	counter uint64
	change  *signalpb.Change
	copies  []message
	// answered is when the protocol's rules first decided it.
	answered moment
	event    *signalpb.Event
	refusal  *signalpb.Error
	// told is what the application was told, if anything.
	told *record.Entry
}

func (r *request) sent() moment { return r.copies[0].at }

func (r *request) acknowledged() bool { return r.event != nil && r.event.GetRejected() == nil }

func (s *session) String() string { return s.Identity + " in " + s.Room }

func (t *trial) readSession(p *record.Person) *session {
	s := &session{
		Person: p, joinedAt: never, keyedAt: never, until: t.End,
		hangups: map[uint32]moment{}, requests: map[uint64]*request{}, captures: map[signalpb.Source][]span{}, spokeAgain: map[moment]moment{},
	}
	// A packet shows that the keys have committed, and so that every later owner has them.
	served := false
	for e := range p.Tape.All() {
		source := signalpb.Source(e.Channel)
		switch e.Kind {
		case record.MessageIn, record.MessageOut:
			t.readMessage(s, e)
		case record.Hangup:
			s.hangups[e.Channel] = e.At
		case record.GotPacket:
			served = true
		case record.Keys:
			if served {
				s.rekeyed = append(s.rekeyed, e.At)
			}
			s.keys, s.keyedAt = append(s.keys, e.Data), min(s.keyedAt, e.At)
		case record.GotEvent:
			event := new(signalpb.Event)
			if err := proto.Unmarshal(e.Data, event); err != nil {
				t.fail(Events, e.At, "%v was handed a bad event: %v", s, err)
			}
			s.events = append(s.events, event)
		case record.Acknowledged, record.Refused:
			if r := s.requests[uint64(e.Channel)]; r != nil {
				r.told = &e
			} else if e.Kind == record.Acknowledged {
				t.fail(Durable, e.At, "%v was told of the success of request %d, which it never sent", s, e.Channel)
			}
		case record.Ended:
			t.fail(CallKept, e.At, "%v lost its call: %s", s, e.Data)
		case record.VoiceResumed:
			s.spokeAgain[e.At] = s.captures[source][len(s.captures[source])-1].From
			fallthrough
		case record.CaptureStarted:
			s.captures[source] = append(s.captures[source], span{From: e.At, To: t.End})
		case record.CaptureStopped:
			capture := &s.captures[source][len(s.captures[source])-1]
			capture.To = min(capture.To, e.At)
		case record.Vanished:
			s.until, s.vanished = e.At, true
		}
	}
	t.count("people", 1)
	t.count("WebSocket frames", len(s.messages))
	return s
}

func (t *trial) readMessage(s *session, e record.Entry) {
	m := message{at: e.At, connection: e.Channel, raw: e.Data}
	var err error
	if e.Kind == record.MessageIn {
		m.in = new(signalpb.ServerMessage)
		err = proto.Unmarshal(e.Data, m.in)
	} else {
		m.out = new(signalpb.ClientMessage)
		err = proto.Unmarshal(e.Data, m.out)
	}
	if err != nil {
		t.fail(Feed, e.At, "%v: a frame does not decode: %v", s, err)
		return
	}
	s.messages = append(s.messages, m)
	switch {
	case m.out.GetJoin() != nil:
		s.transport = m.out.GetJoin().Transport
	case m.out.GetRequest() != nil:
		s.send(m)
	case m.in.GetAttached() != nil:
		a := m.in.GetAttached()
		if s.id != 0 && s.id != a.Participant {
			t.fail(CallKept, m.at, "%v was participant %d, and is now %d", s, s.id, a.Participant)
		}
		s.id, s.joinedAt = a.Participant, min(s.joinedAt, m.at)
		if a.Roster != nil && len(s.events) == 0 {
			s.roster = a.Roster
		}
	case m.in.GetRefusal() != nil:
		refusal := m.in.GetRefusal()
		if r := s.requests[refusal.Counter]; r != nil && r.answered == never && (refusal.Final || len(r.copies) == 1) {
			r.answered, r.refusal = m.at, refusal.Error
		}
	case m.in.GetFeed() != nil:
		for _, event := range m.in.GetFeed().Events {
			if event.Actor == s.id && event.Counter != 0 {
				s.decide(m.at, event)
			}
		}
	}
}

func (s *session) send(m message) {
	sent := m.out.GetRequest()
	r := s.requests[sent.Counter]
	if r == nil {
		r = &request{counter: sent.Counter, change: sent.Change, answered: never}
		s.requests[sent.Counter] = r
	}
	r.copies = append(r.copies, m)
	// A refusal speaks only for the copies before it, and this one crossed it.
	if r.refusal != nil {
		r.answered, r.refusal = never, nil
	}
	if sent.Change.GetLeave() != nil && !s.leaving {
		s.until, s.leaving = m.at, true
	}
}

// overtaken is the refusal that a request gets when the feed decides a later one.
var overtaken = &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: "a later request was decided first"}

func (s *session) decide(at moment, event *signalpb.Event) {
	for counter := event.Counter; counter > 0; counter-- {
		switch r := s.requests[counter]; {
		case r == nil:
		case r.event != nil:
			return
		case counter == event.Counter:
			r.answered, r.event = min(r.answered, at), event
		case r.answered == never:
			r.answered, r.refusal = at, overtaken
		}
	}
}
