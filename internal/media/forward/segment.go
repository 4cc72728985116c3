package forward

import "github.com/lanternwork/lantern/internal/media/codec"

const (
	// maxSegments is enough for a second in which every other frame is dropped, or in which parity comes and goes.
	maxSegments = 48
	// squeeze is how much faster than real time a slot replays frames whose own
	// timestamps it has already passed.
	squeeze = 32
	// lateSqueeze is the same for repairs that must fit below a ceiling: a second of them takes under a millisecond.
	lateSqueeze = 1024
	// allTemporal is above every temporal layer.
	allTemporal = 3
)

// segment maps the packets from in to end of one run of a layer onto a slot's
// indexes from out. The mapping is a pure function, so a packet that comes
// late or is sent again gets the same numbers with no record of its own.
type segment struct {
	layer        *layer
	run          uint64
	in, end, out uint64

	// offset puts timestamps on the room's clock. The frame at origin is stamped
	// lag later than that, and those after it ever less.
	offset, origin, lag uint32
	// A segment is capped once a later one has begun at ceiling, with the frame that came
	// as ceilingFrame. A late packet of an earlier frame is stamped before that.
	// unused is how many ticks just below the ceiling no frame had been sent with.
	ceiling, ceilingFrame uint32
	capped                bool
	unused                uint8

	// Added to the VP8 counters.
	picture uint16
	base    uint8
	// omitsBase says that its packets go without their TL0PICIDX.
	omitsBase bool
	// A segment is followed once the slot has begun anew, with the picture id nextPicture.
	followed    bool
	nextPicture uint16
	// temporal is the highest temporal layer that is sent.
	temporal uint8
	// resumed says that it goes on from a failed worker's numbers, of which resumedPicture was added to picture ids.
	resumed        bool
	resumedPicture uint16
}

func (g *segment) current() bool { return g.run == g.layer.run }

func (g *segment) outEnd() uint64 { return g.out + g.end - g.in }

func (g *segment) stamp(timestamp uint32) uint32 {
	since, stamp := int64(int32(timestamp-g.origin)), timestamp+g.offset
	if rest := int64(g.lag) - since + since/squeeze; since >= 0 && rest > 0 {
		stamp += uint32(rest)
	}
	switch {
	case !g.capped:
	case timestamp == g.ceilingFrame:
		return g.ceiling
	default:
		below := min((g.ceilingFrame-timestamp)/lateSqueeze+1, uint32(g.unused))
		if latest := g.ceiling - max(below, 1); int32(stamp-latest) > 0 {
			return latest
		}
	}
	return stamp
}

// settle forgets a lag that has long been made up, or it would return when the timestamps wrap.
func (g *segment) settle(timestamp uint32) {
	if g.lag != 0 && int32(timestamp-g.origin) > 1<<30 {
		g.lag = 0
	}
}

func (g *segment) pictureOf(p *Packet) uint16 {
	return (p.info.Picture + g.picture) & codec.PictureMask
}

// pictureIsTaken reports that a later keyframe, or a frame after it, has the id that a late packet would get.
func (g *segment) pictureIsTaken(p *Packet) bool {
	return g.followed && p.info.Numbered() && (g.pictureOf(p)-g.nextPicture)&codec.PictureMask < maxCache
}
