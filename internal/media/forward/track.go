package forward

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A layer has stopped if its track has gone on this long without it.
	layerTimeout = 500 * time.Millisecond
	// After a silence a track's layers come back one by one, so none is taken
	// for stopped this soon.
	layerGrace = 100 * time.Millisecond
	// A track whose slots have waited in silence is looked at after a quarter of that time again, or this at most.
	maxLookInterval = 8 * time.Second
)

// Packet is a publisher's packet, decrypted and taken out of any RTX wrapping.
type Packet struct {
	Track uint32
	// Codec is the same throughout a run.
	Codec signalpb.Codec
	Layer int
	// Run changes when the layer's numbering breaks, and Index orders a run.
	Run   uint64
	Index uint64

	Timestamp uint32
	Captured  time.Duration
	Marker    bool
	// Level is an audio packet's loudness in -dBov.
	Level uint8
	// Orientation is how a picture must be turned to be upright (3GPP TS 26.114 section 7.4.5), or 0.
	Orientation uint8
	// Payload is empty for padding.
	Payload []byte

	info codec.Info
	// duration is an audio packet's, in ticks, or 0 if it is not known.
	duration uint16
	// given says that a drain's successor has been sent it.
	given bool
	// retransmitted says that it was first sent to an earlier owner. Only a resumed slot takes it.
	// resent says that it came over RTX, and played that an earlier owner may have shown its instant, so that no slot starts at it.
	retransmitted, resent, played bool
	origin                        origin
	// parity says that its index went to the publisher's parity, so that it takes none of a viewer's.
	parity bool
	// parameterSets is a payload that must go ahead of this H.264 keyframe, for a viewer that starts here.
	parameterSets *[]byte
}

// audioLength takes a packet's duration in ticks, or 0 for one that is not known.
func audioLength(duration uint16) time.Duration {
	if duration == 0 {
		return audioFrame
	}
	return audioRate.between(0, uint32(duration))
}

type track struct {
	room  *Room
	info  *signalpb.Track
	rate  clockRate
	muted bool
	// wasMuted says that this Room has seen it muted or unmuted.
	wasMuted bool
	// publisher is nil if it is in another Room, or has no keys yet.
	publisher *Member
	layers    []*layer
	watchers  []*slot
	loss      listenerLoss
	budget    budget
	excess    [media.MaxLayers]excess
	gathering gathering
	overflow  overflow
	voice     speaker.Voice
	gate      speaker.Gate
	// passedOver says that its newest packet had no talker slot.
	passedOver bool

	// heard is the newest packet's arrival, and since the first after a silence.
	heard, since time.Duration
	// dirty says that the track is in its room's backlog, and waiting that it is in the list of that name.
	dirty, waiting bool
	// touched is the first Flush that left it in the backlog, or 0.
	touched time.Duration
	// behind is the most video that a slot has left for its next turn there.
	behind time.Duration
	// awaited is since when slots have waited without a break, looked when a Tick last saw to them, and lookAfter how soon another need.
	awaited, looked, lookAfter time.Duration

	// format is that of its own codec. Its layers may be sent in a better one.
	format *codec.Format
}

func newTrack(r *Room, info *signalpb.Track) *track {
	t := &track{room: r, info: info, format: codec.FormatOf(info.Codec), rate: videoRate, muted: info.Muted}
	if t.format.Audio {
		t.rate = audioRate
	}
	for number := range info.Layers {
		t.layers = append(t.layers, &layer{track: t, number: number, format: t.format})
	}
	return t
}

func (t *track) audio() bool { return t.rate == audioRate }

// wait has the next Tick look at the track's slots, even if no packet comes.
func (t *track) wait() {
	if !t.waiting {
		t.waiting = true
		t.room.waiting = append(t.room.waiting, t)
	}
	t.room.lookDue = min(t.room.lookDue, t.looked+t.lookAfter)
}

// look sees to the waiting slots, and reports whether it did. A camera can be
// published and send nothing for hours, so a long silence is looked at seldom.
// So is one that has yet to send here, since its first packet brings the next look.
func (t *track) look(now time.Duration) bool {
	due := t.looked + t.lookAfter
	if now < due {
		t.room.lookDue = min(t.room.lookDue, due)
		return false
	}
	if now-due > eagerSpan {
		t.awaited = now
	}
	t.looked, t.lookAfter, t.waiting = now, 0, false
	if silence := now - max(t.heard, t.awaited); silence > eagerSpan || t.heard == 0 {
		t.lookAfter = min(silence/4, maxLookInterval)
	}
	t.touch()
	return true
}

