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

**An attempt at that** ignored the heartbeats of another store while the present one was prompt. The marked test passed, but the attempt was undone, as it holds on to a wrong store just as well.
A process that starts during an outage of its own store hears the other first. Today it goes over to its own when that leads in a higher term, and with the attempt it never did:
`TestAProcessThatStartsInAnOutageLeavesAnotherStoreForItsOwn` failed. With both stores up, each process would keep whichever answered first, and the fleet would split.

No rule in the process can pass the marked test and be right. Swap which of its two stores is the real one, and the process hears just the same. It would have to be told its store's identity, which is a new setting, and which each founding changes.
Holding on only to a store that lists most of `--store` was thought through, and not built. It needs the spellings to agree, and still gives way in the first outage, since a process must follow a new founding.

## Machines that a shrink leaves over

**Found by** a model that tested the fix, within the rule that the runbook then had.

**Showed as** every worker and gateway leaving a healthy shard for an empty one, with 12 people joining again and acknowledged metadata gone. Five nodes had gone back to three, and the two spare machines became part of a new shard.
Two scenes each failed in three runs of three.

| Scene | Cause | Test, which failed before |
| --- | --- | --- |
| The spares are converted one after the other | An address was kept while any node listed it, and the second spare still listed the first | `TestARemovedNodesListKeepsNoAddress` |
| Both were learnt, and are used again 10 s after they stop | A learnt address was dialled until 30 s after it was last named, and removed nodes named each other | `TestALearntAddressThatTheStoreHasLeftIsDialledNoMore` |

**Fix,** after the finder's hints. A node counts as removed if it has no quorum, lists one that has, and is named by none that has. Its list then keeps no address and teaches none.
A learnt address is dropped by the same test as a given one. The hint alone would have let the list count again in an outage, so the mark stays until the node has a quorum or is named by one that has.
`TestARemovedNodesListBringsNoAddressBackInAnOutage` failed before, and `TestARemovedNodeIsBelievedOnceItHasAQuorum` holds the way back.
Both scenes were played again on real processes, once on each side of the fix. Before it, all 12 people joined again in the new shard, and after it nobody did.

**The review,** by a model that did not write it, found that a node could be dropped on its own word. After a partition its old link spoke before a dial got through, and a list never has its own node's address.
With only that node in reach, nothing was acknowledged. The first fix did that to given addresses, and this one would have to learnt ones. Only another node's list drops one now. `TestANodeIsNotDroppedOnItsOwnWord` failed before.

**Cost.** Another store with the same node names, at an address that is still dialled, can have a learnt address dropped at once while the real nodes are down. That took up to 30 s.

The runbook still says to stop every removed node and wait a minute. A process that starts with a removed node in `--store` can hear that one first, and learn from its list.

The same model showed the cost above on real processes, and the runbook now has that step. It also found [480](480-renamed-node-hides-a-new-one.md).
