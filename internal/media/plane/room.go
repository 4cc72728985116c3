package plane

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/roomclock"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// RoomConfig describes a room under one epoch. Both sides read it, and neither changes it.
type RoomConfig struct {
	Owner Owner
	Epoch uint64
	// Clock is the room's, which its owner steers.
	Clock *roomclock.Clock
	// Settings is called on the owner's goroutine, and only while the room has people.
	Settings func() *logpb.Settings
	Log      *slog.Logger
}

// Room is the owner's handle on a room's media, for one goroutine at a time. It should be told only
// of what has committed. Until Start it touches no loop, and commands take effect before they return.
type Room struct {
	plane  *Plane
	config RoomConfig

	placements []*placement
	totals     roomTotals
	// heardRTP is when any of its people last sent RTP. The loops write it.
	heardRTP atomic.Int64
	// transports counts those that it has had.
	transports uint32
	// tracks is what a further partition has to be told.
	tracks            map[uint32]published
	started, exported bool
}

type published struct {
	info  *signalpb.Track
	muted bool
}

// NewRoom returns an empty Room.
func (p *Plane) NewRoom(config RoomConfig) *Room {
	return &Room{plane: p, config: config, tracks: map[uint32]published{}}
}

func (r *Room) now() time.Duration { return r.config.Clock.At(r.plane.now()) }

// Partitions returns how many the room has.
func (r *Room) Partitions() int { return len(r.placements) }

// Layers returns how many of each track's lowest layers are worth sending. Shedding lowers it.
func (r *Room) Layers() uint32 {
	layers := int32(0)
	for _, at := range r.placements {
		layers = max(layers, at.partition.layers.Load())
	}
	return uint32(cmp.Or(layers, media.MaxLayers))
}

// each queues a command for every partition.
func (r *Room) each(c command) {
	for _, at := range r.placements {
		at.do(c)
	}
}

// build works on all partitions side by side, before they start, since a large room's takeover is too much for one core.
func (r *Room) build(work func(*partition)) {
	if r.started {
		panic("the room has started, so its partitions belong to the loops")
	}
	actor.Together(r.placements, func(_ int, at *placement) { work(at.partition) })
}

// Keyed is a peer whose keys are in the log.
type Keyed struct {
	Peer   *Peer
	Logged *logpb.Member
	Keys   index.Material
	// Ciphers may have been derived from the keys ahead of the takeover, or be nil.
	Ciphers *index.Ciphers
}

// Restore gives peers the keys that they had under earlier owners, before Start. They begin
// at the floors of their blocks, unless the room was drained: then they wait for Import.
func (r *Room) Restore(keyed []Keyed, drained bool) {
	r.build(func(part *partition) {
		part.inherited, part.crashed = len(keyed) > 0, len(keyed) > 0 && !drained
		for _, k := range keyed {
			if k.Peer.at == part.handle {
				p := part.peer(k.Peer.transport())
				if k.Ciphers == nil {
					k.Ciphers = k.Keys.Derive()
				}
				p.key(k.Logged, k.Ciphers, r.now())
				if !drained { //mutant:begin-at-floor
					p.member.Begin(k.Logged, r.now())
				}
			}
		}
	})
}

// Start hands the partitions to the loops. It returns the SSRCs that the restored peers start with.
func (r *Room) Start() (restored []SSRCsChanged) {
	r.started = true
	for _, at := range r.placements {
		for m := range at.partition.media.Members() {
			restored = append(restored, at.partition.peers[m.ID()].ssrcsChanged())
		}
		at.start()
	}
	return restored
}

// Close drops all peers and tracks.
func (r *Room) Close() {
	for _, at := range r.placements {
		at.close()
	}
	r.placements = nil
	clear(r.tracks)
}

// Publish adds a track.
func (r *Room) Publish(track *signalpb.Track) {
	r.tracks[track.Id] = published{track, track.Muted}
	r.each(publish{track})
}

// Unpublish removes a track.
func (r *Room) Unpublish(track uint32) {
	delete(r.tracks, track)
	r.each(unpublish{track})
}

// Mute stops or restarts a track, whatever its publisher goes on sending.
func (r *Room) Mute(track uint32, muted bool) {
	if t, ok := r.tracks[track]; ok {
		r.tracks[track] = published{t.info, muted}
		r.each(mute{track, muted})
	}
}

// Restrict says who may hear a track without a subscription.
func (r *Room) Restrict(m *signalpb.Restrict) {
	if t, ok := r.tracks[m.Track]; ok {
		t.info = proto.CloneOf(t.info)
		t.info.Viewers = m.Viewers
		r.tracks[m.Track] = t
		r.each(restrict{m})
	}
}

type restrict struct{ *signalpb.Restrict }

func (c restrict) apply(part *partition) { part.media.Restrict(c.Track, c.Viewers) }

// Commit takes a checkpoint that has committed.
func (r *Room) Commit(c Checkpoint) {
	c.from.doRoutine(commit{c.Entry})
}

// Freeze keeps every slot below its present ceilings, so that it changes SSRC when it has used them up.
func (r *Room) Freeze() { r.each(freeze{}) }

// Checkpointing reports whether any Checkpoint has yet to be committed.
func (r *Room) Checkpointing() bool {
	return slices.ContainsFunc(r.placements, func(at *placement) bool { return at.partition.checkpointing.Load() })
}
