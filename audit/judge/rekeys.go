package judge

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/audit/record"
)

// checkRekeys allows a new handshake only where docs/store.md asks for one: most store nodes were
// restarting at once, so their disks may have gone back, and the room's owner failed before it could
// vouch for its log. Each such takeover allows one, if it dropped the keys. So does any but a drain that finds them worn out.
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

// findKeyless needs both that a claim was allowed to drop somebody's keys, and that she was told that it had.
func (t *trial) findKeyless(s *session) {
	for _, e := range s.room.epochSpans {
		if s.keyedAt < e.claimed && s.lostKeys(e.epoch) && t.dropsKeys(s.room, s.keyedBefore(e.claimed), e) {
			keyless := span{From: e.claimed, To: s.until}
			if next := slices.IndexFunc(s.rekeyed, func(at moment) bool { return at > e.claimed }); next >= 0 {
				keyless.To = s.rekeyed[next]
			}
			s.keyless = append(s.keyless, keyless)
		}
	}
}

// dropsKeys reports whether a claim may drop keys that were agreed at some time.
func (t *trial) dropsKeys(r *room, keyed moment, claim epochSpan) bool {
	return t.unvouched(r, claim) || claim.cause != "drained" && t.wornOut(r, keyed, claim)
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
	return old != nil && claim.cause != "drained" && slices.ContainsFunc(t.twoAtOnce(t.restarting), func(doubt span) bool {
		passed := max(doubt.To, t.servedAfter(doubt.From)+failureTimeout)
		return claim.claimed > doubt.From && slices.ContainsFunc(old.faults, func(i int) bool {
			return t.explains(t.faults[i], claim) && t.faults[i].From < passed
		})
	})
}

// wornOut reports that keys have had all that docs/limits.md gives them: three restarts of most store nodes, or 15 moves after any one.
// A drain keeps such keys, and no later restart renews them.
func (t *trial) wornOut(r *room, keyed moment, claim epochSpan) bool {
	const restarts, moves = 3, 15
	down := func(f record.Fault) span { // With the time to catch up, restarts in a row would count as one.
		return common(t.restarting(f), f.Span)
	}
	otherKeys := func(doubt span) bool { return t.servedAfter(doubt.From) < keyed || doubt.From > claim.claimed }
	if len(slices.DeleteFunc(t.twoAtOnce(down), otherKeys)) > restarts {
		return true
	}
	// Nodes may compare logs if one goes down before another has caught up. Only a leap of the room's epoch shows that they did.
	doubts := slices.DeleteFunc(t.twoAtOnce(t.restarting), otherKeys)
	if len(doubts) == 0 {
		return false
	}
	sinceLeap := 0
	for i, e := range r.epochSpans[1:] {
		switch {
		case e.epoch > claim.epoch || e.claimed < doubts[0].From:
		case uint32(e.epoch) != uint32(r.epochSpans[i].epoch)+1:
			sinceLeap = 1
		case sinceLeap == moves:
			return true
		case sinceLeap > 0:
			sinceLeap++
		}
	}
	return false
}

// restarting returns when a store node was not back from a restart. One that crashed or lost its disk must catch up,
// which a store that is hindered as it starts may put off. One that was stopped and kept its disk need only start.
func (t *trial) restarting(f record.Fault) span {
	switch {
	case f.Role != record.Store:
	case f.Action == record.Drain && f.Detail == record.KeptDisk:
		return span{From: f.From, To: f.To + failureTimeout}
	case f.Action == record.Kill, f.Action == record.Drain:
		felt := feltFor(f)
		for _, other := range t.faults {
			if other.Role == record.Store && other.Action == record.Hinder && other.Overlaps(span{From: f.To, To: f.To + failureTimeout}) {
				felt.To = max(felt.To, feltFor(other).To)
			}
		}
		return felt
	}
	return span{}
}
