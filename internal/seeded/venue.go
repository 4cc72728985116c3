package seeded

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// venue is the truth about a room's name, through all its meetings and logs. It has no media.
type venue struct {
	w    *World
	name string
	// undated has the gateways say nothing of a join's age, as older ones do. A late copy
	// may then replace a later join, or enter a log that has not seen it.
	undated bool

	// tokenValidities has what a token's validity is drawn from, if they are not all of an hour.
	tokenValidities []time.Duration

	chronicle
	// meetings includes those that the store has lost.
	meetings []*venueMeeting
	callers  []*caller
	// asked has each join that was ever sent, by the hash of its secret.
	asked map[string]*askedJoin
	// lastRemoval has when each identity's last removal committed, be it in a lineage that the store has lost.
	lastRemoval map[string]time.Duration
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
	// lastEnd is the id of the last meeting that ended, and did not go on in a new era.
	lastEnd uint64
	// participations has each join's first effect, by the hash of its secret, and latest each identity's last.
	participations, latest map[string]*participation
	removed                map[string]removal
	// topics has every message that has committed. No two are sent with the same.
	topics map[string]bool
	// outcomes has the position at which each of the app's commands was decided.
	outcomes map[uint64]uint64
}

type removal struct {
	decided, committed time.Duration
	position           int
}

type venueLog struct {
	// events is by position.
	events []*signalpb.Event
}

type venueMeeting struct {
	id      uint64
	log     *venueLog
	ended   bool
	endedAt time.Duration
	// interrupted says that a new era has put its people out, and over that it has ended otherwise.
	interrupted, over bool
	// lost says that the store went back to before it.
	lost           bool
	participations map[uint32]*participation
	// admitted has the guests who were let in, until their place lapses.
	admitted map[string]bool
	// dropped has when each guest who is no longer listed left the waiting room.
	dropped map[string]time.Duration
	policy  *signalpb.Policy
}

