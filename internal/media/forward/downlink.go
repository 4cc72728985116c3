package forward

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/bwe"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
)

const (
	allocateInterval = 250 * time.Millisecond
	settleTime       = time.Second
	// talkerRate is always set aside for a listener, so that a first word finds room.
	talkerRate = 60_000
	// Video that the pacer has held this long is given up for the next keyframe.
	maxHold = 600 * time.Millisecond
	// maxPadding packets a tick is 17 Mbit/s. It bounds what forged feedback can draw.
	maxPadding = 64
	// maxReleases packets a tick is 240 Mbit/s. It ends the pacer's turn even if they are all dropped at no cost.
	maxReleases = 256
	// The log hears of an estimate once it has moved by this part of itself.
	loggedEstimateError = 5
)

// downlink fits a member's video to its link and to the worker's load. Most
// links carry all that is asked for: they have no estimate, and cost only the
// bookkeeping that would notice if that changed.
type downlink struct {
	bwe.Estimator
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
	// held says that slots wait for the pacer, and next is one that may send a packet.
	held bool
	next *slot
	// turn spreads padding over the slots' RTX indexes.
	turn int

	// The recent peak rate of the member's audio, its last sample, and the count that gave it.
	audioRate, audioSample int
	audioBytes             uint32
}

// quality is a choice of spatial and temporal layer.
type quality struct {
	spatial  int
	temporal uint8
}

var (
	fullQuality = quality{media.MaxLayers, allTemporal}
	noQuality   = quality{-1, allTemporal}
)

func (q quality) above(other quality) bool {
	return q.spatial > other.spatial || q.spatial == other.spatial && q.temporal > other.temporal
}

// ladders is working memory for an allocation. Each tile is a slot, and each of
// its steps a quality.
type ladders struct {
	tiles     []bwe.Tile
	slots     []*slot
	rates     []int
	qualities []quality
}

// transportFeedback takes the member's report of what reached it, and when.
func (m *Member) transportFeedback(packet feedback.Packet, now time.Duration) {
	m.departure.fedBack = now
	before, lost := m.downlink.Estimate(), m.downlink.Lost()
	changed := m.downlink.Feedback(packet, now)
	m.suffering.observe(&m.downlink)
	if m.downlink.lossiness.observe(lost, m.downlink.Lost(), m.downlink.Congested(), now); !changed {
		return
	}
	if before == 0 || m.downlink.Estimate() < before {
		m.room.counts.Overloads++
		m.suffering.overloaded = now
	}
	m.downlink.changed = 0
	m.allocate(now)
	m.wake(now)
	// A slot normally plays on until its next layer has a keyframe. If the link
	// cannot carry that, it would only hold up the slots that do fit.
	playing := m.downlink.audioRate
	for i := index.FirstVideo; i < len(m.slots); i++ {
		if g := m.slots[i].playing(); g != nil {
			playing += g.layer.rates()[min(m.slots[i].cap.temporal, allTemporal-1)]
		}
	}
	if playing > m.downlink.Estimate() {
		m.enforceCaps()
	}
}

// enforceCaps stops the slots that still play a layer above their cap.
func (m *Member) enforceCaps() {
	for i := index.FirstVideo; i < len(m.slots); i++ {
		s := &m.slots[i]
		if g := s.playing(); g != nil && g.layer.number > s.cap.spatial {
			s.stop()
		}
	}
}

// reallocate has the next Tick share the member's link afresh. Until then the
// pacer keeps a new subscription within bounds.
func (m *Member) reallocate() {
	if m.downlink.limited {
		m.downlink.due, m.downlink.changed = 0, 0
		m.wake(0)
	}
}

