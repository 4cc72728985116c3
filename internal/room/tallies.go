package room

import (
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/proto/logpb"
)

// talliesVersion is the first room version whose workers all keep what the summaries of stays need.
const talliesVersion = 5

// KeepsTallies reports whether the log may have tallies.
func (s *State) KeepsTallies() bool { return s.Version() >= talliesVersion }

func (s *State) applyTallies(tallies *logpb.Tallies) {
	for _, tally := range tallies.GetTallies() {
		if m := s.members[tally.Participant]; m != nil {
			m.Tally = summary.Sum(m.Tally, tally)
		}
	}
}

func (s *State) countHandoff(m *logpb.Member, claim *logpb.Claim) {
	switch {
	case !s.KeepsTallies():
	case claim.Cause == logpb.Claim_CAUSE_DRAINED:
		m.Drains++
	default:
		m.Crashes++
	}
}
