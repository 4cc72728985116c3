package client

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// repairTimeout is how long a decoder waits for retransmissions, which
	// senders keep for a second. keyframeTimeout is how long for a keyframe.
	repairTimeout   = time.Second
	keyframeTimeout = 200 * time.Millisecond
	// maxPartials bounds the frames that wait for a missing one. A still screen's may be all that a worker caches.
	maxPartials = 1024
	// maxHeld bounds their packets. It is over five seconds of the most that a track may send.
	maxHeld       = 8192
	pictureIDMask = 1<<15 - 1
)

// slot hands one slot's packets and frames to the application.
type slot struct {
	r      *receiver
	number int    // as in Origin.Slot
	newest uint32 // SSRC
	clock  captureClock
	// broken says that a picture could not be decrypted since the last keyframe.
	broken atomic.Bool
	// keyframeDue is when a tick is to ask for a keyframe, or 0.
	keyframeDue atomic.Int64

	frames *assembler // made at the first packet; belongs to the turn
	sound  playhead   // belongs to the turn
}

// deliver runs in a turn, without the client's lock.
func (s *slot) deliver(p *Packet, now time.Duration) {
	c := s.r.t.c
	if s.frames == nil {
		s.frames = &assembler{emit: s.frameSink(), limit: c.cfg.Trace.FrameBytes}
	}
	p.Slot = s.number
	if !p.Video {
		if s.hears(p) {
			s.show(p)
			s.frames.hand(p, p.Payload)
		}
		return
	}
	shown := slices.Contains(s.frames.refetching, p.Index)
	if s.frames.follow(p) {
		c.mu.Lock()
		s.r.refetch(p.SSRC, s.frames.refetching, now)
		c.mu.Unlock()
	}
	if s.frames.takes(p) {
		if !shown {
			s.show(p)
		}
		s.push(p, now)
	} else {
		s.frames.waiting = cmp.Or(s.frames.waiting, now)
	}
	if s.frames.needsKeyframe(now) || s.frames.overlap.needsKeyframe() {
		c.mu.Lock()
		s.r.requestKeyframe(p.SSRC)
		c.mu.Unlock()
	}
	s.watchForKeyframe(now)
}

// watchForKeyframe has a tick ask for a keyframe that a jump has made necessary, if no packet comes to do that. A screen's next can be a second away.
func (s *slot) watchForKeyframe(now time.Duration) {
	if a := s.frames; !a.jumped || a.waiting == 0 {
		if s.keyframeDue.Load() != 0 {
			s.keyframeDue.Store(0)
		}
		return
	}
	if c, due := s.r.t.c, now+keyframeTimeout; s.keyframeDue.Swap(int64(due)) == 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.alarm.setBy(&s.r.stuckAt, due)
	}
}

// askForStuck asks for the keyframes that watchForKeyframe has found to be due.
func (r *receiver) askForStuck(now time.Duration) {
	for _, s := range r.slots {
		switch due := time.Duration(s.keyframeDue.Load()); {
		case due == 0:
		case now < due:
			r.t.c.alarm.setBy(&r.stuckAt, due)
		case s.keyframeDue.CompareAndSwap(int64(due), 0):
			r.requestKeyframe(s.newest)
		}
	}
}

// push adds a video packet to its frame, and notes the time if that lets any frame be decoded.
func (s *slot) push(p *Packet, now time.Duration) {
	c, before := s.r.t.c, s.frames.frame.Timestamp
	s.frames.push(p, now)
	if s.frames.frame.Timestamp != before && !c.cfg.SkipRoster {
		c.mu.Lock()
		c.session.freezes.frame(c, s.frames.frame.Track, now)
		c.mu.Unlock()
	}
}

func (s *slot) show(p *Packet) {
	if onPacket := s.r.t.c.cfg.OnPacket; onPacket != nil && len(p.Payload) > 0 {
		onPacket(p)
	}
}

