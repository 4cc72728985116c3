package forward

import (
	"iter"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// slots are a member's receive streams.
type slots struct {
	// all has them by their numbers in the log. The control slot's entry is not used.
	all []*slot
	// tiles are the video slots, and pinned the audio slots that are filled by subscription.
	tiles, pinned []*slot
}

func newSlots(m *Member, logged *logpb.Member) (ss slots) {
	if m.transport.Unsignalled {
		m.out.sender.FixSSRCs() //mutant:fixed-ssrcs
	}
	ss.add(m, logged.Progress.Slots, logged.AddedSlots)
	return ss
}

// GrowSlots takes the list of all the slots that have been added to the member's transport. The new ones have SSRCs at once.
func (m *Member) GrowSlots(added []signalpb.SlotKind, now time.Duration) {
	more := index.FirstVideo + int(m.transport.VideoSlots+m.transport.AudioSlots) + len(added) - len(m.slots.all)
	m.out.sender.Grow(more)
	m.slots.add(m, slices.Repeat([]*logpb.Slot{{TimeUs: now.Microseconds()}}, more), added)
	m.downlink.reallocate()
	m.stir(now) // The next checkpoint then has them, so that a crash does not change their SSRCs.
}

// add appends slots that the member's Sender has already. Those that are there stay in place, since tracks point to them.
func (ss *slots) add(m *Member, logged []*logpb.Slot, added []signalpb.SlotKind) {
	together := make([]slot, len(logged))
	ss.all, ss.tiles = slices.Grow(ss.all, len(logged)), slices.Grow(ss.tiles, len(logged))
	for n, from := range logged {
		i, s := len(ss.all), &together[n]
		*s = slot{member: m, indexes: m.out.sender.Slot(i), rate: audioRate, cap: fullQuality}
		ss.all = append(ss.all, s)
		switch {
		case i < index.FirstVideo:
		case media.SlotKind(m.transport, added, uint32(i-index.FirstVideo)) == signalpb.SlotKind_SLOT_KIND_VIDEO:
			s.rate, ss.tiles = videoRate, append(ss.tiles, s)
		default:
			ss.pinned = append(ss.pinned, s)
		}
		if s.rate == audioRate || !media.TakesRTX(m.transport) && !m.transport.GatewayDtls {
			s.indexes.DisableRTX()
		}
		if i >= index.FirstAudio+media.TalkerSlots(m.transport) && i < index.FirstVideo {
			s.indexes.Disable() //mutant:unused-slots
		}
		lead := s.rate.between(0, from.Lead)
		s.skew, s.loggedLead, s.safeLead = lead, lead, lead
		s.pictures.start(pictureMarkOf(from))
		s.bases = baseLogOf(from)
	}
}

// talker returns one of the slots that carry the loudest talkers.
func (ss *slots) talker(number int) *slot { return ss.all[index.FirstAudio+number] }

// media yields all but the control slot, in the order of a Route.
func (ss *slots) media() iter.Seq[*slot] { return slices.Values(ss.all[index.FirstAudio:]) }

func (ss *slots) video() iter.Seq[*slot] { return slices.Values(ss.tiles) }

// subscribed returns a slot by its number in a Subscription, or nil.
func (ss *slots) subscribed(number uint32) *slot {
	if i := index.FirstVideo + int(number); i < len(ss.all) {
		return ss.all[i]
	}
	return nil
}

// main returns the first of the largest tiles, or nil.
func (ss *slots) main() (main *slot) {
	for s := range ss.video() {
		if s.track != nil && !s.track.muted && (main == nil || s.size() > main.size()) {
			main = s
		}
	}
	return main
}

// screens counts the tiles that show a screen.
func (ss *slots) screens() (count int) {
	for s := range ss.video() {
		if s.track != nil && s.track.screen() {
			count++
		}
	}
	return count
}

// pins reports whether an audio track has a slot of its own.
func (ss *slots) pins(t *track) bool {
	for _, s := range ss.pinned {
		if s.track == t {
			return true
		}
	}
	return false
}

// bySSRC finds a slot by the SSRC of its media or its RTX.
func (ss *slots) bySSRC(ssrc uint32) *slot {
	for s := range ss.media() {
		if s.indexes.SSRC() == ssrc&^1 {
			return s
		}
	}
	return nil
}

// named yields each slot with the SSRC that a client has named for it.
func (ss *slots) named(ssrcs []uint32) iter.Seq2[*slot, uint32] {
	return func(yield func(*slot, uint32) bool) {
		media := ss.all[index.FirstAudio:]
		for i := range min(len(ssrcs), len(media)) {
			if !yield(media[i], ssrcs[i]) {
				return
			}
		}
	}
}

// clear points every slot at nothing.
func (ss *slots) clear() {
	for s := range ss.media() {
		s.watch(nil, 0)
		s.stop()
	}
}
