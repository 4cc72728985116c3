package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/phone"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// witness has what a room's own clients have learnt, and its phones are not told.
type witness struct {
	meeting atomic.Pointer[model.Meeting]
	epoch   atomic.Uint64
	// ids has each track's by its sid, and sids the reverse.
	ids, sids sync.Map
	// waiting has what is to be done once a sid is known. It is under the room's lock.
	waiting map[string][]func(id uint32)
}

// witness takes a message that one of the room's own clients has admitted.
func (r *room) witness(m *signalpb.ServerMessage) {
	w, roster := &r.known, m.GetAttached().GetRoster()
	if roster != nil {
		w.meeting.Store(&model.Meeting{Name: r.plan.Name, MeetingID: roster.Life})
		w.epoch.Store(m.Epoch)
	}
	note := func(t *signalpb.Track) {
		sid := w.meeting.Load().TrackSID(t)
		w.sids.Store(t.Id, sid)
		if _, known := w.ids.LoadOrStore(sid, t.Id); !known {
			r.after(0, func() { r.learn(sid, t.Id) })
		}
	}
	for _, t := range roster.GetTracks() {
		note(t)
	}
	for _, e := range m.GetFeed().GetEvents() {
		if t := e.GetPublished(); t != nil && w.meeting.Load() != nil {
			note(t)
		}
	}
}

func (r *room) learn(sid string, id uint32) {
	for _, f := range r.known.waiting[sid] {
		f(id)
	}
	delete(r.known.waiting, sid)
}

// whenKnown calls f with a track's id. It needs the room's lock.
func (r *room) whenKnown(sid string, f func(id uint32)) {
	if id, known := r.known.ids.Load(sid); known {
		f(id.(uint32))
	} else {
		r.known.waiting[sid] = append(r.known.waiting[sid], f)
	}
}

// caller is the part of a person who speaks LiveKit's protocol.
type caller struct {
	*phone.Phone
	p *person
	// slots has the tile that each video was last asked for on, by its id.
	slots sync.Map
	// epoch is the highest so far, and belongs to the phone's callbacks.
	epoch uint64
	// shown has the sid that each tile is known to get. It is under the room's lock.
	shown map[int]string
}

func (p *person) newCaller(identity string) (c *caller, err error) {
	r, g := p.room, p.room.g
	c = &caller{p: p, shown: map[int]string{}}
	signed, err := phone.Token(g.job.Key, r.plan.Name, identity, g.job.Scenario.Duration+time.Hour)
	if err != nil {
		return nil, err
	}
	c.Phone, err = phone.New(phone.Config{
		Token: signed, Dial: c.dial, Listen: p.listen, AfterFunc: p.afterFunc, Now: p.now,
		OnAttached: func(conn client.Conn, sid string) {
			p.attach(conn.(*connection), g.now())
			p.record.Seated(participantID(sid), g.now())
			r.after(0, func() {
				if !p.joined {
					p.settleIn()
				}
			})
		},
		OnKeys: func(key, salt []byte) {
			if err := p.record.Keyed(key, salt); err != nil {
				g.fail(err)
			}
			p.record.Connected(g.now())
		},
		OnParticipant: func(who *livekitpb.ParticipantInfo) {
			if who.State == livekitpb.ParticipantInfo_DISCONNECTED {
				p.record.SeesLeave(participantID(who.Sid), g.now())
			}
		},
		OnSubscribed: func(sid string) { r.after(0, func() { r.whenKnown(sid, func(id uint32) { c.subscribed(sid, id) }) }) },
		OnPacket:     c.receive,
		OnData: func(packet *livekitpb.DataPacket) {
			p.record.Gets(uint64(packet.Sequence), participantID(packet.ParticipantSid), packet.GetUser().GetPayload(), g.now())
		},
		OnClose: p.closed,
	})
	return c, err
}

