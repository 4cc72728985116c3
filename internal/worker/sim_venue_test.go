package worker

import (
	"slices"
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

	// tokenLives has what a token's life is drawn from, if they are not all of an hour.
	tokenLives []time.Duration

	chronicle
	// meetings includes those that the store has lost.
	meetings []*venueMeeting
	callers  []*caller
	// asked has each join that was ever sent, by the hash of its secret.
	asked map[string]*askedJoin
	// orders has the app's commands. An id is an index, plus one.
	orders []*order
	// eraBegan is when the last new era did, and backup what the store's old disks hold.
	eraBegan time.Duration
	backup   *venueBackup
}

// chronicle is what has committed, and goes back with the store's disks.
type chronicle struct {
	log     *venueLog
	meeting *venueMeeting
	// lastEnd is the life of the last meeting that ended, and did not go on in a new era.
	lastEnd uint64
	// stays has each join's first effect, by the hash of its secret, and latest each identity's last.
	stays, latest map[string]*stay
	removed       map[string]removal
	// topics has every message that has committed. No two are sent with the same.
	topics map[string]bool
	// outcomes has the position at which each of the app's commands was decided.
	outcomes map[uint64]uint64
}

type removal struct{ decided, committed time.Duration }

type venueLog struct {
	// events is by position.
	events []*signalpb.Event
}

type venueMeeting struct {
	life    uint64
	log     *venueLog
	ended   bool
	endedAt time.Duration
	// interrupted says that a new era has put its people out, and over that it has ended otherwise.
	interrupted, over bool
	// lost says that the store went back to before it.
	lost  bool
	stays map[uint32]*stay
	// admitted has the guests who were let in, until their place lapses.
	admitted map[string]bool
	policy   *signalpb.Policy
}

type askedJoin struct {
	identity string
	caller   *caller
	token    *heldToken
	// timely says that a copy reached a gateway before the token expired.
	timely bool
	// previous is the stay that it says it continues, and previousLife that one's meeting, or a guest's.
	previous     *stay
	previousLife uint64
	// It was first sent at at.
	at    time.Duration
	guest bool
	// refused is when it was, or 0.
	refused time.Duration
	// waitedIn is the meeting whose waiting room its client was told of.
	waitedIn *venueMeeting
}

type heldToken struct {
	issued, expires time.Duration
	// waited says that a guest has been listed with it.
	waited bool
}

// stay is one participant's time in a meeting.
type stay struct {
	*askedJoin
	meeting *venueMeeting
	id      uint32
	entered time.Duration
	// ghost says that its client had gone on to another join, or was in by an earlier copy.
	ghost bool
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
	v := &venue{w: w, name: name, asked: map[string]*askedJoin{}, chronicle: chronicle{
		stays: map[string]*stay{}, latest: map[string]*stay{}, removed: map[string]removal{}, topics: map[string]bool{}, outcomes: map[uint64]uint64{},
	}}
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
		v.w.require(v.meeting.ended, "P1", "the log of %s goes before its meeting has ended", v.name)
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
		entry := orPanic(room.EntryOf(position, record))
		v.log.events = append(v.log.events, event)
		if position == 1 && event != nil || event.GetMoved().GetStarted() {
			v.begin(event.GetMoved().Epoch)
		}
		if event != nil {
			v.w.tell("%s has {%v}", v.name, event)
			v.apply(v.meeting, event, entry)
		}
	}
}

func (v *venue) begin(life uint64) {
	last := v.meeting
	v.meeting = &venueMeeting{life: life, log: v.log, stays: map[uint32]*stay{}, admitted: map[string]bool{}}
	if last != nil && last.log == v.log && v.goesOn(last.life) {
		v.meeting.policy = last.policy
		v.w.seen["meetings that went on in a new era"]++
	}
	v.meetings = append(v.meetings, v.meeting)
	v.w.seen["meetings"]++
}

// goesOn reports whether a meeting is running, as itself or in a new era. One that the store has lost may be.
func (c *chronicle) goesOn(life uint64) bool { return life > c.lastEnd }

// lastStay returns an identity's last in the meeting that goes on, or nil.
func (c *chronicle) lastStay(identity string) *stay {
	if s := c.latest[identity]; s != nil && c.goesOn(s.meeting.life) {
		return s
	}
	return nil
}

// removedBy reports whether a stay's identity was removed by some time, after a time-out or a new era had put it out.
// A log that has lost the stay cannot tell whose it was.
func (c *chronicle) removedBy(s *stay, by time.Duration) bool {
	at := s.removedAt
	if s.meeting.interrupted {
		if last := c.lastStay(s.identity); last == nil || last.askedJoin != s.askedJoin {
			return false
		}
		at = c.removed[s.identity].committed
	}
	return s.entered < at && at <= by
}

const joinElsewhere = "a join elsewhere"

// mayBeOver is whyOver with the ends that the store has lost, since a gateway may have seen them.
func (v *venue) mayBeOver(s *stay) bool {
	return v.whyOver(s) != "" || v.haunted(s.caller) || slices.ContainsFunc(v.meetings, func(m *venueMeeting) bool { return m.over && m.life >= s.meeting.life })
}

