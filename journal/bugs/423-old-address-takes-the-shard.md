# 423. Whoever got a store node's old address could take the shard

**Found by** a model that followed the runbook. The fix of [8](008-moved-node.md) had added the second way.

**Showed as** calls that ended or joined again, and acknowledged changes that were gone, while all of the shard's nodes were healthy. Nodes had been replaced at new addresses. Then either
another shard's node got an old address, or the replaced machines booted again. With two such addresses every process served nothing, as it took their objections for its shard's.

**Cause.** Workers and gateways dialled every address in `--store` for good, preferred it to a learnt one, and followed the highest term that they heard.

**Fix.** An address is dropped if the store once listed it, its last dial failed, no node lists it now, and one of the same shard with a quorum has its name elsewhere or not at all.
If the store goes back to it, it is learnt like any other. Learnt addresses now outlast an outage of every node, or nothing might be left to dial.

Ignoring another store's leader would not have stopped the old machines, whose store is the same. Dropping an address that the store spells otherwise would lose a name in DNS that follows its node.

**The review,** by a model that did not write it, found three holes, which are closed: another store's word could drop every real address, a restarted node's empty list made the others forgotten, and a dial under way could still be believed.

**Tests.** `TestAnAddressThatTheStoreHasLeftIsDialledNoMore` and `TestALearntAddressIsKeptWhileNobodyKnowsBetter` failed before. The finder's six scripts were wrong, and are right.

**Cost.** If a store has moved wholly, and is then founded again at its first addresses, workers and gateways must restart.

**Left.** An address is still believed if it is used again before every node has the new `--peers`, if a process starts with it after the move, or if `--peers` spells it otherwise. Such an address looks like a node that
has two spellings, and another store like one that was founded again. The runbook says what to avoid. `TestAnotherStoreAtAStaleAddressIsNotFollowed` is expected to fail.

## Machines that a shrink leaves over. Open

**Found by** a model that tested the fix, within the rule that the runbook then had.

**Showed as** every worker and gateway leaving a healthy shard for an empty one, with 12 people joining again and acknowledged metadata gone. Five nodes had gone back to three, and the two spare machines became part of a new shard.
Two scenes each failed in three runs of three.

| Scene | Cause | Test that is expected to fail |
| --- | --- | --- |
| The spares are converted one after the other | An address is kept while any node lists it, and the second spare still lists the first | `TestARemovedNodesListKeepsNoAddress` |
| Both were learnt, and are used again 10 s after they stop | A learnt address is dialled until 30 s after it was last named, and removed nodes name each other | `TestALearntAddressThatTheStoreHasLeftIsDialledNoMore` |

**No fix was tried.** The finder had two hints: count only the lists of nodes that one with a quorum still names, and forget a failing learnt node at once by the same test.
No time was left to have an outsider try to break such a fix. The runbook now says to stop every removed node and wait a minute, which `TestNoRemovedNodeIsDialledAMinuteAfterAllHaveStopped` holds.
The finder's controls, which stop both spares first or wait 35 s, were right.

The same model showed the cost above on real processes, and the runbook now has that step. It also found [480](480-renamed-node-hides-a-new-one.md).
