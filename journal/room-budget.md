# A room that cannot fill its log

## The problem

Five people who each sent eleven 16 KiB messages a second, within the limit for a connection, filled a room's 48 MiB in a minute.
The store took that for a panic and moved the room. Only a snapshot trims, and the successor's snapshot waited behind appends
that could never commit. `TestAChattyRoomIsRefusedTheExcessAndGoesOn` printed "the room has moved 1 times by 1m1s", and
`TestARoomWhoseLogIsFullHeals` "no owner of desk answers".

## Options

| Option | Verdict |
| --- | --- |
| Only snapshot and trim sooner | The room lives, but its history shrinks to seconds, and a crash then makes everybody join again |
| Refuse while the kept history is large | Stop and go: nothing passes until the next snapshot, the quiet people's messages included |
| **A rate for the room, and trimming by size behind it** | Chosen |

The figures follow from the store, which trims a room by itself when a snapshot finds over 36 MiB. Up to 4 MiB accrue before a snapshot is due
and 4 more before it commits, so 26 are kept. At 256 KiB a second, 50 s are 12.5 MiB, which leaves a burst of 12.

Each part does something that the others do not:

| Part | Without it |
| --- | --- |
| The rate | History is too short to resume from |
| A reserve for those who send under 2 KiB a second | One flood shuts everybody's chat off |
| Snapshots by growth, and trimming by size | Changes that have no budget, such as subscriptions, could still fill the log |
| A snapshot before a new owner's first append | A log that is full already stays so |

A change over the budget is logged as a rejection, about 100 bytes. Refusing it outside the log would be cheaper, but a
second copy that came later might then pass, after the first was called refused.

## History across moves

An owner trimmed only what it had itself held for 50 s, since it could not tell how much of the time before had been an outage. A room that
moved every 20 s was never trimmed (`TestARoomThatKeepsMovingHasItsHistoryTrimmed`: "after 2m18s the log still starts at position 1").
The outage turned out to be the wrong question. What matters is who may still resume: anybody without a connection holds the
history, for however long. With that rule the claims in the log can serve as marks, on the room's clock.

## History for many at once

`chatty-room.yaml` still failed, at its kill. 300 clients that never read were cut off and resumed, again and again, and each was sent its own copy of 8 MB.
The worker reached 1.8 GB and was declared failed. In `TestThoseFarBehindShareOnePacedCopyOfTheHistory`, a history of 4 MiB cost the link 148.

| Option | Verdict |
| --- | --- |
| A rate for the room's history, shared among its sessions | 1,000 people who were away for 10 s need 1.6 GB. At any safe rate they never catch up |
| A window for each session, which the gateway opens as the client reads | Stops the stalled readers, but those 1,000 still cost a copy each, and it needs both ends upgraded |
| **A sweep through the log that takes every lagging session along** | Chosen |

Sessions that each went at their own pace would never meet, so a sweep starts from the one that is furthest behind, and latecomers behind it wait for the next pass.
A second sweep serves those who have missed under 1 MiB. The scenario then passed, with 484 MiB for both workers and a gap p99 of 105 ms at the kill (one run).

## The admission queue

Retried joins were exempt from its bound, since one that may have committed must not be refused: 8,176 waited in
`TestTheAdmissionQueueIsBoundedAndDropsJoinsThatWereGivenUp`. There is a third answer. The session is detached, which promises
nothing, and the gateway asks again. Joins whose client has gone are dropped at each heartbeat.
