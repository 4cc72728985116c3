package rtc

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file describes a call to the next gateway, and takeover.go makes a call of that. The client's token always has a
// summary, which is sent ahead of each description or track that changes it. A gateway that is asked gives the whole state.

// handoverLinger is how long a call that has been given away waits for the question to be repeated.
const handoverLinger = 3 * askInterval

// handover is the answer that a call has given, if any.
type handover struct {
	asker  uint64
	answer []byte
}

// movable reports whether another gateway could go on from here. None can in the middle of a handshake.
func (c *call) movable() bool {
	shaking := func(conn *connection) bool { return conn.described != nil && !conn.secured() }
	return c.down.channels.Established() && !slices.ContainsFunc(c.connections(), shaking) && !c.left
}

func sealContext(room, identity string) []byte { return []byte("call\x00" + room + "\x00" + identity) }

// sealedSummary returns nil for a call that cannot move.
func (c *call) sealedSummary() []byte {
	summary := c.describe(false)
	c.deliveries.saved, c.tokenReadsFrom = summary.Delivered, summary.Connections[0].Resume.Position
	if !c.movable() {
		return nil
	}
	return c.server.Sealer.Seal(session.Encode(summary), sealContext(c.meeting.Name, c.self.GetIdentity()))
}

// summaryIn returns the one in a client's token, or nil.
func (s *Server) summaryIn(h *hello) *livekitpb.Call {
	summary := new(livekitpb.Call)
	plain, err := s.Sealer.Open(h.claims.Call, sealContext(h.claims.Video.Room, h.claims.Subject))
	if err != nil || proto.Unmarshal(plain, summary) != nil || len(summary.Connections) == 0 {
		return nil
	}
	return summary
}

// toldBy returns the departures that a resuming client has read, or nil if its token does not prove that.
func (s *Server) toldBy(h *hello) *livekitpb.Told {
	if !h.showsNewestToken() {
		return nil
	}
	return s.summaryIn(h).GetTold()
}

func (c *call) describe(whole bool) *livekitpb.Call {
	n := c.negotiator
	state := &livekitpb.Call{
		Committed: c.messages.outbox.decided, Restart: c.messages.order.restart, Serial: c.publications.serial,
		Offers: n.offers, AutoSubscribe: c.hello.GetSettings().GetAutoSubscribe(), Orders: c.subscriptions.orders,
		Position: c.position, Choices: c.subscriptions.choices(whole), ReservedSections: c.subscriptions.reserved,
		Carried: c.messages.carried(), Flight: c.deliveries.describeFlight(whole),
	}
	state.Updates, state.FoldedUpdates = c.profile.describe(whole)
	for _, conn := range c.connections() {
		state.Connections = append(state.Connections, conn.describe(whole))
	}
	state.Delivered = c.deliveries.acknowledged()
	if c.down.channels.Leaping() {
		state.SentThrough = c.deliveries.had
	}
	state.Connections[0].Resume.Position = min(state.Delivered, c.messages.notesFrom()) //mutant:notes-position
	if whole {
		state.Restricted, state.Audience = c.publications.restricted, c.publications.audience
		state.Delivered = c.deliveries.handedThrough()
	} else {
		state.Told = c.news.describeTold()
	}
	if n.last != nil {
		state.Answers, state.ClientUfrag = n.last.Earlier()+1, n.last.Ufrag
	}
	for _, kind := range n.kinds {
		state.VideoSections = append(state.VideoSections, kind == sdp.Video)
	}
	for _, p := range c.publications.all {
		state.Publications = append(state.Publications, &livekitpb.Publication{
			Add: p.add, Serial: p.serial, Mid: p.track.Mid, Muted: p.track.Muted, Ended: p.ended, Silenced: p.silenced, Published: p.track.Id != 0,
			FellBack: p.fellBack, MutingFrom: p.mutingFrom,
		})
	}
	for i, s := range c.subscriptions.slots {
		if s.track != 0 {
			state.Placements = append(state.Placements, &livekitpb.Placement{Slot: uint32(i), Track: s.track, Ssrc: s.ssrc, Mid: s.mid})
		}
	}
	return state
}

func (c *connection) describe(whole bool) *livekitpb.PeerConnection {
	state := &livekitpb.PeerConnection{Resume: c.session.ResumptionAt(c.session.Position())}
	if !c.secured() {
		return state
	}
	state.Fingerprint, state.ClientFingerprint, state.Ufrag = c.fingerprint, c.described.GetFingerprint(), c.endpoint.Ufrag
	state.Records, state.Association = c.records.State(whole), c.channels.Summary()
	if whole {
		state.Association = c.channels.Export()
	}
	for _, address := range c.endpoint.UDP {
		state.Addresses = append(state.Addresses, address.String())
	}
	return state
}

// handOver gives the call to a gateway that asks for it, and ends it here.
func (c *call) handOver(encoded []byte) {
	asker := askerOf(encoded)
	if asker == 0 || !c.movable() {
		return
	}
	c.deliveries.settle()
	state := c.describe(true)
	answer := &livekitpb.Handover{Asker: asker, Call: state, Updates: state.Updates}
	for _, conn := range c.connections() {
		answer.Sessions = append(answer.Sessions, c.recalled(conn))
	}
	c.handover = handover{asker, session.Encode(answer)}
	c.session.SendHandover(c.handover.answer)
	c.end(moved("another gateway has asked for the call"))
}

// askerOf returns 0 for what is no question.
func askerOf(encoded []byte) uint64 {
	m := new(livekitpb.Handover)
	if proto.Unmarshal(encoded, m) != nil || m.Call != nil {
		return 0
	}
	return m.Asker
}

// recalled stands in for the owner's answer, which needs the store.
func (c *call) recalled(conn *connection) *signalpb.Recalled {
	has := &signalpb.Recalled{Transport: conn.described, Counter: conn.session.NextCounter(), Roster: &signalpb.Roster{Position: conn.session.Position()}}
	if conn == c.up {
		has.Roster, has.Self = c.roster.At(c.meeting.MeetingID, conn.session.Position()), c.self
	}
	if conn == c.down {
		has.AcknowledgedThrough = c.deliveries.acknowledged()
	}
	for i, s := range c.subscriptions.slots {
		if conn == c.down && s.playing != 0 {
			has.Subscriptions = append(has.Subscriptions, &signalpb.Subscription{Slot: uint32(i), Track: s.playing, Layer: s.layer})
		}
	}
	return has
}
