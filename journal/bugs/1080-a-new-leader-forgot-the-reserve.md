# 1080: A new leader forgot the reserve

**Found by** a model that tested load and limits.

**Seen.** A fleet at a load of 0.58 lost the zone that had the store's leader, and then refused every join. A failure soon after a scale-in had only the rest of that one's five minutes.

**Cause.** The capacity that the fleet had counted on lived only in the leader's memory. A new leader held back a third of the survivors again. There was also only one such capacity, with one time.

**Fix.** The placer keeps the greatest capacity of a sliding window of five minutes. From cluster version 5, each batch's header repeats that window, and the time until which a refused crowd counts as waiting.
Without that time, a new leader would have given the margin to the crowd.

| Where to remember it | Verdict |
| --- | --- |
| In each follower, which hears the same heartbeats | A rolling restart of the store forgets it |
| In the workers, which repeat it in their heartbeats | It needs two messages, and a rule for workers that disagree |
| In the header | Chosen. The list of drains already works so |

A model that reviewed the design asked whether an idle shard's header goes stale. It does not, since the leader commits a batch for each of its heartbeats.

**Tests.** `TestANewLeaderGoesOnUsingTheReserve`, `TestAFailureAfterAScaleInHasTheReserveForAllOfItsTime` and `TestTheLossOfTheLeadersZoneLetsInNobodyWhoWasBeingRefused`.

**Cost.** About 12 bytes in each batch, and about 10 more for each loss of the last five minutes.

**Still open.** The fix holds only once an upgrade is finished, since version 4's header has no place for it.

**Reloads.** A page that was reloaded in a full fleet was refused like a newcomer, since the worker refuses before any owner sees the join. Each owner now shows the worker who is in its room, or has left it within 30 s, and those pass.
`TestAReloadIsNoNewcomerToAFullFleet` failed before, and has lost its mark. Sending every join to its owner would have needed no shared set, but would put a refused crowd's work on the rooms.
A new owner knows only those who are present, so a reload that straddles a handoff is still a newcomer's.
