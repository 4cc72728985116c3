package room

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// AdmissionLasts is how long the fleet keeps space for a meeting for which the store has made a log.
const AdmissionLasts = time.Second

// NeededUntil is when, on the room's clock, the last repeat of a command or of a
// join, the last removed participant's token, or the last recording stops depending on the log.
func (s *State) NeededUntil() time.Duration {
	return max(time.Duration(max(s.commands.repeatableUntilUs, s.RemembersUntilUs()))*time.Microsecond, s.timelineNeededUntil(),
		s.recordings.NeededUntil()) //mutant:recording-keeps-log
}

// End returns the entry that ends the meeting.
func End(reason signalpb.End_Reason) *logpb.Entry {
	return &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Ended{Ended: &signalpb.End{Reason: reason}}}}
}

// Start returns the entry that starts the next meeting, on a worker.
func (s *State) Start(worker string) *logpb.Entry {
	started := &signalpb.Moved{Epoch: uint64(s.Epoch()), Worker: worker, Started: true}
	return s.announce(&logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Moved{Moved: started}}}, s.saved.GetExpectedSize())
}

func (s *State) enterEpoch(claim *logpb.Claim) {
	first := s.position == 1
	if first && !claim.NoMeeting {
		s.boundary = boundary{s.position, claim.TimeUs}
	}
	if s.ApplyClaim(claim, first) {
		s.interrupt()
	}
	if !s.Interrupted() {
		s.lastSummaries = nil
	}
}

// LastSummaries returns those of the sessions that a new era has interrupted, if their owner handed the room back.
// An old disk has none, since its people may have left, and been summed up, after it was copied.
func (s *State) LastSummaries() []*signalpb.Summary { return s.lastSummaries }

// PutOut returns the members that a new era has interrupted, as the log had them. No snapshot has them, so no decision may depend on them.
func (s *State) PutOut() []*logpb.Member { return s.putOut }

// interrupt puts everybody out. This copy of the log may lack index ceilings that were used, so no key may be used again.
func (s *State) interrupt() {
	if s.Legacy() {
		s.interruptLegacy()
		return
	}
	members := s.Members()
	s.putOut = append(s.putOut, members...)
	s.ApplyNewEra(members)
	for _, m := range members {
		departed := s.Departure(m)
		departed.Silenced, departed.Interrupted = silencedSources(m), joining.HashStart(m.Credentials.GetSecretHash())
		s.ApplyDeparture(m, departed)
	}
	s.lastID += lostIDs
	s.dropEverybody()
}

func (s *State) endMeeting(reason signalpb.End_Reason, nowUs int64) {
	s.ApplyEnd(reason)
	s.lastSummaries, s.putOut = nil, nil
	if s.EndedForGood() {
		s.boundary = boundary{s.position, nowUs}
		s.ApplyFinalEnd()
		s.agents.ApplyEnd()                      //mutant:jobs-end
		if reason == signalpb.End_REASON_EMPTY { // Those who were moved here while it stood empty have missed nothing.
			s.ApplyRevocation(s.visitedUs)
		} else {
			s.ApplyRevocation(nowUs)
		}
		s.visitedUs = 0
	}
	s.dropEverybody()
}

// noteOver takes each entry once it is applied. The keys of a meeting that a new era ended pass to the one that continues it.
func (s *State) noteOver(entry *logpb.Entry) {
	if s.EndedForGood() && entry.TimeUs != 0 {
		s.commands.startLapse(entry.TimeUs)
	}
}

func (s *State) startMeeting(nowUs int64) {
	s.ApplyStart()
	if !s.Continues() {
		s.metadata, s.boundary = s.saved.GetMetadata(), boundary{s.position, nowUs}
		s.ApplyFreshStart(nowUs)
	}
}

func (s *State) dropEverybody() {
	s.roster.current, s.hidden, s.people, s.decidedSize = false, 0, 0, 0
	s.ApplyEmptyWaitingRoom()
	clear(s.members)
	clear(s.tracks)
	clear(s.tracksOf)
	clear(s.viewers)
	clear(s.byIdentity)
	clear(s.bySecret)
}

// StillRemoved returns the identities whose removal would keep an old token out now.
func (s *State) StillRemoved(now time.Duration) []string {
	const longAgoUs = 1
	return slices.DeleteFunc(s.Removed(), func(identity string) bool { return !s.Barred(identity, longAgoUs, now) })
}
