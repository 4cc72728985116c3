package lead

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// create makes sure that a room has a log, and reports whether it does. A new one
// has no meeting, since only its owner can tell whether the join or call that asks is refused.
func (t *Term) create(l *clusterpb.Locate) bool {
	name, expected := l.GetRoom(), l.GetExpectedSize()
	saved := t.savedNow(name)
	if l.GetCreate() {
		expected = cmp.Or(expected, saved.GetExpectedSize())
	}
	if !t.placed(name) {
		allowed := t.pendingBatch.Header.Seal == 0 && t.hasSpaceForLog(l, saved)
		if !allowed || !t.beginLog(name, l.GetCreate(), expected) {
			return false
		}
	}
	// Between meetings the size only steers placement. That of a meeting takes seats, so it comes from the owner.
	traits, _ := t.pendingBatch.Traits(name)
	if expected > traits.Expected && (traits.Ended || traits.Version < version.ExpectedSize) {
		t.pendingBatch.Expect(name, expected)
		t.updatePlacer(name)
	}
	return true
}

// expect takes the size that an Append announces.
func (t *Term) expect(a *clusterpb.Append) {
	if traits, _ := t.pendingBatch.Traits(a.GetRoom()); !a.GetExpectedAtLeast() || a.GetExpectedSize() > traits.Expected {
		t.pendingBatch.Expect(a.GetRoom(), a.GetExpectedSize())
	}
}

// beginLog reports false if no worker takes the log.
func (t *Term) beginLog(name string, forMeeting bool, expected uint32) bool {
	move := placement.Move{Room: name, Cause: logpb.Claim_CAUSE_CREATED}
	if forMeeting {
		move.To, move.Why = t.Placer.Create(name, expected), placement.WhyCreated
	} else {
		move.To, move.Why = t.Placer.CreateIdle(name), placement.WhyNoMeeting
	}
	if move.To == nil {
		return false
	}
	t.claim(move, 0)
	t.pendingBatch.End(roomlog.Writer{Room: name, Epoch: t.pendingBatch.Holder(name).GetEpoch(), Worker: move.To.GetId()})
	if forMeeting {
		t.admitted[name] = t.now
	}
	return true
}

// updatePlacer passes on a room's traits. To the placer, a meeting that it has just admitted runs already.
func (t *Term) updatePlacer(name string) {
	traits, _ := t.pendingBatch.Traits(name)
	if !traits.Ended {
		delete(t.admitted, name)
		delete(t.answerLogs, name)
	} else if _, awaited := t.admitted[name]; awaited {
		traits.Ended = false
	}
	t.Placer.Update(name, traits)
}

// admissions has when the placer admitted each meeting that is yet to start.
type admissions map[string]time.Time

// lapseAdmissions frees the seats of the meetings that have not started in time.
func (t *Term) lapseAdmissions() {
	var lapsed []string
	for name, at := range t.admitted {
		if t.now.Sub(at) > room.AdmissionLasts {
			lapsed = append(lapsed, name)
		}
	}
	slices.Sort(lapsed) // A seeded run must repeat.
	for _, name := range lapsed {
		delete(t.admitted, name)
		t.updatePlacer(name)
	}
}