// dormant reports that the publisher has long been asked for a keyframe, and sends nothing.
func (t *track) dormant() bool { return t.waiting && t.lookAfter > eagerSpan/4 }

// accept takes a packet, from a local publisher or another Room.
func (t *track) accept(p *Packet, now time.Duration) {
	l := t.layers[p.Layer]
	if p.Run != l.run {
		l.restart(p.Run)
	}
	l.origin, l.format = p.origin, codec.FormatOf(p.Codec)
	if t.audio() {
		l.hear(p)
		if !t.heldUp(p, now) {
			t.speak(l, p, now)
		}
		return
	}
	late := p.Index < l.next
	p = l.keep(p, now)
	if p == nil {
		return
	}
	l.measure(p, now)
	if late {
		for _, s := range t.watchers {
			s.fill(l, p, now)
		}
	} else if len(p.Payload) > 0 && !l.onlySupports(p) {
		t.noteArrival(now)
		if now-t.heard > layerTimeout {
			t.since = now
		}
		t.heard, l.heard, t.lookAfter = now, now, 0
	}
	if late || !t.gather(l, p, now) {
		t.touch()
	}
}

// speak sends an audio packet to those who have subscribed to it and, if it is among the loudest, to everybody else.
func (t *track) speak(l *layer, p *Packet, now time.Duration) {
	// A screen's sound is not somebody talking, however loud it is, nor noise, however steady.
	screen, level := t.info.Source == signalpb.Source_SOURCE_SCREEN_AUDIO, t.gate.Observe(p.Level, now)
	onlyNoise := !screen && !t.gate.Open(now)
	for _, s := range t.watchers {
		switch {
		case !s.member.live:
		// LiveKit's clients subscribe to every microphone, in place of talker slots.
		case onlyNoise && s.member.transport.GatewayDtls: //mutant:noise-only-for-livekit
			s.stop()
		default:
			s.play(l, p, now)
		}
	}
	talks := !screen && t.talk(l, p, level, now)
	single := len(t.room.loudestOnly) > 0 && (talks || screen)
	if single {
		t.playIfLoudest(l, p, talks, now)
	}
	if (talks || single || len(t.watchers) > 0) && p.Index+1 == l.next {
		l.spoken.Keep(p.sound())
		l.spokenIndex = p.Index
	}
}

// talk reports whether the track holds one of the talkers' slots, and plays the packet there if so.
func (t *track) talk(l *layer, p *Packet, level uint8, now time.Duration) bool {
	talkerSlot, selected := t.room.speakers.Observe(t.info.Id, speaker.Sound{Sender: t.info.Participant, Level: level, Captured: p.Captured, Duration: audioLength(p.duration)}, now)
	returns := t.passedOver
	t.passedOver = !selected
	if !selected {
		return false
	}
	for batch := range slices.Chunk(t.room.members, prefetchBatch) {
		prefetchTalkerSlot(batch, talkerSlot)
		for _, m := range batch {
			listener := m.live && m.listens && m.id != t.info.Participant
			if listener && (len(t.watchers) == 0 || !m.slots.pins(t)) && m.mayHear(t) {
				s := m.slots.talker(talkerSlot)
				// What was passed over must not look lost.
				if returns && s.open { //mutant:silence-is-no-loss
					s.stop()
				}
				s.play(l, p, now)
			}
		}
	}
	return true
}

// choose returns the highest layer up to want that is being sent within the track's limit, or else the
// lowest one that is being sent. current is what the slot shows now, if anything.
func (t *track) choose(want int, current *layer, now time.Duration) *layer {
	want = min(want, len(t.layers)-1)
	if now-t.since < layerGrace {
		if current != nil && !t.layers[want].sending() {
			return current
		}
		return t.layers[want]
	}
	for i := want; i >= 0; i-- {
		if l := t.layers[i]; l.sending() && !l.origin.excessive {
			return l
		}
	}
	for _, l := range t.layers {
		if l.sending() {
			return l
		}
	}
	return t.layers[want]
}
