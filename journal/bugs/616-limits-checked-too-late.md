# 616. A room's state, the store's disks and a node's memory could overfill

**Found by** models that tested the admin API, full disks and small containers. [92](092-memory-limits.md) and [394](394-formers-fill-the-state.md) each left a part of it open.

**Showed as** four things.

| Symptom | Test, which failed before |
| --- | --- |
| Joins with large tokens took the decisions about people past their limit | `TestNewerTokensLeaveTheRoomItsSpace` |
| The 8,193rd idempotency key pushed out the first, whose call then acted twice. So did calls without a key, while their gateway still repeated them | `TestAKeyedCallIsRefusedRatherThanAnotherKeyForgotten`, `TestACommandIsRememberedForAsLongAsItsGatewayRepeatsIt` |
| Twenty rooms of chat on disks of 200 MiB stopped every change for the rest of the test | `TestGrowingMeetingsAreRefusedBeforeTheyFillTheDisks`, `TestRunningMeetingsTakeNoMoreThanTheDisksHave` |
| Nothing refused rooms for lack of memory | `TestAStoreThatIsShortOfMemorySaysSoAndKeepsCallsGoing` |

**Cause.** Each limit was checked by the kinds of change that its author had thought of, in seven places. Where no check could refuse, the code forgot something instead: a key, or a room's history.

**Fix.** Every entry that somebody asks for passes one function, `checkSpace`, which looks at the entry and not at who made it. The store measures its memory and disks, and tells owners how short it is.

## Who refuses

| Option | Verdict |
| --- | --- |
| The store refuses appends | An owner never takes an entry back, so one refused message holds up every index ceiling and leave behind it. Only a new claim gets past that, and it interrupts the call |
| Trim history harder, as before | It breaks the promise of a whole feed, and does nothing about state |
| Tune the collector | Tried for bug 92, and undone. No collector can free live rooms |
| **Owners refuse, on the store's word** | Chosen. The first option remains as a last resort, for writes that were already on their way |

A participant's change that the store has no space for is refused outside the log, since 200 logged rejections a second from each sender would fill it too.

## Three levels

At first there were two, and heavy senders were refused at the same level as new meetings. In the probe of bug 92, fourteen chatty rooms then kept every new meeting out for 59 s.
Heavy senders now go first, at 60% of the budget. With 60 senders flooding 20 rooms under a limit of 230 MiB, the rooms stayed between 30 and 43 MiB for 170 s, and the level never passed 1.
No node had more than 232 MiB resident, where that probe had seen 269. On disks of 200 MiB the same flood, for 170 s, left at least 103 MiB free. It did reach level 2 there, for most of that time,
because the disks' two thresholds lie close together for small rooms. A quiet call's changes took 21 ms at most once the flood had begun. Each is one run, sampled every 10 s, and memory every 0.1 s.
The probe of bug 92 was right in three runs of three afterwards, with 196 to 202 MiB resident on the node that it prints. It had been wrong in about one run of ten, so that alone proves little.

The figure for free disk space is up to 2 s old, in which a flood can write a lot. We meant to subtract recent writes from it. That proved needless: the threshold
is a copy of the rooms, which are measured at once, so whatever they have gained already counts against them.

Memory counts the capacity of each room's records, not their length. A trim used to keep the old capacity, which would have held a shortage for another 30 s or more. It now keeps twice what is left at most.

## Keys

Refusing at 8,192 would have stopped an app that sends two keyed captions a second after 68 minutes. The limit is now 4 MiB, or about 95,000 keys. Its refusal is a 429,
because a final answer would have to be remembered under the key for which there is no room. Ends and removals have a reserve.
A log of the previous version still forgets by count when it is replayed, so until the upgrade is finished the refusal comes at 7,936.

A call without a key cannot be refused for this at all, since its refusal would need remembering too. It waits.

## Cost

- A node's rooms may take only half of its memory after 96 MiB, which is less than they could before.
- A flood is stop and go: it passes in a burst each time its history has aged, about once a minute.
- A room with many keys has a snapshot of up to 5 MiB more.
- Until an upgrade is finished the last resort is off, and workers of the previous release refuse nothing.
- Workers' memory is not bounded by this, except that they hold the same history.
