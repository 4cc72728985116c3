package judge

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/audit/record"
)

// checkRekeys allows a new handshake only where docs/store.md asks for one: most store nodes were
// restarting at once, so their disks may have gone back, and the room's owner failed before it could
// vouch for its log. Each such takeover allows one, if it dropped the keys. So does one that finds them worn out.
func (t *trial) checkRekeys(s *session) {
	var spent uint64
	keyed := s.joinedAt
	for _, at := range slices.Sorted(slices.Values(s.rekeyed)) {
		i := slices.IndexFunc(s.room.epochSpans, func(e epochSpan) bool {
			return e.epoch > spent && s.joinedAt < e.From && e.From <= at && at < t.servedAfter(e.To)+recoveryLimit &&
				t.dropsKeys(s.room, keyed, e) && s.lostKeys(e.epoch)
		})
		if i < 0 {
			t.fail(CallKept, at, "%v had to make a new handshake", s)
			continue
		}
		spent, keyed = s.room.epochSpans[i].epoch, at
		t.count("handshakes after most of the store restarted", 1)
	}
}

// dropsKeys reports whether a claim may drop keys that were agreed at some time.
func (t *trial) dropsKeys(r *room, keyed moment, claim epochSpan) bool {
	return t.unvouched(r, claim) || t.wornOut(r, keyed, claim)
}

// keyedBefore returns when the last handshake before a moment finished. For the first, that is the time of the join.
func (s *session) keyedBefore(at moment) moment {
	keyed := s.joinedAt
	for _, again := range s.rekeyed {
		if again < at {
			keyed = max(keyed, again)
		}
	}
	return keyed
}

// lostKeys reports that the first route of an epoch, or of a later one, had no keys.
func (s *session) lostKeys(epoch uint64) bool {
	for _, m := range s.messages {
		if route := cmp.Or(m.in.GetRoute(), m.in.GetAttached().GetRoute()); route != nil && m.in.Epoch >= epoch {
			return !route.Keyed
		}
	}
	return false
}

// unvouched reports that one failure of the last owner both led to a claim, and began before a doubt had passed.
func (t *trial) unvouched(r *room, claim epochSpan) bool {
	old := r.epochSpanFrom(claim.epoch, -1)
	return old != nil && claim.cause != "drained" && slices.ContainsFunc(t.twoAtOnce(restarting), func(doubt span) bool {
		passed := max(doubt.To, t.servedAfter(doubt.From)+failureTimeout)
		return claim.claimed > doubt.From && slices.ContainsFunc(old.faults, func(i int) bool {
			return t.explains(t.faults[i], claim) && t.faults[i].From < passed
		})
	})
}

// wornOut reports that keys have had all that docs/limits.md gives them: three restarts of most store nodes, and 15 moves after the last.
func (t *trial) wornOut(r *room, keyed moment, claim epochSpan) bool {
	down := func(f record.Fault) span { // With the time to catch up, restarts in a row would count as one.
		return common(restarting(f), f.Span)
	}
	doubts := slices.DeleteFunc(t.twoAtOnce(down), func(doubt span) bool { return t.servedAfter(doubt.From) < keyed || doubt.From > claim.claimed })
	first := r.epochSpanFrom(claim.epoch, -15)
	return len(doubts) > 3 || len(doubts) > 0 && first != nil && first.claimed > doubts[len(doubts)-1].From
}

// restarting returns when a store node was not back from a restart. One that crashed must catch up, and one that was stopped only start.
func restarting(f record.Fault) span {
	switch {
	case f.Role == record.Store && f.Action == record.Kill:
		return feltFor(f)
	case f.Role == record.Store && f.Action == record.Drain:
		return span{From: f.From, To: f.To + failureTimeout}
	}
	return span{}
}
