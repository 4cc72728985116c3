# 83. A store leader that was short of CPU kept the lead

**Found by** the run of the whole fleet, in which one leader's machine had 40% of its time stolen.

**Showed as** acknowledgements that took seconds, for 18 s.

**Cause.** The watchdog lets a slow leader stay, since a new term makes more work. It could not tell a slow machine from a heavy load, which would follow the lead.

**Fix.** Each node wakes every 23 ms, and counts the wake-ups that are over 5 ms late while it uses under 80% of its cores. That share, or the stolen one, is its starvation.
From 30% a leader hands over, but only to a node with under half as much. Followers have less to do and look well, so one that starved as the leader is no such heir for five minutes.

**Wrong guesses.** Adding up stalls, as a worker does, misses a machine that is taken in slices of a few milliseconds. A fixed limit for the heir would have kept a leader that loses 80% beside followers that lose 20%.

**Tests.** `TestAStarvedLeaderHandsOver` stops a real leader for 40 ms in every 50. It kept the lead for the test's 30 s, and now leaves after 1.6.
`TestStarvationIsWhatTheMachineWithholds` and `TestTheLeadGoesRoundOnceIfEveryLeaderStarves` are in virtual time. No hypervisor was tried.

`store-standstill.yaml` holds the leader to 30% of its CPU. These are all its runs, on four shared cores:

| Size | Before | With the fix |
| --- | --- | --- |
| A quarter, with only that fault | Passed. Ack p99 74 ms | Passed. Ack p99 59 ms |
| Whole, which overloads those cores | Void: the generator was 1.5 s late. Ack p99 2.6 s | Void: 2.0 s late. Ack p99 4.9 s, and 100 bystanders with gaps after the handover |

The heir takes back CPU that the throttle had left to the clients and workers, which would explain the last cell. That is a guess, until it has been played on enough cores.

**Cost.** 43 wake-ups a second on each node. Where all machines are too small, one needless term for each other node in five minutes.

## Open: a shard whose nodes all restart

Nothing is served, or taken over, until one node has loaded the rooms: 9 s at the peak's 1.1 GB, and 27 s with an import on a busy machine. A node that kept running is handed the lead, if it is not far behind.
One goroutine reads and applies the log. [Splitting the table by room](../store-engine.md) might save half or more, which is still over 2 s, and serving before the log is read needs an index on disk. Neither was tried.

A second reading found no idle wait in it, and a third no cure short of that index, which is a new stored format. `TestAShardServesWithinTwoSecondsOfItsQuorumHoweverLongItsLog`, a known failure, holds the load in place of writing a gigabyte. `BenchmarkNodeFaults` reports the real time, as that until a restarted node is ready.
