package room

import (
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// keepsTallies reports whether the log may have tallies.
func (s *State) keepsTallies() bool { return s.Version() >= version.Tallies }

func (s *State) applyTallies(tallies *logpb.Tallies) {
	for _, tally := range tallies.GetTallies() {
		if m := s.members[tally.Participant]; m != nil {
			m.Tally = summary.Sum(m.Tally, tally)
		}
	}
}

func (s *State) countHandoff(m *logpb.Member, claim *logpb.Claim) {
	switch {
	case !s.keepsTallies():
	case claim.Cause == logpb.Claim_CAUSE_DRAINED:
		m.Drains++
	default:
		m.Crashes++
		m.Tally = summary.AfterCrash(m.Tally, lastRanMs(claim))
	}
}

// lastRanMs returns when the owner that a claim replaces was last known to run, or 0.
func lastRanMs(claim *logpb.Claim) int64 {
	if claim.SilenceUs == 0 {
		return 0
	}
	return (claim.TimeUs - int64(claim.SilenceUs)) / 1000
}
