# A node proves its disk after a crash

## The problem

With one zone down, a second node's crash stopped its shard until an operator acted, though its disk was whole ([bug 2241](bugs/2241-a-crash-with-a-zone-down.md)).
A node that restarts cannot tell its disk from an old copy, so it needed a quorum of the others, or all of them.

## Options

| Option | Why, or why not |
| --- | --- |
| Trust the node that stayed up | It may have been cut off while the other two committed. The model has this flaw already |
| Peers remember what the node acknowledged | The one that knew may be the one that is down |
| The kernel's boot id, in the data directory | A disk can be restored without a reboot |
| A counter on another disk | It costs a second sync, and a machine's snapshot takes both back |
| The end of the log, in a file on a tmpfs | **Chosen.** It costs one write to memory for each sync, no restore touches it, and a reboot erases it, so it needs no boot id |

The default is `/dev/shm`, since a pod keeps that when its container restarts, and it is writable under a read-only root. The systemd unit has a `RuntimeDirectory`, since logind may empty `/dev/shm` of a user's files.
We wanted a `LANTERN_` variable for that, but the last release refuses those that it does not know, which would have broken a rollback.

## The rules

- The mark is written after the sync, and before any acknowledgement or vote leaves. A disk may be ahead of it, so the test is that the log contains the mark's last entry. Raft's order of logs would not do, since a follower's log can fall in that order.
- The commit index is not on the disk. A node that resumed two changes of members behind its log could form a quorum that overlaps no other, so it applies all but the last change.
- A node that leaves a receipt keeps only a [stub](bugs/4120-a-full-disk-or-a-clean-stop-halted-a-shard.md) of its mark. It could otherwise run on elsewhere under the receipt, and return to the mark on an old copy. Spin finds that loss.
- We first meant to use the mark only when a peer was silent, and to compare logs otherwise. A model that reviewed the design showed that a node which has offered itself to a comparison must not resume afterwards.
  So a node resumes whenever it can, which is also less code, and erases the mark before it waits. Spin finds no loss without that rule within two stops, and the reviewer's case takes five.

With marks, `rejoin.pml` has 4.5 million states, and no loss.

## Result

With one node of three down, on real processes, changes went on 0.05 to 0.66 s after another was killed and started again (8 runs), and 0.35 to 0.79 s after both were (4 runs).
A crash of every node no longer begins a history, so it brings no `events.lost`.

A reboot or a deleted pod loses the mark, and the node then waits as before. Tests that kill nodes to play a power cut run without marks.