// haunted reports that a late copy of one of a caller's joins has got in, as it can through an older gateway.
func (v *venue) haunted(c *caller) bool {
	last := v.lastStay(c.identity)
	return v.undated && last != nil && last.caller == c && last.ghost
}

// yields reports whether another page's stay may give way to a join that continues one. It may if it continues one of a
// still earlier meeting. Through an older gateway, it also looks like the joiner's own until it has made a request.
func (v *venue) yields(s *stay, join *askedJoin) bool {
	return s.previousLife != 0 && s.previousLife < join.previousLife || v.undated && len(s.decided) == 0
}

// whyOver returns what has put an end to a stay for good, or "" if its client may join again by itself.
func (c *chronicle) whyOver(s *stay) string {
	switch last := c.lastStay(s.identity); {
	case !c.goesOn(s.meeting.life):
		return "the meeting's end"
	case c.removed[s.identity].committed > s.entered:
		return "a removal"
	case last != nil && last.caller != s.caller && last.entered > s.entered:
		return joinElsewhere
	}
	return ""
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
	if entry.GetCommand() != 0 {
		v.decide(entry.Command, e)
	}
	switch kind := e.Kind.(type) {
	case *signalpb.Event_Joined:
		v.enter(m, e, entry.GetCredentials())
	case *signalpb.Event_Left:
		s := m.stays[kind.Left.Participant]
		s.until, s.left = e.Position, kind.Left.Reason
		if w.seen[s.left.String()]++; s.left == signalpb.Leave_REASON_REMOVED {
			v.removed[s.identity] = removal{decided, w.now}
		}
	case *signalpb.Event_Barred:
		v.removed[kind.Barred.Identity] = removal{decided, w.now}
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
		for _, join := range v.asked {
			if issued := simOrigin + join.token.issued; join.identity == kind.Guest.Identity && issued.Microseconds() == entry.GetGuest().GetIssuedUs() {
				join.token.waited = true
			}
		}
		m.admitted[kind.Guest.Identity] = kind.Guest.State == signalpb.Guest_STATE_ADMITTED
		if kind.Guest.State == signalpb.Guest_STATE_DENIED {
			v.removed[kind.Guest.Identity] = removal{decided, w.now}
		}
	case *signalpb.Event_Message:
		w.require(!v.topics[kind.Message.Topic], "P1", "{%v} takes effect twice", e)
		v.topics[kind.Message.Topic] = true
	case *signalpb.Event_Ended:
		if m.ended, m.endedAt = true, w.now; kind.Ended.Reason != signalpb.End_REASON_STORE_RESET {
			v.lastEnd, m.over = m.life, true
		}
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
	last := v.lastStay(join.identity)
	s := &stay{
		askedJoin: join, meeting: m, id: e.GetJoined().Id, entered: w.now, ghost: join != join.caller.join || join.caller.stay != nil,
		from: e.Position, grants: credentials.Grants,
		feed: map[uint64]bool{}, decided: map[uint64]bool{}, refusals: map[uint64]bool{},
	}
	// A new log can tell an old join only by its age.
	w.require(first == nil || first.meeting.log != m.log && v.undated, "P1", "%s of %s takes effect twice", key, s.identity)
	w.require(join.refused <= v.eraBegan || v.undated, "P1", "%s of %s was refused, and then commits", key, s.identity)
	w.require(v.removed[s.identity].decided < join.token.issued, "P1", "%s gets in with a token from before a removal", s.identity)
	unbound := join.waitedIn == nil || v.undated
	w.require(unbound || v.goesOn(join.waitedIn.life), "P1", "%s waited for one meeting, and enters another", s.identity)
	w.require(join.previousLife == 0 || v.goesOn(join.previousLife), "P1", "%s joins again by itself, in another meeting", s.identity)
	if join.previous != nil && v.goesOn(join.previousLife) {
		why := v.whyOver(join.previous)
		w.require(why == "" || why == joinElsewhere && v.yields(last, join), "P1", "%s joins again by itself, after %s", s.identity, why)
		w.seen["stays that were continued"]++
	}
	if last.replacedAt(m, e.Position) {
		w.require(last.at < join.at+lateness || v.undated, "P1", "an earlier join of %s replaces a later one", s.identity)
	}
	w.require(!join.guest || m.admitted[s.identity] || last != nil, "P1", "%s enters, and was never admitted", s.identity)
	v.checkToken(join)
	join.caller.entered = w.now
	v.checkDoor(m, s, last)
	if m.stays[s.id], v.latest[s.identity] = s, s; first == nil {
		v.stays[key] = s
	} else {
		w.seen["copies that entered a new log"]++
	}
}

// replacedAt reports whether the join at a position has put the stay out. The stay may be nil.
func (s *stay) replacedAt(m *venueMeeting, position uint64) bool {
	return s != nil && s.meeting == m && s.left == signalpb.Leave_REASON_REPLACED && s.until+1 == position
}

// lateness is above the time from a client's dial to its gateway's note of it.
const lateness = 50 * ms
