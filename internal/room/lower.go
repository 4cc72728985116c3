package room

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// ErrWouldForget means that a room holds a decision which a worker of the first version would not enforce.
var ErrWouldForget = errors.New("it has a policy, a removal, a role or an ended meeting's keys, which the first version would not enforce")

// Lowered is a snapshot of a log's end, from which an older worker can go on.
type Lowered struct {
	Snapshot []byte
	Version  uint32
	// KeepFrom is the oldest record that such a worker may be given.
	KeepFrom uint64
	// DropsKeys means that such a worker's own replay would find keys which the snapshot lacks.
	DropsKeys bool
}

// Lower makes a room fit for workers of a version. They replay nothing, so a new era or a break
// in the log has its effect on the keys, though they know of neither.
func Lower(log *logpb.Log, version uint32, evidence Evidence, now time.Duration) (Lowered, error) {
	s, err := Load(log)
	if err != nil {
		return Lowered{}, err
	}
	s.withholdKeys(evidence)
	lowered := Lowered{Version: min(version, s.settings.GetVersion()), KeepFrom: log.GetFirst(), DropsKeys: s.custody.dropped}
	if version < rolesVersion {
		if s.holdsDecisions(now) {
			return Lowered{}, ErrWouldForget
		}
		if s.Interrupted() { // That version logs no end, and runs the next meeting on this state.
			s.meeting.interrupted, s.meeting.life = false, Life(s.epoch)
		}
		if slices.ContainsFunc(log.GetRecords(), firstVersionMisreads) {
			lowered.KeepFrom = s.position + 1
		}
	}
	if s.settings != nil {
		s.settings = proto.CloneOf(s.settings)
		s.settings.Version = lowered.Version
	}
	state := s.Snapshot()
	if version < memoryVersion {
		lowerPeople(state)
	}
	lowered.Snapshot, err = proto.Marshal(state)
	return lowered, err
}

// lowerPeople puts what was decided about each person where the second version looks for it, and leaves nothing
// of the third. An older worker would copy that without keeping it true, and a newer one would believe it.
func lowerPeople(state *logpb.State) {
	for _, m := range state.Members {
		for _, ruling := range m.Rulings {
			if !ruling.Superseded {
				m.AdminSetUs = max(m.AdminSetUs, ruling.CutoffUs)
			}
		}
		m.ReadsFrom = slices.Max(append(m.ReadChanges, m.ReadsFrom))
		m.Override, m.KeyedBefore = lowerOverride(m.Override), 0
		m.Rulings, m.ReadChanges, m.Silenced, m.SilencedBefore, m.RepublishedUs, m.FeedLost = nil, nil, nil, nil, 0, false
		if m.Credentials != nil {
			m.Credentials.AskedUs, m.Credentials.Continues, m.Credentials.Override = 0, 0, nil
			m.Credentials.ContinuesLife, m.Credentials.DatesJoins = 0, false
		}
	}
	state.Formers, state.Decided, state.Attended = slices.Concat(state.Decided, state.Formers), nil, nil
	state.Sleepers, state.Interruptions, state.EndedUs, state.WholeBefore = nil, nil, 0, 0
	for _, f := range state.Formers {
		if f.AdminAttributes == nil {
			f.AdminAttributes = map[string]string{}
		}
		for key, ruling := range f.Rulings {
			if !ruling.Superseded {
				f.AdminAttributes[key], f.AdminSetUs = ruling.Value, max(f.AdminSetUs, ruling.CutoffUs)
			}
		}
		f.Override, f.Rulings, f.Silenced = lowerOverride(f.Override), nil, nil
		f.Life, f.Participant, f.Continues, f.Interrupted = 0, 0, 0, 0
		f.ContinuesLife, f.DatesJoins, f.MayContinue, f.Unanswered = 0, false, false, false
	}
}

// lowerOverride returns nil for one that a newer token has ended, which the second version forgets.
func lowerOverride(override *logpb.Override) *logpb.Override {
	if override.GetChange() == nil {
		return nil
	}
	return &logpb.Override{Signed: override.Signed, Change: override.Change, TimeUs: override.TimeUs}
}

// holdsDecisions reports whether the first version would undo something that was acknowledged.
func (s *State) holdsDecisions(now time.Duration) bool {
	if s.Ended() {
		return s.removals.untilUs() > now.Microseconds() || len(s.commands.keyed) > 0 && s.commands.repeatableUntilUs > now.Microseconds()
	}
	policy := s.Policy()
	return policy.GetLocked() || policy.GetWaitingRoom() || policy.GetMaxParticipants() > 0 ||
		len(s.removals)+len(s.entrance.guests)+len(s.bygones.decided) > 0 || slices.ContainsFunc(s.formers, decided) ||
		slices.ContainsFunc(s.Members(), func(m *logpb.Member) bool {
			held := m.GetCredentials()
			return decided(formerOf(m)) || FirstVersionIgnores(held.GetGrants()) || held.GetTransport().GetAudioSlots() > 0
		})
}

// firstVersionMisreads reports whether that version would show a record, or those around it, to the wrong people or without its text.
func firstVersionMisreads(record *logpb.Record) bool {
	entry, err := EntryOf(0, record)
	event := entry.GetEvent()
	return err != nil || entry.GetSealedMessage() != nil || event.GetMoved().GetStarted() || event.GetGuest() != nil ||
		event.GetGranted() != nil || FirstVersionIgnores(entry.GetCredentials().GetGrants())
}
