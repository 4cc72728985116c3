package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/red"
)

const (
	// history is how long packets are kept, for retransmissions and late starts.
	history = 800 * time.Millisecond
	// A layer's cache doubles, between these sizes, until it holds the history.
	minCache, maxCache = 16, 1024

	// fullPayload holds any browser's packet. A large payload gets that much at
	// once, as one that grew by steps would leave more in garbage than it saved.
	fullPayload = 1280

	// keyframeLifetime is how long a slot may start from a keyframe and what followed
	// it. It outlasts the 300 ms in which a browser will not make another.
	keyframeLifetime = 400 * time.Millisecond
	// A keyframe that arrived this recently is live: a playing slot may switch to it.
	keyframeLive = 50 * time.Millisecond

	// A slot waits this long at a fresh hole, in case the packet was only overtaken. A viewer's
	// bottleneck would draw the disorder out, until the viewer asked for packets that are on their way.
	reorderWait = 6 * time.Millisecond

	// maxSegmentPadding is the most padding that is worth adding to keep a frame in one train.
	maxSegmentPadding = 32
)

// layer is one encoding of a track, and for video its recent packets.
type layer struct {
	track  *track
	number int
	// format is that of the run's codec.
	format *codec.Format

	run  uint64
	next uint64 // Above the run's highest index; 0 before its first packet.
	// inherited is what next was at the cut of a drain. A slot's holes below it are an earlier owner's.
	// The packets below handedFrom were not handed over.
	inherited, handedFrom uint64
	// oldest is the lowest index that a run of video has had, and origin that of its latest packet.
	oldest uint64
	origin origin

	heard time.Duration
	meter meter
	cache []Packet // By index, modulo its length.
	// Holes from the index gap on are waited for until gapUntil.
	gap      uint64
	gapUntil time.Duration
	// The newest frame's timestamp, and the size of its largest payload.
	frame   uint32
	largest int
	// The newest audio frame that was sent on, to be repeated with the next.
	spoken      red.Frame
	spokenIndex uint64
	// hole is the last index missing among the padding since an audio frame, or 0.
	hole uint64

	// idr is the first index of the run's newest H.264 IDR picture, or 0.
	idr uint64
	// The run's newest keyframe: its first packet's index, or 0, and its arrival.
	key        uint64
	keyArrived time.Duration
	// keyOvertaken says that later packets had come before that one.
	keyOvertaken bool
	asked        time.Duration
	// askedUrgently says that the last request was urgent. If not, an urgent one need not wait its turn.
	askedUrgently bool

	upstream // Used only in the publisher's Room.
}

// upstream is a layer's side of the dealings with its publisher.
type upstream struct {
	in        *inbound
	timeline  timeline
	clock     clock
	resync    resync
	losses    feedback.Losses
	suspicion suspicion
	// forsaken is the run's last hole that was given up as the uplink overflowed, or 0.
	forsaken uint64
	// first is the index at which the run began, and direct that of the first packet that was not a repair, or 0.
	first, direct uint64
	// continued says that the run began with a retransmission.
	continued bool
	// asks counts keyframe requests since the last keyframe, from askedSince.
	asks       int
	askedSince time.Duration
	// tailAsked is when the end of a screen's frame was last asked for.
	tailAsked time.Duration
	// reachDue is when packets before the first may be asked for, or 0 for never, and reach how many were.
	reachDue time.Duration
	reach    uint64

	// soleSpatial is the largest spatial layer that has had a keyframe of its own. Smaller ones are not forwarded.
	soleSpatial uint8

	parameterSets codec.ParameterSets
}

// restart begins a run that does not follow on from the last. Slots notice,
// and wait for a keyframe.
func (l *layer) restart(run uint64) {
	l.run, l.next, l.key, l.idr, l.spokenIndex, l.hole, l.inherited, l.handedFrom = run, 0, 0, 0, 0, 0, 0, 0
	l.timeline, l.clock, l.losses, l.reachDue, l.reach, l.direct, l.continued = timeline{}, clock{}, feedback.Losses{}, 0, 0, 0, false
	l.forsaken, l.suspicion, l.soleSpatial = 0, suspicion{}, 0
	for i := range l.cache {
		l.cache[i].Index = 0
	}
}

