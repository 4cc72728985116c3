package owner

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// standbys are the workers to which a room's clients should keep checked ICE pairs.
type standbys struct {
	// standby is the first, and second the one after it. Either may be nil.
	standby, second *logpb.Worker
	// appointed is when the first was named.
	appointed time.Duration
	// secondPosts are the times at which everybody is yet to be posted her route, for a second that was named by itself.
	secondPosts []time.Duration
	// dismissals counts how often each worker has ceased to be either.
	dismissals map[uint64]uint64
}

// appointment returns a standby's number in Routes, or 0 for nil. A worker that is named again may have forgotten its
// pairs, so it gets another. One that goes on under the next owner mostly keeps its number, and clients then keep their pairs.
func (s *standbys) appointment(worker *logpb.Worker) uint64 {
	return worker.GetId() + s.dismissals[worker.GetId()]
}

func (s *standbys) describe(route *signalpb.Route) {
	route.Standby, route.StandbyAddresses = s.appointment(s.standby), s.standby.GetMediaAddresses()
	route.SecondStandby, route.SecondStandbyAddresses = s.appointment(s.second), s.second.GetMediaAddresses()
}

// replace reports whether clients must be told. They need not hear of a place that is empty, since their last pair does no harm.
func (s *standbys) replace(first, second *logpb.Worker, now time.Duration) (news bool) {
	if s.dismissals == nil {
		s.dismissals = map[uint64]uint64{}
	}
	for _, former := range []*logpb.Worker{s.standby, s.second} {
		if former != nil && former.Id != first.GetId() && former.Id != second.GetId() {
			s.dismissals[former.Id]++
		}
	}
	newFirst, newSecond := first != nil && first.Id != s.standby.GetId(), second != nil && second.Id != s.second.GetId()
	if newFirst {
		s.appointed = now
	} else if newSecond {
		s.secondPosts = []time.Duration{now + postAfter, now + 2*postAfter} // One may be lost.
	}
	s.standby, s.second = first, second
	return newFirst || newSecond
}

// setStandbys tells the clients of new standbys.
func (t *transports) setStandbys(first, second *logpb.Worker) {
	if news := t.standbys.replace(first, second, t.clock()); !news || t.phase != Running {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(t.people)) {
		if p := t.people[id]; len(p.sessions) > 0 { //mutant:tell-standby
			t.tell(p, t.route(p))
		}
	}
	t.postRoutes()
}
