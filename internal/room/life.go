package room

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// lostIDs is far more ids than a meeting gives out in any history that a store could lose. A new era
// skips them, so that an id which somebody has kept means nobody else.
const lostIDs = 1_000_000

// Life tells one meeting from the others of its name: it is the epoch in which
// the meeting began. It is 0 for one whose snapshot an older build wrote.
type Life Epoch

// Follows reports whether the meeting began after an epoch, which was then another meeting's.
func (l Life) Follows(epoch Epoch) bool { return Epoch(l) > epoch }

// succession is where a log stands in its series of meetings. A log outlasts
// its meeting for as long as something still depends on it, and the next meeting
// of that name then goes on in the same log.
type succession struct {
	life  Life
	ended bool
	// These are of the last end, even once another meeting has begun.
	endedIn   Epoch
	endReason signalpb.End_Reason
	// interrupted is set from a claim in a new era until the end that it causes is logged.
	interrupted bool
	// These are as in logpb.State.
	first                                          Life
	lostFrom, lostUntil, endedThrough, wholeBefore Epoch
	endedUs                                        int64
}

// Life is that of the present meeting, or of the last if it has ended.
func (s *State) Life() Life { return s.meeting.life }

// Ended reports whether the meeting is over.
func (s *State) Ended() bool { return s.meeting.ended }

// Interrupted reports that the store has begun a new era. The owner must log the
// meeting's end, and the start of the one that continues it.
func (s *State) Interrupted() bool { return s.meeting.interrupted }

// Continues reports whether the meeting took the place of one that a new era interrupted.
func (s *State) Continues() bool {
	return !s.meeting.ended && s.meeting.endReason == signalpb.End_REASON_STORE_RESET
}

// CanStart reports whether the next meeting can start now. It needs an epoch of its
// own, since requests name their meeting by an epoch.
func (s *State) CanStart() bool { return s.epoch > s.meeting.endedIn }

// NeededUntil is when, on the room's clock, the last repeat of a command or of a
// join, or the last removed participant's token stops depending on the log.
func (s *State) NeededUntil() time.Duration {
	return time.Duration(max(s.commands.repeatableUntilUs, s.arrivals.GetGuestsUntilUs(), s.removals.untilUs())) * time.Microsecond
}

// End returns the entry that ends the meeting.
func End(reason signalpb.End_Reason) *logpb.Entry {
	return &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Ended{Ended: &signalpb.End{Reason: reason}}}}
}

// Start returns the entry that starts the next meeting, on a worker.
func (s *State) Start(worker string) *logpb.Entry {
	started := &signalpb.Moved{Epoch: uint64(s.epoch), Worker: worker, Started: true}
	return &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Moved{Moved: started}}}
}

func (s *State) enterEpoch(claim *logpb.Claim) {
	epoch := Epoch(claim.Epoch)
	switch {
	case s.position == 1:
		if s.meeting.ended = claim.NoMeeting; !claim.NoMeeting {
			s.boundary = boundary{s.position, claim.TimeUs}
		}
		era := FirstEpoch(cmp.Or(claim.Era, epoch.Era()))
		s.meeting.life, s.meeting.lostUntil, s.meeting.endedThrough = Life(epoch), era, Epoch(claim.EndedThrough)
		s.meeting.lostFrom = s.meeting.lostBefore(era, time.Duration(claim.TimeUs)*time.Microsecond)
	case epoch.Era() > s.epoch.Era():
		if claim.ComparedUs != 0 && s.meeting.endedUs >= claim.ComparedUs {
			s.meeting.outliveLost(FirstEpoch(epoch.Era()))
		} else {
			s.standForLost(Epoch(claim.HeirFrom))
		}
		if s.awaitSleepers(claim.TimeUs); !s.meeting.ended {
			s.interrupt(claim)
		}
	}
	s.epoch = epoch
}

// outliveLost is for a late era that finds an end since the restore. That follows every meeting that was lost, whatever
// its life, as an end in the era would. A meeting that has begun since has lost nothing.
func (m *succession) outliveLost(eraStart Epoch) {
	if m.ended {
		m.endedIn = eraStart
	} else {
		m.wholeBefore = eraStart
	}
}