// participantID reads the end of a sid. What comes before is equally long in every meeting.
func participantID(sid string) uint32 {
	id, _ := strconv.ParseUint(sid[min(len(model.Meeting{}.ParticipantSID(0))-1, len(sid)):], 10, 32) // 0 is nobody's.
	return uint32(id)
}

// dial goes through a balancer that tries another gateway if one is gone, as the manual advises.
func (c *caller) dial(ctx context.Context, path string) (conn client.Conn, err error) {
	p, g := c.p, c.p.room.g
	ready := *g.front.ready.Load()
	if len(ready) == 0 {
		ready = *g.front.all.Load()
	}
	for _, i := range rand.Perm(len(ready)) {
		conn, err = p.connect(ctx, ready[i], func() (string, string) { return ready[i], path })
		if refused, ok := errors.AsType[*refusedError](err); ok {
			why := &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: refused.Error()}
			p.record.Admitted(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: why}}, g.now())
			break
		} else if err == nil {
			break
		}
	}
	return conn, err
}

func (c *caller) receive(packet phone.Packet) {
	p, known := c.p, &c.p.room.known
	id, found := known.ids.Load(packet.SID)
	if !found {
		return // It is not due either.
	}
	// Only a relay keeps an old epoch's packets from such a client.
	epoch := known.epoch.Load()&^(1<<32-1) | uint64(packet.Epoch)
	c.epoch = max(c.epoch, epoch)
	if p.room.g.job.Scenario.Cluster.Relays == 0 {
		epoch = c.epoch
	}
	handed := check.Packet{Epoch: epoch, Track: id.(uint32), Video: packet.Video, Payload: packet.Payload}
	if slot, asked := c.slots.Load(id); asked {
		handed.Slot = slot.(int)
	}
	p.record.Receives(handed, p.now())
	if !packet.Video {
		p.record.Plays(handed, p.now())
	}
}

// watch keeps a tile's last track until the next is subscribed, as an app does that wants no blank tile.
func (c *caller) watch(slot int, old, now tile) {
	p := c.p
	sid := c.sid(now.video)
	if old.video != nil && old.video != now.video && c.sid(old.video) != c.shown[slot] {
		c.Unwatch(c.sid(old.video))
	}
	for other, shown := range c.shown {
		if shown == sid && other != slot { // It is still on its way out of another tile.
			c.Unwatch(sid)
			delete(c.shown, other)
			p.record.Watches(other, 0, 0, p.room.g.now())
		}
	}
	c.slots.Store(now.video.id, slot)
	p.record.Asks(slot, now.video.id, p.room.g.now())
	c.Watch(sid, now.layer)
	if c.shown[slot] == sid {
		p.record.Watches(slot, now.video.id, now.layer, p.room.g.now())
	}
}

func (c *caller) sid(video *capture) string {
	sid, _ := c.p.room.known.sids.Load(video.id)
	return sid.(string)
}

func (c *caller) subscribed(sid string, id uint32) {
	p := c.p
	value, video := c.slots.Load(id)
	if !video {
		p.record.Listens(id, p.room.g.now())
		return
	}
	slot := value.(int)
	if t := p.tiles[slot]; t.video != nil && t.video.id == id {
		if last := c.shown[slot]; last != "" && last != sid {
			c.Unwatch(last)
		}
		c.shown[slot] = sid
		p.catchUp()
		p.record.Watches(slot, id, t.layer, p.room.g.now())
	}
}

func (c *caller) publish(captured *capture, cfg client.TrackConfig) {
	r, live := c.p.room, cfg.OnLive
	var track *phone.Track
	cfg.OnLive = func() {
		r.after(0, func() {
			r.whenKnown(track.SID(), func(id uint32) {
				captured.track = publishedTrack{track, id}
				live()
			})
		})
	}
	track = c.Publish(cfg)
}

type publishedTrack struct {
	*phone.Track
	id uint32
}

func (t publishedTrack) ID() uint32 { return t.id }
