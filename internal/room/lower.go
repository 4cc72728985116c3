package room

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// ErrWouldForget means that a room holds a decision which a worker of the first version would not enforce.
var ErrWouldForget = errors.New("it has a policy, a removal or a role, which the first version would not enforce")

// Lowered is a snapshot of a log's end, from which an older worker can go on.
type Lowered struct {
	Snapshot []byte
	Version  uint32
	// KeepFrom is the oldest record that such a worker may be given.
	KeepFrom uint64
}

// Lower makes a room fit for workers of a version. They replay nothing, so a new era or a break
// in the log has its effect on the keys, though they know of neither.
func Lower(log *logpb.Log, version uint32, now time.Duration) (Lowered, error) {
	s, err := Load(log)
	if err != nil {
		return Lowered{}, err
	}
	lowered := Lowered{Version: min(version, s.settings.GetVersion()), KeepFrom: log.GetFirst()}
	if version < rolesVersion {
		if s.holdsDecisions(now) {
			return Lowered{}, ErrWouldForget
		}
		if slices.ContainsFunc(log.GetRecords(), firstVersionMisreads) {
			lowered.KeepFrom = s.position + 1
		}
	}
	if s.settings != nil {
		s.settings = proto.CloneOf(s.settings)
		s.settings.Version = lowered.Version
	}
	lowered.Snapshot, err = proto.Marshal(s.Snapshot())
	return lowered, err
}

// holdsDecisions reports whether the first version would undo something that was acknowledged.
func (s *State) holdsDecisions(now time.Duration) bool {
	if s.Ended() {
		return s.removals.untilUs() > now.Microseconds()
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