// regulate does the timed work of a member that has a limit to keep, or video held back.
func (m *Member) regulate(now time.Duration) {
	d := &m.downlink
	if !d.limited && !d.held {
		return
	}
	if d.limited {
		if now >= d.due {
			m.allocate(now)
		}
		m.wake(d.due)
	}
	for released := 0; released < maxReleases && d.held && d.Ready(now); released++ {
		m.release(now)
	}
	video := m.slots[index.FirstVideo:]
	for sent, refused := 0, 0; sent < maxPadding && refused < len(video) && d.Pad(now); d.turn++ {
		refused++
		if s := &video[d.turn%len(video)]; s.track != nil && !s.indexes.Low() && s.pad(true, math.MaxUint8, now) {
			sent, refused = sent+1, 0
		}
	}
	if d.held || d.Probing(now) {
		m.wake(now)
	}
}

// hold reports whether the pacer keeps the slot from sending p now.
func (s *slot) hold(p *Packet, now time.Duration) bool {
	d := &s.member.downlink
	if d.next == s || !d.held && d.Ready(now) {
		d.next = nil
		return false
	}
	d.held, s.waiting = true, p.Captured
	if p.Captured-s.keyCaptured < maxHold {
		s.keyAt = now // The viewer has yet to catch up, and would ask for a keyframe that it has.
	}
	s.member.wake(now)
	if l := s.playing().layer; l.at(l.next-1).Captured-p.Captured > maxHold {
		s.abandon()
	}
	return true
}

// release sends the oldest packet that waits. Taking slots in turn would put
// all of the delay on the heaviest, which is the large tile.
func (m *Member) release(now time.Duration) {
	var oldest *slot
	for i := index.FirstVideo; i < len(m.slots); i++ {
		if s := &m.slots[i]; s.waiting != 0 && s.track != nil && (oldest == nil || s.waiting < oldest.waiting) {
			oldest = s
		}
	}
	if m.downlink.held = oldest != nil; oldest != nil {
		m.downlink.next, oldest.waiting = oldest, 0
		oldest.pump(now)
		m.downlink.next = nil
	}
}

// Paused returns the tracks that the member watches, and that it has no room for.
func (m *Member) Paused() (tracks []uint32) {
	for i := index.FirstVideo; m.downlink.limited && i < len(m.slots); i++ {
		if s := &m.slots[i]; s.cap == noQuality && s.track != nil && !s.track.muted {
			tracks = append(tracks, s.track.info.Id)
		}
	}
	return tracks
}

// tight reports that the link has no room to replay from an old keyframe.
func (m *Member) tight() bool { return m.downlink.Estimate() > 0 }

// allocate sets each video slot's cap.
func (m *Member) allocate(now time.Duration) {
	d := &m.downlink
	m.measureAudio(now)
	d.due, d.changed = now+allocateInterval, cmp.Or(d.changed, now)
	d.limited = d.Estimate() > 0 || m.room.shed > 0

	all := &m.room.scratch.ladders
	all.tiles, all.slots, all.rates, all.qualities = all.tiles[:0], all.slots[:0], all.rates[:0], all.qualities[:0]
	for i := index.FirstVideo; i < len(m.slots); i++ {
		switch s := &m.slots[i]; {
		case !d.limited:
			s.limit(fullQuality)
		case s.track == nil || s.track.muted:
			s.limit(m.room.ceiling())
		default:
			all.add(s, now)
		}
	}
	d.Want(bwe.Allocate(cmp.Or(d.Budget(), math.MaxInt32), d.audioRate, all.tiles), now)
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
	clear(all.slots)
}

func (m *Member) measureAudio(now time.Duration) {
	d := &m.downlink
	if !m.listens || now-d.measured < allocateInterval {
		return
	}
	bytes := m.audioBytes()
	sample := int(float64(int32(bytes-d.audioBytes)) * 8 / (now - d.measured).Seconds())
	rate := sample
	if now-d.measured < 2*allocateInterval { // One short sample may be a talker catching up.
		rate = min(sample, d.audioSample)
	}
	// Falling slowly keeps video from changing layer with every turn of the conversation.
	d.audioRate = max(rate, d.audioRate-d.audioRate/128, talkerRate)
	d.audioSample, d.audioBytes, d.measured = sample, bytes, now
}

func (m *Member) audioBytes() (bytes uint32) {
	for i := index.FirstAudio; i < index.FirstVideo; i++ {
		bytes += m.slots[i].octets + packetOverhead*m.slots[i].packets
	}
	return bytes
}

