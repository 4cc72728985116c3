package room

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file replays the records of the first two releases, wherever their rules differ from the present ones. It is
// frozen: a stored log must add up to the same state in every build. No such record is written any more, since an
// owner raises a log before it decides anything. TestLogsOfEarlierVersionsReplayAsTheyDid holds it to real logs.

// Legacy reports whether the log, at its present position, is from the first two releases or has yet to be opened.
func (s *State) Legacy() bool { return s.Version() < version.PastPeople }

// absorbLegacy is Absorb for such a log, up to and including the entry that raises it.
func (s *State) absorbLegacy(entry *logpb.Entry) {
	raises := entry.GetOpened().GetVersion() >= version.PastPeople
	if raises {
		s.ApplyArrivals(entry)
	}
	s.applyEvent(entry, s.happenLegacy)
	keyed := s.members[entry.GetKeys().GetParticipant()]
	mediaOnly := keyed.GetMediaOnly()
	s.applyDetail(entry)
	if keyed != nil {
		keyed.MediaOnly = mediaOnly // Keys were no sign of presence.
	}
	if raises {
		s.ApplyLegacyRaise(entry.TimeUs)
	}
}

func (s *State) happenLegacy(event *signalpb.Event, entry *logpb.Entry) {
	switch kind := event.Kind.(type) {
	case *signalpb.Event_Joined:
		s.applyJoin(kind.Joined, entry, func(m *logpb.Member, departed *logpb.DepartedParticipant) {
			m.AdminKeys, m.AdminSetUs = slices.Sorted(maps.Keys(departed.GetAdminAttributes())), departed.GetAdminSetUs()
		})
	case *signalpb.Event_Left:
		s.leaveLegacy(kind.Left, entry.TimeUs)
	case *signalpb.Event_Barred:
		s.ApplyLegacyRemoval(kind.Barred.Identity, s.Departed(kind.Barred.Identity), entry.TimeUs)
	case *signalpb.Event_Guest:
		s.ApplyLegacyGuest(kind.Guest, entry)
	case *signalpb.Event_Granted:
		if m := s.members[kind.Granted.Participant]; m != nil && entry.GetOverride() != nil {
			if !MayRead(ReaderOf(m).Grants) && MayRead(kind.Granted.Grants) {
				m.ReadsFrom = s.position
			}
			s.grant(m, kind.Granted.Grants, entry.GetOverride(), entry.TimeUs)
		}
	case *signalpb.Event_Attributes:
		if m := s.members[kind.Attributes.Participant]; m != nil {
			m.AdminSetUs = max(m.AdminSetUs, entry.TimeUs)
			setAttributes(m, kind.Attributes.Values, event.Actor == 0)
		}
	default:
		s.happen(event, entry)
	}
}

func (s *State) leaveLegacy(left *signalpb.Leave, nowUs int64) {
	m := s.members[left.Participant]
	if m == nil {
		return
	}
	var timedOut uint64
	if left.Reason == signalpb.Leave_REASON_TIMED_OUT {
		timedOut = joining.HashStart(m.Credentials.GetSecretHash())
	}
	s.ApplyLegacyDeparture(m, timedOut)
	s.remove(m)
	// The first release logged no time, and its removals kept nobody out.
	if left.Reason == signalpb.Leave_REASON_REMOVED && nowUs != 0 {
		s.ApplyLegacyRemoval(left.Identity, m.Credentials, nowUs)
	}
}

// interruptLegacy is interrupt for such a log, which keeps no place for anybody and skips no ids.
func (s *State) interruptLegacy() {
	s.ApplyLegacyNewEra()
	for _, m := range s.Members() {
		s.ApplyLegacyDeparture(m, 0)
	}
	s.dropEverybody()
}
