package rtc

import (
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// vouchGap is the least time between two reports that a bot is alive.
	vouchGap = tick / 4
	// botSilence is for how long a bot may answer nothing before its owner is told. It is probed at each tick.
	botSilence = 3 * tick / 2
)

// isBot reports whether the client was dispatched. Its job goes to another bot if the room's owner hears nothing of it,
// and is over if it leaves. So its gateway passes on each sign of life, and never leaves in the name of one that it has lost.
func (h *hello) isBot() bool { return h.claims.Job != 0 }

// vouch follows whatever shows that the client is alive. A bot may have no media by which its owner could tell.
func (s *participantSession) vouch() {
	if s.hello.isBot() && s.since(s.vouched) >= vouchGap {
		s.vouched = s.now
		s.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: new(signalpb.Report)}})
	}
}

// checkBot follows each tick.
func (s *participantSession) checkBot() {
	if s.hello.isBot() && s.since(s.vouched) > botSilence {
		s.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: &signalpb.Report{Unanswered: true}}})
	}
}
