# 2750. A zone that is lost during a drain

**Found by** the first runs of one whole cell, whose last fault silences a zone during an upgrade.

**Showed as** a gap p99 of 2.6 to 3.4 s for the people of that zone's workers. A run with 4,200 people and cores to spare had 1.7 s, and 3.5 s at most.

**Cause.** A drain first makes its destination the room's standby, and prefers a worker that has just started, in whatever zone. So for a second or two the owner and the standby can share a zone.
Such a room went to a third worker, which no client had a pair with. Somebody who plays nothing, and believes that she has a standby, asks her gateway only after 2.4 s and waits 1.2 s more. A third of the gateways were silent too.

**Fix.** The standby that was replaced keeps its pairs for 10 s, and clients still follow it. It now gets the room if the present one cannot. The small run then had a p99 of 711 ms, and 728 at most.
Keeping drains out of the owner's zone would move a room twice whenever an upgrade goes zone by zone.

**Three more holes** still gave a p99 of 3.4 s with 5,900 people. Commit 5c857f9e† closed them.

| Hole | Fix |
| --- | --- |
| A room had no standby for a second after it had moved to its standby | The next one is committed with the claim, and travels in the route that everybody gets anyway. It must not be committed while the successor still loads the room, or Chromium would drop its pair with that successor |
| A new leader did not know former standbys, and a zone often takes the leader | Every store node notes them as it applies batches. No format changes |
| A standby that had begun to drain was passed over, or had exited, while clients still counted on it | It takes the room if no other has pairs, and stays for up to 2 s to be replaced |

We had meant to prefer the former standby while the new one is under a second old. That is needless: a client only has to know its standby, since an owner nominates the first check that it gets.
The p99 was then 419 to 872 ms in seven of nine runs. The other two had 2.4 and 3.4 s, which was [another bug](3000-a-standby-gave-up-on-a-late-answer.md).

Somebody with no signalling got the new standby in her media only at her owner's next tick, up to 1.5 s later. She now gets it after 0.55 s.

The change also showed that an owner whose drain had failed, and whom no message reached, stopped only when its successor happened to write an entry. That successor now writes one at once.

**Tests.** These failed before: `TestARoomThatLosesItsOwnerAndItsDestinationGoesToItsFormerStandby`, `TestACrashJustAfterADrainNeedsNoGateway`, `TestANewLeaderKnowsTheFormerStandby`,
`TestACrashGoesToAStandbyThatHasJustBegunToDrain` and `TestAWorkerThatStopsStaysUntilItIsReplacedAsAStandby`.
