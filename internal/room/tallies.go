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
			m.Tally = summary.Replay(m.Tally, tally, s.Version())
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
		m.Tally = summary.AfterCrash(m.Tally, s.LastRanUs(claim)/1000)
	}
}

// LastRanUs returns until when the owner that a claim replaces is taken to have run, or 0.
func (s *State) LastRanUs(claim *logpb.Claim) int64 {
	if s.Version() >= version.RunningTotals {
		return claim.LastRanUs //mutant:last-ran
	}
	return min(s.crashedUs(claim), claim.TimeUs-int64(claim.OutageUs))
}