// add lists the qualities at which a slot's track can be had, cheapest first.
func (all *ladders) add(s *slot, now time.Duration) {
	t, ceiling := s.track, s.member.room.ceiling()
	top := t.choose(min(s.want, ceiling.spatial), nil, now)
	chosen := t.info.Layers[min(s.want, len(t.layers)-1)]
	tile := bwe.Tile{Size: int(chosen.Width*chosen.Height) + s.want, Step: bwe.Paused, Settled: now-s.member.downlink.changed > settleTime}
	first, cheaper := len(all.rates), 0
	for _, l := range t.layers[:top.number+1] {
		if l != top && !l.sending() && now-t.since >= layerGrace {
			continue
		}
		rates := l.rates()
		if len(all.rates) == first && l.unweighed(now) {
			rates[0] /= 2
		}
		for temporal, rate := range rates {
			q, whole := quality{l.number, uint8(temporal)}, rate == rates[allTemporal-1]
			if whole {
				q.temporal = ceiling.temporal
			}
			// Halving the frame rate is a way down that needs no keyframe, but is not
			// worth one on the way up. Nor does it make keyframes smaller, so it cannot
			// fit a layer that is heavier than the whole link.
			halved := temporal > 0 && rate > cheaper && s.shows(l) && rates[allTemporal-1] < s.member.downlink.Estimate()
			if whole || halved || len(all.rates) == first {
				if cheaper = max(cheaper, rate); !q.above(s.cap) {
					tile.Step = len(all.rates) - first
				}
				all.rates, all.qualities = append(all.rates, cheaper), append(all.qualities, q)
			}
			if whole || q.temporal == ceiling.temporal {
				break
			}
		}
	}
	tile.Steps = slices.Clip(all.rates[first:])
	all.tiles, all.slots = append(all.tiles, tile), append(all.slots, s)
}

func (s *slot) shows(l *layer) bool {
	g := s.playing()
	return g != nil && g.layer == l
}

func (s *slot) limit(q quality) {
	if q == s.cap {
		return
	}
	if s.cap = q; q == noQuality {
		s.stop()
	}
	if s.track != nil {
		s.track.touch()
	}
}

// temporalCap is the highest temporal layer of l that the slot may send. A lower
// layer that plays until the allotted one has a keyframe is sent whole.
func (s *slot) temporalCap(l *layer) uint8 {
	if l.number < s.cap.spatial {
		return allTemporal
	}
	return s.cap.temporal
}

// resumeDownlink starts from the logged estimate. Who talks is not known yet,
// so room is left for all who may.
func (m *Member) resumeDownlink(estimate uint32, now time.Duration) {
	d := &m.downlink
	d.Start(int(estimate))
	d.logged = d.Estimate()
	if estimate > 0 && m.listens {
		for _, t := range m.room.tracks {
			if t.audio() && !t.muted && t.info.Participant != m.id {
				d.audioRate = min(d.audioRate+talkerRate, speaker.TalkerSlots*talkerRate)
			}
		}
	}
	m.allocate(now)
}

// importDownlink keeps what each slot is playing, or was allowed to start, until
// the layers have been measured here, so that a drain costs no keyframe.
func (m *Member) importDownlink(estimate uint32, now time.Duration) {
	m.downlink.audioBytes = m.audioBytes()
	if estimate == 0 {
		// The log may have one that the old owner has since come to distrust.
		m.downlink.Estimator = bwe.Estimator{}
		m.allocate(now)
		return
	}
	m.downlink.Start(int(estimate))
	m.downlink.due, m.downlink.limited = now+meterWindow+allocateInterval, true
	for i := index.FirstVideo; i < len(m.slots); i++ {
		if s := &m.slots[i]; s.playing() != nil {
			s.cap = quality{s.playing().layer.number, s.playing().temporal}
		}
	}
}

// stale reports that the log should hear of an estimate.
func (d *downlink) stale(estimate int) bool {
	moved := estimate - d.logged
	return max(moved, -moved) > d.logged/loggedEstimateError
}
