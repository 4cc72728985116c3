package room

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// datedRoom is a log in which a minute passes before each step. It goes through a snapshot after each.
type datedRoom struct {
	*State
	now time.Duration
}

func newDatedRoom(logVersion uint32, opening *logpb.Saving) *datedRoom {
	r, opened := &datedRoom{State: replay(nil), now: time.Hour}, Open(logVersion)
	opened.Saving = opening
	r.add(opened)
	return r
}

func (r *datedRoom) add(entries ...*logpb.Entry) {
	r.now += time.Minute
	for _, entry := range entries {
		if NeedsTime(entry) {
			entry.TimeUs = r.now.Microseconds()
		}
		r.Add(entry)
	}
	r.State = Restore(proto.CloneOf(r.Snapshot()))
}

func (r *datedRoom) command(command *clusterpb.Command) signalpb.Error_Code {
	command.Id = uint64(r.now)
	entries := r.Decide(command, func([]*logpb.Entry) {})
	r.add(entries...)
	return entries[len(entries)-1].Event.GetRejected().GetCode()
}

func (r *datedRoom) save(policy string) {
	r.command(&clusterpb.Command{Create: true, Change: parse("policy{" + policy + "}")})
}

// moderate sets a policy for the meeting alone.
func (r *datedRoom) moderate(policy string) {
	r.add(r.decide(nil, &signalpb.Grants{Moderate: true}, parse("policy{"+policy+"}")))
}

func (r *datedRoom) remove(identity string) *logpb.Removal {
	r.command(&clusterpb.Command{Identity: identity, Change: parse(`leave{}`)})
	return r.Removal(identity)
}

func (r *datedRoom) readmit(identity string) {
	r.add(r.decide(nil, &signalpb.Grants{Moderate: true}, parse(fmt.Sprintf(`readmit{identity:%q}`, identity))))
}

// backUp returns a backup of now, of a shard whose disks are then lost.
func (r *datedRoom) backUp() *clusterpb.RestoreBasis {
	r.now += time.Minute
	return &clusterpb.RestoreBasis{TakenUs: r.now.Microseconds(), LostUs: (r.now + time.Second).Microseconds(), Emptied: true}
}

func (r *datedRoom) restorePolicy(basis *clusterpb.RestoreBasis, policy string) signalpb.Error_Code {
	saved := &logpb.Saved{Policy: changedPolicy(nil, parse("policy{"+policy+"}").GetPolicy())}
	return r.command(&clusterpb.Command{Restore: &clusterpb.RestoreLog{Saved: saved, Basis: basis}})
}

func (r *datedRoom) restoreRemovals(removals ...*logpb.Removal) signalpb.Error_Code {
	return r.command(&clusterpb.Command{Restore: &clusterpb.RestoreLog{Removals: removals}})
}

func TestABackupLocksARoomAndItsMeetingUnlessSomebodyHasSetThemSince(t *testing.T) {
	nothing := func(*datedRoom) {}
	saveOpen := func(r *datedRoom) { r.save("locked:false") }
	capMeeting := func(r *datedRoom) { r.moderate("max_participants:50") }
	for name, c := range map[string]struct {
		before, since []func(*datedRoom)
		room, meeting bool
	}{
		"a meeting with no settings":            {nil, nil, true, true},
		"old settings":                          {[]func(*datedRoom){saveOpen}, nil, true, true},
		"old settings that are set again":       {[]func(*datedRoom){saveOpen}, []func(*datedRoom){saveOpen}, false, false},
		"an old meeting with a policy":          {[]func(*datedRoom){saveOpen, capMeeting}, []func(*datedRoom){nothing}, true, true},
		"a meeting that has been given its own": {[]func(*datedRoom){saveOpen}, []func(*datedRoom){capMeeting}, true, false},
	} {
		for _, began := range []uint32{version.RestoreDates - 1, version.RestoreDates} {
			r := newDatedRoom(began, nil)
			for _, step := range c.before {
				step(r)
			}
			basis := r.backUp()
			if raise := r.Raise(version.RestoreDates); raise != nil {
				r.add(raise)
			}
			for _, step := range c.since {
				step(r)
			}
			r.restorePolicy(basis, "locked:true")
			if r.Saved().GetPolicy().GetLocked() != c.room || r.Policy().GetLocked() != c.meeting {
				t.Errorf("with %s, from version %d, the room has {%v} and its meeting {%v}", name, began, r.Saved(), r.Policy())
			}
		}
	}
}