// standForLost has a meeting that a late era finds continue the name's meetings that the restore lost. Those had
// the epochs between the name's last end and this meeting's start. heirFrom is as in the era's claim.
func (s *State) standForLost(heirFrom Epoch) {
	m := &s.meeting
	if heirFrom == 0 || m.ended || m.interrupted || s.Continues() || s.settings != nil && !s.Remembers() {
		return
	}
	if m.endedIn != 0 {
		heirFrom = m.endedIn + 1
	}
	m.first = min(m.life, Life(max(heirFrom, FirstEpoch(Epoch(m.life).Era()))))
}

// interrupt puts everybody out. This copy of the log may lack index ceilings that were used, so no key may be used again.
func (s *State) interrupt(claim *logpb.Claim) {
	// A second era can come before any owner has run, when the last id is no longer one that was given out.
	if s.Remembers() && !s.meeting.interrupted {
		s.interruptions = newest(append(s.interruptions, &logpb.Former{Life: uint64(s.Life()), Participant: s.lastID}), rememberedBreaks)
	}
	s.meeting.interrupted = true
	// It may lack a removal too, so it vouches for nobody.
	unvouched := func(former *logpb.Former) *logpb.Former {
		if former = proto.CloneOf(former); s.Remembers() {
			former.Interrupted = awaySecret(former)
		}
		// A removal since the restore follows every stay that was lost, whatever its life and id.
		if former.Removed && claim.ComparedUs != 0 && s.removals.since(former.Identity, claim.ComparedUs) {
			former.Life = uint64(FirstEpoch(Epoch(claim.Epoch).Era()))
		}
		former.TimedOut = 0
		return former
	}
	for i, former := range s.formers {
		s.formers[i] = unvouched(former)
	}
	s.bygones = s.bygones.replaced(unvouched)
	for _, m := range s.Members() {
		if former := s.addFormer(m); former != nil && s.Remembers() {
			former.Silenced, former.Interrupted = silencedSources(m), hashStart(m.Credentials.GetSecretHash())
		}
	}
	if s.Remembers() {
		s.lastID += lostIDs
	}
	s.keepPlaces()
	s.dropEverybody()
}

func (s *State) endMeeting(reason signalpb.End_Reason, nowUs int64) {
	first, last := s.firstLife(), s.meeting
	s.meeting = succession{life: s.meeting.life, ended: true, endedIn: s.epoch, endReason: reason, endedThrough: s.meeting.endedThrough}
	if reason != signalpb.End_REASON_STORE_RESET {
		s.boundary = boundary{s.position, nowUs}
		// The next meeting's first join is decided before that meeting starts.
		s.formers, s.bygones, s.entrance = nil, bygones{}, entrance{}
		if reason == signalpb.End_REASON_EMPTY { // Nobody decided that, but the records of removed stays go with it.
			nowUs = s.removals.lastUs()
		}
		if s.Remembers() {
			s.meeting.endedUs = max(last.endedUs, nowUs)
		}
	} else {
		s.meeting.first, s.meeting.lostFrom, s.meeting.lostUntil, s.meeting.wholeBefore = first, last.lostFrom, last.lostUntil, last.wholeBefore
	}
	s.dropEverybody()
}

// noteOver takes each entry once it is applied. The keys of a meeting that a new era ended pass to the one that continues it.
func (s *State) noteOver(entry *logpb.Entry) {
	if s.Remembers() && s.Ended() && s.meeting.endReason != signalpb.End_REASON_STORE_RESET && entry.TimeUs != 0 {
		s.commands.startLapse(entry.TimeUs)
	}
}

func (s *State) startMeeting(nowUs int64) {
	s.meeting.life, s.meeting.ended = Life(s.epoch), false
	if !s.Continues() {
		s.metadata, s.issuerAheadUs, s.boundary = s.saved.GetMetadata(), 0, boundary{s.position, nowUs}
		s.removals.expire(nowUs)
	}
	if !s.Continues() && s.Remembers() {
		s.meeting.lostFrom = s.meeting.lostBefore(s.epoch, time.Duration(nowUs)*time.Microsecond)
	}
}

func (s *State) dropEverybody() {
	s.roster.current = false
	s.entrance = entrance{policy: s.entrance.policy, returning: s.entrance.returning}
	clear(s.members)
	clear(s.tracks)
	clear(s.tracksOf)
	clear(s.viewers)
	clear(s.byIdentity)
	clear(s.bySecret)
	s.countDecided()
}
