# Decisions that hold: room version 3, and logs that rise

What the app or a moderator decided holds until somebody with the right undoes it. Where that cannot be, the call is refused.
Bugs 21 to 28 broke this in three ways: a bounded list forgot, clocks were compared naively, and an older build took the room.

## A log's version can rise

A room kept the version that it was opened with ([versions.md](versions.md)). But a log holds meeting after meeting, and a daily one with removals is never deleted, so it would have kept its bugs for ever.
A second `Opened` entry now raises it. Every released build reads that entry as the first, and the store already takes a version with each append.

| When | To | Why not more |
| --- | --- | --- |
| A meeting starts, or a lasting decision is logged | What every live worker can run, which the leader's heartbeat says | Raising every room at once would end the rollback of calls that need nothing new |
| A removal, the API's attribute or `message: false` in a room of version 1; or its keys must reach the next meeting | 2, whatever the fleet | The alternative was to refuse a removal on a worker that can keep it |

A room of version 2 never rises past the fleet. Until the last worker is upgraded its decisions are as good as the last release made them, and a canary's crash stops no call.

A worker of the first version cannot be taught anything, so gateways, which are upgraded first, keep from it what it would acknowledge and not enforce. They know it by its greeting, which lacks `takes_batches`.

`TestLogsOfEarlierVersionsReplayAsTheyDid` replays logs that the last release wrote, and compares the state with that release's own.

## Which token is newer

Removals, changes of grants and each of the API's attributes have a cutoff, from one function: the later of the held token's `iat`, and the room's clock plus what tokens have shown of the app's.
Once a newer token has overruled a decision, the record stays, since the older tokens are still in somebody's hands.

## The review

A model that did not write the design raised these.

| Point | Outcome |
| --- | --- |
| People who fill the space for decisions could make themselves safe from a demotion | Changes of grants have 2 MiB beyond the limit for attributes |
| An append is cut at 256 KB, which could part a meeting's start from its policy | The writer keeps such entries together |
| A guest's own seat must not count against her | It does not |
| A new era turns all members into formers at once | They pass through the same door, so none with a decision is dropped |
| Somebody who picks her own identity could search for one that matches 8 bytes of an earlier visitor's hash, and pass a lock | Left. It takes 2^47 hashes with 100,000 visitors whose identities she knows, and then she could as well pick one of those |
