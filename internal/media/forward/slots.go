package forward

import (
	"iter"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
)

// slots are a member's receive streams.
type slots struct {
	// all has them by their numbers in the log. The control slot's entry is not used.
	all []slot
	// videoEnd is the number of the first audio slot that is filled by subscription.
	videoEnd int
}

func newSlots(m *Member, logged []*logpb.Slot) slots {
	ss := slots{make([]slot, len(logged)), min(index.FirstVideo+int(m.transport.VideoSlots), len(logged))}
	if m.transport.Unsignalled {
		m.out.sender.FixSSRCs() //mutant:fixed-ssrcs
	}
	for i := range ss.all {
		s := &ss.all[i]
		if *s = (slot{member: m, indexes: m.out.sender.Slot(i), rate: audioRate, cap: fullQuality}); i >= index.FirstVideo && i < ss.videoEnd {
			s.rate = videoRate
		}
		if s.rate == audioRate || m.transport.Vp8RtxPayloadType == 0 && m.transport.H264RtxPayloadType == 0 {
			s.indexes.DisableRTX()
		}
		if i >= index.FirstAudio+media.TalkerSlots(m.transport) && i < index.FirstVideo {
			s.indexes.Disable() //mutant:unused-slots
		}
		lead := s.rate.between(0, logged[i].Lead)
		s.skew, s.loggedLead, s.safeLead = lead, lead, lead
		s.pictures.start(pictureMarkOf(logged[i]))
		s.bases = baseLogOf(logged[i])
	}
	return ss
}

// talker returns one of the slots that carry the loudest talkers.
func (ss *slots) talker(number int) *slot { return &ss.all[index.FirstAudio+number] }

// media yields all but the control slot, in the order of a Route.
func (ss *slots) media() iter.Seq[*slot] { return each(ss.all[index.FirstAudio:]) }

func (ss *slots) video() iter.Seq[*slot] { return each(ss.all[index.FirstVideo:ss.videoEnd]) }

func each(some []slot) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for i := range some {
			if !yield(&some[i]) {
				return
			}
		}
	}
}

// subscribed returns a slot by its number in a Subscription, or nil.
func (ss *slots) subscribed(number uint32) *slot {
	if i := index.FirstVideo + int(number); i < len(ss.all) {
		return &ss.all[i]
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
	for s := range each(ss.all[ss.videoEnd:]) {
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
			if !yield(&media[i], ssrcs[i]) {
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
