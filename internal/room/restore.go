package room

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/room/restoring"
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

// LogID tells the log from others of its name, for a cluster of version 6 that restores its backup after a rollback.
func (s *State) LogID() int64 { return s.history().GetSinceUs() }

// trackDates keeps what a restore compares with its backup. It takes each entry before that has moved the timeline's Configured.
func (s *State) trackDates(entry *logpb.Entry) {
	if s.Version() < version.RestoreDates {
		return
	}
	t := s.timeline
	switch {
	case entry.GetOpened() != nil: // Earlier versions have only one date for all of this.
		if s.saved != nil {
			t.SavedUs = cmp.Or(t.SavedUs, t.Configured.GetTimeUs())
		}
		if !s.Ended() && !proto.Equal(s.Policy(), s.saved.GetPolicy()) {
			t.PolicyUs = cmp.Or(t.PolicyUs, t.Configured.GetTimeUs())
		}
	case entry.Saving != nil || entry.ConfirmsSaved:
		t.SavedUs, t.Restored = cmp.Or(entry.BackupTakenUs, entry.TimeUs), entry.BackupTakenUs != 0
	}
	switch {
	case s.EndedForGood():
		t.PolicyUs = 0
	case entry.Event.GetPolicy() != nil && entry.BackupTakenUs == 0:
		t.PolicyUs = entry.TimeUs
	}
}

// restore returns the entries that give a log a backup's saved settings or its removals.
// It refuses with CODE_CONFLICT what the log has something later for, and with CODE_NOT_FOUND a room that is left out.
func (s *State) restore(command *clusterpb.Command) (entries []*logpb.Entry) {
	var refusal *signalpb.Error
	switch m := command.Restore; {
	case s.Version() < version.RestoreDates:
		refusal = TooNew("a backup can be restored")
	case m.Saved != nil:
		entries, refusal = s.restoreSaved(m.Basis, settingsOnly(m.Saved))
	default:
		entries, refusal = s.restoreRemovals(m.Removals)
	}
	if refusal != nil {
		entries = []*logpb.Entry{{Event: Rejection(refusal)}}
	}
	entries[len(entries)-1].Command = command.Id
	return entries
}

func hasLater() *signalpb.Error {
	return refuse(signalpb.Error_CODE_CONFLICT, "the room has newer state than the backup")
}

// restoreSaved also reaches a meeting that has begun without the settings, or with older ones.
func (s *State) restoreSaved(basis *clusterpb.RestoreBasis, saved *logpb.Saved) (entries []*logpb.Entry, refusal *signalpb.Error) {
	t := s.history()
	switch restoring.Settings(basis, saved, restoring.Live{Saved: s.saved, DateUs: t.SavedUs, Restored: t.Restored}) {
	case restoring.Same: // Another copy of the call has come first.
		return []*logpb.Entry{{}}, nil
	case restoring.Keep:
		return nil, hasLater()
	case restoring.LeaveOut:
		return nil, refuse(signalpb.Error_CODE_NOT_FOUND, "the room may have been deleted since the backup")
	case restoring.Take:
	}
	policy := changedPolicy(nil, restoring.Policy(basis, saved.Policy, s.Policy(), t.PolicyUs))
	if !s.Ended() && !proto.Equal(policy, changedPolicy(nil, s.Policy())) {
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Policy{Policy: policy}}})
	}
	if !s.Ended() && s.metadata == s.saved.GetMetadata() && s.metadata != saved.Metadata {
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: saved.Metadata}}}})
	}
	saving := &logpb.Entry{Saving: &logpb.Saving{Saved: saved}}
	entries = append(entries, saving)
	for _, entry := range entries {
		entry.BackupTakenUs = basis.GetTakenUs()
	}
	return entries, s.checkSpace(saving)
}

// restoreRemovals also puts out anybody who has come with a token that one of them bars.
// That makes a removal which is dated now, so the backup's come last, and replace it.
func (s *State) restoreRemovals(removals []*logpb.Removal) (entries []*logpb.Entry, refusal *signalpb.Error) {
	restored, count := new(logpb.Removals), len(s.Removed())
	for _, removal := range removals {
		identity := removal.Identity
		if !restoring.TakesRemoval(removal, cmp.Or(s.Removal(identity), s.Readmission(identity))) {
			continue
		}
		if s.Removal(identity) == nil {
			count++
		}
		removal = proto.CloneOf(removal)
		if m := s.Identified(identity); m != nil && m.Credentials.GetIssuedUs() <= removal.CutoffUs {
			entries = append(entries, s.Dismiss(m.Participant.Id, signalpb.Leave_REASON_REMOVED))
		} else if guest := s.Guest(identity); guest != nil && guest.GetIssuedUs() <= removal.CutoffUs {
			entries = append(entries, joining.GuestEntry(guest.Guest, signalpb.Guest_STATE_DENIED))
		} else if m != nil {
			removal.Returned = true
		}
		restored.Removals = append(restored.Removals, removal)
	}
	switch {
	case len(restored.Removals) == 0:
		return nil, hasLater()
	case count > joining.MaxRemovals:
		return nil, tooManyRemovals()
	}
	return append(entries, &logpb.Entry{Detail: &logpb.Entry_Restored{Restored: restored}}), nil
}
