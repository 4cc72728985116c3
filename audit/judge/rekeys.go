package judge

import (
	"slices"

	"github.com/lanternwork/lantern/audit/record"
)

// checkRekeys allows a new handshake only where docs/store.md asks for one: most store nodes were
// restarting at once, so their disks may have gone back, and the room's owner failed before it could
// vouch for its log. Each such takeover allows one.
func (t *trial) checkRekeys(s *session) {
	var spent uint64
	for _, at := range s.rekeyed {
		i := slices.IndexFunc(s.room.epochSpans, func(e epochSpan) bool {
			return e.epoch > spent && s.joinedAt < e.From && e.From <= at && at < t.servedAfter(e.To)+recoveryLimit && t.unvouched(s.room, e)
		})
		if i < 0 {
			t.fail(CallKept, at, "%v had to make a new handshake", s)
			continue
		}
		spent = s.room.epochSpans[i].epoch
		t.count("handshakes after an owner failed with most of the store", 1)
	}
}

func (t *trial) unvouched(r *room, claim epochSpan) bool {
	old := r.epochSpan(claim.epoch - 1)
	restarts := func(f record.Fault) bool {
		return f.Role == record.Store && (f.Action == record.Kill || f.Action == record.Drain)
	}
	return old != nil && claim.cause != "drained" && slices.ContainsFunc(t.twoAtOnce(restarts), func(doubt span) bool {
		failedBy := t.servedAfter(doubt.To-recoveryLimit) + failureTimeout
		return claim.claimed > doubt.From && slices.ContainsFunc(old.faults, func(i int) bool {
			return t.faults[i].Action != record.Drain && t.faults[i].From < failedBy
		})
	})
}