func (l *layer) sending() bool { return l.track.heard-l.heard < layerTimeout }

// at returns a cached packet, or nil.
func (l *layer) at(index uint64) *Packet {
	if len(l.cache) == 0 {
		return nil
	}
	if p := &l.cache[index&uint64(len(l.cache)-1)]; p.Index == index {
		return p
	}
	return nil
}

// outlived reports that a missing packet has left the cache, or stayed behind in a drain,
// and that no keyframe since has made it unnecessary.
func (l *layer) outlived(index uint64) bool {
	overwritten := len(l.cache) > 0 && l.cache[index&uint64(len(l.cache)-1)].Index > index
	return index >= l.key && (overwritten || index < l.handedFrom)
}

// keep copies a packet into the cache, or returns nil if it is there already
// or too old.
func (l *layer) keep(p *Packet, now time.Duration) *Packet {
	kept := l.place(p)
	if kept.Index >= p.Index {
		return nil
	}
	if len(kept.Payload) > 0 {
		l.timeline.forget(kept.neighbour())
	}
	buffer := kept.Payload[:0]
	if cap(buffer) < len(p.Payload) && len(p.Payload) > fullPayload/2 {
		buffer = make([]byte, 0, fullPayload)
	}
	*kept = *p
	buffer = append(buffer, p.Payload...)
	kept.Payload = buffer
	if l.next != 0 && p.Index > l.next && now >= l.gapUntil {
		l.gap, l.gapUntil = l.next, now+reorderWait
	}
	if l.next == 0 || p.Index < l.oldest {
		l.oldest = p.Index
	}
	overtaken := p.Index < l.next
	l.next = max(l.next, p.Index+1)
	if p.Timestamp != l.frame {
		l.frame, l.largest = p.Timestamp, 0
	}
	l.largest = max(l.largest, len(p.Payload))
	if key := l.keyStart(kept); key > l.key && !p.played {
		l.key, l.keyArrived, l.keyOvertaken, l.asks = key, now, overtaken, 0
	}
	return kept
}

// segmentPadding returns the padding that makes p as long as the rest of its frame.
// The kernel takes datagrams as one train only if all but the last are of one
// size, and libwebrtc makes a frame's last packets a byte longer than its first.
func (l *layer) segmentPadding(p *Packet) uint8 {
	short := l.largest - len(p.Payload)
	if p.Marker || p.Timestamp != l.frame || short < 0 || short > maxSegmentPadding {
		return 0
	}
	return uint8(short)
}

// place returns the packet's entry in the cache, after growing the cache if
// that entry is still needed.
func (l *layer) place(p *Packet) *Packet {
	if l.cache == nil {
		l.cache = make([]Packet, minCache)
	}
	for {
		entry := &l.cache[p.Index&uint64(len(l.cache)-1)]
		free := entry.Index == 0 || entry.Index == p.Index
		if free || len(l.cache) == maxCache || (p.Captured-entry.Captured).Abs() > history && !l.track.screen() {
			return entry
		}
		grown := make([]Packet, 2*len(l.cache))
		for _, old := range l.cache {
			if old.Index != 0 {
				grown[old.Index&uint64(len(grown)-1)] = old
			}
		}
		l.cache = grown
	}
}

// cachedKeyframe returns the first packet of the newest keyframe, or nil if that has left the cache.
func (l *layer) cachedKeyframe() *Packet {
	if l.key == 0 || l.next-l.key > maxCache {
		return nil
	}
	return l.at(l.key)
}

// keyframe returns the first packet of a keyframe that a slot may start from
// now, or nil. A slot that is playing takes only a live one, as an older one
// would rewind its picture.
func (l *layer) keyframe(playing bool, now time.Duration) *Packet {
	key, newest := l.cachedKeyframe(), l.at(l.next-1)
	if key == nil || newest == nil {
		return nil
	}
	live := now-l.keyArrived < keyframeLive
	recent := newest.Captured-key.Captured+now-l.heard < keyframeLifetime
	if live || !playing && (recent || l.track.still()) {
		return key
	}
	return nil
}
