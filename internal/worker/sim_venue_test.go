package worker

import (
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// venue is the truth about a room's name, through all its meetings and logs. It has no media.
type venue struct {
	w    *world
	name string
	// undated has the gateways say nothing of a join's age, as older ones do. A late copy
	// may then replace a later join, or enter a log that has not seen it.
	undated bool

	log      *venueLog
	meetings []*venueMeeting
	callers  []*caller
	// asked has each join that was ever sent, and stays its first effect, by the hash of its secret.
	asked map[string]*askedJoin
	stays map[string]*stay
	// removed is when each identity's last removal was decided.
	removed map[string]time.Duration
	// topics has every message that has committed. No two are sent with the same.
	topics map[string]bool
	// orders counts the app's commands.
	orders uint64
}

type venueLog struct {
	// events is by position.
	events []*signalpb.Event
}

type venueMeeting struct {
	life    uint64
	log     *venueLog
	ended   bool
	endedAt time.Duration
	stays   map[uint32]*stay
	// admitted has the guests who were let in, until their place lapses.
	admitted map[string]bool
	policy   *signalpb.Policy
}

type askedJoin struct {
	identity string
	// It was first sent at at. Each repeat by a released client looks new, and the last was sent at renewed.
	at, renewed, issued time.Duration
	guest               bool
	refused             bool
	// waitedIn is the meeting whose waiting room its client was told of.
	waitedIn *venueMeeting
}

// stay is one participant's time in a meeting.
type stay struct {
	*askedJoin
	meeting *venueMeeting
	id      uint32
	// Its feed has the positions after from, through until, which is 0 while it lasts.
	from, until uint64
	left        signalpb.Leave_Reason
	// removedAt is when its identity was removed after it had timed out, or 0.
	removedAt time.Duration
	grants    *signalpb.Grants
	// feed has the positions of the events that are for it.
	feed              map[uint64]bool
	decided, refusals map[uint64]bool
}

func (w *world) addVenue(name string) *venue {
	v := &venue{
		w: w, name: name, asked: map[string]*askedJoin{}, stays: map[string]*stay{},
		removed: map[string]time.Duration{}, topics: map[string]bool{},
	}
	w.store.venues = append(w.store.venues, v)
	return v
}

func (v *venue) claim() *logpb.Claim {
	if stored := v.w.store.table.Room(v.name); stored != nil {
		return stored.Claim
	}
	return nil
}

// meetingOf returns the meeting that an epoch belongs to.
func (v *venue) meetingOf(epoch uint64) (found *venueMeeting) {
	for _, m := range v.meetings {
		if m.life <= epoch {
			found = m
		}
	}
	return found
}

// follow takes what has just committed.
func (v *venue) follow() {
	stored := v.w.store.table.Room(v.name)
	if v.log != nil && (stored == nil || stored.End+1 < uint64(len(v.log.events))) {
		v.w.require(v.meetings[len(v.meetings)-1].ended, "P1", "the log of %s goes before its meeting has ended", v.name)
		v.w.tell("the log of %s goes", v.name)
		v.log = nil
	}
	if stored == nil {
		return
	}
	if v.log == nil {
		v.log = &venueLog{events: []*signalpb.Event{nil}}
		v.w.seen["logs"]++
	}
	if stored.End < uint64(len(v.log.events)) {
		return
	}
	for _, record := range received(stored.Log(uint64(len(v.log.events)), false)).Records {
		position := uint64(len(v.log.events))
		event := orPanic(room.OpenEvent(v.name, position, record, plainKeys{}))
		v.log.events = append(v.log.events, event)
		if position == 1 || event.GetMoved().GetStarted() {
			v.meetings = append(v.meetings, &venueMeeting{life: event.GetMoved().Epoch, log: v.log, stays: map[uint32]*stay{}, admitted: map[string]bool{}})
			v.w.seen["meetings"]++
		}
		if event != nil {
			v.w.tell("%s has {%v}", v.name, event)
			v.apply(v.meetings[len(v.meetings)-1], event, orPanic(room.EntryOf(position, record)))
		}
	}
}

func (v *venue) apply(m *venueMeeting, e *signalpb.Event, entry *logpb.Entry) {
	w, decided := v.w, time.Duration(entry.TimeUs)*time.Microsecond-simOrigin
	for _, s := range m.stays {
		if s.until == 0 && s.sees(e) {
			s.feed[e.Position] = true
		}
	}
	if s := m.stays[e.Actor]; s != nil && e.Counter != 0 {
		w.require(!s.decided[e.Counter] && !s.refusals[e.Counter], "P1", "{%v} was decided before", e)
		s.decided[e.Counter] = true
	}
	switch kind := e.Kind.(type) {
	case *signalpb.Event_Joined:
		v.enter(m, e, entry.GetCredentials())
	case *signalpb.Event_Left:
		s := m.stays[kind.Left.Participant]
		s.until, s.left = e.Position, kind.Left.Reason
		if w.seen[s.left.String()]++; s.left == signalpb.Leave_REASON_REMOVED {
			v.removed[s.identity] = decided
		}
	case *signalpb.Event_Barred:
		v.removed[kind.Barred.Identity] = decided
		for _, s := range m.stays {
			if s.identity == kind.Barred.Identity && s.left == signalpb.Leave_REASON_TIMED_OUT && s.removedAt == 0 {
				s.removedAt = w.now
				w.seen["removals after a time-out"]++
			}
		}
	case *signalpb.Event_Granted:
		m.stays[kind.Granted.Participant].grants = kind.Granted.Grants
		w.seen["changes of grants"]++
	case *signalpb.Event_Policy:
		m.policy = kind.Policy
	case *signalpb.Event_Guest:
		m.admitted[kind.Guest.Identity] = kind.Guest.State == signalpb.Guest_STATE_ADMITTED
	case *signalpb.Event_Message:
		w.require(!v.topics[kind.Message.Topic], "P1", "{%v} takes effect twice", e)
		v.topics[kind.Message.Topic] = true
	case *signalpb.Event_Ended:
		m.ended, m.endedAt = true, w.now
		for _, s := range m.stays {
			if s.until == 0 {
				s.until = e.Position
			}
		}
	}
}

// sees is the checker's own reading of docs/api.md, for somebody without the full feed.
func (s *stay) sees(e *signalpb.Event) bool {
	switch message := e.GetMessage(); {
	case e.Actor == s.id:
		return true
	case message != nil:
		return message.To == s.id || message.To == 0 && room.MayRead(s.grants)
	}
	return e.GetRejected() == nil && e.GetBarred() == nil && e.GetGuest() == nil
}

func (v *venue) enter(m *venueMeeting, e *signalpb.Event, credentials *logpb.Credentials) {
	w, key := v.w, joinKey(credentials.SecretHash)
	join, first := v.asked[key], v.stays[key]
	s := &stay{
		askedJoin: join, meeting: m, id: e.GetJoined().Id, from: e.Position, grants: credentials.Grants,
		feed: map[uint64]bool{}, decided: map[uint64]bool{}, refusals: map[uint64]bool{},
	}
	// A new log can tell an old join only by its age.
	w.require(first == nil || first.meeting.log != m.log && (v.undated || join.renewed > first.meeting.endedAt), "P1", "%s of %s takes effect twice", key, s.identity)
	w.require(!join.refused || v.undated, "P1", "%s of %s was refused, and then commits", key, s.identity)
	w.require(v.removed[s.identity] < join.issued, "P1", "%s gets in with a token from before a removal", s.identity)
	w.require(join.waitedIn == nil || join.waitedIn == m || v.undated, "P1", "%s waited for one meeting, and enters another", s.identity)
	returns := false
	for _, other := range m.stays {
		if other.identity != s.identity {
			continue
		}
		replaced := other.left == signalpb.Leave_REASON_REPLACED && other.until+1 == e.Position
		w.require(!replaced || other.at < max(join.at, join.renewed)+lateness || v.undated, "P1", "an earlier join of %s replaces a later one", s.identity)
		returns = true
	}
	w.require(!join.guest || m.admitted[s.identity] || returns, "P1", "%s enters, and was never admitted", s.identity)
	v.checkDoor(m, s, e.Position)
	if m.stays[s.id] = s; first == nil {
		v.stays[key] = s
	} else {
		w.seen["copies that entered a new log"]++
	}
}

// lateness is above the time from a client's dial to its gateway's note of it.
const lateness = 50 * ms
