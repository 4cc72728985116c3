package room

import "github.com/lanternwork/lantern/proto/logpb"

func (s *State) applyAbsences(absences []*logpb.Absence) {
	for _, absence := range absences {
		if m := s.members[absence.Participant]; m != nil {
			m.AbsentS = absence.Seconds
		}
	}
}
