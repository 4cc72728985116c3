# A quorum that is slow

This was written while the store embedded etcd. [store-engine.md](store-engine.md) says what has changed since.

## The problem

With one node of three down and another's syncs taking 200 ms, the lead changed every second and changes were refused. The store should
only have been slow.

Earlier tests imitated a slow disk by holding the database's lock, which leaves the log fast. `disktest.SlowDisk` delays the real `fsync` and
`fdatasync` of a real process, through a seccomp filter that needs no privileges. On the earlier build `TestSlowQuorumKeepsItsLeader` printed
`gave up waiting for an answer` after 30 s, and the nodes had logged 27 handovers and 23 new terms.

## Four causes

| Cause | Change | Without this change alone |
| --- | --- | --- |
| The watchdog deposed any leader after 400 ms without a commit | Patience is four times the longest recent gap, which followers see too. It is 3 s while a commit waits for the others, and 1.2 s at least if the heir would need this node | Follower at 450 ms: 4 terms in 6 s |
| etcd answers no heartbeat while it syncs, so the leader found no quorum and stepped down | While commits are late the leader asks followers for their status, and tells Raft of those that follow it | Follower at 450 ms: no answer in 30 s |
| A vote must be synced, and came after the candidate had timed out, every time | Raft's clock slows while a quorum is in touch and elects nobody | Follower at 500 ms, leader killed: no leader in 30 s. With it, 3.7 to 4.4 s |
| Followers' reports of a lost worker went through Raft, and had lapsed when they committed | They go directly between the nodes | A worker's rooms moved after 2.6 s, against 0.8 |

Now, with one node down, in four runs, each in a single term:

| Slow node | Changes waited, median | At most |
| --- | --- | --- |
| Follower, 200 ms | 0.49 s | 0.63 s |
| Follower, 450 ms | 1.1 s | 1.4 s |
| Leader, 200 ms | 0.61 s | 1.25 s |

A worker's rooms then moved in 0.4 to 0.5 s at 200 ms, and in 0.9 to 1.1 s at 450.

## Options set aside

| Option | Why not |
| --- | --- |
| A watchdog of 3 s | A leader whose disk sticks would stop its shard for that long. It is still replaced in 490 ms |
| A longer election timeout | Every leader's death would pay for it |
| Patience that doubles at each node's own handover | The heir starts afresh, so the lead goes round once for each doubling. Gaps between batches are seen by all |
| A long timeout in Raft, and elections started by us | It means writing pre-vote again, beside older nodes that have none of it |

Slowing Raft's clock reaches etcd's ticker by reflection, as no setting can change at run time. `TestSlowQuorumElectsALeader` fails if an upgrade of etcd moves it.

## Wrong guesses

- **That a slow leader should hand over even with a node down.** The heir waits only for the slow node's log, and not its database, so the median fell from 0.61 s to 0.49.
  But the election needs the slow node's vote. It stopped commits for 1.4 to 2.5 s, and in two runs a worker that died just afterwards waited 3 s. That was built, and taken out.
- **That killing the leader would show the failed elections.** The slow follower had every entry in its socket, and so won by itself. It must first fall behind.

## A leader that is only a little slower

In the whole fleet two leaders handed over for syncs of 15 and 17 ms against 1 ms, while commits took 40 to 150 ms for other reasons. That was not worth
a new term at peak. A delay under 50 ms must now last for a minute. This has a unit test, and was not run in the fleet again before it was written down.

## A failure of the test

Beside a full build it once printed `a worker's rooms moved after 2.43s`. About 0.6 s of that was a call that the test made after starting its clock, and before the kill.
The claim's commit took the usual 404 ms, but began 1.4 s late, for two reasons whose shares are not known. A round without a verdict could take the place in the pipeline
that is kept for claims. And the machine's own disk probably stalled on top of the injected delay: in the same run a copy of 5 KB took 802 ms. The failure was not reproduced.
The test's disks now answer syncs without making them, its clock starts at the kill, and its bound went from eight delays to five.
