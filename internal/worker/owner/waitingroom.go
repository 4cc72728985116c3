package owner

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// GuestWindow is how long a guest who waits may be without a connection. It covers a
// change of gateway or owner. One who was admitted has ResumeWindow to come back.
const GuestWindow = 5 * time.Second

// waitingRoom holds the joins of guests until the log decides them.
// The log has the list of guests, so a successor only needs their gateways to repeat the joins.
type waitingRoom struct {
	*ownership
	journal  *journal
	meeting  *meeting
	audience *audience
	list     *guestList

	held []*Session
	// seen is when each guest last had a session, on the awake clock.
	seen map[string]time.Duration
}

func identityOf(join *Session) string { return join.join.Admission.GetParticipant().GetIdentity() }

// hold keeps a guest's join, once the entry that lists the guest has committed. Those that it pushes out go to decideAgain.
func (w *waitingRoom) hold(s *Session, decideAgain func(*Session)) {
	// From here on the join is for this meeting alone, and needs neither a fresh token nor a second seat.
	s.join.MeetingId, s.join.Expired, s.WorkerFull = w.epoch, nil, false
	delete(w.seen, identityOf(s))
	w.journal.after(func() {
		if s.ended.Load() {
			return
		}
		hers := append(slices.DeleteFunc(w.take(identityOf(s)), func(s *Session) bool { return s.ended.Load() }), s)
		excess := max(len(hers)-MaxSessions, 0)
		for _, oldest := range hers[:excess] {
			if slices.ContainsFunc(hers[excess:], func(kept *Session) bool { return bytes.Equal(kept.join.Secret, oldest.join.Secret) }) {
				w.audience.hangUp(oldest, &signalpb.Error{Code: signalpb.Error_CODE_RESUME, Message: "the join is waiting on newer connections"})
				continue
			}
			turnAway(&signalpb.Error{Code: signalpb.Error_CODE_GONE, Message: "the identity is waiting on newer connections", Replaced: true}, oldest)
			decideAgain(oldest)
		}
		w.held = append(w.held, hers[excess:]...)
		s.send(w.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_WaitingRoom{WaitingRoom: &signalpb.WaitingRoom{}}}))
	})
}

// leave ends a guest's join at her own request, and takes her off the list unless she waits on another page.
func (w *waitingRoom) leave(s *Session) {
	if !slices.Contains(w.held, s) {
		return
	}
	var leaving []*Session
	elsewhere := false
	for _, other := range w.take(identityOf(s)) {
		if bytes.Equal(other.join.Secret, s.join.Secret) {
			leaving = append(leaving, other)
		} else if !other.ended.Load() {
			w.held, elsewhere = append(w.held, other), true
		}
	}
	for _, guest := range w.state.Guests() {
		if guest.Identity == identityOf(s) && !elsewhere {
			w.journal.propose(joining.GuestLeft(guest))
		}
	}
	// A copy of her join may still be on its way.
	if entry := w.state.Refuse(s.join.Secret); entry != nil {
		w.journal.propose(entry)
	}
	w.journal.after(func() { w.hangUp(leaving, gone("the guest has left")) })
}

// withdraw takes a guest off the list, if the join that has been given up was her only one. An admission is left to lapse.
func (w *waitingRoom) withdraw(s *Session) {
	if w.state.Guest(identityOf(s)) == nil || !w.state.Waited(s.join.Secret, s.join.Admission) {
		return
	}
	for other := range w.audience.sessions {
		waits := other.join != nil && !other.join.Withdrawn && !other.ended.Load()
		if waits && identityOf(other) == identityOf(s) && !bytes.Equal(other.join.Secret, s.join.Secret) {
			return
		}
	}
	for _, guest := range w.state.Guests() {
		if guest.Identity == identityOf(s) && guest.State == signalpb.Guest_STATE_WAITING {
			w.journal.propose(joining.GuestLeft(guest))
		}
	}
}

