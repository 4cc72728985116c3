package worker

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// audience is a room's attached sessions, grouped so that a room-wide message
// is sent once to each gateway.
type audience struct {
	groups   []audienceGroup
	fullFeed []*session
}

type audienceGroup struct {
	gateway  *gateway
	sessions []uint64
}

func (a *audience) group(g *gateway) int {
	return slices.IndexFunc(a.groups, func(group audienceGroup) bool { return group.gateway == g })
}

func (a *audience) add(s *session) {
	i := a.group(s.gateway)
	if i < 0 {
		i, a.groups = len(a.groups), append(a.groups, audienceGroup{gateway: s.gateway})
	}
	a.groups[i].sessions = append(a.groups[i].sessions, s.id)
	if s.person.grants.GetFullFeed() {
		a.fullFeed = append(a.fullFeed, s)
	}
}

func (a *audience) remove(s *session) {
	i := a.group(s.gateway)
	if a.groups[i].sessions = slice.Without(a.groups[i].sessions, s.id); len(a.groups[i].sessions) == 0 {
		a.groups = slices.Delete(a.groups, i, i+1)
	}
	a.fullFeed = slice.Without(a.fullFeed, s)
}

func (o *owner) broadcast(m *clusterpb.FromWorker) {
	m.Audience = uint32(len(o.people))
	for _, group := range o.audience.groups {
		m.Sessions = group.sessions
		group.gateway.conn.Send(m)
	}
}

func delivery(position uint64, event []byte) *clusterpb.FromWorker {
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Position: position, Event: event}}}
}

// deliver puts a committed position's event in the feeds that it belongs in.
func (o *owner) deliver(position uint64) {
	r := o.journal.at(position)
	if !r.shown {
		return
	}
	m := delivery(position, r.encoded(position))
	if r.Everybody {
		o.broadcast(m)
		return
	}
	o.people[r.Actor].tell(m)
	if r.Other != r.Actor {
		o.people[r.Other].tell(m)
	}
	for _, s := range o.audience.fullFeed {
		if id := s.person.id; id != r.Actor && id != r.Other {
			s.send(m)
		}
	}
}

// replay sends a participant's feed after one position and through another.
func (o *owner) replay(s *session, p *person, position, through uint64) {
	for position < through {
		position++
		if r := o.journal.at(position); r.seenBy(p) {
			s.send(delivery(position, r.encoded(position)))
		} else if position == through {
			// It may have been away when a snapshot brought the other feeds up to date.
			s.send(delivery(position, nil))
		}
	}
}

// finishFeed sends somebody who left while away the rest of its feed, which
// holds the fate of its last requests and the reason why it is out.
func (o *owner) finishFeed(s *session, attach *clusterpb.Attach) {
	if attach.Position+1 < o.journal.first || !o.state.Spent(attach.Secret) {
		return
	}
	for position := attach.Position + 1; position <= o.journal.committed; position++ {
		var entry logpb.Entry
		r := o.journal.at(position)
		if !r.Everybody || proto.Unmarshal(r.Entry, &entry) != nil || entry.Event.GetLeft() == nil {
			continue
		}
		gone := &person{id: entry.Event.GetLeft().Participant, secretHash: entry.GetCredentials().GetSecretHash(), grants: entry.GetCredentials().GetGrants()}
		if gone.holds(attach.Secret) {
			o.replay(s, gone, attach.Position, position)
			return
		}
	}
}

// talking announces the talkers. They are no part of the log, so they change
// even while the store is down.
func (o *owner) talking(talkerSlots [speaker.TalkerSlots]uint32) {
	o.talkers = &signalpb.Talkers{Tracks: slice.Without(talkerSlots[:], 0)}
	o.broadcast(o.talkersMessage())
}

func (o *owner) talkersMessage() *clusterpb.FromWorker {
	return forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Talkers{Talkers: o.talkers}})
}