func TestTheLaterOfTwoBackupsWinsAndNeitherOpensAMeeting(t *testing.T) {
	r := newDatedRoom(Version, nil)
	older, later, last := r.backUp(), r.backUp(), r.backUp()
	codes := fmt.Sprint(r.restorePolicy(older, "max_participants:5"), r.restorePolicy(later, "locked:true"), r.restorePolicy(older, "max_participants:5"))
	if codes != "CODE_UNSPECIFIED CODE_UNSPECIFIED CODE_CONFLICT" || !r.Saved().Policy.GetLocked() || !r.Policy().GetLocked() {
		t.Errorf("after %s the room has {%v} and its meeting {%v}", codes, r.Saved(), r.Policy())
	}
	r.restorePolicy(last, "locked:false")
	if r.Saved().Policy.GetLocked() || !r.Policy().GetLocked() {
		t.Errorf("after an open backup the room has {%v} and its meeting {%v}", r.Saved(), r.Policy())
	}
}

func TestSettingsThatTheStoreRestoredKeepTheirBackupsDateInALog(t *testing.T) {
	const takenUs, idleUs = 5_000_000, 4_000_000
	r := newDatedRoom(Version, &logpb.Saving{Saved: &logpb.Saved{Metadata: "old", Timeline: &logpb.Timeline{SavedUs: takenUs, Restored: true}}, IdleSinceUs: idleUs})
	if got := r.history().Configured.GetTimeUs(); got != idleUs {
		t.Errorf("late repeats take the room to have been configured at %d", got)
	}
	if earlier, later := r.restorePolicy(&clusterpb.RestoreBasis{TakenUs: takenUs - 1}, ""), r.restorePolicy(&clusterpb.RestoreBasis{TakenUs: takenUs + 1}, ""); earlier == 0 || later != 0 {
		t.Errorf("an earlier backup gets %v, and a later one %v", earlier, later)
	}
}

func TestAnOwnerRestoresNoRoomThatWasDeletedSinceTheLoss(t *testing.T) {
	r := newDatedRoom(Version, nil)
	basis := r.backUp()
	basis.Missing = true
	r.command(&clusterpb.Command{Delete: true, Change: parse(`end{}`)})
	if code := r.restorePolicy(basis, "locked:true"); code != signalpb.Error_CODE_CONFLICT || r.Saved() != nil {
		t.Errorf("it gets %v, and the room has {%v}", code, r.Saved())
	}
}

func TestARestoreAsksForNoSeatsAndNoSpaceThatIsGone(t *testing.T) {
	if q := Question(&clusterpb.Command{Restore: new(clusterpb.RestoreLog)}); q.Create || !q.Idle {
		t.Errorf("it asks {%v}", q)
	}
	r := newDatedRoom(Version, nil)
	basis := r.backUp()
	r.MeasureWith(func() Space {
		return Space{Store: &clusterpb.Shortage{SavedFull: true}, Refused: func(*signalpb.Error) {}}
	})
	if code := r.restorePolicy(basis, "locked:true"); code != signalpb.Error_CODE_FULL || r.Saved() != nil {
		t.Errorf("it gets %v, and the room has {%v}", code, r.Saved())
	}
}

func TestTheLaterOfARemovalAndAReadmissionWins(t *testing.T) {
	r := newDatedRoom(Version, nil)
	r.remove("again")
	r.remove("lifted late")
	// The disk is copied here, and the backup has what follows.
	lost := &datedRoom{State: Restore(proto.CloneOf(r.Snapshot())), now: r.now}
	backup := []*logpb.Removal{lost.remove("again"), lost.remove("lifted late"), lost.remove("new"), lost.remove("https://id.example.com/ada/")}
	r.now = lost.now
	r.readmit("lifted late")
	r.add(End(signalpb.End_REASON_EMPTY))
	if code := r.restoreRemovals(backup...); code != 0 || fmt.Sprint(r.Removed()) != "[again https://id.example.com/ada/ new]" || !proto.Equal(r.Removal("again"), backup[0]) {
		t.Errorf("it gets %v, and the room bars %q, the first with {%v}", code, r.Removed(), r.Removal("again"))
	}
	if code := r.restoreRemovals(backup...); code != signalpb.Error_CODE_CONFLICT {
		t.Errorf("a repeat gets %v", code)
	}
}

func TestAReadmissionKeepsItsLogAndGivesWayToRemovals(t *testing.T) {
	r := newDatedRoom(Version, nil)
	removal := r.remove("eve")
	r.readmit("eve")
	if r.NeededUntil().Microseconds() < removal.UntilUs || r.Barred("eve", 0, r.now) {
		t.Errorf("the log is needed until %v, and bars her: %t", r.NeededUntil(), r.Barred("eve", 0, r.now))
	}
	var many []*logpb.Removal
	for i := range joining.MaxRemovals {
		many = append(many, &logpb.Removal{Identity: fmt.Sprint(i)})
	}
	if code := r.restoreRemovals(many...); code != 0 || r.Readmission("eve") != nil {
		t.Errorf("it gets %v, and leaves {%v}", code, r.Readmission("eve"))
	}
	if code := r.restoreRemovals(&logpb.Removal{Identity: "one more"}); code != signalpb.Error_CODE_LIMIT {
		t.Errorf("a removal past the limit gets %v", code)
	}
}

