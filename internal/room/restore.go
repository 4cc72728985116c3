package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// RemovalsInForce returns what a backup keeps of a log.
func (s *State) RemovalsInForce(now time.Duration) (all []*logpb.Removal) {
	for _, identity := range s.Removed() {
		if removal := s.Removal(identity); !s.Ended() || joining.CarriesOver(removal, now.Microseconds()) {
			all = append(all, removal)
		}
	}
	return all
}

// LogID tells the log from others of its name. It lasts through new eras.
func (s *State) LogID() int64 { return s.history().GetSinceUs() }

// restore returns the entries that give a log a backup's saved settings or its removals, where the log has nothing newer.
func (s *State) restore(command *clusterpb.Command) (entries []*logpb.Entry) {
	m, refusal := command.Restore, refuse(signalpb.Error_CODE_CONFLICT, "the room has newer state than the backup")
	switch {
	case s.Version() < version.Backups:
		refusal = TooNew("a backup can be restored")
	case m.Saved != nil:
		entries = s.restoreSaved(m.Saved, m.TakenUs)
	// That log has outlived the loss, so any removal that it lacks has been lifted.
	case m.LogId == s.LogID(): //mutant:restore-spares-old-log
	default:
		entries = s.restoreRemovals(m.Removals)
	}
	if len(entries) == 0 {
		entries = []*logpb.Entry{{Event: Rejection(refusal)}}
	}
	entries[len(entries)-1].Command = command.Id
	return entries
}

// ConfiguredBy returns a time before which a room was last configured. It allows for a change that a backup has just missed, as it had yet to commit.
func ConfiguredBy(timeline *logpb.Timeline) (us int64) {
	return timeline.GetConfigured().GetTimeUs() + time.Second.Microseconds()
}

// restoreSaved also gives a meeting that has begun without the settings, or with older ones, whichever of them nobody has set for it.
func (s *State) restoreSaved(saved *logpb.Saved, takenUs int64) (entries []*logpb.Entry) {
	if s.saved != nil && ConfiguredBy(s.history()) >= takenUs {
		return nil
	}
	hasOwnPolicy := s.Policy() != nil && !proto.Equal(s.Policy(), s.saved.GetPolicy())
	if !s.Ended() && !hasOwnPolicy {
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Policy{Policy: changedPolicy(nil, saved.Policy)}}})
	}
	if !s.Ended() && s.metadata == s.saved.GetMetadata() {
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: saved.Metadata}}}})
	}
	return append(entries, &logpb.Entry{Saving: &logpb.Saving{Saved: settingsOnly(saved)}})
}

// restoreRemovals also puts out anybody who has got in with a token that one of them bars.
func (s *State) restoreRemovals(removals []*logpb.Removal) (entries []*logpb.Entry) {
	restored := new(logpb.Removals)
	for _, removal := range removals {
		hasSpace := len(s.Removed())+len(restored.Removals) < joining.MaxRemovals
		if s.Removal(removal.Identity) != nil || !hasSpace {
			continue
		}
		restored.Removals = append(restored.Removals, removal)
	}
	if len(restored.Removals) == 0 {
		return nil
	}
	for _, removal := range restored.Removals {
		if m := s.Identified(removal.Identity); m != nil && m.Credentials.GetIssuedUs() <= removal.CutoffUs {
			entries = append(entries, s.Dismiss(m.Participant.Id, signalpb.Leave_REASON_REMOVED))
		}
	}
	return append(entries, &logpb.Entry{Detail: &logpb.Entry_Restored{Restored: restored}})
}
