package client

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/roster"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var errFeedGap = errors.New("the feed skipped a position")

// Session says who and where a participant is. It is empty before the join.
type Session struct {
	Room string
	// Life differs between meetings that have had the same room name. Ids hold within one.
	Life        uint64
	Participant uint32
	Grants      *signalpb.Grants
	// Gateway and Worker served the participant last.
	Gateway, Worker string
	// Epoch is the highest that the application has seen.
	Epoch uint64
	// Position is the last one in the room's log that the feed accounted for.
	Position uint64
}

// session is one time in the room, with what it takes to resume it.
type session struct {
	Session
	secret         [32]byte
	joinUnanswered bool
	// asked is when the first Join that may yet commit was sent.
	asked time.Duration
	// waitedIn is the epoch of the last WaitingRoom, which ties the join to that meeting.
	waitedIn uint64
	// previous is the session that this one continues, or nil.
	previous *signalpb.PreviousStay
	// store is the id of the store that keeps the call, or 0 until a gateway has said. Another cluster's gateways then pass the client over.
	store uint64
	// leaveBy is when a guest who has asked to leave stops waiting for the answer.
	leaveBy     time.Duration
	awaitsToken bool
	// tokenRefused says that a gateway has turned down a token for this join.
	tokenRefused bool
	ticket       []byte
	route        *signalpb.Route // the newest
	roster       roster.Roster
	// playable has the better codecs that everybody in the room can play.
	playable []signalpb.Codec
	// addedSlots are those beyond the Config's.
	addedSlots []signalpb.SlotKind
	// loudest is what OnLoudest was last told.
	loudest uint32
	freezes freezes
	// inWaitingRoom says that the application has been told so.
	inWaitingRoom bool
}

func newSession() (s session) {
	rand.Read(s.secret[:])
	return s
}

// apply acts on a message that the gate let through.
func (c *Client) apply(conn *connection, m *signalpb.ServerMessage, now time.Duration) {
	if c.signal.conn != conn {
		return // a resume brings it again
	}
	notify(c, c.cfg.Trace.Admitted, m)
	switch kind := m.Kind.(type) {
	case *signalpb.ServerMessage_Attached:
		c.attach(conn, kind.Attached, now)
	case *signalpb.ServerMessage_Feed:
		c.applyFeed(kind.Feed, now)
	case *signalpb.ServerMessage_Refusal:
		c.applyRefusal(kind.Refusal)
	case *signalpb.ServerMessage_Talkers:
		c.hasTalkers = len(kind.Talkers.GetTracks()) > 0
		c.transport.receiver.gap.talkers(c, kind.Talkers)
		notify(c, c.cfg.OnTalkers, kind.Talkers.GetTracks())
		if loudest := kind.Talkers.GetLoudest(); loudest != 0 && loudest != c.session.loudest {
			c.session.loudest = loudest
			notify(c, c.cfg.OnLoudest, loudest)
		}
	case *signalpb.ServerMessage_Summary:
		c.takeSummary(kind.Summary)
	case *signalpb.ServerMessage_Lossy:
		notify(c, c.cfg.OnLossy, kind.Lossy)
	case *signalpb.ServerMessage_Paused:
		c.setPaused(kind.Paused.GetTracks())
	case *signalpb.ServerMessage_WaitingRoom:
		c.session.waitedIn, conn.guest = m.Epoch, true
		c.session.store = cmp.Or(kind.WaitingRoom.GetStore(), c.session.store)
		c.signal.join.waits(c, now)
		c.enterWaitingRoom(now)
	case *signalpb.ServerMessage_Guests:
		tellList(c, c.cfg.OnGuests, &c.hasGuests, kind.Guests.GetGuests())
	case *signalpb.ServerMessage_Qualities:
		c.setQualities(kind.Qualities)
	case *signalpb.ServerMessage_Demand:
		c.followDemand(kind.Demand)
	case *signalpb.ServerMessage_Playable:
		c.followPlayable(kind.Playable, now)
	case *signalpb.ServerMessage_Closed:
		c.applyClosed(conn, m, now)
	}
}

func (c *Client) attach(conn *connection, a *signalpb.Attached, now time.Duration) {
	s := &c.session
	if s.Participant == 0 && a.Encryption != c.encryption.kind() {
		go c.depart(errorOf(room.TooNew("end-to-end encryption is possible")), true)()
		return
	}
	conn.attachment, conn.open, conn.openAt, conn.probeAt = a.Attachment, true, 0, 0
	conn.setRedialSpread(a.RedialSpreadMs)
	c.signal.join.end(c)
	s.Gateway, s.Worker, s.ticket = conn.gateway, a.Worker, a.Ticket
	s.store = cmp.Or(a.Store, s.store)
	if s.Participant == 0 { // A joiner is told who talks only if somebody does.
		tellList(c, c.cfg.OnTalkers, &c.hasTalkers, nil)
	}
	c.setPaused(nil)
	tellList(c, c.cfg.OnGuests, &c.hasGuests, nil)
	c.setQualities(nil)
	c.transport.ice.reporter.attached(c, a.Checks, now)
	s.freezes.attached(c, now)
	if s.Participant == 0 {
		s.Room, s.Participant, s.Grants, s.Position = a.Room, a.Participant, a.Grants, a.Roster.GetPosition()
		s.Life = a.Roster.GetLife()
		if !c.cfg.SkipRoster {
			s.roster = roster.New(a.Roster)
		}
		c.showJoin(a.Roster)
		c.announceJoin(a)
		for _, e := range a.Missed {
			notify(c, c.cfg.OnEvent, e)
		}
	}
	for _, r := range c.requests.undecided {
		c.sendRequest(r, now)
	}
}

