package session

import (
	"crypto/hmac"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// NoteGoodbye takes the client's word that it is leaving, and will not resume.
func (s *Session) NoteGoodbye(now time.Time, m *signalpb.Goodbye) {
	// A guest is waiting for the answer to her own leave.
	s.goodbye, s.goodbyeAt = m, now
	if !s.waited && s.state != ended {
		s.withdraw(now)
	}
}

// Orphan lets the session outlive its connection, so that AskToLeave can go on for a client that has said goodbye.
// It reports false if there is nothing to ask, if another session already asks it, or if nothing shows that the client may be in the room.
func (s *Session) Orphan(now time.Time) bool {
	mayBeIn := s.served != nil || s.joining() && !s.freshJoin() && !s.unproven()
	if s.goodbye == nil || s.state == ended || !mayBeIn {
		return false
	}
	orphans := 0
	for _, other := range s.room.sessions {
		if other == s || other.client != (nobody{}) || other.goodbye == nil {
			continue
		}
		if other.participant == s.participant && hmac.Equal(other.secret, s.secret) {
			other.goodbye.Counter = max(other.goodbye.Counter, s.goodbye.Counter)
			return false
		}
		orphans++
	}
	// A resume's secret cannot be checked without an owner, so one ticket could leave any number of these.
	if orphans >= room.MaxParticipants {
		return false
	}
	s.client = nobody{}
	s.withdraw(now)
	return true
}

// withdraw takes a join back from the owner that has it. The next attempt finds
// the session if the join has been logged, and otherwise has every copy of it refused.
func (s *Session) withdraw(now time.Time) {
	if s.joining() && !s.withdrawn {
		s.withdrawn = true
		s.tellDetached()
		s.lose(now)
	}
}

// AskToLeave asks for the participant's leave if an owner could log that now. Each try has a new counter, since
// a refusal holds for its own. It reports whether the session is over, as it is once the participant has left.
func (s *Session) AskToLeave(now time.Time) (over bool) {
	if store := s.room.host.Store(); store.Outage == nil {
		s.goodbye.Counter++
		leave := &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}}
		request := &signalpb.Request{Counter: s.goodbye.Counter, Attachment: s.attachment, Change: leave}
		if !s.passGuestsLeave(request) {
			ageMs := uint32(now.Sub(s.goodbyeAt).Milliseconds())
			s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Request{Request: request}, StoreAvailable: store.Expected, GoodbyeAgeMs: ageMs})
		}
	}
	return s.state == ended
}

// Nobody returns the client of a session that has no connection, or has outlived it.
func Nobody() Client { return nobody{} }

type nobody struct{}

func (nobody) Queue([]byte, ...[]byte)                  {}
func (nobody) Offer([]byte)                             {}
func (nobody) Replace(uint32, []byte)                   {}
func (nobody) Account(_, _, _ uint64, _ feed.Selection) {}
func (nobody) Restamp(uint64)                           {}
func (nobody) Flush()                                   {}
func (nobody) FlushUrgent()                             {}
func (nobody) FlushBulk()                               {}
func (nobody) Refuse(*signalpb.Refusal)                 {}
func (nobody) End(*signalpb.ServerMessage)              {}
func (nobody) Attached(uint32, time.Duration)           {}
