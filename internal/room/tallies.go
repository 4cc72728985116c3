package room

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// keepsTallies reports whether the log may have tallies.
func (s *State) keepsTallies() bool { return s.Version() >= version.Tallies }

func (s *State) applyTallies(tallies *logpb.Tallies) {
	for _, tally := range tallies.GetTallies() {
		if m := s.members[tally.Participant]; m != nil {
			m.Tally, m.Doubted = summary.Replay(m.Tally, tally, s.Version()), false
		}
	}
}

// doubtSessions takes a claim that breaks the log. After a loss, any member may have left and been billed in what is gone.
func (s *State) doubtSessions(claim *logpb.Claim) {
	for _, m := range s.members {
		m.Doubted = m.Doubted || claim.AfterLoss
	}
}

// Recounts has the summaries that replace those of some entries, by their positions.
type Recounts map[uint64][]*signalpb.Summary

// Note takes any entry.
func (all Recounts) Note(entry *logpb.Entry) {
	if recount := entry.GetRecount(); recount != nil {
		all[recount.Position] = recount.Summaries
	}
}

// Apply returns an entry with its last summaries. It copies one that it changes.
func (all Recounts) Apply(entry *logpb.Entry) *logpb.Entry {
	if summaries, found := all[entry.GetEvent().GetPosition()]; found {
		entry = proto.CloneOf(entry)
		entry.Summaries = summaries
	}
	return entry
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
