package room

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file replays the records of the first two releases, wherever their rules differ from the present ones. It is
// frozen: a stored log must add up to the same state in every build. No such record is written any more, since an
// owner raises a log before it decides anything. TestLogsOfEarlierVersionsReplayAsTheyDid holds it to real logs.

// firstPresentVersion added what a room remembers of those who have left, of its past meetings and of admin calls.
const firstPresentVersion = 3

// Legacy reports whether the log, at its present position, is from the first two releases or has yet to be opened.
func (s *State) Legacy() bool { return s.Version() < firstPresentVersion }

// absorbLegacy is absorb for such a log, up to and including the entry that raises it.
func (s *State) absorbLegacy(entry *logpb.Entry) {
	raises := entry.GetOpened().GetVersion() >= firstPresentVersion
	if raises {
		s.trackArrivals(entry)
	}
	s.applyEvent(entry, s.happenLegacy)
	keyed := s.members[entry.GetKeys().GetParticipant()]
	mediaOnly := keyed.GetMediaOnly()
	if s.applyDetail(entry); keyed != nil {
		keyed.MediaOnly = mediaOnly // Keys were no sign of presence.
	}
	if raises {
		s.prolongRemovals(entry.TimeUs)
	}
}

func (s *State) happenLegacy(event *signalpb.Event, entry *logpb.Entry) {
	switch kind := event.Kind.(type) {
	case *signalpb.Event_Joined:
		s.applyJoin(kind.Joined, entry, func(m *logpb.Member, former *logpb.Former) {
			m.AdminKeys, m.AdminSetUs = slices.Sorted(maps.Keys(former.GetAdminAttributes())), former.GetAdminSetUs()
		})
	case *signalpb.Event_Left:
		s.leaveLegacy(kind.Left, entry.TimeUs)
	case *signalpb.Event_Barred:
		s.barLegacy(kind.Barred.Identity, s.former(kind.Barred.Identity), entry.TimeUs)
	case *signalpb.Event_Guest:
		if listed := s.entrance.find(kind.Guest.Identity); listed != nil && kind.Guest.State == signalpb.Guest_STATE_DENIED {
			s.barLegacy(kind.Guest.Identity, listed, entry.TimeUs)
		}
		s.entrance.applyGuest(kind.Guest, entry.GetGuest())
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
	if m != nil {
		s.addFormerLegacy(m)
		s.remove(m)
	}
	switch former := s.formers.find(left.Identity); {
	// The first release logged no time, and its removals kept nobody out.
	case left.Reason == signalpb.Leave_REASON_REMOVED && nowUs != 0:
		s.barLegacy(left.Identity, m.GetCredentials(), nowUs)
	case left.Reason == signalpb.Leave_REASON_TIMED_OUT && former != nil:
		former.TimedOut = hashStart(m.GetCredentials().GetSecretHash())
	}
}

// addFormerLegacy forgets those who left earliest. The first release logged nothing of the token, and so had nothing to remember.
func (s *State) addFormerLegacy(m *logpb.Member) {
	if m.Credentials.GetExpiresUs() == 0 && len(m.AdminKeys)+len(m.Rulings) == 0 && m.Override == nil {
		return
	}
	excess := max(0, len(s.formers)+1-rememberedDepartures)
	for _, former := range s.formers[:excess] {
		s.decidedSize -= decidedSize(former.Identity, former)
	}
	s.formers = append(s.formers[excess:], formerOf(m))
}

// barLegacy makes a removal that lasts only as long as the token in use.
func (s *State) barLegacy(identity string, held heldToken, nowUs int64) {
	earlier, untilUs := s.removals[identity], nowUs+removalCarriesFor.Microseconds()
	s.removals[identity] = &logpb.Removal{
		Identity:  identity,
		CutoffUs:  max(s.cutoffAhead(held, nowUs, s.issuerAheadUs), earlier.GetCutoffUs()),
		ExpiresUs: max(min(cmp.Or(held.GetExpiresUs(), untilUs+s.clockSkewUs)-s.clockSkewUs, untilUs), earlier.GetExpiresUs()),
	}
	delete(s.entrance.returning, identity)
	if i := s.formers.index(identity); i >= 0 {
		s.formers[i] = s.putOut(s.formers[i], Life(s.formers[i].Life))
	}
}

// interruptLegacy is interrupt for such a log, which keeps no place for anybody and skips no ids.
func (s *State) interruptLegacy() {
	for i, former := range s.formers {
		s.formers[i] = proto.CloneOf(former)
		s.formers[i].TimedOut = 0
	}
	for _, m := range s.Members() {
		s.addFormerLegacy(m)
	}
	s.dropEverybody()
}

// prolongRemovals gives their day to those from before the log rose. Each was made no later than its cutoff.
func (s *State) prolongRemovals(nowUs int64) {
	for identity, removal := range s.removals {
		// The last release decided a meeting's first join before the rise, and that may have passed a removal which had lapsed.
		if removal.UntilUs == 0 && (!s.Ended() || removal.ExpiresUs > nowUs) {
			removal = proto.CloneOf(removal)
			removal.UntilUs = min(removal.CutoffUs-s.clockSkewUs, nowUs) + removalCarriesFor.Microseconds()
			s.removals[identity] = removal
		}
	}
}
