package capture

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// slots are those of one kind, over all connections.
type slots struct {
	// each is how many a connection has.
	each int
	// held has the track that each slot was last pointed at, or 0.
	held []uint32
}

// assign gives tracks the slots, and adds those of further connections until every unmuted track has one.
// Muted tracks get any that are spare, so that their first frames are not missed. A track that has a slot keeps it if it can.
func (s *slots) assign(tracks []*signalpb.Track) (changed []int) {
	holds := map[uint32]bool{}
	for _, id := range s.held {
		holds[id] = true
	}
	// In order of their claim: screens, other unmuted tracks with and without a slot, and muted ones likewise.
	var ranks [5][]uint32
	for _, t := range tracks {
		rank := 1
		if t.Muted {
			rank = 3
		}
		if !holds[t.Id] {
			rank++
		}
		if !t.Muted && (t.Source == signalpb.Source_SOURCE_SCREEN || t.Source == signalpb.Source_SOURCE_SCREEN_AUDIO) {
			rank = 0
		}
		ranks[rank] = append(ranks[rank], t.Id)
	}
	unmuted, all := slices.Concat(ranks[:3]...), slices.Concat(ranks[:]...)
	for len(s.held) < min(max(len(unmuted), 1), s.each*recording.MaxConnections) {
		s.held = append(s.held, make([]uint32, s.each)...)
	}
	chosen := all[:min(len(all), len(s.held))]
	stays := map[uint32]bool{}
	for _, id := range chosen {
		stays[id] = true
	}
	for _, id := range chosen {
		if !holds[id] {
			slot := slices.IndexFunc(s.held, func(holder uint32) bool { return !stays[holder] })
			s.held[slot], changed = id, append(changed, slot)
		}
	}
	return changed
}

// trackIn returns the track that one of a connection's slots was pointed at, or 0. The slot is numbered as in client.Origin.
func (c *capture) trackIn(conn *connection, video bool, slot int) uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	kind, nth := &c.video, slices.Index(c.connections, conn)
	if !video {
		kind, slot = &c.audio, slot-talkerSlots
	} else if c.Director != nil && nth == 0 {
		return c.shots[slot].track
	}
	if i := nth*kind.each + slot; slot >= 0 && i < len(kind.held) {
		return kind.held[i]
	}
	return 0
}

// subscription is a request that is yet to be made.
type subscription struct {
	// slots is nil for one of the shots.
	slots *slots
	slot  int
	track uint32
	layer int
	conn  *connection
}

// follow gives the roster's tracks slots.
func (c *capture) follow() error {
	subscriptions, err := c.plan(c.connections[0].Roster())
	answers := c.subscribe(append(subscriptions, c.direct()...))
	go func() {
		answers.Wait()
		c.subscribed.Store(true)
	}()
	return err
}

// subscribe must be called without the lock, since a request may run the client's callbacks.
func (c *capture) subscribe(subscriptions []subscription) *sync.WaitGroup {
	answers := new(sync.WaitGroup)
	for _, sub := range subscriptions {
		var request *client.Request
		if sub.slots == &c.audio {
			request = sub.conn.SubscribeAudio(sub.slot%c.audio.each, sub.track)
		} else {
			request = sub.conn.Subscribe(sub.slot%c.video.each, sub.track, sub.layer)
		}
		answers.Go(func() { c.await(request, sub) })
	}
	return answers
}

func (c *capture) plan(roster *signalpb.Roster) (subscriptions []subscription, err error) {
	identities, tracks, byKind := map[uint32]string{}, map[uint32]Track{}, map[*slots][]*signalpb.Track{}
	for _, p := range roster.Participants {
		identities[p.Id] = p.Identity
	}
	encrypted := false
	for _, t := range roster.Tracks {
		if c.Only != 0 && t.Id != c.Only {
			continue
		}
		if t.Encryption != signalpb.Encryption_ENCRYPTION_NONE {
			encrypted = true
			continue
		}
		tracks[t.Id] = (Track{t, identities[t.Participant]})
		if t.Codec == signalpb.Codec_CODEC_OPUS {
			byKind[&c.audio] = append(byKind[&c.audio], t)
		} else if c.Director == nil {
			byKind[&c.video] = append(byKind[&c.video], t)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roster, c.tracks, c.encrypted = roster, tracks, encrypted
	for kind, tracks := range byKind {
		changed := kind.assign(tracks)
		for len(c.connections)*kind.each < len(kind.held) {
			if err := c.connect(); err != nil {
				return nil, err
			}
		}
		for _, slot := range changed {
			subscriptions = append(subscriptions, subscription{kind, slot, kind.held[slot], room.MaxLayers - 1, c.connections[slot/kind.each]})
			delete(c.elsewhere, kind.held[slot])
		}
	}
	return subscriptions, nil
}

// await has a subscription made again if it is refused for now, as during an outage of the store.
func (c *capture) await(request *client.Request, sub subscription) {
	refusal, refused := errors.AsType[*client.Error](request.Wait(c.ctx))
	if !refused || !refusal.Temporary() && refusal.Code != signalpb.Error_CODE_LIMIT {
		return
	}
	time.Sleep(client.Backoff(3, refusal))
	c.mu.Lock()
	defer c.mu.Unlock()
	if sub.slots == nil {
		c.shots[sub.slot].refused = true
	} else if sub.slots.held[sub.slot] == sub.track {
		sub.slots.held[sub.slot] = 0
		actor.Signal(c.changed)
	}
}
