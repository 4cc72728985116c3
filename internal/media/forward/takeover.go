package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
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
}

// start is part of a takeover's first flight. Most probes wait for the member's first report,
// since they are ten packets for each member, and would hold up everybody else's media.
func (pr *prober) start(now time.Duration) {
	m := pr.member
	for i := range m.slots.all {
		s := &m.slots.all[i]
		s.timestamp, s.stamped = s.rate.ticks(now+s.loggedLead+leadStep+clockMargin), now
	}
	m.out.sendControl(feedback.AppendReceiverReport(m.out.path.Buffer(), 0, nil))
	m.fetcher.start(now)
	// An old owner that still runs may have another talker in a slot, with later timestamps than this owner's first.
	for number := range speaker.TalkerSlots {
		if s := m.slots.talker(number); s.indexes.Media().Jumped() && s.playing() == nil { //mutant:probe-talkers
			s.pad(false, probePadding, now)
		}
	}
}

// probe sends on the silent streams. That moves the receiver's replay windows past the old owner, which may still be sending.
func (pr *prober) probe(now time.Duration) {
	pr.left-- //mutant:probe-silent
	for s := range pr.member.slots.media() {
		// Until it sees the jump, a viewer goes on asking for what the failed worker left unrepaired.
		if s.indexes.Media().Jumped() && s.playing() == nil && (!s.pending || s.rate == audioRate) {
			s.pad(false, probePadding, now)
		}
		if s.indexes.RTX().Jumped() {
			s.pad(true, probePadding, now)
		}
	}
}

// Arrive notes that the member has begun to send to this owner. If that took long, the keyframes
// that it was asked for meanwhile went to the last one, so they are asked for afresh.
func (m *Member) Arrive(now time.Duration) {
	for _, t := range m.sources.tracks {
		for _, l := range t.layers {
			if l.asks > 0 && now-l.askedSince > eagerSpan { //mutant:ask-on-arrival
				l.asks, t.awaited, t.lookAfter = 0, now, 0
				t.wait()
			}
		}
	}
}
