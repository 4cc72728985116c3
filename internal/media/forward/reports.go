package forward

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

const (
	reportInterval = time.Second
	// Reports fall on multiples of reportGrid, so that a quiet room is seldom woken.
	reportGrid    = reportInterval / 4
	unnoticedSkew = 20 * time.Millisecond
	// A greater change is reported at once, and again in case that is lost.
	promptReports, promptSpacing = 3, 50 * time.Millisecond
	// fullCompound leaves room for one more sender report and the SRTCP trailer in 1,200 bytes.
	fullCompound = 1150
)

// reporter sends a member its sender and receiver reports.
type reporter struct {
	member *Member
	due    time.Duration
	// prompt is how many are yet to follow at promptSpacing.
	prompt int
	// spareDue is when an idle member is sent one more, or 0. Unlike a prompt one, that leaves due where start has spread it.
	spareDue time.Duration

	referenceTimes feedback.ReferenceTimes
}

// start spreads members over the interval, as a takeover starts them together.
func (r *reporter) start(now time.Duration) {
	r.due = now + reportInterval/4 + time.Duration(r.member.id%64)*reportInterval/128
}

// service sends the periodic RTCP that is due.
func (r *reporter) service(now time.Duration) {
	m := r.member
	if r.spareDue != 0 && now >= r.spareDue {
		r.spareDue = 0
		r.send(now)
	}
	if now >= r.due {
		r.send(now)
		if !m.quiet(now) {
			for s := range m.slots.video() {
				s.repeatTail(now)
			}
		}
		r.prompt = max(r.prompt-1, 0)
		if r.prompt > 0 {
			r.due = now + promptSpacing
		} else {
			r.due = now + reportInterval - (now-m.room.started)%reportGrid
			if m.prober.left > 0 {
				m.prober.probe(now)
			}
		}
	}
	m.wake(min(r.due, cmp.Or(r.spareDue, r.due)))
}

// send sends receiver and sender reports as one compound packet, or as
// few as will hold them, since the kernel's cost is by the datagram. It goes out even
// with nothing in it, since it also tells a client without media that its worker is alive.
func (r *reporter) send(now time.Duration) {
	m := r.member
	alone := m.isThirdParty() && r.sendAlone(now)
	if m.quiet(now) {
		r.sendEmpty()
		return
	}
	blocks := r.receptionBlocks(now)
	start := func() []byte {
		some := blocks[:min(len(blocks), feedback.MaxBlockBytes)]
		blocks = blocks[len(some):]
		return feedback.AppendReceiverReport(m.out.path.Buffer(), 0, some)
	}
	packet := start()
	for len(blocks) > 0 {
		m.out.sendControl(packet)
		packet = start()
	}
	packet = r.referenceTimes.AppendAnswers(packet, 0, now)
	// A sender report ties a slot's timestamps to the time of capture, which is
	// what keeps a talker's audio and video in step.
	for s := range m.slots.media() {
		if alone || s.packets == 0 || s.playing() == nil || now-s.stamped >= reportInterval {
			continue
		}
		if len(packet) > fullCompound {
			m.out.sendControl(packet)
			packet = start()
		}
		packet = s.appendReport(packet, now)
	}
	m.out.sendControl(packet)
}

func (r *reporter) sendEmpty() {
	out := &r.member.out
	out.sendControl(feedback.AppendReceiverReport(out.path.Buffer(), 0, nil))
}

// sendAlone sends each slot's sender report in a datagram of its own, and reports whether it could. Some standard players look for one
// only at a datagram's start, and send no RTCP but in answer to it. They show by that that they are there, so an idle slot has a report too.
func (r *reporter) sendAlone(now time.Duration) (sent bool) {
	path := r.member.out.path
	for s := range r.member.slots.media() {
		if sealed := s.indexes.SealReport(s.appendReport(path.Buffer(), now)); sealed != nil {
			path.Send(sealed)
			sent = true
		}
	}
	return sent
}

func (s *slot) appendReport(packet []byte, now time.Duration) []byte {
	s.reportedSkew = s.skew
	return feedback.AppendSenderReport(packet, s.indexes.SSRC(), feedback.NTP(now), s.rate.ticks(now+s.skew), s.packets, s.octets)
}

// realign brings the next report forward, once video's skew has changed by as much as lips would show.
func (s *slot) realign(now time.Duration) {
	if m := s.member; s.rate == videoRate && (s.skew-s.reportedSkew).Abs() > unnoticedSkew {
		s.reportedSkew = s.skew
		m.ReportPromptly(now)
	}
}

// ReportIfIdle sends one more report to a member that is sent no media. It learns by nothing else that a new path carries SRTCP.
// The regular ones stay where start has spread them, or a drained room's would all leave together from then on.
func (m *Member) ReportIfIdle(now time.Duration) {
	if m.live && m.idle() {
		m.reporter.send(now)
	}
}

func (m *Member) idle() bool {
	for s := range m.slots.media() {
		if s.playing() != nil {
			return false
		}
	}
	return true
}

// planSpare repeats an idle member's first report, once the burst in which that may have been lost is over.
func (r *reporter) planSpare(now time.Duration) {
	if m := r.member; m.idle() {
		r.spareDue = now + promptSpacing
		m.wake(r.spareDue)
	}
}

// ReportPromptly sends the member a report at once, and again in case that is lost.
func (m *Member) ReportPromptly(now time.Duration) {
	if m.reporter.prompt == 0 {
		m.reporter.due = now
		m.wake(now)
	}
	m.reporter.prompt = promptReports
}

// receptionBlocks describes the streams that the member has sent since the last report.
func (r *reporter) receptionBlocks(now time.Duration) []byte {
	m := r.member
	blocks := m.room.scratch.blocks[:0]
	for _, in := range m.sources.inbound {
		// A sender stops naming a stream once it is reported on, so a successor
		// must be able to read its name from the log by then.
		if in.committed && //mutant:name-committed
			in.reception.Fresh() {
			if in.layer != nil {
				in.reception.AddLoss(in.layer.track.loss.recent(now))
			}
			blocks = in.reception.AppendBlock(blocks, in.ssrc, now)
		}
	}
	m.room.scratch.blocks = blocks
	return blocks
}
