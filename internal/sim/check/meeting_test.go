package check_test

import (
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// fallAsleep has Ann stop her camera, and takes everybody off the network for a time.
func fallAsleep(s *stage, lasts time.Duration) {
	s.source.Capture(false, s.now)
	for _, p := range s.people {
		p.Detached(s.now)
	}
	s.now += lasts
}

// nextMeeting starts another of the room's name, in a new log or in the same, and returns the people of the last.
func nextMeeting(s *stage, newLog bool) map[uint32]*check.Participant {
	s.must(s.room.Audit(s.log, s.now))
	if newLog {
		s.log = &logpb.Log{Room: "r", First: 1}
	} else {
		s.commit(&signalpb.Event{Kind: &signalpb.Event_Ended{Ended: &signalpb.End{}}})
	}
	s.claim("w2", logpb.Claim_CAUSE_CREATED)
	if !newLog {
		s.commit(&signalpb.Event{Kind: &signalpb.Event_Moved{Moved: &signalpb.Moved{Epoch: s.epoch, Started: true}}})
	}
	last := s.people
	s.meetingID, s.earlier, s.source = s.epoch, s.earlier+1, nil
	s.people, s.counters = map[uint32]*check.Participant{}, map[uint32]uint64{}
	return last
}

// reuse gives the name, its ids and its counters to others, once the first have been away for a time.
func reuse(s *stage, away time.Duration, newLog bool) map[uint32]*check.Participant {
	fallAsleep(s, away)
	last := nextMeeting(s, newLog)
	s.join(ann)
	s.change(ann, metadata("x"))
	return last
}

func giveUp(s *stage, people map[uint32]*check.Participant) {
	for _, p := range people {
		p.Leaves(s.now)
	}
}

var meetingPlots = []plot{
	{"the next meeting has a new log", nil, func(s *stage) { giveUp(s, reuse(s, time.Minute, true)) }},
	{"the next meeting goes on in the log", nil, func(s *stage) { giveUp(s, reuse(s, time.Minute, false)) }},
	{"a read of the last meeting's log comes late", nil, func(s *stage) {
		old := s.log
		giveUp(s, reuse(s, time.Minute, true))
		s.must(s.room.Audit(old, s.now))
	}},
	{"a meeting that nobody entered comes between two others", nil, func(s *stage) {
		fallAsleep(s, time.Minute)
		giveUp(s, nextMeeting(s, true))
		s.commit(metadata("x"))
		nextMeeting(s, true)
		s.join(ann)
	}},
	{"a log starts again under its people", kinds(check.LostAckedChange, check.NeverRecovered), func(s *stage) {
		reuse(s, 0, true)
		s.now += 3 * time.Second
	}},
	{"a log starts again under people who were once away, and came back", kinds(check.LostAckedChange, check.NeverRecovered), func(s *stage) {
		fallAsleep(s, 25*time.Second)
		for id, p := range s.people {
			p.Uses("g1", s.now)
			s.attach(id, &signalpb.Attached{})
		}
		s.now += time.Second
		reuse(s, 0, true)
		s.now += 3 * time.Second
	}},
	{"a stay goes on in the next meeting", kinds(check.OrderFork), func(s *stage) {
		last := reuse(s, time.Minute, true)
		s.people[bob] = last[bob]
		s.attach(bob, &signalpb.Attached{})
		giveUp(s, last)
	}},
	{"a join takes effect in two meetings", kinds(check.RefusedChangeApplied), func(s *stage) {
		fallAsleep(s, time.Minute)
		copied := s.log.Records[1]
		giveUp(s, nextMeeting(s, true))
		s.log.Records = append(s.log.Records, copied)
	}},
	{"somebody joins again, and by chance has her old id", kinds(check.CallDropped), func(s *stage) {
		fallAsleep(s, time.Minute)
		last := nextMeeting(s, true)
		s.people[bob] = last[bob]
		last[bob].Admitted(closed(signalpb.Error_CODE_REJOIN), s.now)
		s.attach(bob, &signalpb.Attached{Roster: s.roster()})
		giveUp(s, last)
	}},
}
