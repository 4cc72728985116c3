package forward

import (
	"math"
	"time"
)

const (
	// Video that the pacer has held this long is given up for the next keyframe.
	maxHold = 600 * time.Millisecond
	// maxPadding packets a tick is 17 Mbit/s. It bounds what forged feedback can draw.
	maxPadding = 64
	// maxReleases packets a tick is 240 Mbit/s. It ends the pacer's turn even if they are all dropped at no cost.
	maxReleases = 256
	// A viewer who has given no feedback on this many packets is not going to.
	maxUnreported = 256
)

// pacer holds video back to the rate of a member's link, and sends the padding that probes for more.
type pacer struct {
	member *Member
	// held says that slots wait, and next is one that may send a packet.
	held bool
	next *slot
	// turn spreads padding over the slots' RTX indexes.
	turn int
	owed []repair
}

func (pc *pacer) service(now time.Duration) {
	m, d := pc.member, &pc.member.downlink
	pc.repay(now)
	if !d.limited && !pc.held {
		return
	}
	for released := 0; released < maxReleases && pc.held && d.Ready(now); released++ {
		pc.release(now)
	}
	video := m.slots.tiles
	for sent, refused := 0, 0; sent < maxPadding && refused < len(video) && d.Pad(now); pc.turn++ {
		refused++
		if s := video[pc.turn%len(video)]; s.track != nil && !s.indexes.Low() && s.pad(true, math.MaxUint8, now) {
			sent, refused = sent+1, 0
		}
	}
	if pc.held || d.Probing(now) {
		m.wake(now)
	}
}

// expectBurst keeps a camera's keyframe, and what follows it from the cache, from filling the viewer's queue.
// After a handoff her pictures come first, since what her link had shown the last owner is not known here.
func (s *slot) expectBurst(now time.Duration) {
	m := s.member
	measurable := m.transport.TransportSequenceExtension != 0 && (m.downlink.Reported() > 0 || m.quality.Sent < maxUnreported)
	handedOff := m.inherited && now-m.takenOver() < resumeSpan
	if measurable && !handedOff && !s.track.screen() {
		m.downlink.ExpectBurst(now)
	}
}

// hold reports whether the slot must wait before it sends p.
func (pc *pacer) hold(s *slot, p *Packet, now time.Duration) bool {
	if p.info.Key && p.info.Start {
		s.expectBurst(now)
	}
	if pc.next == s || !pc.held && pc.member.downlink.Ready(now) {
		pc.next = nil
		return false
	}
	pc.held, s.waiting = true, p.Captured
	if p.Captured-s.keyCaptured < maxHold || s.track.screen() {
		s.keyAt = now // The viewer has yet to catch up, and would ask for a keyframe that it has.
	}
	pc.member.wake(now)
	if s.playing().layer.tooLate(p) {
		pc.member.downlink.GaveUp(now)
		s.abandon()
	}
	return true
}

// release sends the oldest packet that waits. Taking slots in turn would put
// all of the delay on the heaviest, which is the large tile.
func (pc *pacer) release(now time.Duration) {
	var oldest *slot
	for s := range pc.member.slots.video() {
		if s.waiting != 0 && s.track != nil && (oldest == nil || s.before(oldest)) {
			oldest = s
		}
	}
	pc.held = oldest != nil
	if pc.held {
		pc.next, oldest.waiting = oldest, 0
		oldest.pump(now)
		pc.next = nil
	}
}

// before reports whether the slot's waiting packet goes ahead of another's. A screen can wait, and a camera cannot.
func (s *slot) before(other *slot) bool {
	if s.track.screen() != other.track.screen() {
		return other.track.screen()
	}
	return s.waiting < other.waiting
}
