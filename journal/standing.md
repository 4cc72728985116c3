# What placement must remember, and what servers must be told

Several bugs had one shape: a fact lived only in one leader's memory, or never reached the server that it was about.

## A meeting's end

Placement needs to know that a room is over, under any leader. The end is bit 32 of the traits' count of participants.

| Option | Why not |
| --- | --- |
| A new store format | A shard could then not be upgraded one node at a time, or rolled back |
| A marker in `expected_size` | An older leader would read it as a huge announcement, and refuse everybody after a rollback |
| Deleting the log at the end | It holds the removals, the keys and the last of the feeds |

An older build reads the count as 32 bits, and so drops the mark and nothing else. The end also zeroes the announcement, which an older leader does understand.
For a meeting that ended under an older leader, the owner's `Sync` supplies the mark.
A model that did not write this read the design and found one hole, in [bug 53](bugs/053-ended-meetings-keep-seats.md).

## Standing

`/readyz` is answered by a server, but only the store knows that it is drained, or that gateways cannot reach it.
So each shard's leader sends a worker or gateway its *standing* whenever that changes. A worker repeats in its heartbeat which shards drain it.
It keeps nothing of its own: [a worker that remembered its drain](bugs/038-drain-forgotten.md) raced with the undo.