func TestARestoreThatPutsSomebodyOutBarsNoNewerToken(t *testing.T) {
	r := newDatedRoom(Version, nil)
	removal := &logpb.Removal{Identity: "eve", CutoffUs: r.now.Microseconds(), UntilUs: (24 * time.Hour).Microseconds()}
	joined := &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 1, Identity: "eve"}}}
	r.add(&logpb.Entry{Event: joined, Detail: &logpb.Entry_Credentials{Credentials: &logpb.Credentials{IssuedUs: 1}}})
	pardonUs := r.now.Microseconds()
	r.restoreRemovals(removal)
	if r.Identified("eve") != nil || !r.Barred("eve", 1, r.now) || r.Barred("eve", pardonUs, r.now) {
		t.Errorf("the room has %v, and {%v}", r.Identified("eve"), r.Removal("eve"))
	}
}

func TestAnOlderBackupLosesToALaterOneThatChangedNothing(t *testing.T) {
	r := newDatedRoom(Version, nil)
	r.MeasureWith(func() Space { return Space{Now: r.now} })
	command := &clusterpb.Command{Create: true, Change: parse(`policy{locked:true}`)}
	if saving := r.saving(command); saving.DateUs != r.now.Microseconds() {
		t.Errorf("the store is given {%v}", saving)
	}
	r.command(command)
	openedUs, lockedUs, basis := r.backUp().TakenUs, r.backUp().TakenUs, r.backUp()
	for _, backup := range []*logpb.Saved{
		{Policy: r.Saved().Policy, Timeline: &logpb.Timeline{SavedUs: lockedUs}},
		{Policy: changedPolicy(nil, nil), Timeline: &logpb.Timeline{SavedUs: openedUs}},
	} {
		r.command(&clusterpb.Command{Restore: &clusterpb.RestoreLog{Saved: backup, Basis: basis}})
	}
	if got := r.DatedSaved(); !got.Policy.GetLocked() || got.Timeline.SavedUs != lockedUs {
		t.Errorf("the room has {%v}", got)
	}
}

// readmitBeforeTheUpgrade returns a log of which the last release has kept nothing of a readmission, and a restore from before that.
func readmitBeforeTheUpgrade() (*datedRoom, *clusterpb.RestoreLog) {
	r := newDatedRoom(version.Previous, nil)
	backup := &clusterpb.RestoreLog{Removals: []*logpb.Removal{r.remove("eve")}, LogId: r.LogID(), Basis: r.backUp()}
	r.readmit("eve")
	r.add(r.Raise(Version))
	return r, backup
}

func TestARestoreToASoundClusterUndoesNoReadmissionFromBeforeTheUpgrade(t *testing.T) {
	r, backup := readmitBeforeTheUpgrade()
	backup.Basis = &clusterpb.RestoreBasis{TakenUs: backup.Basis.TakenUs, Missing: true}
	r.command(&clusterpb.Command{Restore: backup})
	if r.Removal("eve") != nil {
		t.Error("she is barred again")
	}
}

// The store may have lost commits since, and the log is just like one that has lost the removal.
func TestARestoreUndoesNoReadmissionFromBeforeTheUpgrade(t *testing.T) {
	knownbug.Expect(t, "she is barred again")
	r, backup := readmitBeforeTheUpgrade()
	r.command(&clusterpb.Command{Restore: backup})
	if r.Removal("eve") != nil {
		t.Error("she is barred again")
	}
}

// The lost part of the log had seen that the app's clock is ahead, and dated a removal's cutoff by that.
func TestAReadmissionOutranksAnEarlierRemovalWhoseCutoffIsAhead(t *testing.T) {
	r := newDatedRoom(Version, nil)
	r.remove("eve")
	lost := &datedRoom{State: Restore(proto.CloneOf(r.Snapshot())), now: r.now}
	joined := &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 1, Identity: "ada"}}}
	lost.add(&logpb.Entry{Event: joined, Detail: &logpb.Entry_Credentials{Credentials: &logpb.Credentials{IssuedUs: (r.now + time.Minute + 25*time.Second).Microseconds()}}})
	removal := lost.remove("eve")
	r.now = lost.now + 10*time.Second - time.Minute
	r.readmit("eve")
	r.restoreRemovals(removal)
	if r.Removal("eve") != nil {
		t.Error("she is barred again")
	}
}
