package session

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// stayFor keeps clients from racing between gateways that are all cut off.
	stayFor = 250 * time.Millisecond
	// joinTimeout outlasts a failover and the news of an outage, in which a join must still be refused.
	joinTimeout = 2 * time.Second
	// A client is advised again soon at first, as a balancer may have sent it back here.
	firstAdviceGap = 100 * time.Millisecond
	lastAdviceGap  = 5 * time.Second
)

var tryElsewhere = &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_TryElsewhere{TryElsewhere: &signalpb.TryElsewhere{}}}

// Wait is the content of a Waiting. Its zero value says that nothing waits.
type Wait struct {
	Reason  signalpb.Waiting_Reason
	Message string
	Until   time.Time
}

// Notice is what a room's clients should be told, and whether they should move.
type Notice struct {
	Wait Wait
	// Advise says that another gateway might do better. A join, a guest's included, has
	// no call to keep while it looks, so its connection is ended in place of a TryElsewhere.
	Advise bool
	// Evict is the reason to send away those whom no worker serves, or empty.
	Evict string
	// MayBeDown means that the store may be down for every gateway. A client that has been attached is then only
	// advised, since a new era takes the word of one whose connection has held.
	MayBeDown bool
}

// Allowance rations something that would otherwise be done to every client at once.
type Allowance interface {
	Take() bool
	// Ample reports that nobody is waiting for a first turn.
	Ample() bool
}

// notices is what one client has been told.
type notices struct {
	wait                     Wait
	advisedSince, nextAdvice time.Time
	// urged is when it was first advised to go, or sent away.
	urged time.Time
	// asking is set from a request until the next event in the client's feed, which is mostly its answer.
	asking bool
}

// Urged returns when a notice first asked the client to go, or the zero time.
func (s *Session) Urged() time.Time { return s.notices.urged }

// Notify tells each client whatever is new to it, and returns how many it advised to try elsewhere.
// What the allowances do not cover is left for a later call.
func (r *Room) Notify(now time.Time, n Notice, waitings, moves Allowance) (advised int) {
	for _, s := range r.all() {
		stay := now.Sub(s.entered)
		unserved, spared := s.state != live || r.host.Lost(s.served.GetOwner()), n.MayBeDown && s.attachment > 0
		evicted := n.Evict != "" && unserved && !spared && stay >= stayFor
		stuck := n.Advise && s.joining() && s.goodbye == nil && stay >= joinTimeout
		switch {
		case evicted && moves.Take():
			s.notices.urged = now
			s.Evict(now, n.Evict)
		case stuck && moves.Take():
			s.notices.urged = now
			s.End(nil) // With no answer, as it may yet commit.
		default:
			s.tellWait(now, n.Wait, waitings)
			if s.advise(now, n.Advise, moves) {
				advised++
			}
		}
	}
	r.flush()
	return advised
}

// tellWait rations only the news of a wait to a client that has asked for nothing.
func (s *Session) tellWait(now time.Time, wait Wait, waitings Allowance) {
	if wait == s.notices.wait {
		return
	}
	// A gateway that does not even hear the owner may be heard by nobody.
	asked := s.notices.asking && (s.state != live || !s.room.host.Lost(s.served.GetOwner()))
	owed := wait == Wait{} || s.joining() || asked
	if owed || waitings.Take() {
		s.notices.wait = wait
		m := &signalpb.Waiting{Reason: wait.Reason, Message: wait.Message, ForMs: uint32(max(wait.Until.Sub(now), 0).Milliseconds())}
		s.send(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Waiting{Waiting: m}})
	}
}

func (s *Session) advise(now time.Time, advisable bool, moves Allowance) bool {
	told := &s.notices
	if !advisable {
		told.advisedSince, told.nextAdvice = time.Time{}, time.Time{}
		return false
	}
	first := told.advisedSince.IsZero()
	due := first || !now.Before(told.nextAdvice) && moves.Ample()
	if s.joining() || !due || !moves.Take() {
		return false
	}
	if first {
		told.advisedSince, told.urged = now, now
	}
	gap := min(max(now.Sub(told.advisedSince)/3, firstAdviceGap), lastAdviceGap)
	told.nextAdvice = now.Add(gap - s.room.host.Jitter(gap/2))
	s.send(tryElsewhere)
	return true
}
