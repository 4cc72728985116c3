package seeded

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// caller is a client of a venue. It follows docs/protocol.md through waiting rooms, rejoins and ends, and
// holds what it is told to the committed log. It does not end a session whose meeting has changed, as ours
// do, since released clients cannot.
type caller struct {
	process
	v              *venue
	name, identity string
	guest, hidden  bool
	// withdrawn says that it has given its join up.
	withdrawn bool
	// A released client names no meeting and no age, and cannot play missed messages.
	released bool
	// keepsToken has it join again with the token that it has, as one does that cannot fetch another.
	keepsToken bool

	conn    *simConn
	dialled time.Duration
	// began is when it first called, and entered when a join of its last took effect.
	began, entered time.Duration
	// invited is when the gateway was dialled that last told it to join again.
	invited    time.Duration
	attachment uint32
	// sleeps is until when it has no network, and late how long its next connection holds up what it sends.
	sleeps, late time.Duration
	over         bool

	secret, ticket  []byte
	join            *askedJoin
	sent            bool
	meetingID, mark uint64
	// participation is nil until it is attached.
	participation *participation
	// last is its session before that, if it was told to join again.
	last      *participation
	position  uint64
	counter   uint64
	undecided []*simRequest
}

func (v *venue) call(identity string, guest bool, late time.Duration) *caller {
	return v.place(&caller{identity: identity, guest: guest, late: late})
}

// place starts a caller's call.
func (v *venue) place(c *caller) *caller {
	c.v, c.name, c.released, c.began = v, fmt.Sprint(c.identity, "#", len(v.callers)+1), v.w.chance(0.25), v.w.Now
	c.keepsToken = v.tokenValidities != nil && v.w.chance(0.4)
	v.w.tell("%s calls (guest: %v, hidden: %v, released: %v)", c.name, c.guest, c.hidden, c.released)
	v.callers = append(v.callers, c)
	c.begin(&askedJoin{})
	c.dial()
	return c
}

// begin takes a fresh secret, and a token. Of the last join it keeps the session that it was to continue.
func (c *caller) begin(last *askedJoin) {
	w := c.v.w
	c.secret = binary.BigEndian.AppendUint64(make([]byte, room.SecretSize-8), w.random.Uint64())
	c.join = &askedJoin{identity: c.identity, caller: c, token: last.token, guest: c.guest, previous: last.previous, previousMeeting: last.previousMeeting}
	if last.token == nil || !c.keepsToken {
		c.join.token = &heldToken{issued: w.Now, expires: w.Now + time.Hour}
		if c.v.tokenValidities != nil {
			c.join.token.expires = w.Now + pick(w, c.v.tokenValidities...)
		}
	}
	c.v.asked[joinKey(joining.HashSecret(c.secret))] = c.join
	c.sent, c.meetingID, c.participation, c.counter, c.undecided = false, 0, nil, 0, nil
}

func (c *caller) dial() {
	w := c.v.w
	if c.over || c.conn.open() {
		return
	}
	if w.Now < c.sleeps {
		w.after(c.sleeps-w.Now, nil, c.dial)
		return
	}
	g := pick(w, w.Gateways...)
	near, far := w.link(&c.process, &g.process, 6*ms)
	c.conn, c.dialled, c.attachment = near, w.Now, 0
	g.accept(far, c.v.name, c.identity)
	listen(near, c.receive)
	near.closed = func() { w.after(w.upTo(pick(w, 20*ms, 500*ms)), nil, c.dial) }
	if c.late > 0 {
		c.holdUp(c.late)
		c.late = 0
	}
	near.Send(c.hello())
}

func (c *caller) hello() *signalpb.ClientMessage {
	w := c.v.w
	if c.participation != nil {
		return &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: &signalpb.Resume{
			Participant: c.participation.id, Secret: c.secret, Position: c.position, Ticket: c.ticket, Life: c.meetingID,
		}}}
	}
	if !c.sent {
		c.join.at = w.Now
	}
	issued, expires := w.tokenTime(c.join.token.issued), w.tokenTime(c.join.token.expires)
	admission := fmt.Sprintf("grants {message: true wait: %v hidden: %v} issued_us: %d expires_us: %d", c.guest, c.hidden, issued, expires)
	join := &signalpb.Join{
		Token: admission, Secret: c.secret, Retry: c.sent, Life: c.meetingID,
		Transport: &signalpb.Transport{Fingerprint: make([]byte, 32)},
	}
	if c.join.previousMeeting != 0 {
		join.Previous = &signalpb.PreviousStay{Life: c.join.previousMeeting}
		if c.join.previous != nil {
			join.Previous.Participant = c.join.previous.id
		}
	}
	c.sent = true
	if !c.released {
		join.AgeMs = new(uint32((w.Now - c.join.at).Milliseconds()))
	}
	if c.withdrawn {
		return &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Withdrawal{Withdrawal: join}}
	}
	return &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}}
}

