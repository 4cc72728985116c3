package owner

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// GuestListInterval is the least time between two lists.
	GuestListInterval = 200 * time.Millisecond
	// The next list comes later if its copies for all moderators would exceed guestListRate bytes a second.
	guestListRate = 8 << 20
)

// guestList shows moderators who is in the waiting room.
type guestList struct {
	*ownership
	journal  *journal
	audience *audience

	// message is the newest list, or nil if that is empty.
	message *clusterpb.FromWorker
	// stale says that the guests or the moderators may have changed since. That is looked into at next.
	stale bool
	next  time.Duration
}

func (l *guestList) changed() {
	l.stale = true
	l.tickWithin(GuestListInterval)
}

// granted takes a change of somebody's grants. A client that stops moderating forgets its list.
func (l *guestList) granted(p *person) {
	if !p.grants().GetModerate() {
		for _, s := range p.sessions {
			s.guestList = nil
		}
	} else if l.message != nil {
		l.changed()
	}
}

// tick takes the state's guests, and shows those who wait once that has committed.
func (l *guestList) tick(guests []*signalpb.Guest) {
	if !l.stale && (l.message != nil || len(guests) == 0) {
		return
	}
	if wait := l.next - l.clock(); wait > 0 {
		l.tickWithin(wait)
		return
	}
	l.stale, l.next = false, l.clock()+GuestListInterval
	l.journal.after(func() { l.show(guests) })
}

// show lists those who wait, of guests whose states have committed.
func (l *guestList) show(guests []*signalpb.Guest) {
	waiting := slices.DeleteFunc(guests, func(g *signalpb.Guest) bool { return g.State != signalpb.Guest_STATE_WAITING })
	if len(waiting) == 0 {
		l.message = nil
	} else if !slices.Equal(waiting, l.message.GetMessage().GetGuests().GetGuests()) { // The state never changes a guest in place.
		l.message = l.encode(waiting)
	}
	copies := 0
	for _, sub := range l.audience.subscriptions {
		copies += l.tell(sub.live...)
	}
	l.next = max(l.next, l.clock()+time.Duration(copies*proto.Size(l.message.GetMessage()))*time.Second/guestListRate)
}

func (l *guestList) encode(waiting []*signalpb.Guest) *clusterpb.FromWorker {
	return l.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Guests{Guests: &signalpb.Guests{Guests: waiting}}})
}

// tell sends the list to those of one gateway's sessions that moderate and lack it, and counts them. One that
// is behind, as all are on a full link, is told when it has caught up: its feed may yet hold a demotion.
func (l *guestList) tell(sessions ...*Session) int {
	var to []*Session
	for _, s := range sessions {
		moderates := !s.unbound() && s.person.grants().GetModerate()
		if moderates && !s.behind && s.guestList != l.message {
			to = append(to, s)
		}
	}
	if len(to) == 0 {
		return 0
	}
	l.audience.heedLink(to[0].subscription, l.journal.Committed())
	if to[0].behind {
		return 0
	}
	for _, s := range to {
		s.guestList = l.message
	}
	list := l.message
	if list == nil {
		list = l.encode(nil)
	}
	sendToAll(to, list, 0)
	return len(to)
}
