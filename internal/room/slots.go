package room

import (
	"slices"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Slots returns how many slots a transport fills by subscription: video, and then audio.
func Slots(t *signalpb.Transport) uint32 {
	return min(t.GetVideoSlots(), MaxVideoSlots) + min(t.GetAudioSlots(), MaxAudioSlots)
}

// slotsOf is Slots with those that a participant has added.
func slotsOf(m *logpb.Member) uint32 {
	return Slots(m.Credentials.GetTransport()) + uint32(len(m.AddedSlots))
}

func slotKind(m *logpb.Member, slot uint32) signalpb.SlotKind {
	return media.SlotKind(m.Credentials.GetTransport(), m.AddedSlots, slot)
}

// fits reports whether a participant has a slot, and that slot is of a track's kind.
func fits(m *logpb.Member, slot uint32, track *signalpb.Track) bool {
	return slot < slotsOf(m) && (slotKind(m, slot) == signalpb.SlotKind_SLOT_KIND_VIDEO) != (track.GetCodec() == signalpb.Codec_CODEC_OPUS)
}

func (d decision) growSlots(to *signalpb.GrowSlots) *signalpb.Error {
	switch {
	case d.actor == nil || Unsignalled(d.actor):
		return refuse(signalpb.Error_CODE_INVALID, "only a participant with signalling can add slots")
	case to.GetVideoSlots() > MaxTiles || to.GetAudioSlots() > MaxAudioSlots:
		return refuse(signalpb.Error_CODE_LIMIT, "a participant may have at most %d video slots and %d audio slots", MaxTiles, MaxAudioSlots)
	}
	kinds := slices.Concat(d.actor.AddedSlots,
		lacking(d.actor, signalpb.SlotKind_SLOT_KIND_VIDEO, to.GetVideoSlots()),
		lacking(d.actor, signalpb.SlotKind_SLOT_KIND_AUDIO, to.GetAudioSlots()))
	d.entry.Event.Kind = &signalpb.Event_SlotsGrown{SlotsGrown: &signalpb.AddedSlots{Kinds: kinds}}
	return needs(d.grants.GetSubscribe(), "subscribe")
}

// lacking returns the slots that it takes for a participant to have a number of one kind.
func lacking(m *logpb.Member, kind signalpb.SlotKind, wanted uint32) []signalpb.SlotKind {
	for slot := range slotsOf(m) {
		if wanted > 0 && slotKind(m, slot) == kind {
			wanted--
		}
	}
	return slices.Repeat([]signalpb.SlotKind{kind}, int(wanted))
}

func applyAddedSlots(m *logpb.Member, added *signalpb.AddedSlots) {
	m.AddedSlots = added.GetKinds()
	if m.Progress != nil {
		index.Grow(m.Progress, slotsOf(m)) //mutant:log-added-slots
	}
}