// assembler puts video frames together, and releases each once a decoder could
// take it: it is a keyframe, or directly follows the last one. With
// no emit it copies nothing, but still knows when a keyframe is needed.
type assembler struct {
	emit     func(*Frame)
	limit    int // as in Trace.FrameBytes
	frame    Frame
	partials []*partial
	parts    int // of all partials
	spares   []*partial
	joined   []byte
	overlap  overlap

	origin      Origin // of the last packet
	highest     uint64
	floor       uint64 // the index after the last frame released
	decoding    bool   // a frame has been released on this SSRC
	nextPicture uint16
	tag         media.Tag // of the last keyframe
	jumped      bool      // no frame has been released since a jump in the indexes
	padding     []uint64  // above the floor, in all codecs but VP8

	waiting time.Duration // since when nothing could be released, or 0
	broken  bool          // only a keyframe is likely to help
	// refetching holds the packets that the last drain left waiting. The gate
	// bars their frames, so they must come again under the new epoch.
	refetching []uint64
}

// partial is a frame that is incomplete, or waits for an earlier one.
type partial struct {
	head    Packet // with the lowest index so far, and no payload
	last    uint64
	hasLast bool
	units   codec.Units // of H.264
	parts   []part
	data    []byte // in order of arrival
}

type part struct {
	index       uint64
	start, end  int
	beginsLayer bool
}

func (f *partial) begun() bool { return f.head.First || isUnframed(f.head.Codec) }

func (f *partial) complete() bool {
	return f.begun() && f.hasLast && uint64(len(f.parts)) == f.last-f.head.Index+1
}

// push takes a packet that follow has seen.
func (a *assembler) push(p *Packet, now time.Duration) {
	if p.Index < a.floor {
		return
	}
	if len(p.Payload) == 0 {
		a.padding = append(a.padding, p.Index)
		a.skipPadding()
		a.releaseReady(now)
		return
	}
	if a.waiting == 0 || p.Keyframe {
		a.waiting = now
	}
	if p.First && p.Last && len(a.partials) == 0 && a.decodable(p) {
		a.release(p, p.Index, p.Payload, now)
		return
	}
	// A screen's frame may take seconds to come, and a keyframe would take as long again.
	if f := a.add(p); p.Index == a.highest && f.begun() && a.decodable(&f.head) {
		a.waiting = now
	}
	a.releaseReady(now)
}

// needsKeyframe reports whether to ask for one now.
func (a *assembler) needsKeyframe(now time.Duration) bool {
	timeout := repairTimeout
	if a.broken || !a.decoding {
		timeout = keyframeTimeout
	}
	if a.waiting != 0 && now-a.waiting >= timeout {
		a.waiting, a.broken = now, true
		return true
	}
	return false
}

func (a *assembler) releaseReady(now time.Duration) {
	for f := a.ready(); f != nil; f = a.ready() {
		a.release(&f.head, f.last, a.bytesOf(f), now)
	}
}

// follow forgets the frames that a new SSRC or epoch has outdated. It reports
// whether their packets should be asked for again.
func (a *assembler) follow(p *Packet) (refetch bool) {
	if p.SSRC != a.origin.SSRC {
		a.floor, a.highest, a.decoding, a.padding = 0, p.Index, false, nil
	}
	jumped := p.Index > a.highest+maxJump
	if p.SSRC != a.origin.SSRC || p.Epoch != a.origin.Epoch || jumped {
		refetch, a.refetching = len(a.partials) > 0 && p.SSRC == a.origin.SSRC && !jumped, nil
		if refetch {
			a.refetching = a.held()
		}
		a.discard(func(*partial) bool { return true })
		a.waiting, a.broken, a.jumped = 0, jumped, a.decoding && (a.jumped || jumped)
	}
	a.origin, a.highest = p.Origin, max(a.highest, p.Index)
	return refetch
}

// held returns the indexes of the packets that wait.
func (a *assembler) held() (indexes []uint64) {
	for _, f := range a.partials {
		for _, p := range f.parts {
			indexes = append(indexes, p.index)
		}
	}
	return indexes
}

func (a *assembler) decodable(head *Packet) bool {
	follows := head.PictureID == a.nextPicture
	// By default GStreamer's VP8 and VP9 have no picture ids either.
	if isUnframed(head.Codec) || head.PictureID == 0 && a.frame.PictureID == 0 {
		follows = head.Index == a.floor
	}
	// The frames of VP9 that a worker leaves out keep their picture ids, but take no indexes.
	follows = follows || head.Codec == signalpb.Codec_CODEC_VP9 && head.Index == a.floor
	sameStream := head.Track == a.frame.Track && head.Codec == a.frame.Codec
	return head.Keyframe || a.decoding && follows && sameStream
}