// holdUp delays what it sends from now on. It soon gives that connection up, and repeats it all on another.
func (c *caller) holdUp(length time.Duration) {
	c.v.w.tell("what %s sends is held up for %v", c.name, length)
	c.conn.holdUp(length, 300*ms)
}

func (c *caller) sleep(length time.Duration) {
	c.v.w.tell("%s sleeps for %v", c.name, length)
	c.sleeps = max(c.sleeps, c.v.w.Now+length)
	c.conn.giveUp()
}

func (c *caller) receive(m *signalpb.ServerMessage) {
	if m.Epoch != 0 && m.Epoch < c.mark {
		if m.GetFeed() != nil || m.GetAttached() != nil || m.GetClosed() != nil {
			c.conn.Close()
		}
		return
	}
	c.mark = max(c.mark, m.Epoch)
	switch kind := m.Kind.(type) {
	case *signalpb.ServerMessage_WaitingRoom:
		c.v.w.Seen["guests who waited"]++
		c.v.w.Require(!c.withdrawn, "P1", "%s has given its join up, and is told to wait", c.name)
		c.join.waitedIn = c.v.meetingOf(m.Epoch)
		if !c.released {
			c.meetingID = m.Epoch
		}
	case *signalpb.ServerMessage_Attached:
		c.attached(m.Epoch, kind.Attached)
	case *signalpb.ServerMessage_Feed:
		if c.participation != nil {
			c.v.w.Require(kind.Feed.First == c.position+1, "P2", "%s is at %d, and its feed goes on at %d", c.name, c.position, kind.Feed.First)
			c.feed(kind.Feed.Last, kind.Feed.Events, false)
		}
	case *signalpb.ServerMessage_Refusal:
		i := slices.IndexFunc(c.undecided, func(r *simRequest) bool { return r.counter == kind.Refusal.Counter })
		if i >= 0 && (kind.Refusal.Final || c.undecided[i].sends == 1) {
			c.refused(i)
		}
	case *signalpb.ServerMessage_Closed:
		c.closed(kind.Closed)
	}
}

func (c *caller) attached(epoch uint64, a *signalpb.Attached) {
	w, m := c.v.w, c.v.meetingOf(epoch)
	if c.participation == nil {
		c.participation = m.participations[a.Participant]
		if c.participation == nil || c.participation.askedJoin != c.join {
			w.Require(false, "P1", "%s is let in as participant %d, and the log lacks that", c.name, a.Participant)
			return
		}
		c.position = c.participation.from
		if !c.released {
			c.meetingID = a.Roster.Life
		}
		w.Seen["messages before a repeated join"] += len(a.Missed)
		c.feed(a.Roster.Position, a.Missed, true)
	}
	w.Require(m == c.participation.meeting, "P2", "the stay of %s goes on in another meeting", c.name)
	c.attachment, c.ticket = a.Attachment, a.Ticket
	for _, r := range c.undecided {
		c.send(r)
	}
	if c.withdrawn {
		w.Seen["withdrawals that found a stay"]++
		c.submit(changeOf(`leave {}`))
	}
}

// feed takes the events through a position. Those before a roster are only the messages.
func (c *caller) feed(last uint64, events []*signalpb.Event, beforeRoster bool) {
	w, s := c.v.w, c.participation
	for c.position < last && w.broken == "" && !c.over {
		c.position++
		if !s.feed[c.position] {
			continue
		}
		want := s.meeting.log.events[c.position]
		if beforeRoster && want.GetMessage() == nil {
			continue
		}
		if c.position == s.until && s.removedAt != 0 && len(events) > 0 && events[0].GetLeft().GetReason() == signalpb.Leave_REASON_REMOVED {
			want = events[0]
		}
		if len(events) == 0 || !proto.Equal(events[0], want) {
			w.Require(false, "P2", "%s should see {%v}, and is sent %v", c.name, want, events)
			return
		}
		for events = events[1:]; want.Actor == s.id && len(c.undecided) > 0 && c.undecided[0].counter <= want.Counter; {
			if c.undecided[0].counter < want.Counter {
				c.refused(0)
			} else {
				w.Seen["changes acknowledged"]++
				c.undecided = c.undecided[1:]
			}
		}
		if c.position == s.until {
			c.end("its feed ends")
		}
	}
	w.Require(len(events) == 0, "P2", "%s is sent %v, which is not for it", c.name, events)
}

func (c *caller) refused(i int) {
	counter := c.undecided[i].counter
	c.v.w.Require(!c.participation.decided[counter], "P1", "request %d of %s has committed, and is refused", counter, c.name)
	c.participation.refusals[counter], c.undecided = true, slices.Delete(c.undecided, i, i+1)
}

