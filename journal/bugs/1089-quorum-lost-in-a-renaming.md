# 1089. A shard stayed down though most nodes ran

**Found by** models that tested the operator's tools. The list of known bugs has four cases under this number.

**A quorum lost while a node gets a new name.** Nodes compare logs only if all have the same `--peers`, so the shard waited until the operator had restarted the last node, against the usual advice to wait for `/readyz`.
A node without a leader now takes its peers' list if most of that list's nodes wait with it, all of them answer, it keeps most of the node's own names, and no node that it drops answers.
That is the restart which the runbook asked for, so the rules of a comparison are unchanged, and `disks.pml` already lets any machine start with any list.
`member.TestAQuorumLostInARenamingReturnsByItself` was a marked failure, and passes. The node's settings still need the new list, and its log says so.

That fix counted only peers that were waiting. A peer that had not restarted ran on without a leader, since it stops only once all have its list, so the shard still stayed down.
A script that restarts nodes at random during a renaming showed that in both of its first two runs. A running peer now counts too, once too few of its voters are left for a quorum. Counting any leaderless one would have stopped a node in an ordinary election.
Our first try still looked for the new list only among waiting peers, and failed 26 of 31 runs. The second passed 20 of 20.
`TestANodeThatRestartsWithTheOldPeersTakesThoseOfOneThatRuns` and `TestARunningNodeCountsForItsListOnceItsQuorumIsLost` failed without it.

**A node that fails just after another's clean restart.** This was fixed earlier, since a node with a receipt now votes at once.

**Two nodes' folders swapped.** This was seen once on the release. By reading, a node there could redeem the receipt of another name, and its peers then dialled the wrong address for it.
A receipt now works only under its own name. The new `TestNodesWhoseFoldersWereSwappedSayWhyTheyWait` shows that the nodes name the disks, and go on once those are put back. We never saw it fail.

**Clients of a store that was founded again under a new id** still keep trying, and no rule can end that safely. The new store, and the servers that were restarted for it, hold nothing of the old one.
So they are exactly a second cluster with the same credentials, and the client sees what it would if a wrong load balancer sent it there while its own cluster was out of reach. [That call must go on](600-wrong-store.md), after an outage of any length.
A time limit in the client would end both. Only the operator knows which it is, and says so with `lantern init --id`. `gateway.TestAClientOfAStoreThatWasReplacedIsToldThatItsCallIsOver` is expected to fail.
