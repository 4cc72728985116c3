package client

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

const (
	feedbackInterval = 100 * time.Millisecond
	nackInterval     = 6 * time.Millisecond
	reportInterval   = time.Second
	// promptReport follows a handoff or a new stream. The report tells the worker
	// how far its successor may jump, and waits just long enough to cover every stream.
	promptReport = 30 * time.Millisecond
	// pauseAfter is when a client that has stopped writing shows that it is still there, or it would be taken to be cut off.
	pauseAfter = 700 * time.Millisecond
	// maxBlocks keeps a receiver report, at 24 bytes a block, within a datagram.
	maxBlocks = 40 * 24
)

// tick sends the RTCP that is due.
func (r *receiver) tick(now time.Duration) {
	r.gap.tick(r.t.c, now)
	alarm := &r.t.c.alarm
	if alarm.due(&r.pauseAt, now) {
		r.showPresence(now)
	}
	if alarm.due(&r.askAgainAt, now) {
		r.askForDropped()
	}
	if alarm.due(&r.stuckAt, now) {
		r.askForStuck(now)
	}
	arrivals, nacks, reports := alarm.due(&r.feedbackAt, now), alarm.due(&r.nackAt, now), alarm.due(&r.reportAt, now)
	if !arrivals && !nacks && !reports {
		return
	}
	b := r.t.newBurst()
	if nacks {
		r.addNacks(b, now)
	}
	if reports {
		r.addReports(b, now)
	}
	for arrivals && r.arrivals.Pending() {
		b.addRTCP(r.arrivals.AppendFeedback(b.buffer(), r.ssrc, r.lastSSRC))
	}
	b.send()
}

func (r *receiver) addNacks(b *burst, now time.Duration) {
	roundTrip := r.t.ice.leastTrip()
	for _, s := range r.sources {
		if s.streams == nil || s.losses.Missing() == 0 {
			continue
		}
		var space [32]uint16
		due := s.losses.Due(now, roundTrip, space[:0])
		r.t.c.stats.Nacked += uint64(len(due))
		b.addRTCP(feedback.AppendNack(b.buffer(), r.ssrc, s.ssrc, due))
		r.t.c.alarm.setBy(&r.nackAt, now+max(nackInterval, roundTrip/4))
	}
}

func (r *receiver) addReports(b *burst, now time.Duration) {
	var space [maxBlocks + 2*24]byte
	blocks := space[:0]
	for i, s := range r.sources {
		if s.streams != nil && s.media.reception.Fresh() {
			blocks = s.media.reception.AppendBlock(blocks, s.ssrc, now)
		}
		if s.streams != nil && s.repair.reception.Fresh() {
			blocks = s.repair.reception.AppendBlock(blocks, s.ssrc+1, now)
		}
		if len(blocks) >= maxBlocks || (len(blocks) > 0 && i == len(r.sources)-1) {
			b.addRTCP(feedback.AppendReceiverReport(b.buffer(), r.ssrc, blocks))
			blocks = blocks[:0]
		}
	}
}

// showPresence sends an empty report. Without signalling the worker keeps a
// participant only on fresh SRTP or SRTCP, and a quiet room gives no cause for either.
func (r *receiver) showPresence(now time.Duration) {
	if now-r.presenceShown >= pauseAfter {
		r.sendEmptyReport(now)
	}
}

func (r *receiver) sendEmptyReport(now time.Duration) {
	if r.t.cipher == nil {
		return
	}
	r.presenceShown = now
	b := r.t.newBurst()
	b.addRTCP(feedback.AppendReceiverReport(b.buffer(), r.ssrc, nil))
	b.send()
}

// refetch treats packets that came as lost.
func (r *receiver) refetch(ssrc uint32, indexes []uint64, now time.Duration) {
	s := r.find(ssrc)
	if s == nil {
		return
	}
	for _, index := range indexes {
		s.seen.forget(index)
		s.losses.Expect(index, index+1, now)
	}
	r.t.c.alarm.setBy(&r.nackAt, now)
}

// RequestKeyframe asks for one of the track in a video slot, for a decoder that has to start again. The request may be lost.
func (c *Client) RequestKeyframe(slot int) {
	c.mu.Lock()
	defer c.unlock()
	if c.transport == nil || c.transport.cipher == nil {
		return
	}
	r := &c.transport.receiver
	for _, s := range r.sources {
		if own := r.slots[s.slot]; s.video && own.number == slot && own.newest == s.ssrc {
			r.requestKeyframe(s.ssrc)
		}
	}
}

func (r *receiver) requestKeyframe(ssrc uint32) {
	r.t.c.stats.KeyframeRequests++
	b := r.t.newBurst()
	b.addRTCP(feedback.AppendPLI(b.buffer(), r.ssrc, ssrc))
	b.send()
}

// receiveRTCP reports whether d was authentic.
func (t *transport) receiveRTCP(d []byte, now time.Duration) bool {
	compound, err := t.cipher.inbound().DecryptRTCP(d, d, &t.cipher.rtcp)
	if err != nil {
		return false
	}
	t.ice.heardRTCP(now)
	for p := range feedback.Packets(compound) {
		switch p.Kind() {
		case feedback.SenderReport, feedback.ReceiverReport:
			t.receiveReport(p, now)
		case feedback.Nack:
			if e := t.c.encodingOf(p.Media()); e != nil {
				e.retransmit(p, now)
			}
		case feedback.KeyframeRequest:
			if e := t.c.encodingOf(p.Media()); e != nil && e.track.video {
				notify(t.c, e.track.cfg.OnKeyframeRequest, e.layer)
			}
		case feedback.TransportFeedback:
			t.ice.heardFeedback(now)
			t.acknowledged.take(p)
		case feedback.Other:
		}
	}
	return true
}

func (t *transport) receiveReport(p feedback.Packet, now time.Duration) {
	if s := t.receiver.find(p.Sender()); p.Kind() == feedback.SenderReport && s != nil && s.ssrc == p.Sender() {
		slot := t.receiver.slots[s.slot]
		if s.streams != nil {
			ntp, timestamp := p.SenderInfo()
			slot.clock.report(timestamp, feedback.FromNTP(ntp), now)
			s.media.reception.SenderReport(ntp, now)
		}
		notify(t.c, t.c.cfg.Trace.Reported, SenderReport{SSRC: s.ssrc, Packets: p.SenderPackets(), Video: s.video, Slot: slot.number})
	}
	for block := range p.Blocks() {
		if e := t.c.encodingOf(block.SSRC); e != nil {
			t.uplink.report(block.FractionLost > 0, t.ice.leastTrip(), now)
			e.media.known = e.media.known || block.SSRC == e.media.ssrc
			e.repair.known = e.repair.known || block.SSRC == e.repair.ssrc
		}
	}
}
