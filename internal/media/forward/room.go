// Package forward is the selective forwarder: SRTP datagrams and the time go
// in, and datagrams come out. It has no goroutine, socket or clock.
//
// A publisher's SSRC (inbound) feeds a layer of a track, which keeps its recent
// packets. Each slot of each member copies a layer's packets into its own
// numbering, by way of segments.
//
// Times are on the room's clock, as the duration since 1970.
package forward

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// TickInterval is how often Tick or Service should be called.
const TickInterval = 10 * time.Millisecond

// Room forwards for some of a room's members, usually all. A large room is
// several Rooms on different goroutines, each of which knows every track.
type Room struct {
	host     Host
	settings *logpb.Settings
	epoch    uint32
	started  time.Duration

	members []*Member
	// due is no later than any member's.
	due    time.Duration
	tracks map[uint32]*track
	// tracksOf has each participant's tracks, in the order that they were published.
	tracksOf  map[uint32][]*track
	backlog   backlog
	gathering []*track
	// waiting are the video tracks with a slot that needs a keyframe.
	waiting []*track
	lookDue time.Duration
	// active is when any member last was.
	active time.Duration
	// checkpoints counts the calls of Checkpoint.
	checkpoints int
	// overdue says that a transport-wide sequence, or the start of a stream, cannot wait for the next of those.
	overdue bool

	speakers  speaker.Selector
	levels    speaker.Levels
	dominant  speaker.Dominant
	announced [speaker.TalkerSlots]uint32
	// loudestOnly are the listeners who have a single talker slot.
	loudestOnly []*Member

	shed              int
	impaired, swamped bool
	counts            Counts
	scratch           *Scratch
}

// Host connects a Room to the room's other Rooms and to its owner. Its methods
// must neither block nor call back.
type Host interface {
	// Share offers a local publisher's packet to the other Rooms' Mirror. The
	// payload is only lent.
	Share(p *Packet)
	// Ask passes a wish for a keyframe to the other Rooms' Asked.
	Ask(track uint32, layer int, urgent bool)
	// ChangingSSRCs says that a member must be told of new SSRCs, and Confirm them.
	ChangingSSRCs(m *Member)
	// Talking says that the talkers, or the loudest of them, have changed.
	Talking(tracks [speaker.TalkerSlots]uint32, loudest uint32)
}

// Counts are events since the last call of TakeCounts.
type Counts struct {
	// Overloads are falls in a downlink's estimate.
	Overloads int

	Received, Rejected, Sent, Retransmitted int
	KeyframeRequests, SSRCChanges           int
	// Throttled are authentic packets that were over their sender's limits.
	Throttled int
	// FromFailover packets had been sent to a failed worker, and Resumed slots went on from where it stopped.
	FromFailover, Resumed int
}

// NewRoom returns an empty Room.
func NewRoom(host Host, settings *logpb.Settings, epoch uint64, now time.Duration) *Room {
	return &Room{
		backlog: backlog{left: math.MaxInt},
		host:    host, scratch: &Scratch{}, settings: settings, epoch: uint32(epoch), //mutant:packet-epoch
		started: now, tracks: map[uint32]*track{}, tracksOf: map[uint32][]*track{},
	}
}

// Use has the Room work in a Scratch that is already in the processor's cache,
// as all Rooms of one goroutine can share it.
func (r *Room) Use(scratch *Scratch) { r.scratch = scratch }

// Publish adds a track, unless the Room has it.
func (r *Room) Publish(info *signalpb.Track) {
	if r.tracks[info.Id] != nil {
		return
	}
	t := newTrack(r, info)
	r.tracks[info.Id], r.tracksOf[info.Participant] = t, append(r.tracksOf[info.Participant], t)
	for _, m := range r.members {
		if m.id == info.Participant {
			m.sources.own(t)
		}
	}
}

// Unpublish removes a track, and clears the slots that showed it.
func (r *Room) Unpublish(id uint32) {
	t := r.tracks[id]
	if t == nil {
		return
	}
	r.Mute(id, true)
	delete(r.tracks, id)
	who := t.info.Participant
	r.tracksOf[who] = slice.Without(r.tracksOf[who], t)
	if len(r.tracksOf[who]) == 0 {
		delete(r.tracksOf, who)
	}
	for len(t.watchers) > 0 {
		t.watchers[len(t.watchers)-1].watch(nil, 0)
	}
	if t.publisher != nil {
		t.publisher.sources.disown(t)
	}
}

// UnpublishAll removes a participant's tracks.
func (r *Room) UnpublishAll(participant uint32) {
	for _, t := range slices.Clone(r.tracksOf[participant]) {
		r.Unpublish(t.info.Id)
	}
}

