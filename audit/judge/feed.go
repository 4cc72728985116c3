package judge

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// sees is the rule of room.proto and docs/api.md for who gets an event.
func (s *session) sees(e *signalpb.Event) bool {
	mine := s.FullFeed || e.GetActor() == s.id
	switch k := e.GetKind().(type) {
	case nil:
		return false
	case *signalpb.Event_Subscribed, *signalpb.Event_Reconnected, *signalpb.Event_Rejected:
		return mine
	case *signalpb.Event_Message:
		return mine || k.Message.To == 0 || k.Message.To == s.id
	}
	return true
}

// checkFeed holds both the wire and what the application got to the log.
func (t *trial) checkFeed(s *session) {
	reached := map[uint32]uint64{}
	for _, m := range s.messages {
		if resume := m.out.GetResume(); resume != nil {
			reached[m.connection] = resume.Position
			t.count("resumes", 1)
		}
		if roster := m.in.GetAttached().GetRoster(); roster != nil {
			reached[m.connection] = roster.Position
		}
		feed := m.in.GetFeed()
		if feed == nil {
			continue
		}
		if feed.First != reached[m.connection]+1 || feed.Last < feed.First {
			t.fail(Feed, m.at, "%v got positions %d to %d after %d", s, feed.First, feed.Last, reached[m.connection])
		}
		reached[m.connection] = feed.Last
		if written := s.room.log[feed.Last]; written == nil {
			t.fail(Durable, m.at, "%v was told of position %d, which the log lacks", s, feed.Last)
		} else if m.in.Epoch < written.Epoch {
			t.fail(Epochs, m.at, "%v got an entry of epoch %d from the owner of %d", s, written.Epoch, m.in.Epoch)
		}
		t.compare(Feed, s, feed.Events, feed.First, feed.Last)
	}
	if s.roster == nil {
		return
	}
	var last uint64
	if len(s.events) > 0 {
		last = s.events[len(s.events)-1].Position
	}
	if !s.vanished && !s.leaving {
		last = max(last, s.room.seenBy(t.End-recoveryLimit))
	}
	t.compare(Events, s, t.checkMissed(s), s.roster.Position+1, last)
	t.count("events delivered", len(s.events))
}

// checkMissed wants the events to begin with the messages between the join and the roster, which a
// repeated join brings. It returns the rest.
func (t *trial) checkMissed(s *session) []*signalpb.Event {
	joined, got := s.roster.Position, s.events
	for joined > 0 && s.room.event(joined).GetJoined().GetId() != s.id {
		joined--
	}
	for position := joined + 1; joined > 0 && position <= s.roster.Position; position++ {
		want := s.room.event(position)
		if want.GetMessage() == nil || !s.sees(want) {
			continue
		}
		if len(got) == 0 || !proto.Equal(got[0], want) {
			t.fail(Events, s.joinedAt, "%v never got {%v}, from between its join and its roster", s, want)
			break
		}
		t.count("messages before a repeated join", 1)
		got = got[1:]
	}
	return got
}

// compare wants exactly the events that the log has for this person between two positions.
func (t *trial) compare(check Check, s *session, got []*signalpb.Event, first, last uint64) {
	for position := first; position <= last; position++ {
		want := s.room.event(position)
		if !s.sees(want) {
			continue
		}
		if len(got) == 0 || !proto.Equal(got[0], want) {
			t.fail(check, s.room.seenAt(position), "%v should have got {%v} next, and got %v", s, want, got[:min(1, len(got))])
			return
		}
		got = got[1:]
	}
	if len(got) > 0 {
		t.fail(check, s.room.seenAt(got[0].Position), "%v should not have got {%v}", s, got[0])
	}
}
