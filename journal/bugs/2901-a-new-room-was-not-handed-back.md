# 2901: a room under half a second old was not handed back after a restore

**Found by** a test of added shards, which failed once because it restored the disks just after it had made a room.

**The cause.** A room that has no log comes back only from a worker that has heard of a lost commit, or a zombie could bring back a deleted one ([the roll call](../roll-call.md)).
Workers heard of commits only by the leader's heartbeat, three to five times a second. If the disks went back to between the last heartbeat and the room's first claim, its owner had no such evidence.
A room that the log still had was safe, since its owner names the position that was acknowledged.

| Option | Verdict |
| --- | --- |
| A heartbeat to every server when a room is made | About 1,200 more packets a second from each leader at the top of the hour, against 360 |
| Compare the claim's time with that of the kept log | A second kind of evidence, with rules of its own for abandoned lineages |
| **An `Assign` names the leader's last commit** | Chosen. It is what a heartbeat at that moment would have said, so the roll call does not change |

A model that reviewed the design warned that the figure must never be paired with an earlier leader's lineage. It counts only on the link of a leader whose heartbeat has come, and which has answered the Sync.

**Test.** `TestARoomThatIsYoungerThanTheLastHeartbeatIsHandedBack` fails without it, as a mutant shows. The test of added shards no longer waits for a second.