// Mute stops or restarts a track, whatever its publisher goes on sending.
func (r *Room) Mute(id uint32, muted bool) {
	t := r.tracks[id]
	if t == nil || t.muted == muted {
		return
	}
	t.muted, t.wasMuted, t.lookAfter, t.looked = muted, true, 0, 0
	r.speakers.Remove(id)
	for _, l := range t.layers {
		l.restart(l.run + 1)
		if l.in != nil {
			l.in.paused = false
			l.in.shut()
		}
	}
	t.touch()
}

// Mirror takes a packet that another Room shared.
func (r *Room) Mirror(p *Packet, now time.Duration) {
	if t := r.tracks[p.Track]; t != nil && !t.muted && t.publisher == nil {
		t.accept(p, now)
	}
}

// ShareKeyframes shares again each keyframe that a slot could still start from,
// with what followed it. A new Room needs them, since the publisher will not
// make another so soon, and a still screen's may never.
func (r *Room) ShareKeyframes(now time.Duration) {
	for _, m := range r.members {
		for _, t := range m.sources.tracks {
			for _, l := range t.layers {
				for i := l.key; i < l.next && (l.keyframe(false, now) != nil || t.screen() && l.cachedKeyframe() != nil); i++ {
					if p := l.at(i); p != nil {
						r.host.Share(p)
					}
				}
			}
		}
	}
}

// Asked takes another Room's wish for a keyframe.
func (r *Room) Asked(track uint32, layer int, urgent bool, now time.Duration) {
	if t := r.tracks[track]; t != nil && t.publisher != nil {
		t.layers[layer].requestKeyframe(urgent, now)
	}
}

// Talkers returns the track in each talker slot, or 0.
func (r *Room) Talkers() [speaker.TalkerSlots]uint32 { return r.speakers.Selected() }

// Levels returns those of the talkers who were last announced.
func (r *Room) Levels() speaker.Levels { return r.levels }

// FollowTalkers takes the Talkers of the Room whose choice is announced, from time to time.
func (r *Room) FollowTalkers(tracks [speaker.TalkerSlots]uint32, now time.Duration) {
	r.speakers.Follow(tracks, now)
}

// Tick is Service and Flush.
func (r *Room) Tick(now time.Duration) {
	r.Service(now)
	r.Flush(now)
}

// Service does the work that falls due with time, but for what it leaves to the next Flush.
func (r *Room) Service(now time.Duration) {
	if now >= r.due {
		r.due = now + time.Hour
		for _, m := range r.members {
			if now >= m.due {
				m.service(now)
			}
			r.due = min(r.due, m.due)
		}
	}
	if now >= r.lookDue {
		r.lookDue = forever
		r.waiting = slices.DeleteFunc(r.waiting, func(t *track) bool { return t.look(now) })
	}

	r.speakers.Expire(now)
	if speaking, changed := r.speakers.Speaking(now), r.dominant.Review(&r.speakers, now); changed || speaking != r.announced || r.levels.Stale(&r.speakers, now) {
		r.announced, r.levels = speaking, r.speakers.Levels(now)
		r.host.Talking(speaking, r.dominant.Track)
	}
}

// Due returns when Tick next has work to do. Any other call may bring that forward.
func (r *Room) Due() time.Duration {
	if none := [speaker.TalkerSlots]uint32{}; r.announced != none || r.speakers.Selected() != none || len(r.gathering) > 0 {
		return 0
	}
	return min(r.due, r.lookDue)
}

// Quiet reports that no member has lately sent or been sent any media or feedback.
func (r *Room) Quiet(now time.Duration) bool { return now-r.active > quietAfter }

// Silence stops all sending to each member until it is heard from again, or until Reinstate. A
// worker that was stalled may have been replaced without knowing it.
func (r *Room) Silence() {
	for _, m := range r.members {
		silenced := m.silenced || m.live
		m.lose()
		m.silenced = silenced
	}
}

// Silenced reports whether Silence has left any member waiting.
func (r *Room) Silenced() bool {
	return slices.ContainsFunc(r.members, func(m *Member) bool { return m.silenced })
}

// Reinstate ends a Silence, once the log has shown that this owner was not replaced. It lengthens nobody's consent.
func (r *Room) Reinstate(now time.Duration) {
	for _, m := range r.members {
		if m.silenced && now-m.heard <= consentTimeout {
			m.revive(now)
		}
		m.silenced = false
	}
}

// Heard returns when any member was last heard from.
func (r *Room) Heard() time.Duration {
	var heard time.Duration
	for _, m := range r.members {
		heard = max(heard, m.heard)
	}
	return heard
}

// TakeCounts returns the counts and resets them.
func (r *Room) TakeCounts() Counts {
	counts := r.counts
	r.counts = Counts{}
	return counts
}
