package forward

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/speaker"
)

const (
	// After a crash each idle stream is probed with every report, this many
	// times, until the receiver shows that it followed the jump.
	maxProbes = 8
	// clockMargin covers the difference between two owners' room clocks.
	clockMargin = 10 * time.Millisecond
)

// prober takes a member's receiver across the jump in indexes that follows a crash.
type prober struct {
	member *Member
	left   int
	// held says that no probe is sent until ReleaseProbes, but for that which goes ahead of a keyframe.
	held bool
}

// start is part of a takeover's first flight. Most probes wait for the member's first report,
// since they are ten packets for each member, and would hold up everybody else's media.
func (pr *prober) start(now time.Duration) {
	m := pr.member
	for _, s := range m.slots.all {
		s.timestamp, s.stamped = s.rate.ticks(now+s.loggedLead+leadStep+clockMargin), now
	}
	m.reporter.sendEmpty()
	m.retransmissionRequester.start(now)
	// An old owner that still runs may have another talker in a slot, with later timestamps than this owner's first.
	for number := range speaker.TalkerSlots {
		m.slots.talker(number).showJump(false, now) //mutant:probe-talkers
	}
}

// probe sends on the silent streams. That moves the receiver's replay windows past the old owner, which may still be sending.
func (pr *prober) probe(now time.Duration) {
	if pr.held {
		return
	}
	pr.left-- //mutant:probe-silent
	for s := range pr.member.slots.media() {
		// Such a client is told only of the slots that have a track, and Firefox gives any other SSRC to one of those.
		if s.track == nil && pr.member.transport.GatewayDtls { //mutant:idle-slots-unknown
			continue
		}
		s.showJump(true, now)
		if s.indexes.RTX().Jumped() {
			s.pad(true, probePadding, now)
		}
	}
}

// HadMedia reports that the member may have been sending or playing media when the room came here. The log says so only of our own clients.
func (m *Member) HadMedia() bool {
	played := func(s *slot) bool { return s.mapping.track != 0 || s.playing() != nil }
	return !m.resumes || len(m.sources.inbound) > 0 || slices.ContainsFunc(m.slots.all, played)
}

// HoldProbes leaves the probes out of the member's first flight, and off its reports.
func (m *Member) HoldProbes() { m.prober.held = true }

// ReleaseProbes sends those that were held.
func (m *Member) ReleaseProbes(now time.Duration) {
	m.prober.held = false
	if m.live && m.prober.left > 0 {
		m.prober.probe(now)
	}
}

// showJump sends padding on a silent stream whose receiver has yet to report the jump in its indexes. That shuts out
// the old owner, and lets a viewer ask for a keyframe's first packet, since nobody asks for what lies before a jump.
// Padding can be lost or overtaken, so it goes again just ahead of that keyframe, and with each report.
func (s *slot) showJump(again bool, now time.Duration) {
	// Until it sees the jump, a viewer goes on asking for what the failed worker left unrepaired, which a slot that may resume must hear.
	mayResume := s.pending && s.rate == videoRate
	owed := !s.jumpShown && !s.member.prober.held
	due := (again || owed) && !mayResume
	if due && s.member.live && s.playing() == nil && s.indexes.Media().Jumped() {
		s.jumpShown = s.pad(false, probePadding, now)
	}
}

// Arrive notes that the member has begun to send to this owner. If that took long, the keyframes
// that it was asked for meanwhile went to the last one, so they are asked for afresh.
func (m *Member) Arrive(now time.Duration) {
	m.reporter.planSpare(now)
	for _, t := range m.sources.tracks {
		for _, l := range t.layers {
			if l.asks > 0 && now-l.askedSince > eagerSpan { //mutant:ask-on-arrival
				l.asks, t.awaited, t.lookAfter = 0, now, 0
				t.wait()
			}
		}
	}
}

// IsLossyPublisher reports that others wait for the member's media, and that her link has lately lost packets.
func (m *Member) IsLossyPublisher(now time.Duration) bool {
	return len(m.sources.tracks) > 0 && now < m.downlink.lossiness.until
}

// RepeatFirstFlight follows a nomination that is sent again. Whatever lost the last one has most likely lost the report and the requests behind it.
func (m *Member) RepeatFirstFlight() {
	if !m.live || m.uplink.began != 0 {
		return
	}
	if m.prober.held {
		m.reporter.sendEmpty()
	}
	for _, t := range m.sources.tracks {
		for _, l := range t.layers {
			if l.asks > 0 && l.in != nil && !t.screen() {
				l.sendKeyframeRequest()
			}
		}
	}
}
