// Package restoring decides what a restore takes from a backup. It compares the backup's record with the live one, and the later date wins.
//
// The store asks it about rooms that have no log, and a room's owner about the rest. journal/restore-by-dates.md has the reasons.
package restoring

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// commitLag allows for a change that a backup has just missed, as it had yet to commit. Settings that have their own date need none.
const commitLag = time.Second

// Live is what the cluster has of a room's saved settings.
type Live struct {
	// Saved has no timeline. It is nil if the room is not saved.
	Saved *logpb.Saved
	// DateUs is when the settings were last set, or deleted. It is 0 if nothing is known of them.
	DateUs int64
	// Restored means that they are from a backup, and have its date.
	Restored bool
	// UnnamedUs is the date of the last deletion that the shard had no space to remember by name, or 0.
	UnnamedUs int64
}

// Verdict is what becomes of a backup's settings for a room.
type Verdict int

// The verdicts.
const (
	// Take replaces the live record.
	Take Verdict = iota
	// Same means that the cluster has those settings.
	Same
	// Redate means the same, but that the backup has them with a later date, which the live record takes.
	Redate
	// Keep means that the live record is the later.
	Keep
	// LeaveOut means that the room may have been deleted since the backup, and the operator has not asked for such rooms.
	LeaveOut
)

// Settings compares a backup's saved settings with the live ones. The backup's timeline has their date, if that is known.
func Settings(basis *clusterpb.RestoreBasis, backup *logpb.Saved, live Live) Verdict {
	if live.Saved == nil {
		return unsaved(basis, live)
	}
	isDated, dateUs := backup.GetTimeline().GetSavedUs() != 0, DateOf(basis, backup)
	same := proto.Equal(live.Saved, &logpb.Saved{Metadata: backup.GetMetadata(), Policy: backup.GetPolicy(), ExpectedSize: backup.GetExpectedSize()})
	liveIsLater := live.DateUs >= dateUs
	if !live.Restored {
		// A log that has not gone back has had all that the backup has, so whatever differs is later, however slow its commit was.
		isSound := basis.GetLostUs() == 0 && !basis.GetMissing()
		liveIsLater = liveIsLater || isSinceLoss(basis, live.DateUs) || !isDated && (isSound || isLater(basis, live.DateUs))
	}
	switch {
	case same && isDated && !liveIsLater:
		return Redate
	case same:
		return Same
	case liveIsLater: //mutant:restore-spares-newer
		return Keep
	}
	return Take
}

// DateOf returns that of a backup's settings. None is after the backup itself, whichever clock it came from.
func DateOf(basis *clusterpb.RestoreBasis, backup *logpb.Saved) (us int64) {
	return min(cmp.Or(backup.GetTimeline().GetSavedUs(), basis.GetTakenUs()), basis.GetTakenUs())
}

func unsaved(basis *clusterpb.RestoreBasis, live Live) Verdict {
	mayBeDeleted := !basis.GetEmptied() || isLater(basis, max(live.DateUs, live.UnnamedUs))
	switch {
	case isSinceLoss(basis, live.DateUs): //mutant:restore-spares-deleted
		return Keep
	case basis.GetMissing():
		return Take
	case mayBeDeleted: //mutant:restore-needs-loss
		return LeaveOut
	}
	return Take
}

// isLater reports whether a caller's change outranks the backup. One from after the loss always does, since the shard's clock may be new.
func isLater(basis *clusterpb.RestoreBasis, dateUs int64) bool {
	return isSinceLoss(basis, dateUs) || dateUs != 0 && dateUs >= basis.GetTakenUs()-commitLag.Microseconds()
}

func isSinceLoss(basis *clusterpb.RestoreBasis, dateUs int64) bool {
	return basis.GetLostUs() != 0 && dateUs >= basis.GetLostUs()
}

// Policy returns that of a running meeting whose room takes a backup's settings. Somebody last set it at setUs, which may be 0.
// A restore may close a meeting's door, and never opens it.
func Policy(basis *clusterpb.RestoreBasis, backup, live *signalpb.Policy, setUs int64) *signalpb.Policy {
	if isLater(basis, setUs) {
		return live
	}
	return Closed(backup, live)
}

// Closed returns a policy that also has the lock and the waiting room of another.
func Closed(base, other *signalpb.Policy) *signalpb.Policy {
	policy := new(signalpb.Policy)
	proto.Merge(policy, base)
	policy.Locked = new(base.GetLocked() || other.GetLocked())
	policy.WaitingRoom = new(base.GetWaitingRoom() || other.GetWaitingRoom())
	return policy
}

// WantsRemovals reports whether a restore offers a backup's removals at all.
func WantsRemovals(basis *clusterpb.RestoreBasis) bool {
	return basis.GetEmptied() || basis.GetMissing()
}

// TakesRemoval compares a backup's removal with the identity's live removal or readmission, of which either may be nil.
// Cutoffs are on the app's clock, of which a log that has gone back may know less. So a readmission also wins by its own date.
func TakesRemoval(basis *clusterpb.RestoreBasis, backup, removal, readmission *logpb.Removal) bool {
	live := cmp.Or(removal, readmission)
	readmittedSince := readmission != nil && (readmission.UntilUs >= backup.GetUntilUs() || isSinceLoss(basis, joining.DateOf(readmission)))
	liveIsLater := readmittedSince || live != nil && live.GetCutoffUs() >= backup.GetCutoffUs()
	if liveIsLater { //mutant:restore-spares-readmitted
		return false
	}
	return true
}
