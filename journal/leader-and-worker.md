# When a leader is lost with a worker, or is starved

## The problem

A worker's rooms wait for a verdict, and a verdict waits for a leader. When the two share a machine or a zone, they are lost together. That was the slowest crash of all.

These runs had six workers and 145 people with light media, on four shared cores. Each cell is the worst of four faults in one run, in ms.

| Leader and worker are | Until the claim | Longest gap | With hurried elections |
| --- | --- | --- | --- |
| Killed | 15 | 67 | 69 |
| Paused | 339 | 401 | 139 |

A kill closes the leader's links, which brings an election at once. After a pause the followers knew within 70 ms that the worker had gone, and then idled until Raft's timeout of 200 to 400 ms.
The election, the fence and the claim's commit took under 10 ms together.

## Options

| Option | Verdict |
| --- | --- |
| Halve Raft's timeout | No. Every stall of a leader for 100 ms would end its term, and all workers would send their rooms again. Mostly nothing waits for a leader but changes |
| Give store nodes observers and probes of their own | No. Raft's heartbeats already come every 20 ms |
| **Stand early only while a verdict is waiting** | Chosen |

A follower gives its leader up once a worker with rooms is overdue, and the leader has been silent for as long as that worker was allowed, and 80 ms at least.
So a fleet whose machines stall has the same patience for its leaders as for its workers. The follower must have run for three ticks of that time, and a pre-vote still needs most nodes to agree.

A machine with both a leader and a worker that stands still for 100 ms now has that worker failed. Before, the leader's own stall excused it. Any other machine's worker was failed already.

**Left.** Between regions a new leader waits for four round trips: pre-votes, votes, Raft's empty entry and the fence. The last two could share one, which would save 70 of 800 ms at 35 ms. It needs the fence to be made from entries that are not yet known to be committed, so we left it.

## A starved leader

In the whole fleet, a starved leader needed five tries to hand over ([bug 833](bugs/833-open-finds-of-the-whole-fleet.md)). Raft gives a transfer one election timeout, 200 ms, and that leader's commits took 330 to 440.
Each failed try ended the term, and the next term's first batches put the heir behind again.

A transfer is now renewed while the heir answers, so the log stands still until the heir has it all. `TestASlowLeaderHandsOverAtTheFirstTry` has commits of 400 ms, and never passed the lead before.

In the same run a starved node won an election, and handed over at once, which doubled the wait. It now stands after all others (`TestAStarvedNodeDoesNotSucceedACrashedLeader`).
An election by timeout still takes no account of starvation. To slow that node's clock would also lengthen the time for which it refuses the others' pre-votes.

Both were tested in virtual time, and not on a starved machine.