func (a *assembler) add(p *Packet) *partial {
	for a.parts >= maxHeld {
		a.discardOldest()
	}
	i := slices.IndexFunc(a.partials, func(f *partial) bool { return f.head.PictureID == p.PictureID && f.head.Timestamp == p.Timestamp })
	if i < 0 {
		if len(a.partials) == maxPartials {
			a.discardOldest()
		}
		if len(a.spares) == 0 {
			a.spares = append(a.spares, new(partial))
		}
		i = len(a.partials)
		a.partials, a.spares = append(a.partials, a.spares[len(a.spares)-1]), a.spares[:len(a.spares)-1]
	}
	f := a.partials[i]
	if len(f.parts) == 0 || p.Index < f.head.Index {
		f.head = *p
		f.head.Payload = nil
	}
	if p.Codec == signalpb.Codec_CODEC_H264 {
		f.units |= h264Units(p.Payload)
		f.head.Keyframe = f.units.Has(h264Keyframe)
	}
	if p.Last {
		f.last, f.hasLast = p.Index, true
	}
	start := len(f.data)
	switch {
	case a.emit == nil:
	case a.limit == 0 || isUnframed(p.Codec):
		f.data = append(f.data, p.Payload...)
	case p.First:
		f.data = append(f.data, p.Payload[:min(len(p.Payload), a.limit)]...)
	}
	f.parts = append(f.parts, part{p.Index, start, len(f.data), p.beginsLayer})
	a.parts++
	return f
}

// ready returns the earliest frame that can be released.
func (a *assembler) ready() (earliest *partial) {
	for _, f := range a.partials {
		if f.complete() && a.decodable(&f.head) && (earliest == nil || f.last < earliest.last) {
			earliest = f
		}
	}
	return earliest
}

func (a *assembler) bytesOf(f *partial) []byte {
	byIndex := func(a, b part) int { return cmp.Compare(a.index, b.index) }
	unframed := isUnframed(f.head.Codec)
	if !unframed && slices.IsSortedFunc(f.parts, byIndex) {
		f.data = appendSuperframeIndex(f.data, f.parts)
		return f.data
	}
	slices.SortFunc(f.parts, byIndex)
	a.joined = a.joined[:0]
	if unframed {
		a.joined = depacketize(a.joined, f)
		return a.joined
	}
	for _, p := range f.parts {
		a.joined = append(a.joined, f.data[p.start:p.end]...)
	}
	a.joined = appendSuperframeIndex(a.joined, f.parts)
	return a.joined
}

func (a *assembler) release(head *Packet, last uint64, data []byte, now time.Duration) {
	a.hand(head, data)
	a.jumped = false
	if head.Keyframe {
		a.tag = head.tag &^ media.Resumed
	}
	a.floor, a.decoding, a.broken, a.nextPicture = last+1, true, false, (head.PictureID+1)&pictureIDMask
	a.skipPadding()
	a.discard(func(f *partial) bool { return f.head.Index <= last })
	a.waiting = 0
	if len(a.partials) > 0 {
		a.waiting = now
	}
}

func (a *assembler) hand(head *Packet, data []byte) {
	a.frame = Frame{
		Origin: head.Origin, Timestamp: head.Timestamp, Captured: head.Captured, Keyframe: head.Keyframe, PictureID: head.PictureID,
		Temporal: head.temporal, LayerSync: head.layerSync, Data: data,
	}
	if a.emit != nil && (!head.Video || !a.overlap.repeats(&a.frame)) {
		a.emit(&a.frame)
	}
	a.frame.Data = nil
}

func (a *assembler) discardOldest() {
	oldest := a.partials[0]
	a.discard(func(f *partial) bool { return f == oldest })
}

// discard keeps a few frames' buffers for reuse.
func (a *assembler) discard(unwanted func(*partial) bool) {
	a.partials = slices.DeleteFunc(a.partials, func(f *partial) bool {
		if !unwanted(f) {
			return false
		}
		a.parts -= len(f.parts)
		if len(a.spares) < 4 {
			*f = partial{parts: f.parts[:0], data: f.data[:0]}
			a.spares = append(a.spares, f)
		}
		return true
	})
}
