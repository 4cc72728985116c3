package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
)

const (
	reportInterval = time.Second
	unnoticedSkew  = 20 * time.Millisecond
	// A greater change is reported at once, and again in case that is lost.
	promptReports, promptSpacing = 3, 50 * time.Millisecond
	// fullCompound leaves room for one more sender report and the SRTCP trailer in 1,200 bytes.
	fullCompound = 1150

	// Transport-wide feedback goes out at the first interval once it covers
	// enough packets, and at the second whatever it covers. A new publisher gets
	// it faster, since its probes decide how soon it reaches its full rate.
	feedbackInterval, sparseFeedbackInterval = 100 * time.Millisecond, 250 * time.Millisecond
	feedbackPackets                          = 16
	rampInterval, rampTime                   = 50 * time.Millisecond, 3 * time.Second
)

// reports is the schedule of the RTCP that a member is sent.
type reports struct {
	reportDue     time.Duration
	promptReports int
	// Arrivals that no feedback has covered, and when the first of them came.
	uncovered      int
	uncoveredSince time.Duration
}

// startReports spreads members over the interval, as a takeover starts them together.
func (m *Member) startReports(now time.Duration) {
	m.reportDue = now + reportInterval/4 + time.Duration(m.id%64)*reportInterval/128
}

func (m *Member) arrived(sequence uint16, now time.Duration) {
	m.arrivals.Record(sequence, now)
	if m.uncovered == 0 {
		m.uncoveredSince = now
	}
	m.uncovered++
	m.wake(m.feedbackDue())
}

func (m *Member) feedbackDue() time.Duration {
	switch {
	case m.uncoveredSince-m.connected < rampTime:
		return m.uncoveredSince + rampInterval
	case m.uncovered >= feedbackPackets:
		return m.uncoveredSince + feedbackInterval
	}
	return m.uncoveredSince + sparseFeedbackInterval
}

func (m *Member) sendFeedback() {
	m.uncovered = 0
	for m.arrivals.Pending() {
		// libwebrtc hands feedback to its estimator only if it names one of its streams.
		var newest *inbound
		for _, in := range m.inbound {
			if newest == nil || in.layer != nil && (newest.layer == nil || in.newest.at > newest.newest.at) {
				newest = in
			}
		}
		m.sendControl(m.arrivals.AppendFeedback(m.path.Buffer(), 0, newest.ssrc))
	}
}

// report sends the periodic RTCP that is due.
func (m *Member) report(now time.Duration) {
	if m.uncovered > 0 && now >= m.feedbackDue() {
		m.sendFeedback()
	}
	if m.uncovered > 0 {
		m.wake(m.feedbackDue())
	}
	if now >= m.reportDue {
		m.sendReports(now)
		if m.promptReports = max(m.promptReports-1, 0); m.promptReports > 0 {
			m.reportDue = now + promptSpacing
		} else if m.reportDue = now + reportInterval; m.probes > 0 {
			m.probe(now)
		}
	}
	m.wake(m.reportDue)
}

// sendReports sends receiver and sender reports as one compound packet, or as
// few as will hold them, since the kernel's cost is by the datagram.
func (m *Member) sendReports(now time.Duration) {
	blocks := m.receptionBlocks(now)
	start := func() []byte {
		some := blocks[:min(len(blocks), feedback.MaxBlockBytes)]
		blocks = blocks[len(some):]
		return feedback.AppendReceiverReport(m.path.Buffer(), 0, some)
	}
	news, packet := len(blocks) > 0, start()
	for len(blocks) > 0 {
		m.sendControl(packet)
		packet = start()
	}
	// A sender report ties a slot's timestamps to the time of capture, which is
	// what keeps a talker's audio and video in step.
	for i := index.FirstAudio; i < len(m.slots); i++ {
		s := &m.slots[i]
		if s.packets == 0 || s.playing() == nil || now-s.stamped >= reportInterval {
			continue
		}
		if len(packet) > fullCompound {
			m.sendControl(packet)
			packet = start()
		}
		s.reportedSkew = s.skew
		news, packet = true, feedback.AppendSenderReport(packet, s.indexes.SSRC(), feedback.NTP(now), s.rate.ticks(now+s.skew), s.packets, s.octets)
	}
	if news {
		m.sendControl(packet)
	}
}

// realign brings the next report forward, once video's skew has changed by as much as lips would show.
func (s *slot) realign(now time.Duration) {
	if m := s.member; s.rate == videoRate && (s.skew-s.reportedSkew).Abs() > unnoticedSkew {
		if s.reportedSkew = s.skew; m.promptReports == 0 {
			m.reportDue = now
			m.wake(now)
		}
		m.promptReports = promptReports
	}
}

// receptionBlocks describes the streams that the member has sent since the last report.
func (m *Member) receptionBlocks(now time.Duration) []byte {
	blocks := m.room.scratch.blocks[:0]
	for _, in := range m.inbound {
		// A sender stops naming a stream once it is reported on, so a successor
		// must be able to read its name from the log by then.
		if in.committed && in.reception.Fresh() {
			if in.layer != nil {
				in.reception.AddLoss(in.layer.track.loss.recent(now))
			}
			blocks = in.reception.AppendBlock(blocks, in.ssrc, now)
		}
	}
	m.room.scratch.blocks = blocks
	return blocks
}

// repair asks the member again for the video packets that are missing.
func (m *Member) repair(now time.Duration) {
	scratch := m.room.scratch
	for _, t := range m.tracks {
		for _, l := range t.layers {
			if l.losses.Missing() == 0 {
				continue
			}
			if scratch.nacks = l.losses.Due(now, m.roundTrip, scratch.nacks[:0]); len(scratch.nacks) > 0 {
				m.sendControl(feedback.AppendNack(m.path.Buffer(), 0, l.in.ssrc, scratch.nacks))
			}
			m.wake(now)
		}
	}
}
