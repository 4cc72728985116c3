package capture

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// flows tells a track that is missing from one that has nothing to send, as a still screen or a silent microphone.
type flows struct {
	tracks map[uint32]*flow
	// missing has when each track was last whole, for those found missing since the last call of take.
	missing map[uint32]time.Time
}

type flow struct {
	// whole is when the track last brought a frame, or was not expected to.
	whole time.Time
	// lost counts the packets that have been missing since then, the first of them from lostAt.
	lost   int
	lostAt time.Time
}

// stream is a slot's packets from one owner, whose indexes have no gaps.
type stream struct {
	ssrc  uint32
	epoch uint64
}

// highest has how far each of a connection's streams has come.
type highest map[stream]progress

type progress struct {
	// index is the highest with media, and padding counts the packets without any that have come above it.
	index   uint64
	padding int
}

// lost returns how many packets one has overtaken, or -1 if it fills a gap.
func (h highest) lost(p *client.Packet) int {
	from := stream{p.SSRC, p.Epoch}
	before, begun := h[from]
	if begun && p.Index <= before.index {
		return -1
	}
	h[from] = progress{index: p.Index}
	if !begun {
		return 0
	}
	return max(int(p.Index-before.index)-1-before.padding, 0)
}

// pad takes a packet with no media, whose index is therefore no loss.
func (h highest) pad(p *client.Packet) {
	from := stream{p.SSRC, p.Epoch}
	if before, begun := h[from]; begun && p.Index > before.index {
		h[from] = progress{before.index, before.padding + 1}
	}
}

// tails notices, by the worker's reports, that a connection's slots have lost their last packets. No later index shows that.
type tails map[uint32]*tail

type tail struct {
	// track is the slot's, and reported the count in the last report.
	track, reported uint32
	// quiet says that no packet has come since that report, and lost that one has been counted as lost since the last came.
	quiet, lost bool
}

// report returns the track that it shows to have lost a packet, or 0. Subscribed is the slot's track, if the recorder knows that.
func (all tails) report(r client.SenderReport, subscribed uint32) (track uint32) {
	t := all[r.SSRC]
	if t == nil {
		t = &tail{quiet: true}
		all[r.SSRC] = t
	}
	if subscribed != 0 && subscribed != t.track {
		t.track, t.lost = subscribed, false
	}
	if t.quiet && !t.lost && r.Packets > t.reported {
		track, t.lost = t.track, true
	}
	t.reported, t.quiet = r.Packets, true
	return track
}

// packet returns the track whose loss is to be taken back, or 0. The packet's index now shows any true one.
func (all tails) packet(p *client.Packet) (track uint32) {
	t := all[p.SSRC]
	if t == nil {
		t = new(tail)
		all[p.SSRC] = t
	}
	if t.lost {
		track = t.track
	}
	*t = tail{track: p.Track, reported: t.reported}
	return track
}

// pad takes a packet with no media, which the next report counts too.
func (all tails) pad(p *client.Packet) {
	if t := all[p.SSRC]; t != nil {
		t.quiet = false
	}
}

func (all *flows) lose(track uint32, packets int, now time.Time) {
	if f := all.tracks[track]; f != nil {
		if f.lost == 0 {
			f.lostAt = now
		}
		f.lost = max(f.lost+packets, 0)
	}
}

func (all *flows) frame(track uint32, now time.Time) {
	f := all.tracks[track]
	if f == nil {
		return
	}
	if f.lost > 0 && now.Sub(f.whole) > recording.ShortestHole {
		all.missing[track] = f.whole
	}
	*f = flow{whole: now}
}

// take returns the tracks that are missing or have just been, with the time since when. Those that the worker holds back are too.
func (all *flows) take(tracks map[uint32]Track, expected func(Track) bool, held []uint32, now time.Time) map[uint32]time.Time {
	before, missing := all.tracks, all.missing
	all.tracks, all.missing = make(map[uint32]*flow, len(before)), map[uint32]time.Time{}
	for id, track := range tracks {
		if !expected(track) {
			continue
		}
		f := before[id]
		if f == nil {
			f = &flow{whole: now}
		}
		all.tracks[id] = f
		// A camera never pauses by itself.
		if track.Source == signalpb.Source_SOURCE_CAMERA && now.Sub(f.whole) > recording.ShortestHole ||
			f.lost > 0 && now.Sub(f.lostAt) > recording.ShortestHole || slices.Contains(held, id) {
			missing[id] = f.whole
		}
	}
	return missing
}