// apply takes a committed event, and returns the joins that must now be decided again.
func (w *waitingRoom) apply(event *signalpb.Event) (again []*Session) {
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Policy:
		again = w.takeIf(func(s *Session) bool { return !joining.MakesWait(kind.Policy, s.join.Admission.Grants) })
	case *signalpb.Event_Granted:
		again = w.take(kind.Granted.UnlistedIdentity)
	case *signalpb.Event_Guest:
		w.list.changed()
		switch kind.Guest.State {
		// A join that came just as its guest was dropped is listed anew.
		case signalpb.Guest_STATE_ADMITTED, signalpb.Guest_STATE_LEFT:
			again = w.take(kind.Guest.Identity)
		case signalpb.Guest_STATE_DENIED:
			again = w.take(kind.Guest.Identity)
			turnAway(&signalpb.Error{Code: signalpb.Error_CODE_FORBIDDEN, Message: "the request to join was denied"}, again...)
		default:
		}
	case *signalpb.Event_Joined:
		if w.list.message != nil || len(w.held) > 0 {
			w.list.changed()
			again = w.take(kind.Joined.Identity)
			turnAway(joining.JoinedElsewhere(), again...)
		}
	case *signalpb.Event_Ended:
		w.hangUp(w.held, joining.MeetingEnded())
		w.held, w.seen, w.list.message = nil, nil, nil
	}
	return newestFirst(again)
}

// turnAway marks joins that are to be decided again. Another copy of one may have got in since, or may yet come, so only the log can refuse it.
func turnAway(why *signalpb.Error, joins ...*Session) {
	for _, s := range joins {
		s.turnedAway, s.join.Admission.Retry = why, true
	}
}

// newestFirst keeps the order of identities, and puts the joins of each in order of age. So a
// guest's last page is the one to get in, in whatever order the gateways repeated them.
func newestFirst(joins []*Session) []*Session {
	if len(joins) < 2 {
		return joins
	}
	turn := map[string]int{}
	for i, s := range slices.Backward(joins) {
		turn[identityOf(s)] = i
	}
	wantedUs := func(s *Session) int64 { return s.join.Admission.AskedUs - s.join.Admission.DelayUs }
	slices.SortStableFunc(joins, func(a, b *Session) int {
		return cmp.Or(cmp.Compare(turn[identityOf(a)], turn[identityOf(b)]), cmp.Compare(wantedUs(b), wantedUs(a)))
	})
	return joins
}

func (w *waitingRoom) take(identity string) []*Session {
	return w.takeIf(func(s *Session) bool { return identityOf(s) == identity })
}

func (w *waitingRoom) takeIf(matches func(*Session) bool) (taken []*Session) {
	w.held = slices.DeleteFunc(w.held, func(s *Session) bool {
		match := matches(s)
		if match {
			taken = append(taken, s)
		}
		return match
	})
	return taken
}

func (w *waitingRoom) hangUp(sessions []*Session, why *signalpb.Error) {
	for _, s := range sessions {
		w.audience.hangUp(s, why)
	}
}

// tick drops the guests who have gone, and brings moderators up to date.
func (w *waitingRoom) tick() {
	guests := w.state.Guests()
	if len(guests)+len(w.held)+len(w.seen) > 0 {
		w.dropAbsent(guests)
	}
	w.list.tick(guests)
}

func (w *waitingRoom) dropAbsent(guests []*signalpb.Guest) {
	w.held = slices.DeleteFunc(w.held, func(s *Session) bool { return s.ended.Load() })
	present := map[string]bool{}
	// A repeated join is held only after a commit, which a slow store can put off for longer than GuestWindow.
	for s := range w.audience.sessions {
		if s.join != nil && !s.ended.Load() {
			present[identityOf(s)] = true
		}
	}
	before := w.seen
	w.seen = map[string]time.Duration{}
	for _, guest := range guests {
		seen, known := before[guest.Identity]
		if !known || present[guest.Identity] {
			seen = w.awake
		}
		window := GuestWindow
		if guest.State == signalpb.Guest_STATE_ADMITTED {
			window = ResumeWindow
		}
		if w.awake-seen > window {
			w.journal.propose(joining.GuestLeft(guest))
		} else {
			w.seen[guest.Identity] = seen
		}
	}
}
