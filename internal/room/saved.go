package room

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// What the admin API sets when it makes a room, or before anybody has come to a meeting, is the room's own.
// Every meeting starts with those saved settings. An entry that changes them has all of them, and the store
// copies them from there to where they outlast the log. The entry that opens the next log has them again.

// Saved returns the room's saved settings, or nil.
func (s *State) Saved() *logpb.Saved { return s.saved }

// settingsOf returns the policy and the metadata that a command sets. Either may be nil.
func settingsOf(command *clusterpb.Command) (*signalpb.Policy, *signalpb.Metadata) {
	if command.Metadata != nil {
		return command.Change.GetPolicy(), &signalpb.Metadata{Value: *command.Metadata}
	}
	return command.Change.GetPolicy(), command.Change.GetMetadata()
}

// saving returns what a command whose target is the saved room does to that, or nil.
func (s *State) saving(command *clusterpb.Command) *logpb.Saving {
	policy, metadata := settingsOf(command)
	switch {
	case command.Delete: // Even an unsaved room's timeline must show it.
		return &logpb.Saving{Remember: command.RememberDeletion && s.Version() >= version.RestoreDates}
	case !sets(command) && command.ExpectedSize == nil:
		return nil
	}
	saved := settingsOnly(s.saved)
	if policy != nil {
		saved.Policy = changedPolicy(saved.Policy, policy)
	}
	if metadata != nil {
		saved.Metadata = metadata.Value
	}
	if command.ExpectedSize != nil {
		saved.ExpectedSize = *command.ExpectedSize
	}
	if proto.Equal(saved, settingsOnly(s.saved)) {
		return nil
	}
	saving := &logpb.Saving{Saved: saved}
	if s.measure != nil && s.Version() >= version.RestoreDates {
		saving.DateUs = s.measure().Now.Microseconds()
	}
	return saving
}

// confirmsSaved reports whether a command whose target is the saved room sets it to what it is. That copies nothing, and outranks a backup.
func (s *State) confirmsSaved(command *clusterpb.Command) bool {
	setsAnything := sets(command) || command.ExpectedSize != nil
	return setsAnything && s.saved != nil && s.Version() >= version.RestoreDates && s.saving(command) == nil
}

func deletesSaved(entry *logpb.Entry) bool { return entry.Saving != nil && entry.Saving.Saved == nil }

// settingsOnly returns a copy without the timeline.
func settingsOnly(saved *logpb.Saved) *logpb.Saved {
	return &logpb.Saved{Metadata: saved.GetMetadata(), Policy: saved.GetPolicy(), ExpectedSize: saved.GetExpectedSize()}
}

// changedPolicy returns a policy with the fields that a change has.
func changedPolicy(old, change *signalpb.Policy) *signalpb.Policy {
	policy := &signalpb.Policy{Locked: new(false), MaxParticipants: new(uint32(0)), WaitingRoom: new(false)}
	proto.Merge(policy, old)
	proto.Merge(policy, change)
	return policy
}

// trackSaved takes each entry once its event has been applied.
func (s *State) trackSaved(entry *logpb.Entry) {
	if s.Version() < version.SavedRooms {
		return
	}
	if entry.Saving != nil {
		s.saved, s.boundary.timeUs = entry.Saving.Saved, max(s.boundary.timeUs,
			entry.Saving.IdleSinceUs) //mutant:idle-since
		if s.saved.GetTimeline() != nil {
			s.saved = settingsOnly(s.saved)
		}
	}
	if s.EndedForGood() {
		// The next meeting's first join is decided before that meeting starts.
		s.ApplyPolicy(s.saved.GetPolicy()) //mutant:saved-policy
		s.temporary = false
	}
	s.temporary = s.temporary || entry.Temporary
	if entry.ExpectedSize != nil {
		s.expectedSize = *entry.ExpectedSize
	}
}
