package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/slice"
)

// guessLevel stands in for the level of a sender that states none, as encoders do not. Opus needs only a few bytes
// for silence. Anything else counts as quiet speech, so it is heard, and gives way to people who talk.
func guessLevel(payload []byte) uint8 {
	const quietSpeech, silentBytes = 45, 10
	if time.Duration(codec.OpusContent(payload))*audioFrame <= silentBytes*max(codec.OpusDuration(payload), audioFrame) {
		return silentLevel
	}
	return quietSpeech
}

// hearLoudest says whether a member with a single talker slot is to be sent anything on it.
func (r *Room) hearLoudest(m *Member, hears bool) {
	r.loudestOnly = slice.Without(r.loudestOnly, m)
	if hears {
		r.loudestOnly = append(r.loudestOnly, m)
	}
}

// playIfLoudest offers a packet of a talker, or else of a screen's sound, to each listener who has a
// single talker slot. Who holds such a slot is part of the slot's own state, so it is the same after a drain.
func (t *track) playIfLoudest(l *layer, p *Packet, talker bool, now time.Duration) {
	t.voice.Observe(p.Level, !talker, now)
	for _, m := range t.room.loudestOnly {
		if !m.live || m.id == t.info.Participant || !m.mayHear(t) {
			continue
		}
		s := m.slots.talker(0)
		if g := s.playing(); g == nil || g.layer == l || t.voice.Replaces(&g.layer.track.voice, t.room.started, now) {
			s.play(l, p, now)
		}
	}
}
