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

// DatedSaved returns the saved settings as the store keeps them while the room has a log, or nil.
func (s *State) DatedSaved() *logpb.Saved {
	if s.saved == nil || s.timeline.GetSavedUs() == 0 {
		return s.saved
	}
	dated := settingsOnly(s.saved)
	dated.Timeline = &logpb.Timeline{SavedUs: s.timeline.SavedUs}
	return dated
}

// LogID tells the log from others of its name, for a restore.
func (s *State) LogID() int64 { return s.history().GetSinceUs() }

// trackDates keeps what a restore compares with its backup. It takes each entry before that has moved the timeline's Configured.
func (s *State) trackDates(entry *logpb.Entry) {
	if s.Version() < version.RestoreDates {
		return
	}
	s.door.note(entry)
	t := s.timeline
	switch {
	case entry.GetOpened() != nil:
		t.SavedUs, t.PolicyUs = s.guessDates()
		s.readmissionsSinceUs = cmp.Or(s.readmissionsSinceUs, entry.TimeUs)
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

// guessDates returns when the saved settings, and the running meeting's own policy, were last set. Earlier versions have one date for both.
func (s *State) guessDates() (savedUs, policyUs int64) {
	t := s.history()
	savedUs, policyUs = t.SavedUs, t.PolicyUs
	if s.saved != nil {
		savedUs = cmp.Or(savedUs, t.Configured.GetTimeUs())
	}
	if !s.Ended() && !proto.Equal(s.Policy(), s.saved.GetPolicy()) {
		policyUs = cmp.Or(policyUs, t.Configured.GetTimeUs())
	}
	return savedUs, policyUs
}

// restore returns the entries that give a log a backup's saved settings or its removals.
// It refuses with CODE_CONFLICT what the log has something later for, and with CODE_NOT_FOUND a room that is left out.
func (s *State) restore(command *clusterpb.Command) (entries []*logpb.Entry) {
	var refusal *signalpb.Error
	keepsReadmissions := s.Version() >= version.RestoreDates //mutant:restore-own-log
	switch m := command.Restore; {
	case m.Saved != nil:
		// A gateway of version 6 sends no basis, and asks only for rooms that are wanted.
		entries, refusal = s.restoreSaved(cmp.Or(m.Basis, &clusterpb.RestoreBasis{TakenUs: m.TakenUs, Missing: true}), m.Saved)
	case !keepsReadmissions && m.LogId == s.LogID(): // Whatever it lacks may have been lifted.
		refusal = hasLater()
	default:
		entries, refusal = s.restoreRemovals(m)
	}
	if refusal != nil {
		entries = []*logpb.Entry{{Event: Rejection(refusal)}}
	}
	entries[len(entries)-1].Command = command.Id
	return entries
}

// hasSeen reports that the log has had a backup's removal, at a time when its lifting would have left no record.
func (s *State) hasSeen(backup *clusterpb.RestoreLog, removal *logpb.Removal) bool {
	nothingIsLost := backup.Basis != nil && backup.Basis.LostUs == 0
	return nothingIsLost && backup.LogId == s.LogID() && joining.DateOf(removal) < s.readmissionsSinceUs
}

func hasLater() *signalpb.Error {
	return refuse(signalpb.Error_CODE_CONFLICT, "the room has newer state than the backup")
}

// restoreSaved also reaches a meeting that has begun without the settings, or with older ones.
func (s *State) restoreSaved(basis *clusterpb.RestoreBasis, saved *logpb.Saved) (entries []*logpb.Entry, refusal *signalpb.Error) {
	t := s.history()
	savedUs, policyUs, isDated := t.SavedUs, t.PolicyUs, s.Version() >= version.RestoreDates
	dateUs := restoring.DateOf(basis, saved)
	if !isDated {
		savedUs, policyUs = s.guessDates()
	}
	switch restoring.Settings(basis, saved, restoring.Live{Saved: s.saved, DateUs: savedUs, Restored: t.Restored}) {
	case restoring.Same: // Another copy of the call has come first.
		return []*logpb.Entry{{}}, nil
	case restoring.Redate:
		if isDated {
			return []*logpb.Entry{{ConfirmsSaved: true, BackupTakenUs: dateUs}}, nil
		}
		return []*logpb.Entry{{}}, nil
	case restoring.Keep:
		return nil, hasLater()
	case restoring.LeaveOut:
		return nil, refuse(signalpb.Error_CODE_NOT_FOUND, "the room may have been deleted since the backup")
	case restoring.Take:
	}
	policy := changedPolicy(nil, restoring.Policy(basis, saved.Policy, s.Policy(), policyUs))
	if !s.Ended() && !proto.Equal(policy, changedPolicy(nil, s.Policy())) {
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Policy{Policy: policy}}})
	}
	if !s.Ended() && s.metadata == s.saved.GetMetadata() && s.metadata != saved.Metadata {
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: saved.Metadata}}}})
	}
	saving := &logpb.Entry{Saving: &logpb.Saving{Saved: settingsOnly(saved)}}
	entries = append(entries, saving)
	for _, entry := range entries {
		if isDated {
			entry.BackupTakenUs, saving.Saving.DateUs = dateUs, dateUs
		}
	}
	return entries, s.checkSpace(saving)
}

// restoreRemovals also puts out anybody who has come with a token that one of them bars.
// That makes a removal which is dated now, so the backup's come last, and replace it.
func (s *State) restoreRemovals(backup *clusterpb.RestoreLog) (entries []*logpb.Entry, refusal *signalpb.Error) {
	restored, count := new(logpb.Removals), len(s.Removed())
	for _, removal := range backup.Removals {
		identity := removal.Identity
		if s.hasSeen(backup, removal) || !restoring.TakesRemoval(backup.Basis, removal, s.Removal(identity), s.Readmission(identity)) {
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