type askedJoin struct {
	identity string
	caller   *caller
	token    *heldToken
	// timely says that a copy reached a gateway before the token expired.
	timely bool
	// previous is the session that it says it continues, and previousMeetingID that one's meeting, or a guest's.
	previous        *participation
	previousMeeting uint64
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

// participation is one participant's time in a meeting.
type participation struct {
	*askedJoin
	meeting *venueMeeting
	id      uint32
	entered time.Duration
	// lastRemoval is its identity's last before it. Times cannot order the two, since one commit may hold both.
	lastRemoval removal
	// replaced is the session that it put out, or nil.
	replaced *participation
	// ghost says that its client had gone on to another join, or was in by an earlier copy.
	ghost bool
	// outsider says that it is hidden, and that its identity had not passed the door.
	outsider bool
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

func (w *World) addVenue(name string) *venue {
	v := &venue{w: w, name: name, asked: map[string]*askedJoin{}, lastRemoval: map[string]time.Duration{}, chronicle: chronicle{
		participations: map[string]*participation{}, latest: map[string]*participation{}, removed: map[string]removal{}, topics: map[string]bool{}, outcomes: map[uint64]uint64{},
	}}
	w.Store.venues = append(w.Store.venues, v)
	return v
}

func (v *venue) claim() *logpb.Claim {
	if stored := v.w.Store.table.Room(v.name); stored != nil {
		return stored.Claim
	}
	return nil
}

// meetingOf returns the meeting that an epoch belongs to.
func (v *venue) meetingOf(epoch uint64) (found *venueMeeting) {
	for _, m := range v.meetings {
		if m.id <= epoch {
			found = m
		}
	}
	return found
}

// follow takes what has just committed.
func (v *venue) follow() {
	stored := v.w.Store.table.Room(v.name)
	if v.log != nil && (stored == nil || stored.End+1 < uint64(len(v.log.events))) {
		v.w.Require(v.meeting == nil || v.meeting.ended, "P1", "the log of %s goes before its meeting has ended", v.name)
		v.w.tell("the log of %s goes", v.name)
		v.log = nil
	}
	if stored == nil {
		return
	}
	if v.log == nil {
		v.log = &venueLog{events: []*signalpb.Event{nil}}
		v.w.Seen["logs"]++
	}
	if stored.End < uint64(len(v.log.events)) {
		return
	}
	for _, record := range received(stored.Log(uint64(len(v.log.events)), false)).Records {
		position := uint64(len(v.log.events))
		event := orPanic(replica.OpenEvent(v.name, position, record, plainKeys{}))
		entry := orPanic(room.EntryOf(position, record))
		v.log.events = append(v.log.events, event)
		if position == 1 && event != nil || event.GetMoved().GetStarted() {
			v.begin(event.GetMoved().Epoch)
		}
		switch {
		case v.meeting == nil && event.GetRejected() != nil && entry.Command != 0: // A new era has lost the meeting that the call was for.
			v.decide(entry.Command, event)
		case v.meeting == nil:
			v.w.Require(event == nil || event.GetMoved() != nil, "P1", "%s has {%v} before its first meeting", v.name, event)
		case event != nil:
			v.w.tell("%s has {%v}", v.name, event)
			v.apply(v.meeting, event, entry)
		}
	}
}

func (v *venue) begin(meetingID uint64) {
	last := v.meeting
	v.meeting = &venueMeeting{id: meetingID, log: v.log, participations: map[uint32]*participation{}, admitted: map[string]bool{}, dropped: map[string]time.Duration{}}
	if last != nil && last.log == v.log && v.goesOn(last.id) {
		v.meeting.policy = last.policy
		v.w.Seen["meetings that went on in a new era"]++
	}
	v.meetings = append(v.meetings, v.meeting)
	v.w.Seen["meetings"]++
}

// goesOn reports whether a meeting is running, as itself or in a new era. One that the store has lost may be.
func (c *chronicle) goesOn(meetingID uint64) bool { return meetingID > c.lastEnd }

// lastParticipation returns an identity's last in the meeting that goes on, or nil.
func (c *chronicle) lastParticipation(identity string) *participation {
	if s := c.latest[identity]; s != nil && c.goesOn(s.meeting.id) {
		return s
	}
	return nil
}

// removedBy reports whether a session's identity was removed by some time, after a time-out or a new era had put it out.
// A log that has lost the session cannot tell whose it was.
func (c *chronicle) removedBy(s *participation, by time.Duration) bool {
	at := s.removedAt
	if s.meeting.interrupted {
		if last := c.lastParticipation(s.identity); last == nil || last.askedJoin != s.askedJoin {
			return false
		}
		at = c.removed[s.identity].committed
	}
	return s.entered < at && at <= by
}

const joinElsewhere = "a join elsewhere"

// mayBeOver is whyOver with the ends that the store has lost, since a gateway may have seen them.
func (v *venue) mayBeOver(s *participation) bool {
	return v.whyOver(s) != "" || v.haunted(s.caller) || slices.ContainsFunc(v.meetings, func(m *venueMeeting) bool { return m.over && m.id >= s.meeting.id })
}

// haunted reports that a late copy of one of a caller's joins has got in, as it can through an older gateway.
func (v *venue) haunted(c *caller) bool {
	last := v.lastParticipation(c.identity)
	return v.undated && last != nil && last.caller == c && last.ghost
}

// yields reports whether another page's session may give way to a join that continues one. It may if it continues one of a
// still earlier meeting. Through an older gateway, it also looks like the joiner's own until it has made a request.
func (v *venue) yields(s *participation, join *askedJoin) bool {
	return s.previousMeeting != 0 && s.previousMeeting < join.previousMeeting || v.undated && len(s.decided) == 0
}

// whyOver returns what has put an end to a session for good, or "" if its client may join again by itself.
func (c *chronicle) whyOver(s *participation) string {
	switch last := c.lastParticipation(s.identity); {
	case !c.goesOn(s.meeting.id):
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
	for _, s := range m.participations {
		if s.until == 0 && s.sees(e) {
			s.feed[e.Position] = true
		}
	}
	if s := m.participations[e.Actor]; s != nil && e.Counter != 0 {
		w.Require(!s.decided[e.Counter] && !s.refusals[e.Counter], "P1", "{%v} was decided before", e)
		s.decided[e.Counter] = true
	}
	if entry.GetCommand() != 0 {
		v.decide(entry.Command, e)
	}
	switch kind := e.Kind.(type) {
	case *signalpb.Event_Joined:
		v.enter(m, e, entry.GetCredentials())
	case *signalpb.Event_Left:
		s := m.participations[kind.Left.Participant]
		s.until, s.left = e.Position, kind.Left.Reason
		w.Seen[s.left.String()]++
		if s.left == signalpb.Leave_REASON_REMOVED {
			v.noteRemoval(s.identity, decided)
		}
		if entry.Withdrawn {
			v.reinstate(s)
		}
	case *signalpb.Event_Barred:
		v.noteAbsentRemoval(m, kind.Barred.Identity, decided)
	case *signalpb.Event_Granted:
		if absent := kind.Granted.UnlistedIdentity; kind.Granted.Participant == 0 {
			last := v.lastParticipation(absent)
			w.Require(last == nil || last.until != 0 || last.meeting != m, "P1", "%s is in the room, and is not told of {%v}", absent, e)
			break
		}
		m.participations[kind.Granted.Participant].grants = kind.Granted.Grants
		w.Seen["changes of grants"]++
	case *signalpb.Event_Policy:
		m.policy = kind.Policy
	case *signalpb.Event_Guest:
		for _, join := range v.asked {
			if join.identity == kind.Guest.Identity && w.tokenTime(join.token.issued) == entry.GetGuest().GetIssuedUs() {
				join.token.waited = true
			}
		}
		m.admitted[kind.Guest.Identity] = kind.Guest.State == signalpb.Guest_STATE_ADMITTED
		delete(m.dropped, kind.Guest.Identity)
		if kind.Guest.State == signalpb.Guest_STATE_LEFT {
			m.dropped[kind.Guest.Identity] = decided
		}
		if kind.Guest.State == signalpb.Guest_STATE_DENIED {
			v.noteAbsentRemoval(m, kind.Guest.Identity, decided)
		}
	case *signalpb.Event_Message:
		w.Require(!v.topics[kind.Message.Topic], "P1", "{%v} takes effect twice", e)
		v.topics[kind.Message.Topic] = true
	case *signalpb.Event_Ended:
		m.ended, m.endedAt = true, w.Now
		if kind.Ended.Reason != signalpb.End_REASON_STORE_RESET {
			v.lastEnd, m.over = m.id, true
		}
		for _, s := range m.participations {
			if s.until == 0 {
				s.until = e.Position
			}
		}
	}
}

// reinstate takes the end of a session whose join was given up. It is the one join elsewhere after which a session may go on.
func (v *venue) reinstate(withdrawn *participation) {
	c, earlier := withdrawn.caller, withdrawn.replaced
	givenUp := c.withdrawn && c.join == withdrawn.askedJoin && c.participation == nil
	v.w.Require(givenUp && earlier != nil, "P1", "the join of %s is taken for one that replaced another and was given up", c.name)
	if earlier != nil {
		v.w.Seen["sessions that were reinstated"]++
		earlier.left, earlier.outsider = signalpb.Leave_REASON_TIMED_OUT, earlier.outsider && withdrawn.outsider
		v.latest[earlier.identity] = earlier
	}
}

func (v *venue) noteRemoval(identity string, decided time.Duration) {
	v.removed[identity], v.lastRemoval[identity] = removal{decided, v.w.Now, len(v.log.events) - 1}, v.w.Now
}

// noteAbsentRemoval takes that of somebody who is not in the meeting. A denial is one too.
func (v *venue) noteAbsentRemoval(m *venueMeeting, identity string, decided time.Duration) {
	v.noteRemoval(identity, decided)
	for _, s := range m.participations {
		if s.identity == identity && s.left == signalpb.Leave_REASON_TIMED_OUT && s.removedAt == 0 {
			s.removedAt = v.w.Now
			v.w.Seen["removals after a time-out"]++
		}
	}
}

// sees is the checker's own reading of docs/api.md, for somebody without the full feed.
func (s *participation) sees(e *signalpb.Event) bool {
	switch message := e.GetMessage(); {
	case e.Actor == s.id:
		return true
	case message != nil:
		return message.To == s.id || message.To == 0 && room.MayRead(s.grants)
	case e.GetJoined() != nil:
		return !e.GetJoined().Grants.GetHidden()
	case e.GetLeft() != nil, e.GetGranted() != nil:
		subject := s.meeting.participations[cmp.Or(e.GetLeft().GetParticipant(), e.GetGranted().GetParticipant())]
		return subject == s || subject != nil && !subject.caller.hidden
	}
	return e.GetRejected() == nil && e.GetBarred() == nil && e.GetGuest() == nil
}

func (v *venue) enter(m *venueMeeting, e *signalpb.Event, credentials *logpb.Credentials) {
	w, key := v.w, joinKey(credentials.SecretHash)
	join, first := v.asked[key], v.participations[key]
	last := v.lastParticipation(join.identity)
	s := &participation{
		askedJoin: join, meeting: m, id: e.GetJoined().Id, entered: w.Now, ghost: join != join.caller.join || join.caller.participation != nil,
		from: e.Position, grants: credentials.Grants, lastRemoval: v.removed[join.identity],
		feed: map[uint64]bool{}, decided: map[uint64]bool{}, refusals: map[uint64]bool{},
	}
	// A new log can tell an old join only by its age.
	w.Require(first == nil || first.meeting.log != m.log && v.undated, "P1", "%s of %s takes effect twice", key, s.identity)
	w.Require(join.refused <= v.eraBegan || v.undated, "P1", "%s of %s was refused, and then commits", key, s.identity)
	w.Require(v.removed[s.identity].decided < join.token.issued, "P1", "%s gets in with a token from before a removal", s.identity)
	unbound := join.waitedIn == nil || v.undated
	w.Require(unbound || v.goesOn(join.waitedIn.id), "P1", "%s waited for one meeting, and enters another", s.identity)
	w.Require(join.previousMeeting == 0 || v.goesOn(join.previousMeeting), "P1", "%s joins again by itself, in another meeting", s.identity)
	if join.previous != nil && v.goesOn(join.previousMeeting) {
		why := v.whyOver(join.previous)
		w.Require(why == "" || why == joinElsewhere && v.yields(last, join), "P1", "%s joins again by itself, after %s", s.identity, why)
		w.Seen["stays that were continued"]++
	}
	if last.replacedAt(m, e.Position) {
		w.Require(last.at < join.at+lateness || v.undated, "P1", "an earlier join of %s replaces a later one", s.identity)
		s.replaced = last
	} else if last != nil && last.meeting == m && last.left == signalpb.Leave_REASON_TIMED_OUT {
		s.replaced = last // It could still have come back.
	}
	w.Require(!join.guest || m.admitted[s.identity] || last != nil && !last.outsider, "P1", "%s enters, and was never admitted", s.identity)
	v.checkToken(join)
	join.caller.entered = w.Now
	v.checkDoor(m, s, last)
	m.participations[s.id], v.latest[s.identity] = s, s
	if first == nil {
		v.participations[key] = s
	} else {
		w.Seen["copies that entered a new log"]++
	}
}

// replacedAt reports whether the join at a position has put the session out. The session may be nil.
func (s *participation) replacedAt(m *venueMeeting, position uint64) bool {
	return s != nil && s.meeting == m && s.left == signalpb.Leave_REASON_REPLACED && s.until+1 == position
}

// lateness is above the time from a client's dial to its gateway's note of it.
const lateness = 50 * ms
