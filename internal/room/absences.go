package room

import "github.com/lanternwork/lantern/proto/logpb"

// absencesVersion is the first whose log says for how long a participant has been away.
const absencesVersion = 5

// LogsAbsences reports whether a Presence entry may have absences.
func (s *State) LogsAbsences() bool { return s.Version() >= absencesVersion }

func (s *State) applyAbsences(absences []*logpb.Absence) {
	for _, absence := range absences {
		if m := s.members[absence.Participant]; m != nil {
			m.AbsentS = absence.Seconds
		}
	}
}
