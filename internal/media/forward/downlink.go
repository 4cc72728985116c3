package forward

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/bwe"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/speaker"
)

const (
	allocateInterval, urgentAllocateInterval = 250 * time.Millisecond, 50 * time.Millisecond
	settleTime                               = time.Second
	// talkerRate is always set aside for a listener, so that a first word finds room.
	talkerRate = 60_000
	// The log hears of an estimate once it has moved by this part of itself.
	loggedEstimateError = 5
)

// downlink fits a member's video to its link and to the worker's load. Most
// links carry all that is asked for: they have no estimate, and cost only the
// bookkeeping that would notice if that changed.
type downlink struct {
	bwe.Estimator
	member    *Member
	logged    int
	lossiness lossiness

	measured, due time.Duration
	// changed is the first allocation after the estimate or a subscription last changed, or 0 before it.
	changed time.Duration
	// limited says that the last allocation had a limit to keep.
	limited bool
	// full says that it left no room to send audio twice. Redundancy takes only
	// what is spare, so that it never costs a tile its layer.
	full bool
	// jammed says that an overload has just paused tiles.
	jammed bool
	// cramped says that it left none for parity.
	cramped bool
	// distance is the least recent round trip, or 0.
	distance time.Duration
	// starts limits what is replayed from caches.
	starts budget

	// The recent peak rate of the member's audio, its last sample, and the count that gave it.
	audioRate, audioSample int
	audioBytes             uint32
}

// transportFeedback takes the member's report of what reached it, and when.
func (d *downlink) transportFeedback(packet feedback.Packet, now time.Duration) {
	m := d.member
	m.noteFeedback(now)
	m.out.sender.NoteReport()
	before, lost := d.Estimate(), d.Lost()
	changed := d.Feedback(packet, now)
	m.suffering.observe(d)
	m.suffering.inbound.noteFeedback(packet.FeedbackCount(), now)
	d.lossiness.observe(lost, d.Lost(), d.Congested(), now)
	if !changed {
		return
	}
	if before == 0 || d.Estimate() < before {
		m.room.counts.Overloads++
		m.suffering.overloaded = now
	}
	d.changed = 0
	d.allocate(now)
	m.wake(now)
	// A slot normally plays on until its next layer has a keyframe. If the link
	// cannot carry that, it would only hold up the slots that do fit.
	playing := d.audioRate
	for s := range m.slots.video() {
		if g := s.playing(); g != nil {
			playing += g.layer.rates()[min(s.cap.temporal, allTemporal-1)]
		}
	}
	if playing > d.Estimate() {
		d.enforceCaps()
	}
}

// enforceCaps stops the slots that still play a layer above their cap.
func (d *downlink) enforceCaps() {
	for s := range d.member.slots.video() {
		if g := s.playing(); g != nil && g.layer.number > s.cap.spatial {
			s.stop()
		}
	}
}

// reallocate has the next Tick share the member's link afresh. Until then the
// pacer keeps a new subscription within bounds.
func (d *downlink) reallocate() {
	if d.limited {
		d.due, d.changed = 0, 0
		d.member.wake(0)
	}
}

// service shares the link afresh now and then, while there is a limit to keep.
func (d *downlink) service(now time.Duration) {
	if d.limited {
		if now >= d.due {
			d.allocate(now)
		}
		d.member.wake(d.due)
	}
}

// Paused returns the tracks that the member watches, and that it has no room for.
func (m *Member) Paused() (tracks []uint32) {
	if !m.downlink.limited {
		return nil
	}
	for s := range m.slots.video() {
		if s.cap == noQuality && s.track != nil && !s.track.muted {
			tracks = append(tracks, s.track.info.Id)
		}
	}
	return tracks
}

// tight reports that the link has no room to replay from an old keyframe.
func (d *downlink) tight() bool { return d.Estimate() > 0 }