func (c *Client) enterWaitingRoom(now time.Duration) {
	if !c.session.inWaitingRoom {
		c.queue(c.cfg.OnWaitingRoom)
	}
	c.session.inWaitingRoom = true
	c.leaveWaitingRoom(now)
}

// tellList passes on a list that replaces the last, unless both are empty.
func tellList[T any](c *Client, callback func([]T), filled *bool, list []T) {
	if *filled || len(list) > 0 {
		*filled = len(list) > 0
		notify(c, callback, list)
	}
}

func (c *Client) setPaused(tracks []uint32) {
	if !slices.Equal(tracks, c.paused) {
		c.paused = tracks
		notify(c, c.cfg.OnPaused, slices.Clone(tracks))
	}
}

func (c *Client) applyFeed(feed *signalpb.Feed, now time.Duration) {
	s := &c.session
	if s.Participant == 0 {
		return // It is of a session that the client never heard of, and a Closed follows.
	}
	if feed.First > s.Position+1 {
		c.hangUp(errFeedGap, now)
		return
	}
	for _, e := range feed.Events {
		if e.Position <= s.Position {
			continue
		}
		s.Position = e.Position
		if !c.cfg.SkipRoster {
			s.roster.Apply(e)
			s.freezes.event(c, e, now)
		}
		if grown := e.GetSlotsGrown(); grown != nil && e.Actor == s.Participant {
			s.addedSlots = grown.Kinds
		}
		c.showEvent(e)
		notify(c, c.cfg.OnEvent, e)
		if granted := e.GetGranted(); granted.GetParticipant() == s.Participant {
			s.Grants = granted.Grants
			if !s.Grants.GetModerate() {
				tellList(c, c.cfg.OnGuests, &c.hasGuests, nil)
			}
		}
		c.applyToTracks(e)
		c.transport.receiver.gap.event(c, e, now)
		if e.Actor == s.Participant && e.Counter != 0 {
			c.decide(e)
		}
		if why := s.endedBy(e); why != nil {
			// The feed is whole, so what it has not decided never took effect.
			c.settleAll(&Error{Code: signalpb.Error_CODE_GONE, Message: "no longer in the room"})
			c.end(why)
			return
		}
	}
	if feed.Last > s.Position {
		s.Position = feed.Last
		c.show(func(shown *shownRoster) { shown.position = feed.Last })
	}
}

// endedBy returns why e is the participant's last event, or nil.
func (s *session) endedBy(e *signalpb.Event) error {
	switch left := e.GetLeft(); {
	case e.GetEnded() != nil:
		return gone(ErrRoomEnded)
	case left.GetParticipant() != s.Participant, left.Reason == signalpb.Leave_REASON_MOVED: // The transfer token comes with the Closed.
		return nil
	case left.Reason == signalpb.Leave_REASON_LEFT:
		return ErrLeft
	case left.Reason == signalpb.Leave_REASON_REPLACED:
		return gone(ErrReplaced)
	case left.Reason == signalpb.Leave_REASON_TIMED_OUT:
		return gone(ErrTimedOut)
	default:
		return gone(ErrRemoved)
	}
}

func (c *Client) applyClosed(conn *connection, m *signalpb.ServerMessage, now time.Duration) {
	why := errorOf(m.GetClosed())
	c.hangUp(why, now)
	c.acknowledgeGuestsLeave(why)
	if c.err != nil || c.endIfGuestLeaves() || c.followMove(m.Pass, why, now) {
		return
	}
	switch why.Code {
	case signalpb.Error_CODE_UNAVAILABLE, signalpb.Error_CODE_FULL:
		if c.session.Participant == 0 {
			c.stats.JoinsRefused++
		}
	case signalpb.Error_CODE_RESUME:
	case signalpb.Error_CODE_REJOIN:
		// An owner knows who was removed, and a client that stayed attached would have
		// been told. A store that has lost the room cannot vouch for one that was away.
		c.rejoin(why, m.Epoch != 0 || conn.attachment > 0 || conn.probe, now)
	case signalpb.Error_CODE_UNAUTHENTICATED:
		// The token may have expired on the way. One that is refused straight after another is bad for some other reason.
		if (!c.session.tokenRefused || c.joinsSent > 1 || now-c.tokenAt > beatInterval) && c.cfg.RefreshToken != nil {
			c.session.tokenRefused = true
			c.awaitToken(why)
		} else {
			c.end(why)
		}
	default:
		c.end(why)
	}
}