func (c *caller) closed(why *signalpb.Error) {
	w, s := c.v.w, c.participation
	if c.withdrawn && s == nil && why.Code != signalpb.Error_CODE_RESUME {
		c.withdrew(why)
		return
	}
	switch why.Code {
	case signalpb.Error_CODE_RESUME:
	case signalpb.Error_CODE_UNAVAILABLE, signalpb.Error_CODE_FULL:
		if s == nil {
			w.Require(c.v.participations[joinKey(joining.HashSecret(c.secret))] == nil || c.v.undated, "P1", "the join of %s has committed, and is refused: %v", c.name, why)
			c.join.refused = w.Now
			c.begin(c.join)
		}
	case signalpb.Error_CODE_REJOIN:
		w.Require(!c.released, "P1", "%s is too old to join again safely, and is told to", c.name)
		// The client now fetches a fresh token, which would lift a removal.
		w.Require(s == nil || !c.v.removedBy(s, c.dialled), "P1", "%s was removed, and is invited back", c.name)
		w.Require(s == nil || s.until != 0 || s.meeting.interrupted, "P2", "%s is in the room, and must join again: %v", c.name, why)
		w.tell("%s joins again: %s", c.name, why.Message)
		w.Seen["rejoins"]++
		c.rejoin()
	default:
		w.Require(s == nil || s.until != 0 || s.meeting.interrupted && (c.v.mayBeOver(s) || c.toldToUpgrade(why) || c.sleptThroughItsLoss(why)), "P1", "%s is in the room, and is told %v", c.name, why)
		if s == nil {
			c.turnedAway(why)
		}
		if c.toldToUpgrade(why) && len(c.v.meetings) == 0 { // Or a schedule whose only caller this is would have no meeting.
			c.v.call(c.identity, c.guest, c.late)
		}
		c.end(why.Message)
	}
	c.conn.Close()
}

// toldToUpgrade reports the answer that a released client gets where any other would join again.
func (c *caller) toldToUpgrade(why *signalpb.Error) bool {
	return c.released && strings.HasSuffix(why.Message, "upgrade it")
}

// sleptThroughItsLoss reports that a caller is rightly told that its session is lost. The log must lack that session,
// and the caller must have had no attached connection when the log went back: it was away, or was joining again.
func (c *caller) sleptThroughItsLoss(why *signalpb.Error) bool {
	s := cmp.Or(c.participation, c.join.previous)
	if !why.Lost || c.attachment > 0 || c.participation == nil && c.invited > c.v.eraBegan {
		return false
	}
	c.v.w.Seen["stays that were lost"]++
	if s == nil {
		return c.v.meetingOf(cmp.Or(c.join.previousMeeting, c.meetingID)).lost
	}
	return !slices.ContainsFunc(slices.Collect(maps.Values(c.v.participations)), func(kept *participation) bool { return kept.askedJoin == s.askedJoin })
}

// rejoin names the last session that the client was told of, or its wait as a guest.
func (c *caller) rejoin() {
	last := *c.join
	c.invited = c.dialled
	c.last = cmp.Or(c.participation, c.last)
	switch {
	case c.participation != nil:
		last.previous, last.previousMeeting = c.participation, c.meetingID
	case last.previousMeeting == 0:
		last.previousMeeting = c.meetingID
	}
	c.begin(&last)
}

func (c *caller) end(why string) {
	c.v.w.tell("%s is over: %s", c.name, why)
	c.over = true
	c.conn.Close()
}

func (c *caller) submit(change *signalpb.Change) {
	if c.participation != nil && !c.over {
		c.counter++
		c.undecided = append(c.undecided, &simRequest{counter: c.counter, change: change})
		c.send(c.undecided[len(c.undecided)-1])
	}
}

func (c *caller) send(r *simRequest) {
	if c.attachment > 0 && c.conn.open() {
		r.sends++
		c.conn.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: &signalpb.Request{
			Counter: r.counter, Attachment: c.attachment, Retry: r.sends > 1, Change: r.change,
		}}})
	}
}

func (c *caller) chat() {
	if c.participation != nil {
		to := pick(c.v.w, 0, 0, c.participation.id+1, c.participation.id-1)
		c.submit(changeOf(fmt.Sprintf(`message {topic: "%s %x %d" to: %d}`, c.name, c.secret[room.SecretSize-2:], c.counter+1, to)))
	}
}

// settled reports that nothing is owed to it.
func (c *caller) settled() bool {
	if m := c.join.waitedIn; c.over || c.participation == nil {
		return c.over || m != nil && !m.ended && !m.admitted[c.identity]
	}
	for position := range c.participation.feed {
		if position > c.position {
			return false
		}
	}
	return len(c.undecided) == 0 && !c.participation.meeting.interrupted
}
