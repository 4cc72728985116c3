# 4151. A room had no standby for a second after a takeover

**Found by** a model that traced the tails of two large runs.

**Showed as** 11 s without media for people who had no signalling, when a worker crashed 0.8 s after it had got their rooms.

**Cause.** The claim used up the room's only standby. After a crash the next was named a second later, and at a pace. After a drain it came with the claim, but somebody with no signalling heard of it only half a second after she had been moved.

**Fix.** A room has [two standbys](../two-standbys.md), and the second moves up with the claim. That entry has the cost.

**Tests.** `placement.TestARoomHasAStandbySoonAfterATakeover`, `client.TestTwoTakeoversInARowNeedNoRoute`, and a kill of the successor in `sdk/js/test/standby.test.ts`. The scenario that first showed it passes.
