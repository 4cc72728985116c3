package room

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// What the admin API sets when it makes a room, or before anybody has come to a meeting, is the room's own.
// Every meeting starts with those saved settings. An entry that changes them has all of them, and the store
// copies them from there to where they outlast the log. The entry that opens the next log has them again.

// savingVersion adds saved settings and a policy's empty timeout, and forgets no command early.
const savingVersion = 4

// Saved returns the room's saved settings, or nil.
func (s *State) Saved() *logpb.Saved { return s.saved }

// SetsSaved reports whether a command, if it finds a saved room between meetings, is meant for the saved settings.
func SetsSaved(command *clusterpb.Command) bool {
	return command.LifeImplied && (command.Delete || command.Change.GetPolicy() != nil || command.Change.GetMetadata() != nil)
}

// saving returns what an admin command that is not refused does to the saved settings, or nil.
func (s *State) saving(command *clusterpb.Command) *logpb.Saving {
	policy, metadata := command.Change.GetPolicy(), command.Change.GetMetadata()
	if command.GetMetadata() != "" {
		metadata = &signalpb.Metadata{Value: command.GetMetadata()}
	}
	forMeeting := command.Temporary || !command.Create && !s.Ended() && (s.visited() || s.temporary) //mutant:for-meeting
	switch {
	case command.Delete && s.saved != nil:
		return &logpb.Saving{}
	case forMeeting, policy == nil && metadata == nil && command.GetExpectedSize() == 0:
		return nil
	}
	saved := &logpb.Saved{Metadata: s.saved.GetMetadata(), Policy: s.saved.GetPolicy(), ExpectedSize: cmp.Or(command.GetExpectedSize(), s.saved.GetExpectedSize())}
	if policy != nil {
		saved.Policy = changedPolicy(saved.Policy, policy)
	}
	if metadata != nil {
		saved.Metadata = metadata.Value
	}
	return &logpb.Saving{Saved: saved}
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
	if s.Version() < savingVersion {
		return
	}
	if entry.Saving != nil {
		s.saved, s.boundary.timeUs = entry.Saving.Saved, max(s.boundary.timeUs,
			entry.Saving.IdleSinceUs) //mutant:idle-since
	}
	if s.EndedForGood() {
		// The next meeting's first join is decided before that meeting starts.
		s.ApplyPolicy(s.saved.GetPolicy()) //mutant:saved-policy
		s.temporary = false
	}
	s.temporary = s.temporary || entry.Temporary
}
