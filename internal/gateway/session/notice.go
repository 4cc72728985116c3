package session

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// stayFor keeps clients from racing between gateways that are all cut off.
	stayFor = 250 * time.Millisecond
	// joinPatience outlasts a failover and the news of an outage, in which a join must still be refused.
	joinPatience = 2 * time.Second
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
	// Advise paces TryElsewhere, and is nil if no other gateway could do better. A join, a guest's
	// included, has no call to keep while it looks, so at the same pace its connection is ended instead.
	Advise *rate.Limiter
	// Evict is the reason to send away those whom no worker serves, or empty.
	Evict string
	// MayBeDown means that the store may be down for every gateway. A client that has been attached is then only
	// advised, since a new era takes the word of one whose connection has held.
	MayBeDown bool
}

// notices is what one client has been told.
type notices struct {
	wait                     Wait
	advisedSince, nextAdvice time.Time
}

// Notify tells each client whatever is new to it, and returns how many it advised to try elsewhere.
func (r *Room) Notify(now time.Time, n Notice) (advised int) {
	for _, s := range r.all() {
		unserved, spared := s.state != live || r.host.Lost(s.served.GetOwner()), n.MayBeDown && s.attachment > 0
		if n.Evict != "" && unserved && !spared && now.Sub(s.entered) >= stayFor {
			s.Evict(now, n.Evict)
			continue
		}
		stuck := s.joining() && s.goodbye == nil && now.Sub(s.entered) >= joinPatience
		if n.Advise != nil && stuck && n.Advise.AllowN(now, 1) {
			s.End(nil) // With no answer, as it may yet commit.
			continue
		}
		if n.Wait != s.notices.wait {
			s.notices.wait = n.Wait
			m := &signalpb.Waiting{Reason: n.Wait.Reason, Message: n.Wait.Message, ForMs: uint32(max(n.Wait.Until.Sub(now), 0).Milliseconds())}
			s.send(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Waiting{Waiting: m}})
		}
		if s.advise(now, n.Advise) {
			advised++
		}
	}
	r.flush()
	return advised
}

func (s *Session) advise(now time.Time, pace *rate.Limiter) bool {
	told := &s.notices
	if pace == nil {
		told.advisedSince, told.nextAdvice = time.Time{}, time.Time{}
		return false
	}
	if s.joining() || now.Before(told.nextAdvice) || !pace.AllowN(now, 1) {
		return false
	}
	if told.advisedSince.IsZero() {
		told.advisedSince = now
	}
	gap := min(max(now.Sub(told.advisedSince)/3, firstAdviceGap), lastAdviceGap)
	told.nextAdvice = now.Add(gap - s.room.host.Jitter(gap/2))
	s.send(tryElsewhere)
	return true
}
