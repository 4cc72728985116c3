package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Raise returns the entry that must come before another, so that no later owner forgets what that one
// decides, or nil. Fleet is the newest version that every worker can run. The log rises to that at a
// meeting's start and at a lasting decision, and beyond it for one that the first version would ignore.
func (s *State) Raise(before *logpb.Entry, fleet uint32) *logpb.Entry {
	event := before.Event
	switch {
	case event.GetLeft().GetReason() == signalpb.Leave_REASON_REMOVED, event.GetBarred() != nil,
		event.GetAttributes() != nil && event.Actor == 0, forbidsMessages(event.GetJoined().GetGrants()),
		event.GetEnded() != nil && (before.Digest != 0 || len(s.commands.keyed) > 0):
		return s.raiseTo(max(fleet, rolesVersion))
	case event.GetMoved().GetStarted(), event.GetGranted() != nil, event.GetPolicy() != nil, event.GetGuest() != nil, before.Digest != 0,
		event.GetEnded() != nil && len(s.removals) > 0:
		return s.raiseTo(fleet)
	}
	return nil
}

// Prolong returns the entry that lets the next meeting go on in a log of the first version, if that
// log has what the meeting must know. Otherwise it returns nil.
func (s *State) Prolong(now time.Duration) *logpb.Entry {
	if s.HasSuccessors() || now >= s.NeededUntil() || len(s.commands.keyed)+len(s.removals) == 0 {
		return nil
	}
	return s.raiseTo(successionVersion)
}

func (s *State) raiseTo(version uint32) *logpb.Entry {
	if version = min(version, Version); s.settings == nil || version <= s.settings.Version {
		return nil
	}
	settings := proto.CloneOf(s.settings)
	settings.Version = version
	return &logpb.Entry{Detail: &logpb.Entry_Opened{Opened: settings}}
}

func forbidsMessages(g *signalpb.Grants) bool { return g != nil && forbids(g.Message) }

// FirstVersionIgnores reports whether a worker of the first version would let in
// the holder of some grants, and then allow more than they do.
func FirstVersionIgnores(g *signalpb.Grants) bool { return usesRoles(g) || forbidsMessages(g) }

// FirstVersionForgets reports whether a worker of the first version would make a change, and then
// let its subject undo it. Self is who asks, or 0 for the admin API.
func FirstVersionForgets(change *signalpb.Change, self uint32) bool {
	subject := change.GetLeave().GetParticipant()
	return subject != 0 && subject != self || self == 0 && change.GetAttributes() != nil
}

// OwnerTooOld is the refusal of what a room's worker of the first version cannot enforce.
func OwnerTooOld() *signalpb.Error {
	return refuse(signalpb.Error_CODE_UNAVAILABLE, "the room's worker is yet to be upgraded, and cannot enforce this: try again after that")
}
