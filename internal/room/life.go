package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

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
	// continued is what the meeting goes on with from earlier eras, as in logpb.State.
	continued []*logpb.Former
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
func (s *State) CanStart() bool { return s.epoch > s.meeting.endedIn } //mutant:meeting-epoch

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
		s.meeting.life = Life(epoch)
	case startsEra(claim) && !s.meeting.ended:
		s.interrupt()
	}
	s.epoch, s.era = epoch, EraOf(claim)
}

// interrupt puts everybody out. This copy of the log may lack index ceilings that were used, so no key may be used again.
func (s *State) interrupt() {
	if !s.meeting.interrupted {
		s.meeting.continues(&logpb.Former{Life: uint64(s.Life())})
	}
	if s.meeting.interrupted = true; s.Legacy() {
		s.interruptLegacy()
		return
	}
	// It may lack a removal too, so it vouches for nobody.
	unvouched := func(former *logpb.Former) *logpb.Former {
		former = proto.CloneOf(former)
		former.Interrupted, former.TimedOut = awaySecret(former), 0
		return former
	}
	for i, former := range s.formers {
		s.formers[i] = unvouched(former)
	}
	s.bygones = s.bygones.replaced(unvouched)
	for _, m := range s.Members() {
		former := s.addFormer(m)
		former.Silenced, former.Interrupted = silencedSources(m), hashStart(m.Credentials.GetSecretHash())
	}
	s.lastID += lostIDs
	s.keepPlaces()
	s.dropEverybody()
}

func (s *State) endMeeting(reason signalpb.End_Reason, nowUs int64) {
	continued := s.meeting.continued
	s.meeting = succession{life: s.meeting.life, ended: true, endedIn: s.epoch, endReason: reason}
	if reason != signalpb.End_REASON_STORE_RESET {
		s.boundary = boundary{s.position, nowUs}
		// The next meeting's first join is decided before that meeting starts.
		s.formers, s.bygones, s.entrance = nil, bygones{}, entrance{}
	} else {
		s.meeting.continued = continued
	}
	s.dropEverybody()
}

// noteOver takes each entry once it is applied. The keys of a meeting that a new era ended pass to the one that continues it.
func (s *State) noteOver(entry *logpb.Entry) {
	if s.Ended() && s.meeting.endReason != signalpb.End_REASON_STORE_RESET && entry.TimeUs != 0 {
		s.commands.startLapse(entry.TimeUs)
	}
}

func (s *State) startMeeting(nowUs int64) {
	s.meeting.life, s.meeting.ended = Life(s.epoch), false
	if !s.Continues() {
		s.metadata, s.issuerAheadUs, s.boundary = s.saved.GetMetadata(), 0, boundary{s.position, nowUs}
		s.removals.expire(nowUs)
	}
}

func (s *State) dropEverybody() {
	s.roster.current = false
	s.entrance = entrance{
		policy:    s.entrance.policy, //mutant:keep-policy
		returning: s.entrance.returning,
	}
	clear(s.members)
	clear(s.tracks)
	clear(s.tracksOf)
	clear(s.viewers)
	clear(s.byIdentity)
	clear(s.bySecret)
	s.countDecided()
}
