# 5. A node that left `--peers` kept its vote

**Found by** a model that tested the store, and by two others that followed the runbook and its leads.

**Showed as** a shard of three that stopped when one node was lost, after the runbook's way down from five or a replacement under a new name. `lantern status` showed three nodes, all voting.
If a node that was leaving led, a restarted one never became ready. Replacing one node afterwards began a new era in half of the runs.

**Cause.** A member was removed only by a later run of the same name. Status, surveys and the stamp's holders all went by the flag, and so hid the dead votes.
A node that resumed from its receipt never rewrote its holders.

**Fix.** The leader removes a name once all who stay have the same list and vote. A leader that another node does not list hands over. A running node surveys, and shows, every voter.
The holders follow Raft. [store-members.md](../store-members.md) has the options and the review. A store that has dead votes already loses them once an upgraded node leads.

**Tests.** `TestShrinkToThree` and `TestReplaceANodeUnderANewName` both timed out before. `TestAVoteGoesOnlyWhenAllWhoStayAgreeAndVote` and `TestHoldersAreThoseWhoVoted` cover the rules.
The probes `store/shrink`, `store/shrink-stalls`, `store/shrink-replace` and `leads/renamed-node` were wrong, and are right.

**Cost.** A change of leader or two during the procedure. The stamp may lag a change of voters by a second.
