# 1300 and 1301. One slow answer stopped a shard, or `lantern recover`

**Found by** a run of the members' tests under the race detector on busy cores, in which nodes took up to 10 s to join.

**1300.** With one node down, another restarted cleanly and asked the third for its receipt. The keeper gave it up, and the answer took over a second. The node never asked again, so two running nodes had no quorum until the third returned.
A request for a receipt now names its claimant at random, and the keeper answers a repeat from that one alone. The name lives only in the process's memory, and is dropped before Raft starts, so a receipt still starts Raft at most once.
To `rejoin.pml` a repeat is only a late answer. `member.TestAReceiptOutlastsALostAnswer` failed without the fix. A keeper of the previous release refuses the repeat, as before.

**1301.** `lantern recover` failed with "no answer from" a node that was running. It gave nodes 2 s, and only one try after it had waited for a leader to step down.
It now gives them 10 s at both points, so it takes that long to report a node that is really down. `TestRecoverWaitsForANodeThatIsSlowToAnswer` failed without the fix.

**Two tests** of a quorum that is lost in a replacement failed in the same run, since they allowed 3 s. No promise has that figure, and with the bug that they guard against the shard never returns.
For a time they allowed 30 s. They allow 3 s again, since [bug 1302](1302-a-slow-dial-cost-a-node-its-vote.md) explained the slow joins.
