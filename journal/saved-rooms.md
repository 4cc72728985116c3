# Rooms that outlast their meetings

## The problem

A room's policy and metadata lived in its log, and the log went 30 s after the last person did. So the first example of the manual, a room with a
waiting room that is made ahead of time, let anybody in half a minute later ([bug 614](bugs/614-locked-room-opens.md)). An app may make a room for
every entry in its customers' calendars, so a fix must hold millions of them.

## Where the settings live

| Option | Cost of a million | Verdict |
| --- | --- | --- |
| Keep the ended log, as for a removal | An owner each, an entry in every gateway's directory, and a takeover each when a worker dies | Rejected without a trial: the busiest hour has 40,000 rooms |
| A log with no owner | Every reader of a claim must allow for none. The leader's survey and lists walk every log | Rejected by reading |
| A map of names in the store's table | A million objects for the collector, a second structure to find the oldest, and a third to list them in pieces | Not built |
| **65,536 pages of bytes, picked by a hash of the name** | 62 MB of heap. A survey takes 1.4 ms, or 22 ms if every page is due. Copying all of them forward writes 38 MB in 0.3 s | Chosen |

The figures are from one run of `BenchmarkAMillionSavedRooms`, with names of 36 bytes and a policy. Only the chosen design was measured.

A page is its own unit of everything. There is one operation, which replaces a page, so a replay may still start at any batch. The copy that frees old
batches is also when rooms expire. A page's number is the cursor of the list. The price is that a change writes about 1 KB where 60 bytes would
do, and that the list has no order. With 4,096 pages a change would have written 15 KB.

The store's disk holds only Raft's log, so saved rooms are written again every 2 minutes for as long as they live. That is why they are capped at 512 MiB a shard,
whatever its memory. They may also take only a quarter of the memory that rooms may, so that an app which never deletes a room cannot stop meetings.

## Who changes them

The store could have taken changes directly from gateways. It would then have needed its own idempotency keys, and a rule for a change that
races with a running meeting. Instead every change goes through the room's owner, and a room that has none is given a log for 30 s. The entry has the
whole new settings, and the append that carries it repeats them for the store, which does not read entries. So both commit together.

We first meant to hand the settings to the store only when the log is deleted. But then a list of saved rooms would have missed those that still have a log, for up to a day.

A saved room's log begins with no meeting. Otherwise a stranger who tries a locked door, or a change of policy, would send `room.started`, and an app might start a recorder.

## What counts as the room's own

| Question | Choice | Why |
| --- | --- | --- |
| `POST /rooms` when somebody has just come | Saved all the same | An early guest must not decide whether the lock lasts |
| A change of policy once somebody has come | That meeting only | "Lock now that all are here" would lock everybody out of the next meeting |
| A recorder that came first | Does not count | It does not keep a meeting going either |
| `DELETE /rooms/ROOM` | Ends the meeting and deletes the room | Existing programs then see exactly what they did: a 404, and a blank next meeting. `POST /end` is the new call |
| `GET /rooms` | Only running meetings | Programs poll it, and would get a million rooms |
| `GET` of a saved room between meetings | 200, with `idle` | An app that has made a room expects to read it. This changes an answer that was 404 |
| How long a meeting may stand empty | A field of the policy | Snapshots, eras, saving and the command line then needed nothing new |
| That time, before anybody has come | Still 30 s | Or a room that was made a week ahead would sit on a worker for up to a day |

The empty timeout counts from the last departure in the log, so a handoff does not start it again. The default of 30 s still counts only time in which the store was up.

## A trap

Between meetings a change of policy now succeeds where it got 404. So the repeat of an unlock that was meant for an earlier meeting could have unlocked all later ones.
A log knows when its last meeting ended, but a new log does not. The store therefore tells it when the last log went, and a call that was first tried before then gets 404.
That refuses a few calls that were first tried just after the end, which we took for the safe side. It lost locks, and [a timeline](what-a-call-is-for.md) has replaced it.

## What it costs

- An app that uses each name once now leaves a saved room behind each time, unless it says `temporary` or deletes the room.
- The store used to need no backup. It still has none, but losing every disk now opens locked rooms until the app makes them again.
- The number of shards cannot change while a shard has saved rooms.
- A late `PUT /metadata` that used to get a harmless 404 now changes a saved room, unless it names its meeting.