// allocate sets each video slot's cap.
func (d *downlink) allocate(now time.Duration) {
	m := d.member
	d.measureAudio(now)
	d.due, d.changed = now+allocateInterval, cmp.Or(d.changed, now)
	d.limited = d.Estimate() > 0 || m.room.shed > 0

	all, main := &m.room.scratch.ladders, m.slots.main()
	all.tiles, all.slots, all.rates, all.qualities = all.tiles[:0], all.slots[:0], all.rates[:0], all.qualities[:0]
	for s := range m.slots.video() {
		switch {
		case !d.limited:
			s.limit(fullQuality)
		case s.track == nil || s.track.muted:
			s.limit(ceiling(m.room.shed, true))
		default:
			all.add(s, ceiling(m.room.shed, s == main), now)
		}
	}
	wanted := bwe.Allocate(cmp.Or(d.Budget(), math.MaxInt32), d.audioRate, all.tiles)
	d.noteNeed(bwe.Needed(d.audioRate, all.tiles), now)
	d.Want(wanted, now)
	if len(all.tiles) > 0 && !slices.ContainsFunc(all.tiles, func(tile bwe.Tile) bool { return tile.Step != bwe.Paused }) {
		d.Blank()
	}
	qualities, spare := all.qualities, d.Estimate()-d.audioRate
	for i, tile := range all.tiles {
		if tile.Step == bwe.Paused || m.room.sheds(all.tiles, i) {
			all.slots[i].limit(noQuality)
		} else {
			all.slots[i].limit(qualities[tile.Step])
			spare -= tile.Steps[tile.Step]
		}
		qualities = qualities[len(tile.Steps):]
	}
	d.full = d.Estimate() > 0 && spare < d.audioRate
	d.cramped = d.Estimate() > 0 && spare < d.Estimate()/4
	clear(all.slots)
}

// noteNeed takes the budget that would leave no tile paused, or 0 if none is.
func (d *downlink) noteNeed(budget int, now time.Duration) {
	jamEnded := d.jammed && budget == 0
	d.jammed = d.Need(budget, now)
	if d.jammed {
		d.due = now + urgentAllocateInterval
	}
	if !jamEnded {
		return
	}
	// A tile that was not paused may have a hole that its viewer has given up on, and she is slow to ask for a keyframe.
	for s := range d.member.slots.video() {
		if s.refusedRepair && s.playing() != nil && !s.track.screen() {
			s.stuck = true
			s.track.touch()
		}
	}
}

func (d *downlink) measureAudio(now time.Duration) {
	if !d.member.listens || now-d.measured < allocateInterval {
		return
	}
	bytes := d.sentAudio()
	sample := int(float64(int32(bytes-d.audioBytes)) * 8 / (now - d.measured).Seconds())
	rate := sample
	if now-d.measured < 2*allocateInterval { // One short sample may be a talker catching up.
		rate = min(sample, d.audioSample)
	}
	// Falling slowly keeps video from changing layer with every turn of the conversation.
	d.audioRate = max(rate, d.audioRate-d.audioRate/128, talkerRate)
	d.audioSample, d.audioBytes, d.measured = sample, bytes, now
}

func (d *downlink) sentAudio() (bytes uint32) {
	for s := range d.member.slots.media() {
		if s.rate == audioRate {
			bytes += s.octets + packetOverhead*s.packets
		}
	}
	return bytes
}

// resume starts from the logged estimate. Who talks is not known yet,
// so room is left for all who may.
func (d *downlink) resume(estimate uint32, now time.Duration) {
	m := d.member
	d.Start(int(estimate))
	d.logged = d.Estimate()
	if estimate > 0 && m.listens {
		for _, t := range m.room.tracks {
			if t.audio() && !t.muted && t.info.Participant != m.id {
				d.audioRate = min(d.audioRate+talkerRate, speaker.TalkerSlots*talkerRate)
			}
		}
	}
	d.allocate(now)
}

// importState keeps what each slot is playing, or was allowed to start, until
// the layers have been measured here, so that a drain costs no keyframe.
func (d *downlink) importState(estimate uint32, now time.Duration) {
	d.audioBytes = d.sentAudio()
	if estimate == 0 {
		// The log may have one that the old owner has since come to distrust.
		d.Estimator = bwe.Estimator{}
		d.allocate(now)
		return
	}
	d.Start(int(estimate))
	d.due, d.limited = now+meterWindow+allocateInterval, true
	for s := range d.member.slots.video() {
		if s.playing() != nil {
			s.cap = quality{s.playing().layer.number, s.playing().temporal}
		}
	}
}

// stale reports that the log should hear of an estimate.
func (d *downlink) stale(estimate int) bool {
	moved := estimate - d.logged
	return max(moved, -moved) > d.logged/loggedEstimateError
}
